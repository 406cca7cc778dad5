#pragma once

#include <array>

#include "control/nodes/detector.h"
#include "control/nodes/examiner.h"
#include "control/nodes/roster.h"
#include "control/placement/fleet.h"

namespace tercet::control {

// Turns what is known of a node into the condition that placement goes by.
class Assessor {
 public:
  Assessor(Runtime& runtime, const Roster& roster, const Detector& detector);

  const Examiner& examiner() const { return examiner_; }
  Condition Assess(const Node& node) const;
  // Takes stock of the whole cluster. To be called about ten times a second.
  void Tick();

  void NoteNewcomer(Role role) { newcomer_at_[static_cast<size_t>(role)] = runtime_.Now(); }
  void OnReport(NodeId node, const NodeReport& report) { examiner_.OnReport(node, report); }
  void Forget(NodeId node) { examiner_.Forget(node); }

 private:
  Presence PresenceOf(const Node& node) const;
  // How much speaks for this end of a broken link being the cause.
  int Suspicion(NodeId node) const;

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  Examiner examiner_;
  std::array<Instant, 3> newcomer_at_{};
  bool most_are_down_ = false;
};

}  // namespace tercet::control
