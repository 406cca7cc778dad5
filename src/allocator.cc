// The settings of jemalloc, for the programs that link it.

#include <jemalloc/jemalloc.h>

#include <atomic>
#include <cstdint>

#include "base/units.h"
#include "posix/heap.h"
#include "posix/ready_memory.h"

// With an arena for each thread, a process keeps the sum of their peaks: a third more than it ever uses at once.
// A fresh huge page can stall the thread that touches it, so posix/huge_pages.h brings them in later.
// By default a thread's cache is trimmed after each 64 KiB that it allocates, which for a loop is many times in a turn.
const char* malloc_conf = "narenas:1,oversize_threshold:0,thp:never,tcache_gc_incr_bytes:4194304";

namespace {

std::atomic<bool> heap_is_tight = false;

// In jemalloc 5.3 the option of this name does not reach the first arena.
void KeepFreedBuffersBelow(size_t bytes) {
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &bytes, sizeof(bytes));
}

// A freed buffer of 8 MiB would go back to the kernel at once, and each copy of a large value would have to fault its
// pages in.
[[gnu::constructor]] void KeepLargeBuffers() { KeepFreedBuffersBelow(SIZE_MAX); }

}  // namespace

void tercet::posix::TightenHeap() {
  KeepFreedBuffersBelow(4 * kMiB);
  heap_is_tight = true;
}

bool tercet::posix::IsHeapTight() { return heap_is_tight; }

void tercet::posix::TrimHeap(size_t most_free_bytes) {
  uint64_t refresh = 1;
  mallctl("epoch", nullptr, nullptr, &refresh, sizeof(refresh));
  size_t pages = 0;
  size_t size = sizeof(pages);
  mallctl("stats.arenas.0.pdirty", &pages, &size, nullptr, 0);
  if (pages * kPageBytes > most_free_bytes) mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
}
