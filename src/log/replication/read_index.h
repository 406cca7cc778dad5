#pragma once

#include <deque>
#include <map>

#include "log/replication/outbox.h"
#include "log/replication/patience.h"

namespace tercet {

// Confirms the reads of all shards that have one partner with one question and its echo.
//
// A node's stamp changes whenever it may have been sealed. So an echo with the stamp under which the partner last
// acknowledged a shard says that the partner was still not sealed when the question arrived.
class ReadIndex {
 public:
  struct Wait {
    ShardId shard = 0;
    Epoch epoch;
    uint64_t round = 0;  // The shard's own.
  };
  struct Echo {
    Process from;
    uint64_t stamp = 0;
  };
  struct Hooks {
    Callback<const Wait&, const Process&, uint64_t /*stamp*/> on_echo;
    Callback<const Wait&> on_overdue;
  };

  ReadIndex(Runtime& runtime, Outbox& outbox, Hooks hooks);

  // Exactly one of the hooks follows.
  void Await(NodeId partner, const Wait& wait);
  // For the reads of many shards, each of which must check the echo with its leader. It is null if it is overdue.
  void AwaitForAll(NodeId partner, Callback<const Echo*> done);
  // The echoes of the next questions may wait for the acknowledgements of the records that those go with.
  void LetEchoesWait() { echoes_can_wait_ = true; }
  // Requires: this process asked.
  void OnEcho(const Process& from, const LogEcho& echo);
  // That of its latest echo, or zero.
  uint64_t StampOf(const Process& process) {
    const Partner& partner = partners_[process.node];
    return partner.stamped_by == process.incarnation ? partner.stamp : 0;
  }
  // Call it whenever a shard's round is confirmed, in whatever way.
  void OnConfirmed(ShardId shard, uint64_t round) { patience_.OnReached(shard, round); }

 private:
  struct Question {
    uint64_t number = 0;
    Instant asked;  // Or the latest time at which the partner should send its echo.
    size_t waits = 0;
  };
  struct Waiting {
    Wait wait;
    Callback<const Echo*> for_all;  // In place of the hooks.
  };
  struct Partner {
    std::deque<Question> questions;  // Not yet echoed, oldest first.
    std::deque<Waiting> waits;       // Theirs, and then those that are yet to be asked about.
    size_t unasked = 0;
    Incarnation stamped_by{};
    uint64_t stamp = 0;
    bool slow = false;  // Nothing waits for it until an echo comes in time again.
  };

  void Add(NodeId node, Waiting waiting);
  void Ask();
  void WatchOldest();
  void Look();
  void GiveUp(Partner& partner);

  Runtime& runtime_;
  Outbox& outbox_;
  Hooks hooks_;
  std::map<NodeId, Partner> partners_;
  uint64_t asked_ = 0;
  uint64_t rounds_for_all_ = 0;
  bool echoes_can_wait_ = false;
  Patience patience_;
  Deferred ask_;
};

}  // namespace tercet
