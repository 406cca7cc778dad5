// The commands that delete keys, or ask about them.

#include <array>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

void Del(const Call& call, Reply& reply) {
  int64_t found = 0;
  for (size_t i = 1; i < call.args.size(); ++i) found += call.key(i).DeleteIfLive() ? 1 : 0;
  reply.Integer(found);
}

Parse<uint64_t> ParseVersion(Args args) {
  if (const std::optional<uint64_t> version = ParseUnsigned(args[2])) return *version;
  return Wrong("ERR the version of DELIFNEWER is not an unsigned 64-bit integer");
}

Parse<Plan> PlanDelIfNewer(Args args) {
  return ParseVersion(args).map([](uint64_t version) { return Plan{Needs::kState, version}; });
}

void DelIfNewer(const Call& call, Reply& reply) {
  const uint64_t version = *ParseVersion(call.args);
  Cell& cell = call.key();
  if (!cell.OlderThan(version)) return reply.Integer(0);
  cell.Delete();
  cell.version = version;
  reply.Integer(1);
}

void Exists(const Call& call, Reply& reply) {
  int64_t found = 0;
  for (size_t i = 1; i < call.args.size(); ++i) found += call.key(i).live ? 1 : 0;
  reply.Integer(found);
}

void Type(const Call& call, Reply& reply) { reply.Status(call.key().live ? "string" : "none"); }

void GetVersion(const Call& call, Reply& reply) { ReplyVersion(call.key().version, reply); }

void DelIfEq(const Call& call, Reply& reply) {
  const bool equal = call.key().Equals(call.args[2]);
  if (equal) call.key().Delete();
  reply.Integer(equal ? 1 : 0);
}

// clang-format off
constexpr auto kKeyRows = std::to_array<Command>({
    {.name = "del", .arity = -2, .group = Group::kWrite, .keys = Keys::kAll, .needs = Needs::kState,
     .only_deletes = true, .run = Del, .summary = "Deletes keys of one slot, and counts those that existed."},
    {.name = "unlink", .arity = -2, .group = Group::kWrite, .keys = Keys::kAll, .needs = Needs::kState,
     .only_deletes = true, .run = Del, .summary = "The same as DEL."},
    {.name = "delifnewer", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst,
     .only_deletes = true, .plan = PlanDelIfNewer, .run = DelIfNewer,
     .summary = "Deletes a key if a version is above its own, and stores it."},
    {.name = "exists", .arity = -2, .group = Group::kRead, .keys = Keys::kAll, .needs = Needs::kState, .run = Exists,
     .summary = "Counts the keys that exist, among keys of one slot."},
    {.name = "type", .arity = 2, .group = Group::kRead, .keys = Keys::kFirst, .needs = Needs::kState, .run = Type,
     .summary = "Returns string or none."},
    {.name = "getversion", .arity = 2, .group = Group::kRead, .keys = Keys::kFirst, .needs = Needs::kVersion,
     .run = GetVersion, .summary = "Returns a key's version, even if the key is deleted."},
    {.name = "delifeq", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue,
     .only_deletes = true, .run = DelIfEq, .summary = "Deletes a key if it has this value."},
    {.name = "touch", .arity = -2, .group = Group::kRead, .keys = Keys::kAll, .needs = Needs::kState, .run = Exists,
     .summary = "The same as EXISTS, since no key is ever evicted."},
});
// clang-format on

}  // namespace

std::span<const Command> KeyCommands() { return kKeyRows; }

}  // namespace tercet::resp
