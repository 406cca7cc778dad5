#pragma once

#include <deque>
#include <optional>
#include <set>

#include "base/ids.h"
#include "log/replication/patience.h"
#include "peer/process.h"
#include "runtime/schedule.h"

namespace tercet {

// An owner needs one other member, its partner, to commit a record, so the third is spare. A record is overdue if the
// partner, or the owner's own disk, is slow to sync it. Then the spare is called in. It gets that partner's later
// records at once, until one is synced in time again. So a stall delays only the records of its first moments.
class Hedge {
 public:
  struct Hooks {
    Function<bool(ShardId, LogIndex)> awaits;  // Whether the owner or its partner has yet to sync it.
    Callback<ShardId> call_spare;
  };

  Hedge(Runtime& runtime, Hooks hooks);

  void OnAppended(ShardId shard, LogIndex index, NodeId partner);
  // Members have synced more.
  void OnSynced();
  void OnTwoCopies(ShardId shard, LogIndex index) { patience_.OnReached(shard, index); }

 private:
  struct Wait {
    ShardId shard = 0;
    LogIndex index = 0;
    NodeId partner{};
    Instant began;
    bool hedged = false;
  };

  bool Awaited(const Wait& wait) { return hooks_.awaits(wait.shard, wait.index); }
  void Look();
  void CallSpare(Wait& wait);
  void WatchOldest();

  Runtime& runtime_;
  Hooks hooks_;
  std::deque<Wait> waits_;       // Oldest first. None is much older than the patience.
  std::optional<Instant> turn_;  // Read once for all records of a turn of the loop.
  Patience patience_;
  std::set<NodeId> late_partners_;
  Deferred end_turn_;
};

}  // namespace tercet
