#pragma once

#include "resp/connection/context.h"

namespace tercet::resp {

// How much of one connection's input may be run now: its share of the door's bytes, or less if the turn grows long.
// Each connection gets a little even then, so that none waits for the others to run dry.
class InputShare {
 public:
  InputShare(Context& context, size_t most) : turn_(context.share_of_input), bytes_(context.door.Share(most)) {}

  // Call it before each request.
  size_t Bytes(size_t consumed) {
    if (consumed < next_look_ || consumed >= bytes_) return bytes_;
    next_look_ = consumed + kLookEvery;
    if (turn_.spent()) bytes_ = consumed;
    return bytes_;
  }

 private:
  static constexpr size_t kLookEvery = 2 * kKiB;

  TurnShare& turn_;
  size_t bytes_;
  size_t next_look_ = kLookEvery / 2;
};

}  // namespace tercet::resp
