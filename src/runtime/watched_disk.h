#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/disk_watch.h"

namespace tercet {

// A disk that shows `watch` every call that may block, those of its files too.
std::unique_ptr<Disk> Watched(std::unique_ptr<Disk> disk, std::shared_ptr<DiskWatch> watch);

}  // namespace tercet
