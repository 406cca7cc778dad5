#include "resp/commands/permit.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/glob.h"
#include "resp/commands/conditions.h"
#include "resp/commands/key_estimate.h"
#include "resp/commands/privileges.h"
#include "resp/commands/set_words.h"
#include "resp/commands/versioned.h"
#include "store/paging.h"

namespace tercet::resp {
namespace {

// About a tenth of a second, in one turn of the loop.
constexpr uint64_t kMostSteps = 16'000'000;

// All the keys that the command may meet.
KeyRange RangeOf(const Command& command, Args args) {
  if (command.reach == Reach::kPrefix) return RangeOfPrefix(args[1]);
  if (command.reach == Reach::kRange) return {std::string(args[1]), std::string(args[2])};
  std::string_view pattern = command.reach == Reach::kPattern ? args[2] : "";
  for (size_t i = 3; command.reach == Reach::kMatch && i + 1 < args.size(); i += 2) {
    if (Is(args[i], "match")) pattern = args[i + 1];
  }
  return RangeOfPrefix(GlobPrefix(pattern));
}

bool SetReads(Args args) {
  if (IsPlainSet(args) || IsPlainSetIfNewer(args)) return false;
  const Parse<SetWords> set = ParseSetWords(args);
  return set && set->reads_value();
}

}  // namespace

Permit::Permit(auth::Rights rights) : rights_(std::move(rights)) {
  for (const auth::Privilege& privilege : AllPrivileges()) allowed_.push_back(rights_.Has(privilege));
  for (const auto& [glob, read, write] : rights_.keys) {
    const std::string_view prefix = GlobPrefix(glob);
    Pattern& pattern = patterns_.emplace_back(Pattern{{read, write}, glob});
    if (glob.substr(prefix.size()) == "*") pattern.range = RangeOfPrefix(prefix);
  }
  unrestricted_ =
      !rights_.versioned_only && std::ranges::count(allowed_, false) == 0 && Covers(KeyRange(), {true, true});
}

bool Permit::Covers(std::string_view key, Use use, uint64_t& steps) const {
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    return ++steps <= kMostSteps && pattern.use.Includes(use) &&
           (pattern.range ? key.starts_with(pattern.range->start) : GlobMatches(pattern.glob, key, steps));
  });
}

bool Permit::Covers(const KeyRange& range, Use use) const {
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    return pattern.use.Includes(use) && pattern.range && pattern.range->start <= range.start &&
           (pattern.range->end.empty() || (!range.end.empty() && range.end <= pattern.range->end));
  });
}

Denial Permit::Lacking(const auth::Privilege& privilege) const {
  return {Denial::Reason::kCommand, privilege.name,
          fmt::format("NOPERM User {} has no permissions to run the '{}' command", user(), privilege.name)};
}

std::optional<Denial> Permit::Check(const Command& command, Args args, bool in_transaction, uint64_t& steps) const {
  using enum Denial::Reason;
  if (command.group == Group::kLogin) return std::nullopt;
  const size_t place = PrivilegeOf(command, args);
  const CommandPrivilege& privilege = AllPrivileges()[place];
  if (!allowed_[place]) return Lacking(privilege);
  // A library that reconnects may send the rest of a transaction by itself, or send it without its watch.
  if (rights_.versioned_only && command.group == Group::kWrite &&
      (in_transaction || !IsHarmlessToRepeat(command, args))) {
    return Denial{kCommand, privilege.name,
                  fmt::format("NOPERM User {} is versioned-only, and may write only outside transactions, with "
                              "DELIFNEWER, or with SET IFNEWER that has neither GET nor KEEPTTL",
                              user())};
  }
  for (Args rest = args.subspan(1); command.verb == Verb::kExec && !rest.empty();) {
    const Parse<Guard> guard = TakeCondition(rest);
    if (!guard) break;  // It is refused later.
    if (std::optional<Denial> denial = Check(*guard->command, guard->args(), in_transaction, steps)) return denial;
  }
  const bool reads = command.verb == Verb::kCondition ? command.needs == Needs::kValue : privilege.reads;
  const Use use{reads || (command.verb == Verb::kSet && SetReads(args)), command.group == Group::kWrite};
  if (command.verb == Verb::kInfo && NamesSection(args, "keyspace") && !MayReadAll())
    return Denial{kKey, "", "NOPERM No permissions to access a key: counting keys takes the right to read them all"};
  if (command.works_on_range()) {
    const KeyRange range = RangeOf(command, args);
    if (Covers(range, use)) return std::nullopt;
    return Denial{kKey, range.start.substr(0, kMaxKeyBytes),
                  "NOPERM No permissions to access a key: one pattern of the form PREFIX* must cover every key that "
                  "the command may meet"};
  }
  for (size_t i = 1; i < command.KeysEnd(args.size()); i += command.key_step()) {
    // A longer key is refused later, and would take long to match.
    if (args[i].size() > kMaxKeyBytes || Covers(args[i], use, steps)) continue;
    if (steps > kMostSteps) {
      return Denial{
          kCommand, privilege.name,
          "ERR matching these keys with the user's patterns takes over 16 million steps; name fewer keys at once"};
    }
    return Denial{kKey, std::string(args[i]), "NOPERM No permissions to access a key"};
  }
  return std::nullopt;
}

bool Permit::MayReadKeysOf(const Command& command, Args args) const {
  uint64_t steps = 0;
  const auto may_read = [&](std::string_view key) { return Covers(key, {.read = true}, steps); };
  if (command.works_on_range()) {
    // The key from which a scan goes on may lie outside its range.
    for (size_t i = 2; i + 1 < args.size(); ++i) {
      if (Is(args[i], "after") && !may_read(args[i + 1])) return false;
    }
    // So may the bounds of a range that is empty.
    const KeyRange range = RangeOf(command, args);
    const bool shows_other_keys = command.reach == Reach::kMatch || command.reach == Reach::kPattern;
    return shows_other_keys || IsEmpty(range) ? MayReadAll() : Covers(range, {.read = true});
  }
  for (size_t i = 1; i < command.KeysEnd(args.size()); i += command.key_step()) {
    if (!may_read(args[i])) return false;
  }
  return true;
}

bool Permit::Includes(const Permit& other) const {
  const auto has = [this](const Pattern& theirs) {
    return std::ranges::any_of(patterns_, [&theirs](const Pattern& ours) {
      return ours.glob == theirs.glob && ours.use.Includes(theirs.use);
    });
  };
  if (rights_.versioned_only && !other.rights_.versioned_only) return false;
  return unrestricted_ ||
         (std::equal(allowed_.begin(), allowed_.end(), other.allowed_.begin(), std::greater_equal<bool>()) &&
          std::ranges::all_of(other.patterns_, has));
}

}  // namespace tercet::resp
