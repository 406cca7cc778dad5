#pragma once

#include <set>

#include "log/context.h"
#include "log/messages.h"

namespace tercet {

// Asks the holders of a shard's files how far they know its log to have reached. Members that have all restarted may
// run on old images of their disks, and only a node that stood by can then contradict them.
class Bystanders {
 public:
  // `on_answer` runs after each answer.
  Bystanders(LogContext& context, ShardId shard, Task on_answer)
      : context_(context), shard_(shard), on_answer_(std::move(on_answer)) {}

  // The holders that are up and have not answered.
  std::vector<NodeId> Awaited(const Placement& placement) const;
  // Does nothing while the last question to that holder is under way.
  void Ask(NodeId holder);
  // The furthest that they or the controller know of.
  Reached reached() const;

 private:
  LogContext& context_;
  const ShardId shard_;
  Task on_answer_;
  std::set<NodeId> asking_;
  std::set<NodeId> answered_;
  Reached reached_;
  Lifetime life_;
};

}  // namespace tercet
