#include "base/compression.h"

#define LZ4_STATIC_LINKING_ONLY
#include <lz4.h>

namespace tercet {
namespace {

size_t IfWorthIt(size_t used, size_t raw_bytes) { return used < raw_bytes - raw_bytes / 8 ? used : 0; }

}  // namespace

size_t CompressionRoom(size_t raw_bytes) { return LZ4_COMPRESSBOUND(raw_bytes); }

size_t Compress(std::string_view raw, char* out) {
  const size_t used = LZ4_compress_fast(raw.data(), out, static_cast<int>(raw.size()),
                                        static_cast<int>(CompressionRoom(raw.size())), 1);
  return IfWorthIt(used, raw.size());
}

Compressor::Compressor() : state_(sizeof(LZ4_stream_t) / sizeof(uint64_t)) {
  LZ4_initStream(state_.data(), sizeof(LZ4_stream_t));
}

size_t Compressor::Compress(std::string_view raw, char* out) {
  // Telling the table's stale entries apart takes a branch that can't be foreseen. From here on, clearing costs less.
  constexpr size_t kLeastClearedBytes = 1200;
  if (raw.size() >= kLeastClearedBytes) LZ4_initStream(state_.data(), sizeof(LZ4_stream_t));
  const size_t used = LZ4_compress_fast_extState_fastReset(state_.data(), raw.data(), out, static_cast<int>(raw.size()),
                                                           static_cast<int>(CompressionRoom(raw.size())), 1);
  return IfWorthIt(used, raw.size());
}

bool Expand(std::string_view compressed, std::span<char> raw) {
  const auto size = static_cast<int>(raw.size());
  return LZ4_decompress_safe(compressed.data(), raw.data(), static_cast<int>(compressed.size()), size) == size;
}

}  // namespace tercet
