#pragma once

#include <cstdint>

#include "runtime/runtime.h"
#include "runtime/schedule.h"

namespace tercet {

// A number that a node keeps in a file of its folder `node/`. One that is missing or can't be read counts as zero.
class SavedNumber {
 public:
  SavedNumber(Runtime& runtime, const char* file);

  uint64_t saved() const { return saved_; }
  // Saves a number that the disk lacks, after the one that is under way. Call it again and again, since a save may
  // fail.
  void Save(uint64_t number);
  Result<> SaveNow(uint64_t number);  // Blocks, and so is only for a start.

 private:
  Runtime& runtime_;
  const char* const file_;
  uint64_t saved_;
  uint64_t wanted_ = 0;
  bool saving_ = false;
  Lifetime life_;
};

}  // namespace tercet
