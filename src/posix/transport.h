#pragma once

#include <span>

#include "base/result.h"
#include "posix/output_queue.h"

namespace tercet {
class Runtime;
}

namespace tercet::posix {

// What the kernel has taken for the socket, and the other machine has not acknowledged.
size_t UnacknowledgedBytes(int socket);

// Moves one stream's bytes through a non-blocking socket. This is plain TCP; TLS overrides it.
class Transport {
 public:
  struct Input {
    size_t bytes = 0;
    bool ended = false;  // Only with no bytes.
  };

  enum class Awaits : uint8_t { kNothing, kInput, kRoomForOutput };

  virtual ~Transport() = default;

  // Takes the handshake as far as it goes, on any thread. The other calls may come once it awaits nothing.
  virtual Awaits Shake(int /*socket*/) { return Awaits::kNothing; }

  virtual Result<Input> Receive(int socket, std::span<char> into);
  // Sends as much as the kernel takes at once.
  virtual Result<> Send(int socket, OutputQueue& output);

  // With less room, Receive may keep a buffer for the rest, which nobody counts.
  virtual size_t least_room() const { return 0; }
  // Whether Receive may give more although the socket is not readable.
  virtual bool holds_input() const { return false; }
  // Whether Send could go on if the socket were writable.
  virtual bool has_output(const OutputQueue& output) const { return !output.empty(); }
  // Bytes taken from the queue that the kernel does not have yet.
  virtual size_t held_output() const { return 0; }
  // Says that no more output will be queued.
  virtual void EndOutput() {}
  // Says that the loop of another runtime makes all calls from now on.
  virtual void MoveTo(Runtime& /*runtime*/) {}
};

}  // namespace tercet::posix
