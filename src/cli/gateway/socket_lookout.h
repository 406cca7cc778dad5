#pragma once

#include "gateway/lookout.h"
#include "posix/fd.h"

namespace tercet::cli {

// The Lookout for streams that are sockets. It must outlive what its Watch returns.
// `hang_ups` is as in Inheritance, and must last as long as it is used. `process` is as in Shared::id.
Result<std::shared_ptr<gateway::Lookout>> MakeSocketLookout(const posix::Fd& hang_ups, uint64_t process);

}  // namespace tercet::cli
