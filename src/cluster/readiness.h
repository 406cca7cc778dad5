#pragma once

#include <string>
#include <string_view>

#include "base/units.h"
#include "peer/process.h"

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

  // It may come over a link that the leader dialled by address alone, which does not say what node is at its end.
  Process process;
};

}  // namespace tercet
