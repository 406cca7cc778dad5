#pragma once

#include <map>
#include <set>

#include "control/health/detector.h"
#include "control/nodes/roster.h"

namespace tercet::control {

// Nodes that are not known to be down, and that a liveness poll has found wanting.
struct Absentees {
  std::set<NodeId> silent;
  std::set<NodeId> without_log;

  bool empty() const { return silent.empty() && without_log.empty(); }
};

// Asks every node that counts as up whether it still is. Reports leave a fault unseen for seconds, and an
// operator's script may act on status straight after it has caused one. The outcome changes only what is said.
class LivenessPoll {
 public:
  LivenessPoll(Runtime& runtime, Peers& peers, const Roster& roster, const Detector& detector)
      : runtime_(runtime), peers_(peers), roster_(roster), detector_(detector) {}

  // `done` runs within about a second. Before the first Tick it runs at once, and nobody is asked.
  void Call(Callback<const Absentees&> done);
  // `observer` is told when each round began and what it found, before the round's caller.
  void Observe(Callback<Instant, const Absentees&> observer) { observer_ = std::move(observer); }
  // To be called about ten times a second.
  void Tick();

 private:
  struct Round {
    Instant began;
    std::set<NodeId> awaited;
    Absentees absentees;
    Callback<const Absentees&> done;
  };

  void Ask(uint64_t round, const Process& process);
  void EndIfDone(uint64_t round);

  Runtime& runtime_;
  Peers& peers_;
  const Roster& roster_;
  const Detector& detector_;
  Callback<Instant, const Absentees&> observer_;
  bool ticking_ = false;
  uint64_t last_round_ = 0;
  std::map<uint64_t, Round> rounds_;
  Lifetime life_;
};

}  // namespace tercet::control
