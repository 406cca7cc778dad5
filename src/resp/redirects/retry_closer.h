#pragma once

#include <cstdint>

namespace tercet::resp {

// Picks the moment to close a connection whose fence obstructs it. A client may repeat all of a pipeline of which
// it misses a reply, and the end of a pipeline can't be seen. So while a client's input comes in pieces, its
// writes are first taken only one by one, until any pipeline that has had a write applied is long over.
class RetryCloser {
 public:
  enum class Step : uint8_t { kWait, kHoldAllWrites, kClose, kCloseAfterNextCommand };

  struct State {
    bool obstructed = false;
    bool between_commands = false;  // All of the input has been taken.
    bool writes = false;            // A write has been applied, or may be under way.
  };

  // Takes note of input that may be only a part of a pipeline.
  void OnPiece() { in_pieces_ = true; }
  // Call it about once a second.
  Step Tick(const State& state);

 private:
  bool in_pieces_ = false;  // Since the last tick.
  int ticks_obstructed_ = 0;
  int ticks_between_commands_ = 0;
  int ticks_held_ = 0;
};

}  // namespace tercet::resp
