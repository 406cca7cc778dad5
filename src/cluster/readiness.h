#pragma once

#include <string>
#include <string_view>

#include "base/units.h"

namespace tercet {

// From a node that is not ready yet to the leader, which answers as soon as it is, or else after about kHeldFor.
// control/status/ready_check.h has the rule.
struct AskReady {
  static constexpr std::string_view kName = "control.ask_ready";
  static constexpr Duration kHeldFor = 2s;

  struct Reply {
    bool ready = false;
    std::string why_not;
  };
};

}  // namespace tercet
