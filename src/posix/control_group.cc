#include "posix/control_group.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace tercet::posix {
namespace {

struct GroupLimit {
  uint64_t bytes = 0;
  std::string folder;
  bool is_innermost = false;  // It is the group of this process, and not one around that.
};

std::optional<GroupLimit> LowestLimit(const std::string& root) {
  std::optional<GroupLimit> lowest;
  std::ifstream groups(root + "/proc/self/cgroup");
  for (std::string number, controllers, group;
       std::getline(groups, number, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    const bool first_version = controllers == "memory";
    if (!first_version && !controllers.empty()) continue;
    const std::string top = root + (first_version ? "/sys/fs/cgroup/memory" : "/sys/fs/cgroup");
    const char* const file = first_version ? "memory.limit_in_bytes" : "memory.max";
    bool is_innermost = true;
    // Up to the top, where a container may see its own group under the host's name for it.
    for (std::string folder = top + group + (group.ends_with('/') ? "" : "/"); folder.size() > top.size();
         folder.pop_back()) {
      if (std::error_code unknown; !folder.ends_with('/') || !std::filesystem::exists(folder, unknown)) continue;
      if (uint64_t bytes = 0; std::ifstream(folder + file) >> bytes && (!lowest || bytes < lowest->bytes))
        lowest = {bytes, folder, is_innermost};
      is_innermost = false;
    }
  }
  return lowest;
}

}  // namespace

std::optional<uint64_t> MemoryLimit(const std::string& root) {
  const auto lowest = LowestLimit(root);
  return lowest ? std::optional(lowest->bytes) : std::nullopt;
}

bool HasMemoryLimitAlone(const std::string& root) {
  const auto lowest = LowestLimit(root);
  if (!lowest || !lowest->is_innermost) return false;
  std::ifstream members(lowest->folder + "cgroup.procs");
  for (pid_t member = 0; members >> member;) {
    if (member != getpid()) return false;
  }
  return true;
}

}  // namespace tercet::posix
