#pragma once

#include "cli/local/layout.h"

namespace tercet::cli {

// Changes those of `given` that are settings of the cluster, as `tercet config set` does. They have been checked.
Result<> Reconfigure(const Layout& layout, const std::vector<std::string>& given, Duration patience);

}  // namespace tercet::cli
