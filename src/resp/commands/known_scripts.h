#pragma once

// Tercet runs no scripts. But django-redis hides the refusal of its counter's two, and falls back to GET and SET, which
// loses counts. So a gateway sends the command that does the same in the place of each.

#include <array>
#include <optional>
#include <string_view>

#include "resp/protocol/text.h"

namespace tercet::resp {

// As INCRBY, but for an absent key it replies nil.
inline constexpr std::string_view kAddIfLive = "tercet.addiflive";

// Nothing unless `args` are an EVAL of one of them.
std::optional<std::array<std::string_view, 3>> CommandOfScript(Args args);

}  // namespace tercet::resp
