#pragma once

#include <memory>

#include "base/units.h"
#include "posix/heap.h"

namespace tercet::posix {

inline constexpr size_t kPageBytes = 4 * kKiB;

// Heap memory whose pages are resident. Once it is destroyed, the allocator gives those out before fresh ones, so a
// worker can take the page faults of what an event loop is about to allocate.
class ReadyMemory {
 public:
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  explicit ReadyMemory(size_t bytes) : memory_(std::make_unique_for_overwrite<char[]>(bytes)) {
    // Small objects split the buffers of earlier long messages, whose pages would otherwise pile up unused.
    TrimHeap(32 * kMiB);
    if (IsHeapTight()) return;
    for (size_t at = 0; at < bytes; at += kPageBytes) static_cast<volatile char&>(memory_[at]) = 0;
  }

 private:
  std::unique_ptr<char[]> memory_;  // NOLINT(modernize-avoid-c-arrays)
};

}  // namespace tercet::posix
