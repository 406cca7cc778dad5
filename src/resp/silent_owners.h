#pragma once

#include <functional>
#include <map>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace tercet::resp {

// The other owners that this node can't reach, and whose heirs are worth waiting for. One that outlasts the wait may
// only be out of this node's reach, so it is not waited for again until it has been heard.
class SilentOwners {
 public:
  SilentOwners(std::function<bool(NodeId)> suspected, Duration longest_wait)
      : suspected_(std::move(suspected)), longest_wait_(longest_wait) {}

  bool AwaitsHeirOf(NodeId owner, Instant now) {
    return suspected_(owner) && now < wait_until_.try_emplace(owner, now + longest_wait_).first->second;
  }
  void ForgetHeard() {
    std::erase_if(wait_until_, [this](const auto& entry) { return !suspected_(entry.first); });
  }

 private:
  std::function<bool(NodeId)> suspected_;
  Duration longest_wait_;
  std::map<NodeId, Instant> wait_until_;
};

}  // namespace tercet::resp
