#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/status/node_row.h"

// What status says of a cluster's size while nothing need be wrong: how few write nodes would carry its load, and which
// nodes lack the memory for their tops.
namespace tercet::control {

struct Sizing {
  // For the present load, with one zone or machine lost. Empty while the load is too light to tell.
  std::optional<size_t> write_nodes_needed;
  std::vector<std::string> tops_spill_on;
  std::vector<std::string> advice;
};

Sizing AdviseOnSize(const std::vector<NodeRow>& rows);

}  // namespace tercet::control
