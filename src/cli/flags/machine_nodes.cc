#include "cli/flags/machine_nodes.h"

#include <fmt/core.h>

#include "cluster/role_name.h"

namespace tercet::cli {
namespace {

Result<MachineNodes> ParseMachineNodes(std::string_view text) {
  const auto malformed = [text] {
    return Fail(Code::kInvalid, fmt::format("'{}' is not a list such as write=3,merge=1,backup=1, with each role once "
                                            "and at most 99 nodes of it",
                                            text));
  };
  std::string words(text);
  std::erase(words, ' ');
  MachineNodes nodes;
  for (size_t at = 0; at <= words.size();) {
    const std::string_view item = std::string_view(words).substr(at, words.find(',', at) - at);
    at += item.size() + 1;
    const size_t before = nodes.size();
    for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
      const std::string prefix = fmt::format("{}=", RoleName(role));
      if (!item.starts_with(prefix)) continue;
      const std::string digits(item.substr(prefix.size()));
      // The units have a hundred ports for each role.
      if (digits.empty() || digits.size() > 2 || digits.find_first_not_of("0123456789") != std::string::npos) break;
      nodes.emplace(role, std::stoul(digits));
    }
    if (nodes.size() == before) return malformed();
  }
  return nodes;
}

}  // namespace

Value MachineNodeList(MachineNodes& into) {
  const auto take = [&into](std::string_view text) {
    return ParseMachineNodes(text).map([&](MachineNodes nodes) { into = std::move(nodes); });
  };
  return {.kind = "ROLE=N,...", .take = take};
}

Result<uint64_t> SharersOfMemory(const MachineNodes& nodes, Role role, std::optional<uint64_t> memory) {
  if (nodes.empty()) return 1;
  if (!memory) return Fail(Code::kUsage, "--machine-nodes needs --memory, which those nodes divide among them");
  if (!nodes.contains(role) || nodes.at(role) == 0) {
    return Fail(Code::kUsage, fmt::format("--machine-nodes lists no {} node, so none of --memory is meant for this one",
                                          RoleName(role)));
  }
  uint64_t all = 0;
  for (const auto& [listed, count] : nodes) all += count;
  return all;
}

}  // namespace tercet::cli
