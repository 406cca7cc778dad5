#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/units.h"
#include "runtime/disk.h"

namespace tercet {

// Files are written back in pieces of this size, one at a time. Dirty pages that pile up until a sync, or until the
// kernel wants them gone, would stall the log's syncs on the same disk for hundreds of ms.
inline constexpr uint64_t kWritebackBytes = 1 * kMiB;

// Writes scratch files back just before the kernel would do it in a burst. Most are removed sooner than that, and never
// reach the disk. Thread-safe.
class WriteBehind {
 public:
  // The time from the first Tick to the last, for threads that have no clock.
  Duration Now();
  // It is forgotten once `file` has expired. `born` is when its first content was written, if it has had others.
  void Add(std::string path, uint64_t bytes, Duration born, std::weak_ptr<const void> file);
  // Returns whether Work may have any.
  bool Tick(Instant now);
  // Blocks, for a bounded number of bytes.
  void Work(Disk& disk, const KernelPatience& patience);

 private:
  struct Waiting {
    std::string path;
    uint64_t bytes = 0;
    std::weak_ptr<const void> file;
    Duration born{};
    Duration added{};
    uint64_t written = 0;
  };

  std::optional<Waiting> TakeYoungest(Duration since_birth);

  std::mutex mutex_;
  std::deque<Waiting> waiting_;  // Oldest first.
  std::optional<Instant> first_tick_;
  Duration now_{};
  Duration last_write_{};
};

}  // namespace tercet
