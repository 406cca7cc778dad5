#pragma once

#include "base/units.h"

namespace tercet {

// The age at which Linux writes dirty pages back. Zero if that can't be read, or if the machine or this process's
// control group has half as many as would start the writing sooner.
Duration ReadKernelPatience();

}  // namespace tercet
