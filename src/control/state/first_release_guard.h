#pragma once

#include <optional>

#include "control/state/records.h"
#include "peer/peers.h"

namespace tercet::control {

// The first write of this release to etcd shuts release 0.1.0 out for good. So a controller does not lead a cluster of
// that release while its nodes still run. It knows of them because they call on every controller when none leads.
class FirstReleaseGuard {
 public:
  static constexpr Duration kListenFor = 2s;

  FirstReleaseGuard(Runtime& runtime, Peers& peers) : runtime_(runtime) {
    peers.OnFirstRelease([this] { heard_at_ = runtime_.Now(); });
  }

  // For a controller that has been elected and has read etcd: whether to wait for kListenFor, and then read it again.
  bool MustListen(const Records& records) {
    applies_ = records.cluster && records.cluster->version == 0;
    return applies_ && !std::exchange(listened_, true);
  }
  // The controller leads, so the cluster has left that release.
  void Pass() { applies_ = false; }
  void EndTerm() { listened_ = false; }

  // Fails if etcd was that release's when last read, and one of its processes has called within kListenFor.
  Result<> Objection() const {
    if (!applies_ || !heard_at_ || runtime_.Now() - *heard_at_ > kListenFor) return {};
    return Fail(Code::kInvalid, std::string("some nodes still run the old program: ") + kLeavingTheFirstRelease);
  }

 private:
  Runtime& runtime_;
  std::optional<Instant> heard_at_;
  bool applies_ = false;
  bool listened_ = false;
};

}  // namespace tercet::control
