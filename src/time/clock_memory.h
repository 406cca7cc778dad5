#pragma once

#include "base/era.h"
#include "cluster/saved_number.h"

namespace tercet {

// What a node remembers of the time across a restart: the last confirmation that it knows of, a time since that, its
// era, whether it waits for a void time to be replaced, whether a time daemon kept its wall clock, and when its machine
// booted.
class ClockMemory {
 public:
  static constexpr Duration kSaveEvery = 5s;

  explicit ClockMemory(Runtime& runtime);

  UnixMs last_known() const { return last_known_; }  // Zero if there is none.
  uint32_t confirmations() const { return confirmations_; }
  Duration step() const { return step_; }
  ClockEra era() const { return era_; }
  bool confirmation_saved() const {
    return saved_confirmations_.saved() >= confirmations_ && saved_era_.saved() >= era_;
  }
  bool knows_of_void() const { return knows_of_void_; }
  bool synced() const { return synced_; }
  // The time of day at the zero of the boot clock, by the last settled time. Zero if there is none.
  Duration booted() const { return booted_; }
  // Release 0.6.0 saved a time without that.
  bool lacked_booted() const { return lacked_booted_; }

  // Requires: `count` is above confirmations().
  void NoteConfirmation(uint32_t count, Duration step, UnixMs time_since);
  void RaiseEra(ClockEra era);
  // Unless it must be `fresh`, the time is saved only after kSaveEvery.
  void NoteTime(UnixMs steady, bool fresh);
  void NoteBooted(Duration booted);
  void NoteVoid(bool knows);
  void NoteSynced(bool synced) { synced_ = synced; }
  // Starts to save what the disk lacks. Call it again and again, since a save may fail.
  void Save();

 private:
  SavedNumber saved_time_;
  SavedNumber saved_step_;
  SavedNumber saved_confirmations_;
  SavedNumber saved_era_;
  SavedNumber saved_void_;
  SavedNumber saved_synced_;
  SavedNumber saved_booted_;
  UnixMs last_known_;
  Duration step_;
  uint32_t confirmations_;
  ClockEra era_;
  bool knows_of_void_;
  bool synced_;
  Duration booted_;
  const bool lacked_booted_;
};

}  // namespace tercet
