#pragma once

#include <set>

#include "log/protocol/messages.h"
#include "log/replication/context.h"

namespace tercet {

// Asks the holders of a shard's files how far they know its log, and its parties' disks, to have reached. Members that
// have all restarted may run on old images of their disks, and only a node that stood by can then contradict them.
class CommitProbe {
 public:
  using OnAnswer = Callback<NodeId, const std::vector<SyncWatermark>&>;

  CommitProbe(LogContext& context, ShardId shard, OnAnswer on_answer)
      : context_(context), shard_(shard), on_answer_(std::move(on_answer)) {}

  // The holders that are up and have not answered.
  std::vector<NodeId> Awaited(const Placement& placement) const;
  // Does nothing while the last question to that holder is under way.
  void Ask(NodeId holder, const Placement& placement);
  // The furthest that they or the controller know of.
  CommitPoint reached() const;

 private:
  LogContext& context_;
  const ShardId shard_;
  OnAnswer on_answer_;
  std::set<NodeId> asking_;
  std::set<std::pair<NodeId, Epoch>> answered_;
  CommitPoint reached_;
  Lifetime life_;
};

}  // namespace tercet
