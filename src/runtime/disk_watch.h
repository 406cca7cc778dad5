#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace tercet {

// Notices a disk call that does not return. It counts looks and not time, so a pause of the whole process looks like
// nothing.
class DiskWatch {
 public:
  // A read is prompt wherever a small sync is. Other calls may wait for dirty pages or the file system's journal.
  enum class Kind : uint8_t { kRead, kOther };

  // Lives for as long as a call, on any thread.
  class Call {
   public:
    Call(DiskWatch& watch, Kind kind);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() { --count_; }

   private:
    std::atomic<uint32_t>& count_;
  };

  // From one thread, every `gap`. Returns how long some call has waited at least, beyond what its kind is excused.
  Duration Look(Duration gap);

 private:
  // New calls join one side, and the sides swap whenever the other has emptied.
  class Calls {
   public:
    std::atomic<uint32_t>& newer() { return under_way_.at(side_); }
    Duration Look(Duration gap);

   private:
    std::array<std::atomic<uint32_t>, 2> under_way_{};
    std::atomic<size_t> side_ = 0;
    Duration waited_{};
  };

  Calls reads_, others_;
};

}  // namespace tercet
