#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tercet::posix {

// The lowest limit on the memory of this process's control group and of the groups around it, in either version of
// control groups. `root` stands for "/".
std::optional<uint64_t> MemoryLimit(const std::string& root = "");

// Whether that limit is on the process's own group, and no other process is in it. A limit on a group around it is
// never its alone, since a neighbour may start at any moment.
bool HasMemoryLimitAlone(const std::string& root = "");

}  // namespace tercet::posix
