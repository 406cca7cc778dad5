#pragma once

#include <string>

#include "runtime/disk.h"

// A salvage that accepts a loss goes on without what the nodes that are down hold. When one returns, it moves those
// files into this folder. Only a salvage reads them there, and only the operator removes them.

namespace tercet {

inline constexpr const char* kSetAsideFolder = "set-aside";

// Where a file of a subfolder lies once it is set aside.
inline std::string SetAsidePath(std::string path) {
  return std::string(kSetAsideFolder) + "/" + path.replace(path.find('/'), 1, "-");
}

// Blocks. Moves a file of a subfolder there, durably. Succeeds if it has gone already.
inline Result<> MoveAside(Disk& disk, const std::string& path) {
  const std::string folder = path.substr(0, path.find('/'));
  if (auto made = disk.MakeFolder(kSetAsideFolder); !made) return made;
  auto moved = disk.Rename(path, SetAsidePath(path));
  if (!moved && moved.error().code != Code::kNotFound) return moved;
  return disk.SyncFolder(kSetAsideFolder).and_then([&] { return disk.SyncFolder(folder); });
}

// Blocks. The two disks may be one.
inline Result<std::vector<std::string>> ListSetAside(Disk& disk, Disk& log_disk) {
  std::vector<std::string> names;
  for (Disk* each : {&disk, &log_disk}) {
    auto listed = each->List(kSetAsideFolder);
    if (!listed && listed.error().code != Code::kNotFound) return listed;
    if (listed) names.insert(names.end(), listed->begin(), listed->end());
    if (&log_disk == &disk) break;
  }
  return names;
}

}  // namespace tercet
