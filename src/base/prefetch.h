#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to bring these bytes into the processor's cache. They need not exist.
inline void PrefetchBytes(const void* start, size_t bytes) {
  const auto first = reinterpret_cast<uintptr_t>(start);
  for (uintptr_t at = first & ~(kCacheLineBytes - 1); at < first + bytes; at += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(at));  // NOLINT(performance-no-int-to-ptr)
  }
}

}  // namespace tercet
