#pragma once

#include <cstddef>
#include <vector>

#include "base/callback.h"
#include "base/result.h"

namespace tercet {

// Bad sectors come in ones and twos. A volume that spans devices or servers loses wide stretches, and gets them back.
inline constexpr size_t kMostBadParts = 15;

// Blocks. Tells bad sectors from a disk that does not answer, for a start that has met a read error.
//
// Tries `read`, which must go past the page cache, on each part from 0 to `count` - 1. A part is bad only if it fails
// again and again while the disk reads another. If the disk reads none, or fails many, the error may pass and nothing
// may be concluded from it, so the call fails.
Result<std::vector<size_t>> FindBadParts(size_t count, Function<Result<>(size_t)> read,
                                         size_t most_bad = kMostBadParts);

// Adds what the operator can do about a start that such an error has stopped.
Error Unreadable(const Error& error);

}  // namespace tercet
