#pragma once

// A node may keep its log in a WAL folder, on a device of its own. A node that started without its log would count as
// damaged, and one that started on another's would ruin both. So the two folders are paired, and neither is used alone.
//
// The data folder has a file `log` in place of that folder, and the WAL folder has a file `pair`. Each holds the same
// random number, and then the other folder's path at the last start. The WAL folder's `used-by` says when it and
// that `log` were made, which tells a copy of the data folder from its original even at the same path.

#include <memory>
#include <string>

#include "posix/data_folder.h"

namespace tercet::posix {

// Opens the WAL folder of `data`. If the two are not yet a pair, it moves the log there first.
// An empty `wal_path` gives null, unless the data folder is one of a pair.
Result<std::unique_ptr<LockedFolder>> OpenWalFolder(LockedFolder& data, const std::string& wal_path);
// Makes a data folder that comes from a disk image count as a copy, as one that was copied file by file does.
Result<> MarkPairAsCopy(LockedFolder& data);

}  // namespace tercet::posix
