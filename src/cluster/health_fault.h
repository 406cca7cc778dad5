#pragma once

#include <cstdint>
#include <string_view>

namespace tercet {

// What is wrong with a node that is up, which may cost it duties. In order of worsening news.
enum class HealthFault : uint8_t {
  kNone,
  // It works, more slowly than its peers.
  kSlowMerges,
  kTrailingLog,
  kSlowDisk,
  kSlowLink,
  kSlowCpu,
  // It can't work.
  kFullDisk,
  kHungDisk,
  kFailingDisk,
  kWrongAddress,
};

inline bool Disables(HealthFault health_fault) { return health_fault >= HealthFault::kFullDisk; }
inline bool DelaysReads(HealthFault health_fault) {
  return health_fault >= HealthFault::kSlowDisk && health_fault != HealthFault::kFullDisk;
}

struct HealthFaultText {
  std::string_view name;  // For programs.
  std::string_view cause;
  std::string_view cure;
};

inline HealthFaultText TextOf(HealthFault health_fault) {
  switch (health_fault) {
    case HealthFault::kSlowMerges:
      return {"slow-merges", "its merges fall behind its peers'", "Check its CPU and its disk."};
    case HealthFault::kTrailingLog:
      return {"trailing-log", "its copy of the log trails by seconds", "Check its disk and its network link."};
    case HealthFault::kSlowDisk:
      return {"slow-disk", "its disk is slow", "Look for other users of the disk, or replace it."};
    case HealthFault::kSlowLink:
      return {"slow-link", "its network link is slow", "Check the link's speed, and what else uses it."};
    case HealthFault::kSlowCpu:
      return {"slow-cpu", "it is short of CPU", "Look for stolen time, a CPU limit, or other programs on its cores."};
    case HealthFault::kFullDisk:
      return {"full-disk", "its disk is full", "Free some space, or give it a larger disk."};
    case HealthFault::kHungDisk:
      return {"hung-disk", "its disk hangs", "Check the disk, or replace the node."};
    case HealthFault::kFailingDisk:
      return {"failing-disk", "its disk gives errors", "Repair the file system, or replace the node."};
    case HealthFault::kWrongAddress:
      return {"wrong-address", "it can't be reached at the address that it advertises", "Correct its --advertise."};
    case HealthFault::kNone:
      break;
  }
  return {};
}

}  // namespace tercet
