#pragma once

#include <deque>
#include <map>

#include "archive/ship/audit.h"
#include "archive/ship/chain_writer.h"
#include "cluster/cluster_map.h"
#include "log/logs.h"
#include "time/cluster_clock.h"

namespace tercet::archive {

// What the shards that one backup ships have in common.
struct ShipContext {
  Runtime& runtime;
  Peers& peers;
  const ClusterMap& map;
  Logs& logs;
  const ClusterClock& clock;
  const uint64_t run;
  // Records that would pass this are left in the log, and fetched from there later.
  const uint64_t most_waiting_bytes;
  uint64_t waiting_bytes = 0;
  uint64_t early_bytes = 0;

  bool has_room() const { return waiting_bytes < most_waiting_bytes; }
};

// Feeds one shard's chain with its committed records. It takes them as the backup applies them, and fetches those that
// it has missed. If they are gone, or a salvage has changed the past, it begins a new chain.
//
// It goes on with a chain that it finds in the place only if the shard's log has that chain's last record.
class ShippedShard {
 public:
  ShippedShard(ShipContext& context, ShardId shard) : context_(context), shard_(shard), log_(context.logs.Of(shard)) {}
  ~ShippedShard();

  // Whether it has yet to be told what the place has.
  bool awaits_resume() const { return stage_ == Stage::kResuming; }
  // Makes it wait to be told again.
  void Suspend() { stage_ = Stage::kResuming; }
  // `found` is the shard's chain that goes furthest. Records that wait are kept if they take that chain further.
  void Resume(std::optional<ChainWriter> found);
  // Null until it has a chain that goes on.
  ChainWriter* writer() { return Current() != nullptr ? &*writer_ : nullptr; }
  // The same, but also while it looks at the place again, so that work under way is not lost.
  ChainWriter* last_writer() {
    return writer_ && !foreign_ && (awaits_resume() || stage_ == Stage::kProving) ? &*writer_ : writer();
  }
  void OnArchived(const Section& section, const LogName& object) {
    if (writer_ && !foreign_) writer_->OnArchived(section, object);
  }
  std::optional<ArchivedShard> Describe() const;
  // Whether the chain is known to be of this shard's history, or to be of another.
  bool proven() const { return stage_ == Stage::kWriting && proven_; }
  bool foreign() const { return foreign_; }
  void OnFlaw(const Flaw& flaw);

  void OnApplied(const Record& record);
  // To be called a few times a second.
  void Tick();
  bool wants_fetch();
  // `done` runs even if this object goes first. Requires: wants_fetch().
  void Fetch(Task done);

 private:
  enum class Stage : uint8_t { kResuming, kProving, kBetweenChains, kWriting };

  // Null unless it is writing, and the log is known to have the history that the chain has.
  const Follower* Current() const;
  void Prove(Follower& follower);
  void AdoptOnceStill();
  void Adopt(bool proven);
  void BeginChain(const Follower& follower);
  void Break(std::string_view why);
  void Take(const Record& record);
  void TakeEarly();
  void DropEarly();
  void NoteEpoch(const Follower& follower);
  void GiveUpIfStarved(const Follower& follower);
  bool AwaitsKeeper();
  void WidenSources();
  void OnFetched(const std::vector<Bytes>& records);
  bool ReachBackBy(const Record& record);

  ShipContext& context_;
  const ShardId shard_;
  ShardLog& log_;
  Stage stage_ = Stage::kResuming;
  std::optional<ChainWriter> writer_;
  std::optional<ChainWriter> found_;  // While it is proving.
  Epoch freshening_;                  // That of the follower that has been asked to catch up with `found_`.
  Lifetime freshening_life_;
  bool fresh_ = false;
  Instant found_at_;
  LogIndex still_at_ = 0;  // Where a chain that it is to succeed ended at the last look.
  Instant still_since_;
  int moves_ = 0;        // How often that has changed.
  bool proven_ = false;  // Otherwise the next record must prove it.
  bool foreign_ = false;
  // Applied while the chain was behind. Without them, fetches would chase a growing log for ever.
  std::deque<Record> early_;
  Epoch early_salvaged_;  // Names their history.

  LogIndex commit_at_tick_ = 0;
  Instant advanced_at_ = context_.runtime.Now();
  LogIndex overdue_ = 0;        // It should have been given the records up to here by now.
  std::deque<NodeId> sources_;  // The next to ask is first.
  // Which epoch's record has committed at each index. It reaches back to the chain's end as open records are fetched.
  Lineage history_;
  Epoch history_salvaged_;
  bool fetching_ = false;
  size_t misses_ = 0;  // In a row, and since the last tick at which every source had missed.
  std::optional<Instant> starved_since_;
  std::map<NodeId, bool> lacking_;  // They have answered since then. True if their hold of the record had expired.
  LogIndex starved_at_ = 0;         // It has looked again whether another backup has shipped this record.
  Lifetime life_;
};

}  // namespace tercet::archive
