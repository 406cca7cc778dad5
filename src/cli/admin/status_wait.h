#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "base/result.h"
#include "base/units.h"

namespace tercet::cli {

// Asks for the status until it is healthy, whatever troubles stand, and returns it. It goes on asking while no leader
// answers. After `timeout` it fails with the last reasons.
Result<nlohmann::ordered_json> AwaitHealthy(const std::function<Result<nlohmann::ordered_json>()>& ask,
                                            Duration timeout);

}  // namespace tercet::cli
