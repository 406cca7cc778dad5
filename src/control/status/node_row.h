#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "control/status/shard_tally.h"
#include "control/status/status_input.h"

namespace tercet::control {

// A node as status shows it.
struct NodeRow {
  const Node* node = nullptr;
  const Node* figures = nullptr;  // The same, or one with no figures if it is down.
  std::string_view state;

  Role role() const { return node->info().role; }
  bool down() const { return figures != node; }
  const NodeLoad& load() const { return figures->report.load; }
  const DeepLoad& deep() const { return figures->report.deep; }
  uint64_t debt_bytes() const { return role() == Role::kWrite ? load().debt_bytes : 0; }
};

// By role, and then by name.
std::vector<NodeRow> ListNodes(const StatusInput& status_input, const ShardTally& tally);

// Appends the rows as a JSON array. It writes the text directly: a tree of 160,000 values would hold the leader up.
void AppendJson(const StatusInput& status_input, const std::vector<NodeRow>& rows, std::string& out);

}  // namespace tercet::control
