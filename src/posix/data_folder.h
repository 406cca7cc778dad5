#pragma once

#include <memory>
#include <string>

#include "posix/pinned_folder.h"
#include "runtime/disk.h"

namespace tercet::posix {

// What messages call a folder.
struct FolderKind {
  std::string_view name;
  std::string_view flag;
};
inline constexpr FolderKind kDataFolder{"data folder", "--data"};
inline constexpr FolderKind kWalFolder{"WAL folder", "--wal-dir"};

// Every call goes to the folder that was locked, whatever its path has come to name.
class LockedFolder : public Disk {
 public:
  virtual const PinnedFolder& pinned() const = 0;
};

// Creates the folder if need be, and locks it for as long as the result lives.
Result<std::unique_ptr<LockedFolder>> OpenDataFolder(const std::string& path, const FolderKind& kind = kDataFolder);
// A folder that other processes use too, perhaps as other users of its group. It is neither created nor locked.
std::unique_ptr<Disk> OpenSharedFolder(const std::string& path);

}  // namespace tercet::posix
