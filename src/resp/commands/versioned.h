#pragma once

#include "resp/commands/command.h"

namespace tercet::resp {

// Whether this write may be repeated, or overtaken by others of its kind, with no change to what ends up stored. That
// holds if its version alone decides whether it applies, and it takes nothing from the value that it replaces.
// A gateway lets such writes pass its fences, and they are the only ones of a user who is `versioned-only`.
//
// Requires: the command is a write, and its arity is right.
inline bool IsHarmlessToRepeat(const Command& command, Args args) {
  if (command.verb != Verb::kSet) return command.name == "delifnewer";
  bool versioned = false;
  for (const std::string_view option : args.subspan(3)) {
    if (Is(option, "get") || Is(option, "ifeq") || Is(option, "keepttl")) return false;
    versioned |= Is(option, "ifnewer");
  }
  return versioned;
}

}  // namespace tercet::resp
