#pragma once

#include <vector>

#include "control/health/address_check.h"
#include "control/health/detector.h"
#include "control/nodes/control_watch.h"

namespace tercet::control {

// What a leader does about the nodes that it is out of touch with, in case the fault is its own. It introduces itself
// to those that do not report, and tells the other controllers of those that it can't dial.
class Outreach {
 public:
  Outreach(Runtime& runtime, Peers& peers, const Roster& roster, const Detector& detector,
           const AddressCheck& addresses, const ControlWatch& watch, uint64_t term)
      : runtime_(runtime),
        peers_(peers),
        roster_(roster),
        detector_(detector),
        addresses_(addresses),
        watch_(watch),
        term_(term) {}

  // To be called about ten times a second.
  void Tick();
  // How many nodes report, and can be dialled.
  size_t InTouch() const;
  // An operator says that it leads no copy, so nodes follow it whatever etcd their last leader had.
  void NoteConfirmed() { confirmed_ = true; }

 private:
  Runtime& runtime_;
  Peers& peers_;
  const Roster& roster_;
  const Detector& detector_;
  const AddressCheck& addresses_;
  const ControlWatch& watch_;
  const uint64_t term_;
  std::vector<Process> to_greet_;  // What is left of this round.
  Instant round_at_;
  bool confirmed_ = false;
};

}  // namespace tercet::control
