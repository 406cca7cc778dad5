#pragma once

#include <algorithm>
#include <utility>

#include "runtime/runtime.h"

// What keeps a reader from adding to the load of holders that are slow. Work is counted in keys.
namespace tercet::deep {

// How one holder answers this reader. The reader has only as much outstanding there as the holder answers in a short
// while. The rest waits with the reader, where it can still go to another holder, and costs none if its time runs out.
class HolderPace {
 public:
  bool HasRoom(Instant now) const { return static_cast<double>(outstanding_) < kLeastWindow + Recent(now); }
  Duration usual_answer_time() const { return usual_; }
  Instant answered_at() const { return answered_at_; }
  // Whether it has answered lately enough for its usual time to hold.
  bool Timed(Instant now) const { return usual_ > Duration() && now - answered_at_ < kTimedFor; }
  // Whether it is worth going round, after an answer that `took` so long, if another usually takes `other`. A pipeline
  // waits for the slowest of its lookups.
  bool Trails(Duration took, Duration other) const { return std::min(took, usual_) > other + other / 2 + kLeastLead; }

  void OnAsked(size_t work) { outstanding_ += work; }
  // Every ask ends, with or without an answer.
  void OnEnded(size_t work) { outstanding_ -= work; }
  // `served` leaves out what the holder refused.
  void OnAnswered(size_t served, Instant asked_at, Instant now) {
    recent_ = Recent(now) + static_cast<double>(served);
    answered_at_ = now;
    usual_ += (now - asked_at - usual_) / 4;
  }

 private:
  static constexpr Duration kTimedFor = 10s;
  static constexpr Duration kLeastLead = 2ms;
  static constexpr double kLeastWindow = 512;
  static constexpr std::chrono::duration<double> kWhile = 200ms;

  double Recent(Instant now) const { return recent_ / (1 + (now - answered_at_) / kWhile); }

  size_t outstanding_ = 0;
  double recent_ = 0;  // Served in about the last kWhile, as of answered_at_.
  Instant answered_at_;
  Duration usual_{};
};

// Work that a holder may already have done is asked for again only within a tenth of the first asks. Savings cover the
// sudden loss of a holder, and a trickle a reader that has few reads.
class RepeatBudget {
 public:
  void OnFirstAsk(size_t work) { Add(kShare * static_cast<double>(work)); }
  bool Allows(Instant now) {
    Add(kTricklePerSecond * std::chrono::duration<double>(now - std::exchange(topped_up_, now)).count());
    return saved_ > 0;
  }
  void OnRepeat(size_t work) { Add(-static_cast<double>(work)); }

 private:
  static constexpr double kShare = 0.1;
  static constexpr double kMostSaved = 4096;
  static constexpr double kTricklePerSecond = 100;

  void Add(double work) { saved_ = std::clamp(saved_ + work, -kMostSaved, kMostSaved); }

  double saved_ = kMostSaved;
  Instant topped_up_;
};

}  // namespace tercet::deep
