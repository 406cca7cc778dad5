#pragma once

#include <deque>
#include <mutex>
#include <string>

#include "base/units.h"
#include "runtime/disk.h"

namespace tercet {

// Files are written back in pieces of this size, one at a time. Dirty pages that pile up until a sync, or until the
// kernel wants them gone, would stall the log's syncs on the same disk for hundreds of ms.
inline constexpr uint64_t kWritebackBytes = 1 * kMiB;

// Writes back the scratch files that outlive a delay, before the kernel does it in a burst. Under a heavy load they are
// removed sooner than that, and never reach the disk. Thread-safe.
class WriteBehind {
 public:
  explicit WriteBehind(uint64_t delay_rounds) : delay_rounds_(delay_rounds) {}

  void Add(std::string path, uint64_t bytes);
  // Counts one round, and returns whether Work has any.
  bool Tick();
  // Blocks, for a bounded number of bytes.
  void Work(Disk& disk);

 private:
  struct Waiting {
    std::string path;
    uint64_t bytes = 0;
    uint64_t due = 0;
    uint64_t written = 0;
  };

  const uint64_t delay_rounds_;
  std::mutex mutex_;
  std::deque<Waiting> waiting_;  // Oldest first.
  uint64_t round_ = 0;
};

}  // namespace tercet
