#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/prefetch.h"

namespace tercet {

// Copies kilobytes to memory that is not cached, and will not be read soon. Whole lines go past the caches, so they are
// not fetched first, and evict nothing. Other threads may read them only after a lock or another atomic exchange.
inline void CopyToCold(std::string_view bytes, char* to) {
  const size_t head = std::min(bytes.size(), -reinterpret_cast<uintptr_t>(to) % kCacheLineBytes);
  const size_t tail = bytes.size() - (bytes.size() - head) % kCacheLineBytes;
  PrefetchLine(to + tail);
  for (size_t at = head; at < tail; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data() + at)));
  }
  std::memcpy(to, bytes.data(), head);
  std::memcpy(to + tail, bytes.data() + tail, bytes.size() - tail);
}

}  // namespace tercet
