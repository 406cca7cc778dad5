#pragma once

#include <memory>

#include "gateway/pacing.h"
#include "gateway/shared.h"
#include "gateway/whole_call.h"
#include "resp/commands/client_registry.h"

namespace tercet::gateway {

// What goes with a connection from one thread to another, beside its ConnectionState. With this, a move is no more than
// a pause between two commands.
struct MovedConnection {
  size_t home = 0;  // The thread that accepted it.
  size_t to = 0;

  std::shared_ptr<Shared> shared;    // The next two need it.
  std::unique_ptr<resp::Card> card;  // It stays in the roster meanwhile.
  std::shared_ptr<void> watched;     // By the SocketInspector.
  uint64_t consumed = 0;             // These two are places in its input.
  uint64_t received = 0;
  WholeCall call;
  ClientPace pace;
  ClientPools::Member pool;
  uint32_t shown_pace = 0;  // To the admission queue.
  bool bulk_load = false;
};

}  // namespace tercet::gateway
