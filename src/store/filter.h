#pragma once

// A Bloom filter in which each key sets one bit in each word of one cache line.

#include <span>
#include <string_view>

#include "base/buffer.h"

namespace tercet {

inline constexpr size_t kFilterLineBytes = 64;

// Replaces the content of `filter`. `hashes` come from Hash.
void BuildFilter(std::span<const uint64_t> hashes, Buffer& filter);

inline bool IsFilter(std::string_view bytes) { return !bytes.empty() && bytes.size() % kFilterLineBytes == 0; }

// Reads nothing.
void PrefetchFilter(std::string_view filter, uint64_t hash);
// Requires: IsFilter(filter).
bool FilterMayHold(std::string_view filter, uint64_t hash);

}  // namespace tercet
