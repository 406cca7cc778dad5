#include "time/clock_memory.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tercet {
namespace {

constexpr Duration kMostUnsavedDrift = 250ms;

}  // namespace

// A count without its step is half a record, and the other nodes will have the whole.
ClockMemory::ClockMemory(Runtime& runtime)
    : saved_time_(runtime, "time"),
      saved_step_(runtime, "time-step"),
      saved_confirmations_(runtime, "time-confirmations"),
      saved_era_(runtime, "time-era"),
      saved_void_(runtime, "time-void"),
      saved_synced_(runtime, "time-synced"),
      saved_booted_(runtime, "time-booted"),
      last_known_(saved_time_.saved()),
      step_(static_cast<int64_t>(saved_step_.saved()) * 1ms),
      confirmations_(step_ == 0s ? 0 : static_cast<uint32_t>(saved_confirmations_.saved())),
      era_(static_cast<ClockEra>(saved_era_.saved())),
      knows_of_void_(saved_void_.saved() != 0),
      synced_(saved_synced_.saved() != 0),
      booted_(static_cast<int64_t>(saved_booted_.saved()) * 1ms),
      lacked_booted_(last_known_ != 0 && booted_ == 0s) {}

void ClockMemory::NoteConfirmation(uint32_t count, Duration step, UnixMs time_since) {
  TERCET_CHECK(count > confirmations_);
  confirmations_ = count;
  step_ = step;
  last_known_ = time_since;
  Save();
}

void ClockMemory::RaiseEra(ClockEra era) {
  if (era <= era_) return;
  era_ = era;
  Save();
}

void ClockMemory::NoteTime(UnixMs steady, bool fresh) {
  if (fresh || std::max(steady, last_known_) - std::min(steady, last_known_) >= UnixMs{kSaveEvery / 1ms})
    last_known_ = steady;
  Save();
}

void ClockMemory::NoteBooted(Duration booted) {
  if (std::chrono::abs(booted - booted_) > kMostUnsavedDrift) booted_ = booted;
}

void ClockMemory::NoteVoid(bool knows) {
  if (std::exchange(knows_of_void_, knows) != knows) Save();
}

// The count goes after the step, and the era after the count, so that a crash never pairs either with an earlier time.
void ClockMemory::Save() {
  const auto step = static_cast<uint64_t>(step_ / 1ms);
  saved_void_.Save(knows_of_void_ ? 1 : 0);
  saved_synced_.Save(synced_ ? 1 : 0);
  saved_booted_.Save(static_cast<uint64_t>(booted_ / 1ms));
  saved_time_.Save(last_known_);
  saved_step_.Save(step);
  if (saved_step_.saved() == step && saved_time_.saved() == last_known_) saved_confirmations_.Save(confirmations_);
  if (saved_confirmations_.saved() == confirmations_) saved_era_.Save(era_);
}

}  // namespace tercet
