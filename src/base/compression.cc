#include "base/compression.h"

#define LZ4_STATIC_LINKING_ONLY
#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "base/check.h"

namespace tercet {
namespace {

size_t IfWorthIt(size_t used, size_t raw_bytes) { return used < raw_bytes - raw_bytes / 8 ? used : 0; }

// No LZ4 block begins so: it would have two literals, and then a match from at least 253 bytes back.
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";
constexpr int kZstdLevel = 1;

// Zero if LZ4 should try instead.
size_t CompressWithZstd(std::string_view raw, char* out) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) return 0;
  const size_t used =
      ZSTD_compressCCtx(context.get(), out, CompressionRoom(raw.size()), raw.data(), raw.size(), kZstdLevel);
  return ZSTD_isError(used) == 0 && CanExpandTo(used, raw.size()) ? used : 0;
}

bool ExpandWithZstd(std::string_view compressed, std::span<char> raw) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  TERCET_CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), raw.data(), raw.size(), compressed.data(), compressed.size()) == raw.size();
}

}  // namespace

size_t CompressionRoom(size_t raw_bytes) { return LZ4_COMPRESSBOUND(raw_bytes); }

size_t Compress(std::string_view raw, char* out, Codec codec) {
  if (const size_t used = codec == Codec::kZstd ? CompressWithZstd(raw, out) : 0) return IfWorthIt(used, raw.size());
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
  if (compressed.starts_with(kZstdMagic)) return ExpandWithZstd(compressed, raw);
  const auto size = static_cast<int>(raw.size());
  return LZ4_decompress_safe(compressed.data(), raw.data(), static_cast<int>(compressed.size()), size) == size;
}

}  // namespace tercet
