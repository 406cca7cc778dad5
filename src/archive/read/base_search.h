#pragma once

#include "archive/read/file_ranges.h"

namespace tercet::archive {

// The state of each key in the base, if it has one. `keys` are sorted. It copies no file, and reads only the blocks on
// the way to these keys, with up to `most_at_once` requests. Blocks.
Result<std::vector<std::optional<BaseState>>> SearchBase(const Repository& place, const Base& base,
                                                         std::span<const std::string_view> keys, size_t most_at_once);

}  // namespace tercet::archive
