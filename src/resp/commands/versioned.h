#pragma once

#include "resp/commands/command.h"
#include "resp/commands/set_words.h"

namespace tercet::resp {

// Whether this write may be repeated, or overtaken by others of its kind, with no change to what ends up stored. That
// holds if its version alone decides whether it applies, and it takes nothing from the value that it replaces.
// A gateway lets such writes pass its fences, and they are the only ones of a user who is `versioned-only`.
//
// Requires: the command is a write, and its arity is right.
[[gnu::always_inline]] inline bool IsHarmlessToRepeat(const Command& command, Args args) {
  if (command.verb != Verb::kSet) return command.name == "delifnewer";
  if (IsPlainSet(args)) return false;
  if (IsPlainSetIfNewer(args)) return true;
  const Parse<SetWords> set = ParseSetWords(args);
  return set && set->condition == SetWords::Condition::kNewer && !set->returns_old && !set->keeps_deadline;
}

}  // namespace tercet::resp
