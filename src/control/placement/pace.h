#pragma once

#include <array>
#include <map>

#include "base/units.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// How long a change of a shard's placement can wait.
enum class Priority : uint8_t {
  kSoon,       // It commits, but the loss of one more member would stop it.
  kAtLeisure,  // Its log has all its members.
  kNow,        // It may be unable to commit or read.
};

// Requires: the owner of `active` serves.
Priority HasteOf(const ClusterModel& model, const Placement& active);

// Spreads changes of placement over time. Each makes the old and the new owner send or replay a shard's log, and many
// at once would slow all their shards. So a change takes a turn on both, whose length grows with that log. A change of
// Priority::kNow takes no turn, and is not to be passed.
class Pace {
 public:
  explicit Pace(const ClusterModel& model) : model_(model) {}

  bool Busy(NodeId node, Priority priority, Instant now) const;
  bool Allows(const Placement& from, const Placement& to, Priority priority, Instant now) const;
  // Returns when the later of the two stops being busy with this change.
  Instant TakeTurn(const Placement& from, const Placement& to, uint64_t log_bytes, Priority priority, Instant now);
  size_t turns_remembered() const { return busy_until_[0].size() + busy_until_[1].size(); }

 private:
  const ClusterModel& model_;
  std::array<std::map<NodeId, Instant>, 2> busy_until_;  // For each priority that can wait.
};

}  // namespace tercet::control
