#pragma once

#include <string_view>

#include "resp/command_table.h"
#include "resp/context.h"

namespace tercet::resp {

// The release whose protocol we speak. Clients choose what to send by it.
inline constexpr std::string_view kRedisVersion = "7.2.0";

// Runs a command of Group::kServer whose arity is right.
Reply RunServerCommand(Verb verb, Args args, const Client& client, Context& context);

}  // namespace tercet::resp
