#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/settings.h"
#include "cli/flags/command.h"
#include "cluster/cluster_map.h"

// How a node divides its memory. It grows past its defaults only into memory that is known to be its own, since a guess
// at who shares the machine gets nodes killed (journal/one-memory-figure.md).
namespace tercet::cli {

// Less has no room for the copies of one value of the largest size.
inline constexpr uint64_t kLeastNodeMemory = 256 * kMiB;

// What is known of the memory that a node may use.
struct MemoryFacts {
  std::optional<uint64_t> given;  // By --memory.
  std::optional<uint64_t> group_limit;
  bool alone_in_group = false;  // No other process counts toward that limit.
  uint64_t machine_bytes = UINT64_MAX;
  uint64_t sharers = 1;  // The nodes that divide the given figure evenly.
};

struct MemoryFit {
  uint64_t per_mille_of_limits = 1000;  // For requests, replies and backlogs.
  bool tight_heap = false;              // See posix::TightenHeap.
  std::string note;                     // For the log. Empty if the defaults stand.
  bool is_warning = false;
};

// Sets the budgets that the operator has not named. Fails only if a figure was given that can't work: a node that finds
// its control group too small goes on with a warning, since under a light load it may never need more.
Result<MemoryFit> FitToMemory(Settings& settings, Role role, const MemoryFacts& facts);

// The value of --memory.
Value NodeMemory(std::optional<uint64_t>& into);

// The facts of this process.
MemoryFacts FindMemoryFacts(std::optional<uint64_t> given, uint64_t sharers = 1);

}  // namespace tercet::cli
