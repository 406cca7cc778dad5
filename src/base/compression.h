#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace tercet {

// Compresses `raw` into `out`, which has room for CompressionRoom(raw.size()) bytes, and returns the bytes used.
// Returns 0 if that would save less than an eighth, which does not repay the time to expand it.
size_t Compress(std::string_view raw, char* out);
size_t CompressionRoom(size_t raw_bytes);

// As Compress, for many short inputs, each of which would cost less than clearing the table. Each output expands alone.
class Compressor {
 public:
  Compressor();
  size_t Compress(std::string_view raw, char* out);

 private:
  std::vector<uint64_t> state_;
};

// Safe on any input. Fails unless it fills `raw` exactly.
[[nodiscard]] bool Expand(std::string_view compressed, std::span<char> raw);

// Whether `compressed_bytes` can expand to `raw_bytes`: a check to make before allocating them.
inline bool CanExpandTo(size_t compressed_bytes, size_t raw_bytes) { return raw_bytes / 256 <= compressed_bytes; }

}  // namespace tercet
