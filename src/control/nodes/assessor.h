#pragma once

#include <array>

#include "control/nodes/detector.h"
#include "control/nodes/roster.h"
#include "control/placement/fleet.h"
#include "control/placement/node_table.h"

namespace tercet::control {

// Turns what is known of a node into the condition that placement goes by. All the graces and hold-downs are here.
class Assessor {
 public:
  Assessor(Runtime& runtime, const Roster& roster, const Detector& detector);

  Condition Assess(const Node& node);
  // Takes stock of the whole cluster. To be called about ten times a second.
  void Tick();

  void NoteNewcomer(Role role) { newcomer_at_[static_cast<size_t>(role)] = runtime_.Now(); }
  // Keeps the node from being given back the votes that it has just lost.
  void NoteLagging(NodeId node);
  void NoteMergersMoved() { mergers_moved_at_ = runtime_.Now(); }
  void Forget(NodeId node) { history_.erase(node); }

 private:
  struct History {
    Instant lagged_until;
    Instant full_until;
    std::optional<Instant> refusing_since;
    Instant refused_at;
    Instant share_changed_at;
    double merge_share = 1;
  };

  Presence PresenceOf(const Node& node) const;
  void WeighMerger(const Node& node, History& history);

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  NodeTable<History> history_;
  std::array<Instant, 3> newcomer_at_{};
  Instant mergers_moved_at_;
  bool most_are_down_ = false;
  bool mergers_have_room_ = false;
};

}  // namespace tercet::control
