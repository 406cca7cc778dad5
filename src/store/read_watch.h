#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace tercet {

// Notices a blocking read that does not return. It needs no clock, so a pause of the whole process looks like nothing.
class ReadWatch {
 public:
  // Lives for as long as a read, on any thread.
  class Reading {
   public:
    explicit Reading(ReadWatch& watch) : count_(watch.under_way_.at(watch.side_)) { ++count_; }
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading() { --count_; }

   private:
    std::atomic<uint32_t>& count_;
  };

  // From one thread. Returns for how many ticks some read has been under way, at least.
  uint32_t Tick() {
    const size_t older = 1 - side_;
    if (under_way_.at(older) > 0) return ++ticks_;
    side_ = older;
    return ticks_ = 0;
  }

 private:
  // New reads join one side, and the sides swap whenever the other has emptied.
  std::array<std::atomic<uint32_t>, 2> under_way_{};
  std::atomic<size_t> side_ = 0;
  uint32_t ticks_ = 0;
};

}  // namespace tercet
