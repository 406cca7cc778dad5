#pragma once

#include <array>

#include "control/health/detector.h"
#include "control/health/slow_node_detector.h"
#include "control/nodes/roster.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// The longest that any shard waits for a holder. See placement/absence.h.
inline constexpr Duration kLongestAbsence = 10min;

// Turns what is known of a node into the condition that placement goes by.
class Assessor {
 public:
  Assessor(Runtime& runtime, const Roster& roster, const Detector& detector, const ClusterModel& model);

  const SlowNodeDetector& slow_node_detector() const { return slow_node_detector_; }
  Condition Assess(const Node& node) const;
  // Takes stock of the whole cluster. To be called about ten times a second.
  void Tick();

  void NoteNewcomer(Role role) { newcomer_at_[static_cast<size_t>(role)] = runtime_.Now(); }
  void OnReport(NodeId node, const NodeReport& report) { slow_node_detector_.OnReport(node, report); }
  void Forget(NodeId node) { slow_node_detector_.Forget(node); }

 private:
  Presence PresenceOf(const Node& node) const;
  // How much speaks for this end of a broken link being the cause.
  int Suspicion(NodeId node) const;

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  SlowNodeDetector slow_node_detector_;
  std::array<Instant, 3> newcomer_at_{};
  bool most_are_down_ = false;
};

}  // namespace tercet::control
