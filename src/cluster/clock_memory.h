#pragma once

#include "cluster/saved_number.h"

namespace tercet {

// What a node remembers of the time across a restart: the last confirmation that it knows of, and a time since that.
class ClockMemory {
 public:
  static constexpr Duration kSaveEvery = 5s;

  explicit ClockMemory(Runtime& runtime);

  UnixMs last_known() const { return last_known_; }  // Zero if there is none.
  uint32_t confirmations() const { return confirmations_; }
  Duration step() const { return step_; }
  bool confirmation_saved() const { return saved_confirmations_.saved() >= confirmations_; }

  // Requires: `count` is above confirmations().
  void NoteConfirmation(uint32_t count, Duration step, UnixMs time_since);
  void NoteTime(UnixMs steady);
  // Starts to save what the disk lacks. Call it again and again, since a save may fail.
  void Save();

 private:
  SavedNumber saved_time_;
  SavedNumber saved_step_;
  SavedNumber saved_confirmations_;
  UnixMs last_known_;
  Duration step_;
  uint32_t confirmations_;
};

}  // namespace tercet
