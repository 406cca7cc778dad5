#pragma once

#include "peer/peers.h"

namespace tercet {

// How an operator's command links to the cluster. It may run far away, and nothing fails over on its word, so it gives
// a link time to open: up to three round trips pass before the first answer.
inline Peers::Options OptionsOfCommand(Runtime& runtime, std::string secret) {
  return {.self = {NodeId{runtime.Random()}, Incarnation{runtime.Random()}},
          .secret = std::move(secret),
          .suspect_after = 1500ms};
}

}  // namespace tercet
