#pragma once

#include "runtime/disk.h"

namespace tercet {

// Crowded if the machine, or this process's control group, has half as many dirty pages as start the writing.
KernelPatience ReadKernelPatience();

}  // namespace tercet
