// The commands that read values, or write by what they read.

#include <algorithm>
#include <array>
#include <utility>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

void Get(const Call& call, Reply& reply) { call.key().Get(reply); }

void Mget(const Call& call, Reply& reply) {
  reply.Array(call.args.size() - 1);
  for (size_t i = 1; i < call.args.size() && reply.size() <= kMaxRequestBytes; ++i) call.key(i).Get(reply);
}

void Strlen(const Call& call, Reply& reply) { reply.Integer(call.key().length()); }

void GetSet(const Call& call, Reply& reply) {
  call.key().Get(reply);
  call.key().Replace(call.Word(2));
}

void GetDel(const Call& call, Reply& reply) {
  Cell& cell = call.key();
  cell.Get(reply);
  cell.DeleteIfLive();
}

Parse<Plan> PlanMsetNx(Args args) {
  if (args.size() % 2 == 0) return Wrong(WrongArity("msetnx"));
  return Plan{Needs::kState};
}

void SetIfAbsent(const Call& call, Reply& reply) {
  for (size_t i = 1; i < call.args.size(); i += 2) {
    if (call.key(i).live) return reply.Integer(0);
  }
  for (size_t i = 1; i < call.args.size(); i += 2) call.key(i).Replace(call.Word(i + 1));
  reply.Integer(1);
}

void Overwrite(Cell& cell, uint64_t offset, std::string_view part, Reply& reply) {
  if (offset + part.size() > kMaxValueBytes) {
    return reply.Error("ERR string exceeds maximum allowed size (proto-max-bulk-len)");
  }
  cell.Overwrite(offset, part);
  reply.Integer(cell.length());
}

void Append(const Call& call, Reply& reply) { Overwrite(call.key(), call.key().length(), call.args[2], reply); }

Parse<int64_t> ParseOffset(Args args) {
  const std::optional<int64_t> offset = ParseInteger(args[2]);
  if (!offset || *offset < 0) return Wrong(offset ? "ERR offset is out of range" : kNotAnInteger);
  return *offset;
}

void SetRange(const Call& call, Reply& reply) {
  if (call.args[3].empty()) return reply.Integer(call.key().length());
  Overwrite(call.key(), *ParseOffset(call.args), call.args[3], reply);
}

// Both bytes are included, and a negative number counts from the end.
Parse<std::pair<int64_t, int64_t>> ParseEnds(Args args) {
  const std::optional<int64_t> first = ParseInteger(args[2]);
  const std::optional<int64_t> last = ParseInteger(args[3]);
  if (!first || !last) return Wrong(kNotAnInteger);
  return std::pair(*first, *last);
}

void GetRange(const Call& call, Reply& reply) {
  const auto [first, last] = *ParseEnds(call.args);
  const int64_t length = call.key().length();
  const auto place = [length](int64_t at) { return std::clamp<int64_t>(at < 0 ? length + at : at, 0, length); };
  const bool empty = place(first) > place(last) || (first < 0 && first > last);
  reply.Bulk(empty ? "" : call.key().value.view().substr(place(first), place(last) - place(first) + 1));
}

// clang-format off
constexpr auto kStringRows = std::to_array<Command>({
    {.name = "get", .arity = 2, .group = Group::kRead, .verb = Verb::kGet, .keys = Keys::kFirst, .needs = Needs::kValue,
     .run = Get, .summary = "Returns a key's value."},
    {.name = "mget", .arity = -2, .group = Group::kRead, .verb = Verb::kMget, .keys = Keys::kAll, .needs = Needs::kValue,
     .run = Mget, .summary = "Returns the values of keys of one slot."},
    {.name = "strlen", .arity = 2, .group = Group::kRead, .keys = Keys::kFirst, .needs = Needs::kState, .run = Strlen,
     .summary = "Returns the length of a key's value."},
    {.name = "getset", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue, .run = GetSet,
     .summary = "Sets a key, and returns its old value."},
    {.name = "getdel", .arity = 2, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue,
     .only_deletes = true, .run = GetDel, .summary = "Deletes a key, and returns its value."},
    {.name = "setnx", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kState,
     .run = SetIfAbsent, .summary = "Sets a key, unless it exists."},
    {.name = "msetnx", .arity = -3, .group = Group::kWrite, .keys = Keys::kPairs, .plan = PlanMsetNx,
     .run = SetIfAbsent, .summary = "Sets keys of one slot, unless any of them exists."},
    {.name = "append", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue, .run = Append,
     .summary = "Adds to the end of a value, and returns its length."},
    {.name = "setrange", .arity = 4, .group = Group::kWrite, .keys = Keys::kFirst,
     .plan = Checked<ParseOffset, Needs::kValue>, .run = SetRange,
     .summary = "Overwrites a part of a value, and returns its length."},
    {.name = "getrange", .arity = 4, .group = Group::kRead, .keys = Keys::kFirst,
     .plan = Checked<ParseEnds, Needs::kValue>, .run = GetRange, .summary = "Returns a part of a value."},
    {.name = "substr", .arity = 4, .group = Group::kRead, .keys = Keys::kFirst,
     .plan = Checked<ParseEnds, Needs::kValue>, .run = GetRange, .summary = "The same as GETRANGE."},
});
// clang-format on

}  // namespace

std::span<const Command> StringCommands() { return kStringRows; }

}  // namespace tercet::resp
