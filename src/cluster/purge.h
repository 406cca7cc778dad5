#pragma once

// What the leading controller and the nodes say to each other in a purge. See docs/storage.md.

#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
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

// A node that another has seen in its map, with the last process that it saw.
struct KnownNode {
  NodeId node{};
  Incarnation run{};
  std::string name;
  UnixMs seen_at = 0;  // When it first saw that process.
};

// Equal for two tables with the same nodes. An id is a hash already.
uint64_t DigestOfIds(const auto& nodes) {
  uint64_t digest = 0;
  for (const auto& [id, node] : nodes) digest += static_cast<uint64_t>(id);
  return digest;
}

// Node to leader: which of these, which have left the map, are known to hold no data?
struct AskErased {
  static constexpr std::string_view kName = "control.ask_erased";
  struct Reply {
    std::vector<KnownNode> erased;
  };
  std::vector<KnownNode> nodes;
};

// What a node has yet to be rid of, in the order in which it goes.
enum class PurgeStep : uint8_t { kUnknown, kManifests, kRecords, kTops, kOtherNodes, kSegments, kFiles, kDone };

struct PurgeProgress {
  std::vector<PurgeGoal> merged;  // Those of the shards that it serves whose manifests are clean.
  std::vector<ShardId> kept;      // It needs the goals of these.
  PurgeStep step = PurgeStep::kUnknown;
  uint64_t set_aside_files = 0;    // With kDone.
  bool awaits_wal_folder = false;  // An abandoned move has left copies of the log there.
  std::vector<KnownNode> others;   // With kDone: at least those that it has known, and that the leader does not list.
};

// Leader to node, a few times a second. A node takes its next steps only when it is asked.
struct PurgeNode {
  static constexpr std::string_view kName = "node.purge";
  using Reply = PurgeProgress;
  uint64_t id = 0;
  std::vector<PurgeGoal> goals;  // By shard. Empty until every shard has one.
  // Unless zero, no node needs anything from before its goals, so none can hand that to another. The files then go.
  uint64_t sweep = 0;
  uint64_t listed = 0;  // DigestOfIds of the leader's nodes.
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
