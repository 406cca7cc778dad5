#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/units.h"
#include "control/state/ration.h"

namespace tercet::control {

// The part of a full share that a node gets: 1, 1/2, 1/4, 1/8 or nothing.
//
// A relieved node looks well whether or not its trouble is over, and only load can tell. So it climbs back a step at a
// time, but waits before the step at which it last failed, four times as long after each relapse.
class LoadShare {
 public:
  struct Pace {
    Duration step;      // Long enough for a change of share to show in the node's vitals.
    Duration patience;  // Before the step at which it failed, the first time.
  };

  explicit LoadShare(const Pace& pace) : pace_(pace), patience_(pace.patience) {}

  double share() const { return kShares[level_]; }
  bool full() const { return level_ == kFull; }
  Instant changed_at() const { return changed_at_; }
  Duration patience() const { return patience_; }

  KeptShare Keep() const {
    if (full()) return {};
    return {static_cast<uint32_t>(kFull - level_), static_cast<uint32_t>(failed_at_level_.value_or(kFull)),
            static_cast<uint32_t>(patience_ / 1s), climbed_};
  }

  // Goes on where an earlier leader left off. The wait for the next step begins anew.
  void Resume(const KeptShare& kept, Instant now) {
    if (kept.steps_down == 0) return;
    level_ = kFull - std::min<size_t>(kept.steps_down, kFull);
    failed_at_level_ = kept.failed_at_level;
    patience_ = std::clamp<Duration>(1s * kept.patience_seconds, pace_.patience, kLongestBench);
    climbed_ = kept.climbed;
    changed_at_ = now;
  }

  // The node fails at its present share. Halves that, at most once a step, or takes all of it.
  void Cut(Instant now, bool all) {
    Hold(now);
    if (level_ == 0 || (!all && !climbed_ && now - changed_at_ < pace_.step)) return;
    if (climbed_) {
      const bool relapse = failed_at_level_ && (!full() || now - changed_at_ < kLongestPatience);
      patience_ = relapse ? std::min(4 * patience_, kLongestPatience) : pace_.patience;
      failed_at_level_ = level_;
    }
    level_ = all ? 0 : level_ - 1;
    climbed_ = false;
    changed_at_ = now;
  }

  // The node fails at any share, so it waits before the first step, and for minutes.
  void Bench(Instant now) {
    Hold(now);
    if (level_ == 0) return;
    patience_ = benched(now) ? std::min(4 * patience_, kLongestBench) : kFirstBench;
    failed_at_level_ = 1;
    level_ = 0;
    climbed_ = false;
    changed_at_ = now;
  }
  // Whether it is on the bench, or has lately left it.
  bool benched(Instant now) const {
    return failed_at_level_ == 1 && patience_ >= kFirstBench && (!full() || now - changed_at_ < kLongestBench);
  }

  // The node is not known to be well.
  void Hold(Instant now) { unwell_at_ = now; }

  // The node is well.
  void Climb(Instant now) {
    const Duration wait = level_ + 1 == failed_at_level_ ? patience_ : pace_.step;
    if (!full() && now - std::max(changed_at_, unwell_at_) >= wait) StepUp(now);
  }

  // The node is needed, well or not, for a share of at least `least`. Returns whether its share has grown.
  bool Recall(Instant now, double least) {
    if (full() || now - changed_at_ < pace_.step) return false;
    do {
      StepUp(now);
    } while (!full() && share() < least);
    return true;
  }

 private:
  void StepUp(Instant now) {
    ++level_;
    climbed_ = true;
    changed_at_ = now;
  }

  static constexpr std::array kShares = {0.0, 0.125, 0.25, 0.5, 1.0};
  static constexpr size_t kFull = kShares.size() - 1;
  static constexpr Duration kLongestPatience = 10min;
  static constexpr Duration kFirstBench = 4min;
  static constexpr Duration kLongestBench = 1h;

  Pace pace_;
  Duration patience_;
  size_t level_ = kFull;
  std::optional<size_t> failed_at_level_;
  bool climbed_ = true;  // Since the last cut.
  Instant changed_at_;
  Instant unwell_at_;
};

}  // namespace tercet::control
