#pragma once

#include <map>
#include <string>

#include "cluster/lease_keeper.h"
#include "control/lease/messages.h"
#include "control/state/cluster_memory.h"

namespace tercet::control {

Result<ControllerState> LoadControllerState(Disk& disk);
Result<> SaveControllerState(Disk& disk, const ControllerState& controller_state);

// The part of a controller that needs neither etcd nor the lead: it stores the controller state, and votes for owners'
// leases.
//
// It votes only once a leader has given it a controller state, since an empty folder may have lost marks.
class LeaseGranter {
 public:
  LeaseGranter(Runtime& runtime, Peers& peers, ClusterMemory& memory);

  // Blocks. Requires: `memory` is open.
  void Open();

  const ControllerState& controller_state() const { return controller_state_; }
  // Whether it has one, and that is on the disk.
  bool stored() const { return stamp_ != 0 && stored_stamp_ == stamp_; }
  uint64_t stamp() const { return stamp_; }
  uint64_t marks_stamp() const { return marks_stamp_; }
  // What this controller, as the leader, tells each of the others.
  Confer Greeting() const;
  // Adds the marks and orders, and takes the list of nodes if there is one. It is stored in the background.
  void Keep(const ControllerState& news);

  LeaseGrant GrantFor(uint64_t marks_seen) const;
  // What nodes that have no leader have just said of their leases, as a sentence. Empty if none has asked.
  std::string Countdown() const;

 private:
  struct Vote {
    std::string name;
    Instant at;
    Duration left{};  // Of the lease, by the request.
  };

  Result<LeaseGrant> OnAsk(const Process& from, const AskLease& ask);
  void OnConfer(const Confer& confer, Responder<Confer> respond);
  Confer::Reply Testify();
  void Restamp();
  void Store(Callback<Result<>> done);

  Runtime& runtime_;
  ClusterMemory& memory_;
  const Instant started_at_;
  ControllerState controller_state_;
  uint64_t stamp_ = 0;
  uint64_t marks_stamp_ = 0;
  uint64_t stored_stamp_ = 0;
  std::map<Process, Vote> votes_;
  Lifetime life_;
};

}  // namespace tercet::control
