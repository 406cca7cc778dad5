#pragma once

#include "cli/gateway/hang_up_board.h"
#include "gateway/lookout.h"

namespace tercet::cli {

// The Lookout for streams that are sockets. It must outlive what its Watch returns, and `board` its use.
Result<std::shared_ptr<gateway::Lookout>> MakeSocketLookout(HangUpBoard& board);

}  // namespace tercet::cli
