#pragma once

// The conditions of EXEC. Each becomes a guard: a step of the transaction that no client can send, and that is judged
// before the others. A gateway sends those steps and a plain EXEC. A node of release 0.5.0 does not know them, and so
// discards the transaction.

#include <array>
#include <span>

#include "resp/commands/command.h"

namespace tercet::resp {

// One condition, in the form of a command.
struct Guard {
  const Command* command = nullptr;
  std::array<std::string_view, 3> words;

  Args args() const { return Args(words).first(static_cast<size_t>(command->arity)); }
  std::string_view key() const { return words[1]; }
};

// Removes the first condition from `rest`, which is not empty. The guard points at the same words.
Parse<Guard> TakeCondition(Args& rest);

}  // namespace tercet::resp
