#pragma once

#include <algorithm>

#include "runtime/disk.h"

namespace tercet {

// A file of the data folder whose name begins so tells of a move of the log to a WAL folder that did not end. That
// folder may hold copies of the log until the file has gone.
inline constexpr const char* kMoveNote = "log.moving";

// Blocks.
inline Result<bool> HasMoveNote(Disk& disk) {
  return disk.List(".").map([](const std::vector<std::string>& names) {
    return std::ranges::any_of(names, [](const std::string& name) { return name.starts_with(kMoveNote); });
  });
}

}  // namespace tercet
