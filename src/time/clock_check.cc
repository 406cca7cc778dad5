#include "time/clock_check.h"

namespace tercet {
namespace {

constexpr Duration kAskAnotherAfter = 20ms;
constexpr Duration kGiveUpAfter = 10s;

}  // namespace

ClockCheck::ClockCheck(Runtime& runtime, Peers& peers, const ClusterClock& clock, Task on_verdict)
    : runtime_(runtime), peers_(peers), clock_(clock), on_verdict_(std::move(on_verdict)), ask_(runtime, [this] {
        Ask();
      }) {}

ClockCheck::Round ClockCheck::BeginAnother() {
  DoubtIfMoved();
  ask_.Request();
  wanted_at_ = runtime_.Now();
  return wanted_ = asked_ + 1;
}

void ClockCheck::DoubtIfMoved() {
  const std::optional<Duration> before = std::exchange(zero_, clock_.latest_zero());
  if (!before || !zero_ || *zero_ - *before > ClusterClock::kError) doubted_ = ++asked_;
}

void ClockCheck::Ask() {
  const auto& machines = clock_.other_machines();
  AskAnotherIfLate();
  if (machines.empty()) return;
  auto next = machines.lower_bound(witness_);
  if (next == machines.end()) next = machines.begin();
  witness_ = next->first;
  peers_.Call(next->second, AskWallClock{}, kGiveUpAfter,
              life_.Bind([this, machine = witness_, round = ++asked_](const Result<ClockReading>& reading) {
                if (reading && reading->agreed && round > std::max(vouched_, doubted_))
                  OnAnswer(machine, round, *reading);
              }));
}

void ClockCheck::OnAnswer(MachineId machine, Round round, const ClockReading& reading) {
  DoubtIfMoved();
  if (clock_.KeepsUpWith(machine, reading)) {
    vouched_ = round;
    witness_ = machine;
  } else {
    runtime_.Count("clock.found_behind");
    doubted_ = ++asked_;
    witness_ = MachineId{static_cast<uint64_t>(machine) + 1};
  }
  on_verdict_();
}

void ClockCheck::AskAnotherIfLate() {
  if (std::exchange(watching_, true)) return;
  runtime_.After(kAskAnotherAfter, life_.Bind([this, round = wanted_] {
    watching_ = false;
    if (Of(wanted_) != Verdict::kAwaited || runtime_.Now() - wanted_at_ > kGiveUpAfter) return;
    if (Of(round) != Verdict::kAwaited) return AskAnotherIfLate();
    runtime_.Count("clock.witness_late");
    witness_ = MachineId{static_cast<uint64_t>(witness_) + 1};
    Ask();
  }));
}

}  // namespace tercet
