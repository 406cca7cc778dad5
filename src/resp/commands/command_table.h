#pragma once

#include <span>
#include <string>
#include <string_view>

#include "resp/commands/command.h"

namespace tercet::resp {

// Each file of commands ends with its rows.
std::span<const Command> SetCommands();
std::span<const Command> StringCommands();
std::span<const Command> CounterCommands();
std::span<const Command> KeyCommands();
std::span<const Command> RangeDeletionCommands();
std::span<const Command> ExpiryCommands();
std::span<const Command> ImportCommands();
std::span<const Command> ScanCommands();
std::span<const Command> TransactionCommands();
std::span<const Command> ConditionCommands();
std::span<const Command> ConnectionCommands();
std::span<const Command> ServerCommands();
std::span<const Command> AclCommands();
std::span<const Command> SlowLogCommands();

// Above every Command::number.
inline constexpr size_t kMostCommands = 96;

// Those that clients may send.
std::span<const Command* const> AllCommands();
// Null if there is none of that name, in any case.
const Command* FindCommand(std::string_view name);

std::string UnknownCommand(Args args);
std::string UnknownSubcommand(Args args);
std::string WrongArity(std::string_view name);

// COMMAND and its subcommands.
void DescribeCommands(Args args, Reply& reply);

}  // namespace tercet::resp
