#pragma once

#include <cmath>

#include "base/units.h"

namespace tercet::control {

// For how much of the last 20 s or so a node has shown that its machine is weak. See weak_machine.h.
class Weakness {
 public:
  void Note(bool shows, Duration elapsed) {
    shows_ = shows;
    share_ += ((shows ? 1 : 0) - share_) * (1 - std::exp(-Seconds(elapsed) / Seconds(kMemory)));
  }
  // A relapse is then proven in a third of the time.
  void NoteRelief() {
    shows_ = false;
    share_ = kAfterRelief;
  }

  bool shows() const { return shows_; }
  // It takes 14 s with no break.
  bool proven() const { return share_ > kProof; }
  // It takes 2 s.
  bool suspected() const { return share_ > kSuspicion; }

 private:
  static constexpr Duration kMemory = 20s;
  static constexpr double kProof = 0.5;
  static constexpr double kAfterRelief = 0.37;
  static constexpr double kSuspicion = 0.1;

  bool shows_ = false;
  double share_ = 0;
};

}  // namespace tercet::control
