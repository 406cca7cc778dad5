#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_map.h"
#include "cluster/messages.h"

namespace tercet {

// A change of the cluster map, or all of it, as it travels. A process takes 27 bytes and a map names each many times,
// so placements hold indexes into `nodes` followed by `processes`.
struct MapStep {
  struct Indexed {
    Epoch epoch;
    std::vector<uint32_t> members;
    std::vector<uint32_t> backups;
    std::vector<uint32_t> mergers;
  };
  struct Shard {
    ShardId id = 0;
    std::optional<Indexed> active;
    std::optional<Indexed> next;
    bool await_owner = false;
    Waiver waiver = Waiver::kNone;
    std::vector<uint32_t> readers;     // Indexes into the active placement's backups.
    std::vector<NodeId> former_nodes;  // Unused.
    std::optional<Placement> unsettled;
    Assurance assurance = Assurance::kNone;
    CommitPoint reached;
    bool awaits_merger = false;
  };

  std::optional<MapVersion> base;  // Empty: the step is a whole map.
  MapVersion version;
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  std::vector<NodeInfo> nodes;
  std::vector<NodeId> removed;
  std::vector<Process> processes;
  std::vector<Shard> shards;
  SharedSettings settings;  // Empty if they have not changed.
};

bool IsShardCount(uint32_t count);

// The step that gives these nodes and shards the values that they have in `map`. It is for Encode: only what
// DecodeStep gives back can be applied.
MapStep MakeStep(const ClusterMap& map, MapVersion base, MapVersion version, const std::vector<NodeId>& nodes,
                 const std::vector<ShardId>& shards);
MapStep MakeWholeStep(const ClusterMap& map, MapVersion version);

// Fails with kCorrupt for a step that ApplyStep could not take.
Result<MapStep> DecodeStep(const Bytes& bytes);
// Appends the shards whose entries change to `changed`. Requires: the step is whole, or `map` is at its base.
void ApplyStep(const MapStep& step, ClusterMap& map, std::vector<ShardId>& changed);

}  // namespace tercet
