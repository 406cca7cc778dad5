#pragma once

#include "log/wal/record.h"

namespace tercet {

// What committed records are applied to: the top of an owner or a backup.
class Consumer {
 public:
  virtual ~Consumer() = default;

  virtual LogIndex applied() const = 0;
  virtual bool has_room() const = 0;
  virtual bool has_room_to_replay() const { return has_room(); }
  // Takes a record of any kind. Its index is applied() + 1. Its bytes, and those of a copy, last only for the call.
  virtual void Apply(const Record& record) = 0;
  // A salvage gave up the records after applied() up to `last`. They change nothing.
  virtual void PassOver(LogIndex last) = 0;
  // Everything after applied() up to `covered` has left the log. It must take that from the deep levels.
  virtual void SkipTo(LogIndex covered) = 0;
  virtual void OnProgress() = 0;
  // Brings what Apply needs for a batch of this size towards the processor, one pointer further with each step from 0.
  static constexpr int kPrefetchSteps = 4;
  virtual void PrefetchForApply(int /*step*/, size_t /*bytes*/) const {}
};

}  // namespace tercet
