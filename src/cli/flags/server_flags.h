#pragma once

#include <vector>

#include "cli/flags/command.h"
#include "posix/posix_runtime.h"

namespace tercet::cli {

// Appends the flags that every server process has: for its log and for TLS.
std::vector<Flag> WithServerFlags(std::vector<Flag> flags, PosixRuntime::Options& into);

// The runtime of a server that will listen there.
Result<std::unique_ptr<PosixRuntime>> RuntimeAt(const Address& listen, PosixRuntime::Options options);

}  // namespace tercet::cli
