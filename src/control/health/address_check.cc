#include "control/health/address_check.h"

#include <fmt/core.h>

#include <utility>

namespace tercet::control {
namespace {

constexpr Duration kDialTimeout = 2s;
constexpr Duration kLongestHold = 400ms;  // Of one report, which must not time out.
constexpr uint8_t kOwnLink = 1;           // Hanging up must fail nobody else's call.
constexpr size_t kDialsAtOnce = 256;
constexpr size_t kRechecksPerTick = 8;
constexpr Duration kRecheckAfter = 10s;
// So that all of a large cluster get their turn, with half of the rechecks to spare.
constexpr Duration kRecheckGapPerNode = 25ms;
constexpr Duration kRetryAfter = 1s;
// For a node that may have duties, which a few lost packets must not take from it.
constexpr uint32_t kMissesToBlame = 3;
// A holder that is blamed loses its files. If one in so many misses, the fault is more likely the leader's, and the
// rest could not take their files anyway. Links that are truly broken show by themselves.
constexpr size_t kHoldersPerMiss = 4;
constexpr size_t kFewestCommonMisses = 3;
constexpr Duration kExcusedFor = kMissesToBlame * (kDialTimeout + kRetryAfter);
constexpr Duration kForgetAfter = 1min;

}  // namespace

AddressCheck::Trial& AddressCheck::TrialOf(const NodeInfo& info) {
  Trial& trial = trials_[info.process];
  trial.needed_at = runtime_.Now();
  return trial;
}

bool AddressCheck::Holds(const CheckIn& check_in) {
  const NodeInfo& info = check_in.node;
  const Node* known = roster_.Find(info.process.node);
  const bool listed = known != nullptr && known->info().process == info.process;
  const bool proven = known != nullptr && known->info().address == info.address && known->record.address_fault.empty();
  const bool refused = known != nullptr && known->info().role != info.role;
  // One that has a map was admitted by an earlier leader, and must not wait to go on with its duties.
  if (listed || proven || refused || check_in.map_version.term != 0) return false;
  Trial& trial = TrialOf(info);
  trial.newcomer = true;
  if (!trial.ended_at) Dial(info, trial);
  return !trial.ended_at;
}

void AddressCheck::AfterDial(const NodeInfo& info, Task task) {
  if (Task earlier = std::exchange(TrialOf(info).waiting, std::move(task))) earlier();
  runtime_.After(kLongestHold, life_.Bind([this, info] { Release(info); }));
}

void AddressCheck::Release(const NodeInfo& info) {
  if (Task waiting = std::exchange(TrialOf(info).waiting, nullptr)) waiting();
}

void AddressCheck::OnReport(const Node& node) {
  Trial& trial = TrialOf(node.info());
  if (const auto failure = std::exchange(trial.failure, std::nullopt)) {
    missed_ = true;
    const bool excused = node.info().role != Role::kWrite && runtime_.Now() < holders_excused_until_;
    if ((++trial.misses >= kMissesToBlame && !excused) || trial.newcomer) roster_.SetAddressFault(node.id(), *failure);
  } else if (trial.ended_at && trial.misses == 0) {
    roster_.SetAddressFault(node.id(), "");
  }
  const Duration gap = std::max(kRecheckAfter, kRecheckGapPerNode * std::ssize(roster_.nodes()));
  const bool due = !trial.ended_at || runtime_.Now() - *trial.ended_at >= (trial.misses > 0 ? kRetryAfter : gap);
  if (!due || trial.dialling || rechecks_left_ == 0) return;
  --rechecks_left_;
  Dial(node.info(), trial);
}

bool AddressCheck::Fails(const Node& node) const {
  const auto trial = trials_.find(node.info().process);
  return !node.record.address_fault.empty() || (trial != trials_.end() && trial->second.misses + 1 >= kMissesToBlame);
}

// Those that are blamed count too, or else all could be blamed, a few at a time.
bool AddressCheck::ManyHoldersMiss() const {
  size_t holders = 0;
  size_t missing = 0;
  for (const auto& [id, node] : roster_.nodes()) {
    const auto trial = trials_.find(node.info().process);
    if (node.info().role == Role::kWrite || trial == trials_.end()) continue;
    ++holders;
    missing += trial->second.misses > 0 && !trial->second.newcomer ? 1 : 0;
  }
  return missing >= kFewestCommonMisses && missing * kHoldersPerMiss > holders;
}

void AddressCheck::Tick() {
  const Instant now = runtime_.Now();
  rechecks_left_ = kRechecksPerTick;
  if (std::exchange(missed_, false) && ManyHoldersMiss()) holders_excused_until_ = now + kExcusedFor;
  if (now < sweep_at_) return;
  sweep_at_ = now + kForgetAfter;
  std::erase_if(trials_, [now](const auto& entry) { return now - entry.second.needed_at > kForgetAfter; });
}

void AddressCheck::Dial(const NodeInfo& info, Trial& trial) {
  if (trial.dialling || dialling_ >= kDialsAtOnce) return;
  trial.dialling = true;
  ++dialling_;
  runtime_.Count("control.address_dialled");
  Ask(info);
}

void AddressCheck::Ask(const NodeInfo& info) {
  const NodeId alias = peers_.Alias(info.address, kOwnLink);
  peers_.Call(alias, Probe{}, kDialTimeout, life_.Bind([this, alias, info](const Result<Process>& answer) {
    if (!answer && peers_.ShakingHands(alias)) return Ask(info);
    --dialling_;
    runtime_.Post(life_.Bind([this, alias] { peers_.HangUp(alias); }));
    Trial& ended = TrialOf(info);
    ended.dialling = false;
    ended.ended_at = runtime_.Now();
    if (answer && *answer == info.process) {
      ended.misses = 0;
      ended.newcomer = false;
    } else if (answer) {
      ended.failure = fmt::format("another process answers at {}", ToString(info.address));
    } else {
      ended.failure = fmt::format("the leading controller can't reach it at {}: {}", ToString(info.address),
                                  answer.error().message);
    }
    Release(info);
  }));
}

}  // namespace tercet::control
