// The commands that set, show and remove a key's deadline.

#include <fmt/core.h>

#include <array>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

struct ExpireOptions {
  Expiry expiry;
  bool nx = false;
  bool xx = false;
  bool gt = false;
  bool lt = false;

  // A key with no deadline counts as one that lives for ever.
  bool Allow(int64_t old_deadline, int64_t deadline) const {
    if (old_deadline == 0) return !xx && !gt;
    return !nx && (!gt || deadline > old_deadline) && (!lt || deadline < old_deadline);
  }
};

template <TimeForm Form>
Parse<ExpireOptions> ParseExpire(Args args) {
  ExpireOptions options;
  for (const std::string_view word : args.subspan(3)) {
    if (!Is(word, "nx") && !Is(word, "xx") && !Is(word, "gt") && !Is(word, "lt"))
      return Wrong(fmt::format("ERR Unsupported option {}", Excerpt(word)));
    options.nx |= Is(word, "nx");
    options.xx |= Is(word, "xx");
    options.gt |= Is(word, "gt");
    options.lt |= Is(word, "lt");
  }
  if (options.nx && (options.xx || options.gt || options.lt))
    return Wrong("ERR NX and XX, GT or LT options at the same time are not compatible");
  if (options.gt && options.lt) return Wrong("ERR GT and LT options at the same time are not compatible");
  return ParseExpiry(args[0], Form, args[2]).map([&options](Expiry expiry) {
    options.expiry = expiry;
    return options;
  });
}

// A deadline is stored with its value, so to change it is to write the value again.
template <TimeForm Form>
Parse<Plan> PlanExpire(Args args) {
  return ParseExpire<Form>(args).map(
      [](const ExpireOptions& options) { return options.expiry.PlanFor(Needs::kValue); });
}

void RefuseInDoubt(Reply& reply) { reply.Error("CLUSTERDOWN\t" + TimeUnknown().message); }

template <TimeForm Form>
void Expire(const Call& call, Reply& reply) {
  const ExpireOptions options = *ParseExpire<Form>(call.args);
  const std::optional<int64_t> deadline = options.expiry.Deadline(call.now);
  if (!deadline) return reply.Error(InvalidExpiry(call.args[0]));
  Cell& cell = call.key();
  if ((options.gt || options.lt) && options.expiry.relative && !call.now.Measures(options.expiry.ms))
    return RefuseInDoubt(reply);
  const bool applies = cell.live && options.Allow(static_cast<int64_t>(cell.expires_at), *deadline);
  // An absent key has no deadline for XX or GT to find. NX and LT can't prolong a key, so they want it gone.
  const bool misses = !cell.live && !options.xx && !options.gt;
  if (applies || misses) cell.Expire(options.expiry, call.now);
  cell.no_op |= misses && (options.nx || options.lt);
  reply.Integer(applies ? 1 : 0);
}

template <Needs Needed>
Parse<Plan> PlanWithDeadlines(Args /*args*/) {
  return Plan{.needs = Needed, .timing = Timing::kDeadlines};
}

template <TimeForm Form>
void ShowDeadline(const Call& call, Reply& reply) {
  const Cell& cell = call.key();
  if (!cell.live) return reply.Integer(-2);
  if (cell.expires_at == 0) return reply.Integer(-1);
  const UnixMs ms = cell.expires_at - (Form.relative ? std::min(call.now.latest, cell.expires_at) : 0);
  if (Form.relative && !call.now.Measures(ms)) return RefuseInDoubt(reply);
  reply.Integer(static_cast<int64_t>((ms + Form.unit_ms / 2) / Form.unit_ms));
}

void Persist(const Call& call, Reply& reply) { reply.Integer(call.key().Persist() ? 1 : 0); }

// The form of its time, if it has one. The last word is then the number.
Parse<std::optional<TimeForm>> ParseGetEx(Args args) {
  std::optional<TimeForm> form;
  bool persists = false;
  for (size_t i = 2; i < args.size(); ++i) {
    if (Is(args[i], "persist") && !form) {
      persists = true;
      continue;
    }
    const std::optional<TimeForm> named = TimeFormOf(args[i]);
    if (!named || persists || (form && form != named) || ++i == args.size()) return Wrong(kSyntaxError);
    form = named;
  }
  return form;
}

Parse<Plan> PlanGetEx(Args args) {
  return ParseGetEx(args).and_then([args](std::optional<TimeForm> form) -> Parse<Plan> {
    if (!form) return PlanWithDeadlines<Needs::kValue>(args);
    return ParsePositiveExpiry(args[0], *form, args.back()).map([](const Expiry& expiry) {
      return expiry.PlanFor(Needs::kValue);
    });
  });
}

void GetEx(const Call& call, Reply& reply) {
  Cell& cell = call.key();
  const std::optional<TimeForm> form = *ParseGetEx(call.args);
  if (!form) {
    cell.Get(reply);
    if (call.args.size() > 2) cell.Persist();
    return;
  }
  const Parse<Expiry> expiry = ParsePositiveExpiry(call.args[0], *form, call.args.back());
  if (!expiry->Deadline(call.now)) return reply.Error(InvalidExpiry(call.args[0]));
  cell.Get(reply);
  cell.Expire(*expiry, call.now);
}

// clang-format off
template <TimeForm Form>
constexpr Command Setter(std::string_view name, std::string_view summary) {
  return {.name = name, .arity = -3, .group = Group::kWrite, .keys = Keys::kFirst,
          .plan = PlanExpire<Form>, .run = Expire<Form>, .summary = summary};
}

template <TimeForm Form>
constexpr Command Getter(std::string_view name, std::string_view summary) {
  return {.name = name, .arity = 2, .group = Group::kRead, .keys = Keys::kFirst,
          .plan = PlanWithDeadlines<Needs::kState>, .run = ShowDeadline<Form>, .summary = summary};
}

constexpr auto kExpiryRows = std::to_array<Command>({
    Setter<kEx>("expire", "Makes a key expire in so many seconds. Options: NX, XX, GT, LT."),
    Setter<kPx>("pexpire", "Makes a key expire in so many milliseconds. Options: NX, XX, GT, LT."),
    Setter<kExAt>("expireat", "Makes a key expire at a Unix time in seconds. Options: NX, XX, GT, LT."),
    Setter<kPxAt>("pexpireat", "Makes a key expire at a Unix time in milliseconds. Options: NX, XX, GT, LT."),
    Getter<kEx>("ttl", "Returns the seconds until a key expires."),
    Getter<kPx>("pttl", "Returns the milliseconds until a key expires."),
    Getter<kExAt>("expiretime", "Returns the Unix time at which a key expires, in seconds."),
    Getter<kPxAt>("pexpiretime", "Returns the Unix time at which a key expires, in milliseconds."),
    {.name = "persist", .arity = 2, .group = Group::kWrite, .keys = Keys::kFirst,
     .plan = PlanWithDeadlines<Needs::kValue>, .run = Persist, .summary = "Removes a key's deadline."},
    {.name = "getex", .arity = -2, .group = Group::kWrite, .keys = Keys::kFirst, .plan = PlanGetEx, .run = GetEx,
     .summary = "Returns a key's value, and changes its deadline. Options: EX, PX, EXAT, PXAT, PERSIST."},
});
// clang-format on

}  // namespace

std::span<const Command> ExpiryCommands() { return kExpiryRows; }

std::string InvalidExpiry(std::string_view command) {
  return fmt::format("ERR invalid expire time in '{}' command", FindCommand(command)->name);
}

Parse<Expiry> ParseExpiry(std::string_view command, TimeForm form, std::string_view number) {
  const std::optional<int64_t> count = ParseInteger(number);
  if (!count) return Wrong(kNotAnInteger);
  if (const std::optional<Expiry> expiry = Expiry::Of(form, *count)) return *expiry;
  return Wrong(InvalidExpiry(command));
}

Parse<Expiry> ParsePositiveExpiry(std::string_view command, TimeForm form, std::string_view number) {
  Parse<Expiry> expiry = ParseExpiry(command, form, number);
  if (expiry && expiry->ms <= 0) expiry = Wrong(InvalidExpiry(command));
  return expiry;
}

}  // namespace tercet::resp
