#pragma once

#include "gateway/lookout.h"

namespace tercet::cli {

// The Lookout for streams that are sockets. It must outlive what its Watch returns.
Result<std::shared_ptr<gateway::Lookout>> MakeSocketLookout();

}  // namespace tercet::cli
