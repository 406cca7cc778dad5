#pragma once

#include <string_view>

#include "base/units.h"

namespace tercet {

// `tercet import` and `delete` wait out an outage of this length. They can't repeat a write that may have run, so for
// a connection of this name a gateway asks for the write's receipt as long, whatever its deadline.
inline constexpr Duration kTransferPatience = 60s;
inline constexpr std::string_view kTransferClientName = "tercet-transfer";

}  // namespace tercet
