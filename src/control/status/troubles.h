#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "control/nodes/control_watch.h"
#include "control/status/status_input.h"

namespace tercet::control {

// Something that an operator should mend, even if every shard serves.
struct Trouble {
  enum class Gravity : uint8_t {
    kPast,      // It no longer shows, and the node is getting its share back.
    kCovered,   // Others do its work.
    kBlocking,  // Requests are refused, or soon will be, or no failure could be repaired.
  };

  std::string_view kind;  // "node", "role", "controller", "etcd", "restore" or "archive".
  std::string subject;
  std::string_view cause;  // For programs.
  Gravity gravity = Gravity::kCovered;
  std::string words;  // Whole sentences, with the cure.
};

// The gravest first.
std::vector<Trouble> ListTroubles(const StatusInput& status_input);
// Those that any controller knows of.
std::vector<Trouble> ListTroubles(const ControlWatch& watch);

// One line for each that is not past.
std::string RenderHealth(const std::vector<Trouble>& troubles);

// Whether the node can't work, and writes depend on it: it still owns or merges, or files have no second machine.
bool Blocks(const StatusInput& status_input, const Node& node);

}  // namespace tercet::control
