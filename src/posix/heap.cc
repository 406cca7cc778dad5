#include "posix/heap.h"

namespace tercet::posix {

// Programs that link jemalloc get those of allocator.cc.
[[gnu::weak]] void TrimHeap(size_t /*most_free_bytes*/) {}
[[gnu::weak]] void TightenHeap() {}
[[gnu::weak]] bool IsHeapTight() { return false; }

}  // namespace tercet::posix
