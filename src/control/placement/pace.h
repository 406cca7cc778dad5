#pragma once

#include <array>
#include <map>

#include "base/units.h"
#include "control/placement/fleet.h"

namespace tercet::control {

// How long a change of a shard's placement can wait.
enum class Haste : uint8_t {
  kSoon,       // It commits, but the loss of one more member would stop it.
  kAtLeisure,  // Its log has all its members.
  kNow,        // It may be unable to commit or read.
};

// Requires: the owner of `active` serves.
Haste HasteOf(const Fleet& fleet, const Placement& active);

// Spreads changes of placement over time. Each makes the old and the new owner send or replay a shard's log, and many
// at once would slow all their shards. So a change takes a turn on both, whose length grows with that log. A change of
// Haste::kNow takes no turn, and is not to be passed.
class Pace {
 public:
  explicit Pace(const Fleet& fleet) : fleet_(fleet) {}

  bool Busy(NodeId node, Haste haste, Instant now) const;
  bool Allows(const Placement& from, const Placement& to, Haste haste, Instant now) const;
  // Returns when the later of the two stops being busy with this change.
  Instant TakeTurn(const Placement& from, const Placement& to, uint64_t log_bytes, Haste haste, Instant now);
  size_t turns_remembered() const { return busy_until_[0].size() + busy_until_[1].size(); }

 private:
  const Fleet& fleet_;
  std::array<std::map<NodeId, Instant>, 2> busy_until_;  // For each haste that can wait.
};

}  // namespace tercet::control
