#pragma once

#include "control/status/troubles.h"

namespace tercet::control {

// The processes that can't use their secret file or users file, or have another than most do.
std::vector<Trouble> KeyringTroubles(const StatusInput& status_input);

}  // namespace tercet::control
