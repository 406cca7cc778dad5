#pragma once

#include "cli/gateway/hang_up_board.h"
#include "gateway/quarantine/socket_inspector.h"

namespace tercet::cli {

// The SocketInspector for streams that are sockets. It must outlive what its Watch returns, and `board` its use.
Result<std::shared_ptr<gateway::SocketInspector>> MakeKernelInspector(HangUpBoard& board);

}  // namespace tercet::cli
