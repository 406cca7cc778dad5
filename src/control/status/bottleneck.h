#pragma once

#include <optional>
#include <string>

#include "control/status/status_input.h"

namespace tercet::control {

struct Bottleneck {
  std::optional<Role> add;  // Set only if another node of this role would help.
  std::string words;
};

// Goes by symptoms that have lasted, and quotes no figure, so that it reads the same under a steady load.
Bottleneck FindBottleneck(const StatusInput& status_input);

}  // namespace tercet::control
