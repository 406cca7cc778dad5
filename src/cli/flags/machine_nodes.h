#pragma once

#include <map>
#include <optional>

#include "cli/flags/command.h"
#include "cluster/cluster_map.h"

namespace tercet::cli {

// How many nodes of each role the operator runs on this machine. Empty if that was not said.
using MachineNodes = std::map<Role, uint64_t>;

// Takes text such as "write=3,backup=1". packaging/generator.sh reads the same from the file of settings.
Value MachineNodeList(MachineNodes& into);

// Among how many nodes the figure of --memory is divided. Fails if the list has no place for this one.
Result<uint64_t> SharersOfMemory(const MachineNodes& nodes, Role role, std::optional<uint64_t> memory);

}  // namespace tercet::cli
