// Intake runs MULTI, EXEC, DISCARD and WATCH. watch_list.h explains the two steps that a watch takes at the owner.

#include <array>

#include "api/watches.h"
#include "resp/commands/keyless.h"
#include "resp/commands/watch_list.h"

namespace tercet::resp {
namespace {

uint64_t IdOf(const Call& call) { return ParseUnsigned(call.args[2]).value_or(0); }

bool BeginWatch(const Call& call, Watches& watches) {
  watches.Begin(call.args[1], IdOf(call), call.key().live);
  return true;
}

bool EndWatch(const Call& call, Watches& watches) { return watches.End(call.args[1], IdOf(call), call.key().live); }

void Unwatch(const Request& /*request*/, Reply& reply) { reply.Ok(); }

// clang-format off
constexpr auto kTransactionRows = std::to_array<Command>({
    {.name = "multi", .arity = 1, .group = Group::kTransaction, .verb = Verb::kMulti,
     .summary = "Starts a transaction on one slot."},
    {.name = "exec", .arity = -1, .group = Group::kTransaction, .verb = Verb::kExec,
     .summary = "Runs the transaction, atomically, if its watches and conditions hold: IFEQ, IFNE, IFNEWER, NX, XX."},
    {.name = "discard", .arity = 1, .group = Group::kTransaction, .verb = Verb::kDiscard,
     .summary = "Drops the transaction."},
    {.name = "watch", .arity = -2, .group = Group::kTransaction, .verb = Verb::kWatch, .keys = Keys::kAll,
     .summary = "Makes the next EXEC abort if one of these keys, which share a slot, changes."},
    {.name = "unwatch", .arity = 1, .group = Group::kTransaction, .verb = Verb::kUnwatch, .answer = Unwatch,
     .in_multi = true, .summary = "Forgets the watched keys."},
    {.name = kBeginWatch, .arity = 3, .group = Group::kRead, .keys = Keys::kFirst, .needs = Needs::kState,
     .only_deletes = true, .guard = BeginWatch},
    {.name = kEndWatch, .arity = 3, .group = Group::kRead, .keys = Keys::kFirst, .needs = Needs::kState,
     .only_deletes = true, .guard = EndWatch},
});
// clang-format on

}  // namespace

std::span<const Command> TransactionCommands() { return kTransactionRows; }

}  // namespace tercet::resp
