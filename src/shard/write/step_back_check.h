#pragma once

#include <map>
#include <vector>

#include "base/time_of_day.h"
#include "time/cluster_clock.h"

namespace tercet {

// Asks other machines whether their wall clocks have just been set back. The cluster's time takes two polls to follow,
// and until then a deadline that lies ahead for its client may be over for the owner, and delete its key.
class StepBackCheck {
 public:
  using Turn = uint64_t;
  enum class Verdict : uint8_t { kAwaited, kRight, kInDoubt };

  StepBackCheck(Runtime& runtime, Peers& peers, const ClusterMap& map, const ClusterClock& clock, Task on_answer)
      : runtime_(runtime), peers_(peers), map_(map), clock_(clock), on_answer_(std::move(on_answer)) {}

  // A deadline that is further ahead outlasts those polls.
  UnixMs NearMs() const;
  // Only answers to questions that leave after a write has arrived count for it.
  Turn next_turn() const { return asked_ + 1; }
  // In doubt if most clocks are behind the cluster's time, and have not reached one of the deadlines. It asks whom it
  // must, so call it until it has a verdict.
  Verdict Judge(const NamedDeadlines& deadlines, Turn since);

 private:
  struct Witness {
    Turn answered = 0;
    UnixMs behind_at = 0;  // As BehindAt, of that answer.
    bool asking = false;
    Instant rests_until;  // After a failure.
  };

  // The reading of a wall clock if it is a step behind the time. Otherwise a time that no deadline passes.
  static UnixMs BehindAt(UnixMs wall, UnixMs time);
  std::vector<NodeId> Witnesses() const;
  void Ask(NodeId node);

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  const ClusterClock& clock_;
  Task on_answer_;

  Turn asked_ = 0;
  std::map<NodeId, Witness> witnesses_;
  Lifetime life_;
};

}  // namespace tercet
