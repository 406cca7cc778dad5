#pragma once

#include "archive/catalog.h"

namespace tercet::archive {

struct Verification {
  uint64_t objects = 0;
  uint64_t bytes = 0;
  uint64_t problems = 0;
};

// Reads every byte that `snapshot` needs, or if that is empty, that any snapshot or second needs. Blocks. The archive
// may be running.
// `on_problem` hears of each bad object once, and `on_progress` runs after each object.
Result<Verification> Verify(const Repository& place, const std::string& snapshot,
                            const std::function<void(const std::string&)>& on_problem,
                            const std::function<void(const Verification&)>& on_progress);

}  // namespace tercet::archive
