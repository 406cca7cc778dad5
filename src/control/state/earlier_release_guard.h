#pragma once

#include <optional>
#include <set>

#include "cluster/messages.h"
#include "control/state/records.h"
#include "peer/peers.h"

namespace tercet::control {

// A leader raises a cluster to the oldest version that it speaks, and there is no way back from that. So a controller
// does not lead a cluster of an earlier version while its nodes still run. It dials those that etcd lists, and they
// call on their controllers when none leads. Nodes of this program wait on the doorstep, and are never heard here.
class EarlierReleaseGuard {
 public:
  static constexpr Duration kListenFor = 2s;

  // `objects` runs when Objection has begun to fail.
  EarlierReleaseGuard(Runtime& runtime, Peers& peers, Version oldest, Task objects)
      : runtime_(runtime), peers_(peers), oldest_(oldest), objects_(std::move(objects)) {
    peers.OnEarlierRelease(life_.Bind([this] { NoteOldProcess(); }));
  }

  // Release 0.5.0 gets through the handshake at any version of its cluster, so its reports must tell.
  void Hear(const CheckIn& check_in) {
    if (check_in.cluster_id == 0 || check_in.version == 0) return;
    if (check_in.version < oldest_) return NoteOldProcess();
    raised_.insert(check_in.cluster_id);
  }

  // For a controller that has been elected and has read etcd: whether to wait for kListenFor, and then read it again.
  // An empty etcd needs no wait, as a rebuild has one of its own.
  bool MustListen(const Records& records) {
    applies_ = !records.cluster || records.cluster->version < oldest_;
    cluster_id_ = records.cluster ? records.cluster->cluster_id : 0;
    if (!applies_ || !records.cluster || std::exchange(listened_, true)) return false;
    for (const NodeRecord& node : records.nodes) {
      if (node.placeholder || node.removed) continue;
      peers_.Call(peers_.Alias(node.info.address), Probe{}, kListenFor,
                  life_.Bind([this, listed = node.info.process](const Result<Process>& found) {
                    if (found && found->incarnation == listed.incarnation) NoteOldProcess();
                  }));
    }
    return true;
  }
  // The cluster has a version that this program speaks.
  void Pass() { applies_ = false; }
  void EndTerm() { listened_ = false; }

  // Fails if etcd was empty or of an earlier version when last read, and an old process was heard within twice
  // kListenFor. A node that has a later version shows that etcd is only out of date.
  Result<> Objection() const {
    const bool raised = cluster_id_ == 0 ? !raised_.empty() : raised_.contains(cluster_id_);
    if (!applies_ || raised || !heard_at_ || runtime_.Now() - *heard_at_ > kHeardFor) return {};
    return Fail(Code::kInvalid, std::string("some nodes still run the old program: ") + kLeavingAnEarlierRelease);
  }

 private:
  // An answer to the first moment's probe must outlast the listening, and the second read of etcd.
  static constexpr Duration kHeardFor = 2 * kListenFor;

  void NoteOldProcess() {
    heard_at_ = runtime_.Now();
    if (applies_) objects_();
  }

  Runtime& runtime_;
  Peers& peers_;
  const Version oldest_;
  Task objects_;
  std::optional<Instant> heard_at_;
  std::set<uint64_t> raised_;  // The clusters of which a node has reported a version that this program speaks.
  uint64_t cluster_id_ = 0;    // In etcd.
  bool applies_ = false;
  bool listened_ = false;
  Lifetime life_;
};

}  // namespace tercet::control
