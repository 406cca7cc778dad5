#pragma once

#include <optional>

#include "node/known_nodes.h"
#include "node/old_files.h"

namespace tercet {

// A node's side of `tercet purge`, and of the end of its drain. It stores nothing, so after a restart it does its part
// again.
class SelfPurge {
 public:
  SelfPurge(NodeContext& node, RoleService& role, const KnownNodes& known_nodes);

 private:
  struct Sweep {
    Duration longest_hold;  // As in OldFiles.
    uint64_t id = 0;
    std::optional<OldFiles> old_files;
  };

  Result<PurgeProgress> Answer(const PurgeNode& ask);
  // Responds once the node is empty, or has looked so many times more.
  void Answer(const EmptyNode& ask, Responder<EmptyNode> respond, int looks_left);
  PurgeStep Advance(Sweep& sweep, uint64_t id, const std::vector<ShardId>& kept);
  std::vector<ShardId> ShardsHeld();
  std::vector<ShardId> ShardsKept(const std::vector<ShardId>& held);
  // `held` says that the node has deep files of the shard.
  PurgeStep StepOf(const PurgeGoal& goal, bool held);

  NodeContext& node_;
  RoleService& role_;
  const KnownNodes& known_nodes_;
  Sweep for_purge_{Duration::max()};
  // The leader has waited for the archive, unless that has no backup left.
  Sweep for_removal_{30s};
  Lifetime life_;
};

}  // namespace tercet
