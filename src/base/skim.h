#pragma once

#include <cstddef>
#include <string_view>

namespace tercet {

inline constexpr size_t kMostSkimmedBytes = 65'535;

// Encodes `raw` as an LZ4 block, and returns its size. After 16 bytes without a match it strides, where the library
// goes on byte by byte. So it is quick over what does not repeat, and finds long repeats, but misses scattered short
// ones. Requires: `raw` has at most kMostSkimmedBytes, and `out` has CompressionRoom for them.
size_t Skim(std::string_view raw, char* out);

}  // namespace tercet
