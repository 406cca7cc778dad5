#pragma once

#include <fmt/core.h>

#include "base/raw.h"
#include "resp/commands/expiry.h"

namespace tercet::resp {

// The options of a SET, with its numbers still as text. The command and every rule about it take them from here, since
// a word alone says nothing: `ifnewer` may be an option, or the operand of another.
struct SetWords {
  enum class Condition : uint8_t { kAlways, kAbsent, kPresent, kEqual, kNewer };

  Condition condition = Condition::kAlways;
  std::string_view operand;  // Of the condition.
  bool returns_old = false;
  bool keeps_deadline = false;
  std::optional<TimeForm> time_form;
  std::string_view time;

  bool reads_value() const { return returns_old || condition == Condition::kEqual; }
};

inline Parse<SetWords> ParseSetWords(Args args) {
  using enum SetWords::Condition;
  SetWords set;
  for (size_t i = 3; i < args.size(); ++i) {
    const std::string_view option = args[i];
    if (Is(option, "get")) {
      set.returns_old = true;
    } else if (Is(option, "nx") || Is(option, "xx")) {
      const SetWords::Condition condition = Is(option, "nx") ? kAbsent : kPresent;
      if (set.condition != kAlways && set.condition != condition) return Wrong(kSyntaxError);
      set.condition = condition;
    } else if (Is(option, "ifeq") || Is(option, "ifnewer")) {
      if (set.condition != kAlways || ++i == args.size()) return Wrong(kSyntaxError);
      set.condition = Is(option, "ifeq") ? kEqual : kNewer;
      set.operand = args[i];
    } else if (Is(option, "keepttl")) {
      if (set.time_form) return Wrong(kSyntaxError);
      set.keeps_deadline = true;
    } else if (const std::optional<TimeForm> named = TimeFormOf(option)) {
      if (set.keeps_deadline || (set.time_form && set.time_form != named) || ++i == args.size())
        return Wrong(kSyntaxError);
      set.time_form = named;
      set.time = args[i];
    } else {
      return Unsupported(fmt::format("{}: SET has no option '{}'", kSyntaxError, Excerpt(option)));
    }
  }
  return set;
}

// The two usual forms. A write's rights and its mark each ask what its options are, and these need no parsing.
inline bool IsPlainSet(Args args) { return args.size() == 3; }
inline bool IsPlainSetIfNewer(Args args) {
  constexpr std::string_view kWord = "ifnewer";
  // Bit 5 is all that sets a letter's two cases apart.
  const auto has = [&](size_t at) {
    return (LoadRaw<uint32_t>(&args[3][at]) | 0x20202020) == LoadRaw<uint32_t>(&kWord[at]);
  };
  return args.size() == 5 && args[3].size() == kWord.size() && has(0) && has(3);
}

}  // namespace tercet::resp
