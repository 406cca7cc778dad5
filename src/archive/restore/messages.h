#pragma once

// What `tercet restore`, `promote` and `demote` ask of write nodes. Each request may be lost, late or repeated.

#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "cluster/archive_order.h"
#include "cluster/cluster_map.h"
#include "deep/common/restoration.h"

namespace tercet::restore {

using Stage = Restoration::Stage;

struct Chart {
  uint64_t cluster_id = 0;
  std::vector<NodeInfo> nodes;
  std::vector<NodeId> owners;  // By shard.
};

struct AskChart {
  static constexpr std::string_view kName = "restore.chart";
  using Reply = Chart;
};

// What a follower has found at the end of the archive.
enum class SourceEnd : uint8_t {
  kUnknown,  // The follower or the standby is of an earlier release, and can't tell.
  kOpen,     // To a take-over, only a follower of release 0.5.0 says so.
  kDemoted,  // And the shard has every write before that.
  kDeaf,     // It is open, and is before format version 4 or has overruled this standby's fence.
  kUneven,   // The shard can't get the archived writes of some of its sources, as another is behind.
  // These answer a take-over, and require features::kSourceLease.
  kLeaseEnded,   // And the shard has all that was archived.
  kSwitchedOff,  // The operator says so, and the archive stands still. The shard has all that was archived.
  kLeased,       // Its lease still runs. Another answer follows.
  kSilent,       // It has not confirmed, and holds no lease.
  kRival,        // Another standby has fenced it, and may take writes.
};

// Whether a standby may take over.
constexpr bool Stopped(SourceEnd end) {
  return end == SourceEnd::kDemoted || end == SourceEnd::kLeaseEnded || end == SourceEnd::kSwitchedOff;
}

// The reply to each request below, whether or not that changed anything. All of it has committed.
struct ShardState {
  Restoration restoration;
  ShardTime time;     // On a standby, `wall` is the source's time that it has reached.
  bool used = false;  // It has taken a write since it was created or filled.
  NodeId merger{};
  UnixMs now = 0;                          // By the cluster's clock.
  uint64_t asked = 0;                      // The last Inspect::ask, for as long as it is repeated.
  uint64_t drained = 0;                    // The last Apply::drained.
  bool fence = false;                      // As in the Inspect of `asked`.
  SourceEnd source = SourceEnd::kUnknown;  // As in the Apply of `drained`.
  bool salvaged = false;      // With a loss, since it began to load. So it lacks some of what its time stands for.
  bool planned = false;       // As in the Inspect of `asked`.
  uint64_t term = 0;          // As in the Apply of `drained`.
  bool switched_off = false;  // As in the Inspect of `asked`.
  uint64_t lease_ms = 0;      // As in the Apply of `drained`.
  bool takes_rest = false;    // The cluster has features::kSourceLease.
  bool keeps_era = false;     // The cluster has features::kEras.
};

struct Inspect {
  static constexpr std::string_view kName = "restore.inspect";
  using Reply = ShardState;
  ShardId shard = 0;
  uint64_t ask = 0;           // Unless zero, a promotion of this name waits for a follower to reach the archive's end.
  bool fence = false;         // The follower must first fence the source, and wait until that has stopped.
  bool planned = false;       // That fence is only for the demotion that the follower has found.
  bool switched_off = false;  // The operator's word that the source has stopped, and that no other standby has opened.
};

// Empties the shard, and makes it kLoading. An open shard must be unused. One that follows sets its runs aside.
struct Begin {
  static constexpr std::string_view kName = "restore.begin";
  using Reply = ShardState;
  ShardId shard = 0;
  uint64_t round = 0;
  Origin origin;
  bool sets_back =
      false;  // The source's clocks were set back, so the origin is later than the shard, whatever its time.
};

// Puts a run over the shard's others. The first merger pulls its files from the sender. The reply waits a moment for
// the install, and the offer lapses unless the request is repeated until then.
struct Load {
  static constexpr std::string_view kName = "restore.load";
  using Reply = ShardState;
  ShardId shard = 0;
  uint64_t round = 0;
  uint64_t number = 0;  // How many runs come before it.
  RunInfo run;
  std::string base;  // As in Restoration.
};

struct Shift {
  static constexpr std::string_view kName = "restore.shift";
  using Reply = ShardState;
  ShardId shard = 0;
  uint64_t round = 0;
  Stage to = Stage::kOpen;
  // For kLoaded, and as in Restoration. A shard that was loaded again goes straight on to kFollowing.
  ShardTime time;
  std::string base;
  uint64_t chains = 0;
  bool recalls = false;     // From kDemoted to kDemoted: sets Restoration::recalled.
  bool takes_over = false;  // To kOpen: in place of the other site. A demoted shard otherwise must have been recalled.
  bool switches = false;    // To kOpen: sets Restoration::switched.
  uint64_t term = 0;        // To kOpen: the highest of any shard so far, or for a standby, of its source.
  bool proven = false;      // With `takes_over`: the source is known to have stopped, or the operator says so.
};

// Writes of the source's second that ends at `to`, before which it had none from `from` on. A shard takes them only
// while its time is at least `from` and below `to`, so a follower that wakes late changes nothing. models/follow.pml
// checks this, and the following.
//
// Such a step shows whole or not at all. As a rule it is one request, and one record together with its time. One that
// is too large for that comes in parts, and then an empty request. See Restoration::torn_after.
//
// For a take-over, a shard also gets the rest: the archived writes from `from` on, in seconds that have not ended in
// all of its sources. That leaves its time alone, so a take-over that is given up has skipped nothing. No key may go
// back then, or when the archive has grown. So a round takes only seconds or only a rest of one size, which its sender
// has read in that round. Any other request just begins a new round. And the seconds that a rest has touched are later
// applied as one, which ends at Restoration::ahead_until.
struct Apply {
  static constexpr std::string_view kName = "restore.apply";
  using Reply = ShardState;
  ShardId shard = 0;
  uint64_t round = 0;
  UnixMs from = 0;
  UnixMs to = 0;
  Bytes entries;
  bool last = false;     // The second's other parts have committed, so the shard's time becomes `to`.
  uint64_t drained = 0;  // The sender has applied all that was archived when it had heard of this Inspect::ask.
  SourceEnd source = SourceEnd::kUnknown;
  uint64_t term = 0;      // The source's Restoration::term, if it is demoted.
  uint64_t lease_ms = 0;  // With kLeased: the longest of the shard's sources.
  uint64_t rest = 0;      // Unless zero, the entries are part of a rest of this many bytes, and `last` is false.
  bool in_parts = false;  // With no entries, the step's parts have all committed.
};

// From a write node to a backup.
struct AskFences {
  static constexpr std::string_view kName = "restore.fences";
  struct Reply {
    std::optional<uint64_t> looked_ms_ago;  // The start of its last look at the place that succeeded.
    std::vector<std::string> fences;
    bool blind = false;                 // A later look has failed, or hangs.
    std::vector<ArchivedShard> shards;  // Those of the request that it ships.
  };
  uint64_t label_id = 0;
  std::vector<ShardId> shards;  // Their owner waits until the archive has their round.
};

}  // namespace tercet::restore
