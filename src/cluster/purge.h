#pragma once

// What the leading controller and the nodes say to each other in a purge. See docs/purge.md.

#include <string_view>
#include <vector>

#include "cluster/placement.h"

namespace tercet {

// A shard's manifest names nothing that was erased up to the record `cut`. No node may keep anything older.
struct PurgeGoal {
  ShardId shard = 0;
  Epoch epoch;  // Of that record.
  LogIndex cut = 0;
  uint64_t version = 0;  // Of the first manifest that was clean.

  friend bool operator==(const PurgeGoal&, const PurgeGoal&) = default;
};

// What a node has yet to be rid of, in the order in which it goes.
enum class PurgeStep : uint8_t { kUnknown, kManifests, kRecords, kTops, kOtherNodes, kSegments, kFiles, kDone };

struct PurgeProgress {
  std::vector<PurgeGoal> merged;  // Those of the shards that it serves whose manifests are clean.
  std::vector<ShardId> kept;      // It needs the goals of these.
  PurgeStep step = PurgeStep::kUnknown;
  uint64_t set_aside_files = 0;    // With kDone.
  bool awaits_wal_folder = false;  // An abandoned move has left copies of the log there.
};

// Leader to node, a few times a second. A node takes its next steps only when it is asked.
struct PurgeNode {
  static constexpr std::string_view kName = "node.purge";
  using Reply = PurgeProgress;
  uint64_t id = 0;
  std::vector<PurgeGoal> goals;  // By shard. Empty until every shard has one.
  // Unless zero, no node needs anything from before its goals, so none can hand that to another. The files then go.
  uint64_t sweep = 0;
};

// Leader to a drained node, again and again: replace every file that may have held data. A node that keeps anything of
// a shard does nothing, so this never costs a copy.
struct EmptyNode {
  static constexpr std::string_view kName = "node.empty";
  struct Reply {
    bool empty = false;
  };
  uint64_t sweep = 0;  // Another number starts it afresh.
};

}  // namespace tercet
