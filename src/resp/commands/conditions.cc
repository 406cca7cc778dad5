#include "resp/commands/conditions.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/watches.h"
#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

// A guard's name is this and the condition's own.
constexpr std::string_view kGuardPrefix = "tercet.";

bool IsEqual(const Call& call, Watches& /*watches*/) { return call.key().Equals(call.args[2]); }
bool IsUnequal(const Call& call, Watches& /*watches*/) { return !call.key().Equals(call.args[2]); }
bool IsAbsent(const Call& call, Watches& /*watches*/) { return !call.key().live; }
bool IsPresent(const Call& call, Watches& /*watches*/) { return call.key().live; }
bool IsOlder(const Call& call, Watches& /*watches*/) { return call.key().OlderThan(*ParseUnsigned(call.args[2])); }
bool IsUnwritten(const Call& call, Watches& watches) {
  return watches.quiet_keys().IsUnwrittenAfter(call.args[1], *ParseUnsigned(call.args[2]));
}

// An ordinary mistake would become the step's reply, and the transaction would run without its condition.
Parse<Plan> PlanIfNewer(Args args) {
  const std::optional<uint64_t> version = ParseUnsigned(args[2]);
  if (!version) return Unsupported("ERR the version after IFNEWER is not an unsigned 64-bit integer");
  return Plan{.needs = Needs::kState, .newer = version};
}

// It reads nothing, but only a step that may read is decided at its place in the log.
Parse<Plan> PlanUnwritten(Args args) {
  if (!ParseUnsigned(args[2])) return Unsupported("ERR the index after UNWRITTEN is not an unsigned 64-bit integer");
  return Plan{.needs = Needs::kState, .newer = UINT64_MAX};
}

// clang-format off
constexpr auto kConditionRows = std::to_array<Command>({
    {.name = "tercet.ifnewer", .arity = 3, .group = Group::kRead, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .only_deletes = true, .plan = PlanIfNewer, .guard = IsOlder},
    {.name = "tercet.ifeq", .arity = 3, .group = Group::kRead, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .needs = Needs::kValue, .only_deletes = true, .guard = IsEqual},
    {.name = "tercet.ifne", .arity = 3, .group = Group::kRead, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .needs = Needs::kValue, .only_deletes = true, .guard = IsUnequal},
    {.name = "tercet.nx", .arity = 2, .group = Group::kRead, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .needs = Needs::kState, .only_deletes = true, .guard = IsAbsent},
    {.name = "tercet.xx", .arity = 2, .group = Group::kRead, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .needs = Needs::kState, .only_deletes = true, .guard = IsPresent},
    // Only for `tercet rollback`. See api/quiet_keys.h.
    {.name = "tercet.unwritten", .arity = 3, .group = Group::kWrite, .verb = Verb::kCondition, .keys = Keys::kFirst,
     .only_deletes = true, .plan = PlanUnwritten, .guard = IsUnwritten},
});
// clang-format on

}  // namespace

std::span<const Command> ConditionCommands() { return kConditionRows; }

Parse<Guard> TakeCondition(Args& rest) {
  const auto* row = std::ranges::find_if(
      kConditionRows, [&rest](const Command& each) { return Is(rest[0], each.name.substr(kGuardPrefix.size())); });
  const auto invalid = [&rest](std::string_view why) {
    return Wrong(fmt::format("ERR invalid check condition syntax: '{}' {}", Excerpt(rest[0]), why));
  };
  if (row == kConditionRows.end()) return invalid("is none of IFEQ, IFNE, IFNEWER, NX and XX");
  const auto words = static_cast<size_t>(row->arity);
  if (rest.size() < words) return invalid(words == 2 ? "needs a key" : "needs a key, and a value or version");
  if (rest[1].size() > kMaxKeyBytes) return Wrong("ERR a key may be at most 4 KiB");
  const Guard guard{FindCommand(row->name), {row->name, rest[1], rest[words - 1]}};
  if (row->plan != nullptr) {
    if (const Parse<Plan> plan = row->plan(guard.args()); !plan) return Wrong(plan.error().reply);
  }
  rest = rest.subspan(words);
  return guard;
}

}  // namespace tercet::resp
