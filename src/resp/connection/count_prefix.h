#pragma once

#include <memory>

#include "resp/commands/command.h"
#include "resp/commands/job.h"

namespace tercet::resp {

// The job of a COUNTPREFIX whose arity is right. The caller says where it reads.
Parse<std::shared_ptr<Job>> CountPrefix(Args args, Protocol protocol);

}  // namespace tercet::resp
