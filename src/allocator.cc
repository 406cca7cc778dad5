// The settings of jemalloc, for the programs that link it.

#include <jemalloc/jemalloc.h>

#include <cstdint>

// With an arena for each thread, a process keeps the sum of their peaks: a third more than it ever uses at once.
// Indexes and caches are probed at random, and with huge pages those probes miss the TLB far less often.
const char* malloc_conf = "narenas:1,oversize_threshold:0,thp:always";

namespace {

// A freed buffer of 8 MiB would go back to the kernel at once, and each copy of a large value would have to fault its
// pages in. In jemalloc 5.3 the option of this name does not reach the first arena.
[[gnu::constructor]] void KeepLargeBuffers() {
  size_t threshold = SIZE_MAX;
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof(threshold));
}

}  // namespace
