#pragma once

#include <memory>

#include "gateway/connection_state.h"
#include "gateway/thread_packer.h"
#include "runtime/runtime.h"

namespace tercet::gateway {

struct MovedConnection;

// What a thread needs to give connections to the gateway's other threads.
struct Mobility {
  size_t thread = 0;  // Its own number.
  Function<ThreadPacker::Times()> times;
  Function<bool(const Stream&)> movable;
  // The thread that `MovedConnection::to` names is to adopt it. The stream has no handler.
  Callback<std::unique_ptr<Stream>, ConnectionState, std::unique_ptr<MovedConnection>> carry;
};

}  // namespace tercet::gateway
