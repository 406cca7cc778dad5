#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/units.h"
#include "cluster/cluster_map.h"
#include "control/health/relief.h"
#include "control/state/ration.h"

namespace tercet::control {

// Finds out whether the cluster's last relief has helped, and holds others back until then. If the harm has only
// passed to other nodes, the cluster is at its limit or the blame was wrong, and more reliefs would make that worse.
//
// Harm is the sum of the waits of the owners whose clients are harmed.
class ReliefTrial {
 public:
  Restraint restraint() const { return restraint_; }
  // These three are of the last relief. A new leader's trial begins anew.
  NodeId node() const { return relieved_.node; }
  MachineId machine() const { return relieved_.machine; }
  Instant began() const { return began_; }

  // It helps if it removes half of the node's part of the harm.
  void Begin(const Process& relieved, Duration harm, Duration its_part, Instant now) {
    Resume(relieved, {.goal_us = static_cast<uint64_t>(std::max<Duration>(harm - its_part / 2, 1us) / 1us)}, now);
  }

  // `harm` is as it has been for the last `elapsed`. Returns whether the relief has just proved futile.
  bool Note(Duration harm, Duration elapsed, Instant now) {
    if (restraint_ == Restraint::kQuiet) {
      left_ -= elapsed;
      if (left_ <= Duration::zero()) restraint_ = Restraint::kNone;
    }
    if (restraint_ != Restraint::kOnTrial) return false;
    left_ = std::min(left_ + (harm < goal_ ? -elapsed : elapsed), kProof);
    if (left_ <= Duration::zero()) {
      restraint_ = Restraint::kNone;
    } else if (now - began_ > kLongestTrial) {
      restraint_ = Restraint::kQuiet;
      left_ = kQuiet;
    }
    return restraint_ == Restraint::kQuiet;
  }

  KeptTrial Keep() const {
    if (restraint_ == Restraint::kNone) return {};
    if (restraint_ == Restraint::kOnTrial) return {.goal_us = static_cast<uint64_t>(goal_ / 1us)};
    return {.quiet_seconds = static_cast<uint32_t>(((left_ - 1ns) / kKeptEvery + 1) * (kKeptEvery / 1s))};
  }

  void Resume(const Process& relieved, const KeptTrial& kept, Instant now) {
    if (kept == KeptTrial()) return;
    restraint_ = kept.goal_us != 0 ? Restraint::kOnTrial : Restraint::kQuiet;
    relieved_ = relieved;
    began_ = now;
    goal_ = std::chrono::microseconds(kept.goal_us);
    left_ = kept.goal_us != 0 ? kProof : std::min<Duration>(1s * kept.quiet_seconds, kQuiet);
  }

 private:
  // The goal must be met for this much longer than it is missed. Heirs that are overloaded show it by then.
  static constexpr Duration kProof = 5s;
  static constexpr Duration kLongestTrial = 30s;
  static constexpr Duration kQuiet = 5min;
  static constexpr Duration kKeptEvery = 10s;

  Restraint restraint_ = Restraint::kNone;
  Process relieved_;
  Instant began_;
  Duration goal_{};
  Duration left_{};  // Of the proof, or of the quiet.
};

// An owner's relief that fails may mean that the cluster is at its limit, so it holds back every other. That of a
// backup moves only votes, and its failure says nothing of what relieving an owner would do.
class ReliefTrials {
 public:
  ReliefTrial& Of(Role role) { return role == Role::kWrite ? owners_ : holders_; }
  const ReliefTrial& Of(Role role) const { return role == Role::kWrite ? owners_ : holders_; }

  Restraint RestraintOn(Role role) const {
    if (owners_.restraint() != Restraint::kNone) return owners_.restraint();
    return role == Role::kWrite && holders_.restraint() == Restraint::kQuiet ? Restraint::kNone : holders_.restraint();
  }

 private:
  ReliefTrial owners_;
  ReliefTrial holders_;
};

}  // namespace tercet::control
