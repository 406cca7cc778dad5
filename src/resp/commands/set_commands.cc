// The commands that replace whole values.

#include <algorithm>
#include <array>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"
#include "resp/commands/set_words.h"

namespace tercet::resp {
namespace {

using Condition = SetWords::Condition;

struct SetOptions : SetWords {
  uint64_t version = 0;
  std::optional<Expiry> expiry;
};

Parse<SetOptions> ParseSet(Args args) {
  const Parse<SetWords> words = ParseSetWords(args);
  if (!words) return tl::unexpected(words.error());
  SetOptions set{*words};
  const auto version = set.condition == Condition::kNewer ? ParseUnsigned(set.operand) : 0;
  if (!version) return Wrong("ERR the version after IFNEWER is not an unsigned 64-bit integer");
  set.version = *version;
  if (!set.time_form) return set;
  return ParsePositiveExpiry(args[0], *set.time_form, set.time).map([&set](Expiry expiry) {
    set.expiry = expiry;
    return set;
  });
}

template <TimeForm Form>
Parse<SetOptions> ParseSetEx(Args args) {
  return ParsePositiveExpiry(args[0], Form, args[2]).map([](Expiry expiry) { return SetOptions{{}, 0, expiry}; });
}

template <auto Parser>
Parse<Plan> PlanSet(Args args) {
  return Parser(args).map([](const SetOptions& set) {
    Plan plan{Needs::kState};
    if (set.keeps_deadline) plan.timing = Timing::kDeadlines;
    if (set.expiry) plan = set.expiry->PlanFor(Needs::kState);
    if (set.reads_value()) {
      plan.needs = Needs::kValue;
    } else if (!set.keeps_deadline) {
      if (set.condition == Condition::kNewer) plan.newer = set.version;
      const bool may_be_over = set.expiry && !set.expiry->relative;
      if (set.condition == Condition::kAlways && !may_be_over) plan.needs = Needs::kNothing;
    }
    return plan;
  });
}

bool Holds(const SetOptions& set, const Cell& cell) {
  switch (set.condition) {
    case Condition::kAlways:
      break;
    case Condition::kAbsent:
      return !cell.live;
    case Condition::kPresent:
      return cell.live;
    case Condition::kEqual:
      return cell.Equals(set.operand);
    case Condition::kNewer:
      return cell.OlderThan(set.version);
  }
  return true;
}

template <auto Parser, size_t ValueWord>
void Set(const Call& call, Reply& reply) {
  const SetOptions set = *Parser(call.args);
  if (set.expiry && !set.expiry->Deadline(call.now)) return reply.Error(InvalidExpiry(call.args[0]));
  Cell& cell = call.key();
  const bool applies = Holds(set, cell);
  if (set.returns_old) {
    cell.Get(reply);
  } else {
    applies ? reply.Ok() : reply.Null();
  }
  if (!applies) return;
  // It would leave the key as absent as it is, and so must not end a watch.
  if (set.expiry && set.expiry->IsOver(call.now) && !cell.live && !cell.version && set.condition != Condition::kNewer)
    return void(cell.DeleteIfLive());
  set.keeps_deadline ? cell.Amend(call.Word(ValueWord)) : cell.Replace(call.Word(ValueWord));
  if (set.expiry) cell.Expire(*set.expiry, call.now);
  // A version is a high-water mark, which only a write with no condition clears.
  if (set.condition == Condition::kAlways) cell.version.reset();
  if (set.condition == Condition::kNewer) cell.version = set.version;
}

Parse<Plan> PlanMset(Args args) {
  if (args.size() % 2 == 0) return Wrong(WrongArity("mset"));
  return Plan{Needs::kNothing};
}

void Mset(const Call& call, Reply& reply) {
  for (size_t i = 1; i < call.args.size(); i += 2) {
    Cell& cell = call.key(i);
    cell.Replace(call.Word(i + 1));
    cell.version.reset();
  }
  reply.Ok();
}

// clang-format off
constexpr auto kSetRows = std::to_array<Command>({
    {.name = "set", .arity = -3, .group = Group::kWrite, .verb = Verb::kSet, .keys = Keys::kFirst,
     .plan = PlanSet<ParseSet>, .run = Set<ParseSet, 2>,
     .summary = "Sets a key. Options: NX, XX, IFEQ old, IFNEWER version, GET, EX, PX, EXAT, PXAT, KEEPTTL."},
    {.name = "setex", .arity = 4, .group = Group::kWrite, .verb = Verb::kSetEx, .keys = Keys::kFirst,
     .plan = PlanSet<ParseSetEx<kEx>>, .run = Set<ParseSetEx<kEx>, 3>,
     .summary = "Sets a key that expires in so many seconds."},
    {.name = "psetex", .arity = 4, .group = Group::kWrite, .verb = Verb::kPsetEx, .keys = Keys::kFirst,
     .plan = PlanSet<ParseSetEx<kPx>>, .run = Set<ParseSetEx<kPx>, 3>,
     .summary = "Sets a key that expires in so many milliseconds."},
    {.name = "mset", .arity = -3, .group = Group::kWrite, .verb = Verb::kMset, .keys = Keys::kPairs,
     .plan = PlanMset, .run = Mset, .summary = "Sets keys of one slot, atomically."},
});
// clang-format on

}  // namespace

std::span<const Command> SetCommands() { return kSetRows; }

}  // namespace tercet::resp
