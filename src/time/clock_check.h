#pragma once

#include "time/cluster_clock.h"

namespace tercet {

// Has another machine vouch that this one's time is not behind. Both clocks of a virtual machine may miss a pause, and
// nothing on it can tell. So a deadline that counts from now needs a question that left after its command arrived.
class ClockCheck {
 public:
  using Round = uint64_t;  // From 1 on.
  enum class Verdict : uint8_t { kAwaited, kRight, kInDoubt };

  ClockCheck(Runtime& runtime, Peers& peers, const ClusterClock& clock, Task on_verdict);

  // The round that covers all readings of the clock so far. Calls in one turn of the loop share a question.
  Round Begin() { return wanted_ > asked_ ? wanted_ : BeginAnother(); }
  Verdict Of(Round round) const {
    return round <= doubted_ ? Verdict::kInDoubt : round <= vouched_ ? Verdict::kRight : Verdict::kAwaited;
  }

 private:
  Round BeginAnother();
  void Ask();
  void OnAnswer(MachineId machine, Round round, const ClockReading& reading);
  void AskAnotherIfLate();
  // Readings from before the clock was put forward are wrong, whatever a witness says of it now.
  void DoubtIfMoved();

  Runtime& runtime_;
  Peers& peers_;
  const ClusterClock& clock_;
  Task on_verdict_;
  Deferred ask_;

  Round asked_ = 0;
  Round wanted_ = 0;
  Round vouched_ = 0;
  Round doubted_ = 0;
  Instant wanted_at_;
  std::optional<Duration> zero_;  // The time of day at which the boot clock was zero, as last seen.
  MachineId witness_{};           // It, or the next one in the list, is asked.
  bool watching_ = false;
  Lifetime life_;
};

}  // namespace tercet
