#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/by_shard.h"
#include "base/hedge_delay.h"
#include "cluster/cluster_map.h"
#include "deep/common/messages.h"
#include "deep/read/ask_limits.h"
#include "deep/read/key_batch.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::deep {

// Where to send one shard's reads, best first. It is only a hint: a holder answers from a right tree or not at all.
struct ReadRoute {
  std::vector<NodeId> whole;
  std::vector<NodeId> others;
  std::optional<LogIndex> empty_at;  // The `covered` of a committed manifest that has no runs.
};

// About how much longer than a small read this one takes a holder that is sound and idle.
Duration TimeToRead(const Query& query);

// Reads deep levels that are on other nodes. The queries of one turn of the loop travel in one message for each node.
// A query that is refused, or not answered soon, goes to the next node too, and the first answer wins.
// Small reads of keys go as a flat batch, and become such queries only if their first ask does not end them.
// Slow holders get no more work for being slow: see ask_limits.h.
class RemoteReader {
 public:
  RemoteReader(Runtime& runtime, Peers& peers, const ClusterMap& map, Duration timeout);

  void SetRoute(ShardId shard, ReadRoute route) { routes_.Get(shard) = std::move(route); }
  // An owner's, for the queries that it makes and that asks become.
  void SetDescent(ShardId shard, const Descent& descent);
  std::optional<Descent> DescentOf(ShardId shard) const;
  // May answer before it returns. Fails with kOverloaded when very many reads are waiting, or holders are up and late.
  void Read(DeepQuery query, AnswerCallback done);
  // The same. Unless `flat`, they go as queries from the start, which holders of release 0.5.0 need.
  void Read(std::span<KeyAsker* const> askers, bool flat);

 private:
  static constexpr Duration kSoonestHedge = 8ms;
  static constexpr Duration kHedgeAfter = 20ms;

  struct Pending {
    DeepQuery query;
    AnswerCallback done;  // Null once answered.
    Instant began;
    uint32_t attempt = 0;  // Only the latest attempt starts another.
    bool alone = false;
    bool met_overload = false;
    bool given_up_once = false;      // An ask was taken as lost.
    std::optional<NodeId> held_for;  // The holder that it would ask, if the window and the budget let it.
    Instant asked_at;                // The last time.
    std::vector<NodeId> overdue;     // Asked, and silent so far.
    std::vector<NodeId> refused;     // In this round.
    std::vector<NodeId> moved_on;    // They have only later trees.
  };
  struct Attempt {
    std::shared_ptr<Pending> read;
    uint32_t number = 0;

    bool IsLatest() const { return read->done && read->attempt == number; }
  };
  struct Batch {
    std::vector<Attempt> attempts;
    uint64_t key_bytes = 0;
    size_t work = 0;  // In keys.
    // A flat batch has these in place of attempts, until it is hedged.
    std::vector<KeyAsker*> askers;
    uint64_t first_id = 0;
    Instant began;
    NodeId node{};  // Once it is sent.
  };

  struct Target {
    HolderPace pace;
    Instant slow_until;
    bool silent = false;  // It has answered nothing since an ask was overdue.
    // For flat batches, which are all about as quick. Writes wait for those, and pipelines for the slowest of them.
    HedgeDelay keys_delay{{.medians = 2, .least = kSoonestHedge, .most = kHedgeAfter}, kHedgeAfter};
    Instant answered_ask_at;                    // When the latest ask that it has answered was made.
    std::deque<std::shared_ptr<Pending>> line;  // They wait for the window, and have no ask under way.
    std::map<ShardId, LogIndex> keeps;          // The latest tree that it keeps for scans, or has been asked to.
    Batch unsent_keys;
    Buffer unsent_asks;  // Those of that batch, encoded.
  };

  void Dispatch(std::shared_ptr<Pending> read);
  bool EndsWithoutAsking(Pending& read);
  bool AnswerIsNear(const Pending& read, Instant now);
  // At a holder that seems to be up.
  bool IsQueued(const Pending& read) const;
  Error WhyUnanswered(const Pending& read) const;
  // How much speaks against asking the node, whatever the read.
  int PenaltyOf(NodeId node, Instant now);
  std::optional<NodeId> Choose(const Pending& read, Instant now);
  void AdvanceLine(NodeId node);
  void WaitForNextRound(std::shared_ptr<Pending> read);
  void ScheduleRound();
  void RunRound();
  void Ask(NodeId node, Attempt attempt);
  void Send(NodeId node, Batch batch);
  void SendKeys(NodeId node);
  // The query that an ask of a flat batch becomes, with that batch as its first attempt.
  static Attempt AttemptOf(const Batch& batch, size_t ask);
  static void Unflatten(Batch& batch);
  void OnStates(NodeId node, Batch batch, Result<DeepKeys::Reply> reply);
  void OnReply(NodeId node, const Batch& batch, Instant sent_at, Result<std::vector<DeepAnswer>> answers);
  void Watch(NodeId node, Duration reading, const std::shared_ptr<Batch>& batch);
  void HedgeAfter(Duration wait, Instant sent_at, const std::shared_ptr<Batch>& batch);
  void HedgeIfDue(const std::shared_ptr<Batch>& batch, Instant sent_at);
  void Hedge(Batch& batch);
  // So that a scan can go on with any of them. `server` has just answered a step from its tree at `position`.
  void HaveOthersKeepTree(const DeepQuery& step, NodeId server, LogIndex position);
  bool AnotherMayKeepTree(const Pending& read, NodeId asked);
  void OnAnswer(NodeId node, const Attempt& attempt, DeepAnswer answer);
  void Finish(Pending& read, Result<Answer> result);

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  Duration timeout_;
  ByShard<ReadRoute> routes_;
  std::map<ShardId, Descent> descents_;  // Of the shards that were ever salvaged.
  std::map<NodeId, Target> targets_;
  RepeatBudget repeats_;
  std::map<NodeId, Batch> unsent_;
  std::vector<std::shared_ptr<Pending>> next_round_;
  bool round_scheduled_ = false;
  size_t pending_count_ = 0;
  uint64_t last_id_ = 0;
  Deferred flush_;
  Lifetime life_;
};

}  // namespace tercet::deep
