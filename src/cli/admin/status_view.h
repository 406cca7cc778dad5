#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tercet::cli {

// The status document on one screen. Unless `all`, a large cluster shows only the nodes that stand out.
Result<std::string> RenderStatus(const nlohmann::ordered_json& status, bool all);

}  // namespace tercet::cli
