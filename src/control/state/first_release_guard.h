#pragma once

#include <optional>

#include "cluster/messages.h"
#include "control/state/records.h"
#include "peer/peers.h"

namespace tercet::control {

// The first write of this release to etcd shuts release 0.1.0 out for good. So a controller does not lead a cluster of
// that release while its nodes still run. It dials those that etcd lists, and they call on their controllers when none
// leads.
class FirstReleaseGuard {
 public:
  static constexpr Duration kListenFor = 2s;

  // `objects` runs when Objection has begun to fail.
  FirstReleaseGuard(Runtime& runtime, Peers& peers, Task objects) : runtime_(runtime), peers_(peers) {
    peers.OnFirstRelease([this, objects = std::move(objects)]() mutable {
      heard_at_ = runtime_.Now();
      if (applies_) objects();
    });
  }

  // For a controller that has been elected and has read etcd: whether to wait for kListenFor, and then read it again.
  // An empty etcd needs no wait, as a rebuild has one of its own.
  bool MustListen(const Records& records) {
    applies_ = !records.cluster || records.cluster->version == 0;
    if (!applies_ || !records.cluster || std::exchange(listened_, true)) return false;
    for (const NodeRecord& node : records.nodes) {
      if (!node.placeholder && !node.removed)
        peers_.Call(peers_.Alias(node.info.address), Probe{}, kListenFor, [](const Result<Process>&) {});
    }
    return true;
  }
  // The cluster has left that release.
  void Pass() { applies_ = false; }
  void EndTerm() { listened_ = false; }

  // Fails if etcd was empty or that release's when last read, and one of its processes was heard within kListenFor.
  Result<> Objection() const {
    if (!applies_ || !heard_at_ || runtime_.Now() - *heard_at_ > kListenFor) return {};
    return Fail(Code::kInvalid, std::string("some nodes still run the old program: ") + kLeavingTheFirstRelease);
  }

 private:
  Runtime& runtime_;
  Peers& peers_;
  std::optional<Instant> heard_at_;
  bool applies_ = false;
  bool listened_ = false;
};

}  // namespace tercet::control
