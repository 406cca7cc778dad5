#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "runtime/far_end.h"
#include "runtime/network.h"

namespace tercet::gateway {

// What the kernel knows of clients' sockets, beyond what their streams tell. Any thread may use it.
// This one knows nothing.
class SocketInspector {
 public:
  // The signs of life of a TCP connection's other end.
  struct Pulse {
    uint64_t packets = 0;         // That have come from it.
    Duration silence{};           // The last came at most so long ago.
    bool unacknowledged = false;  // Some output is on its way there.
    bool window_is_shut = false;  // Some waits, so that no probe would leave.
  };

  virtual ~SocketInspector() = default;

  // The next five cover the connection for as long as the result lives, which must not be longer than the stream.
  virtual std::shared_ptr<void> Watch(const Stream& /*stream*/, uint64_t /*client*/) { return nullptr; }
  // For a connection that changes threads. It stays covered until it is watched again, or else the result is destroyed,
  // which must be before its socket closes.
  virtual std::shared_ptr<void> WatchInTransit(const Stream& /*stream*/, uint64_t /*client*/) { return nullptr; }
  // Whether the client has closed or lost its connection, though its thread may not have noticed.
  virtual bool HasHungUp(uint64_t /*client*/) { return false; }
  // None unless it is watched.
  virtual std::optional<Pulse> PulseOf(uint64_t /*client*/) { return std::nullopt; }
  // Turns on or off the keepalives that draw a packet from the other end, or a reset.
  virtual void Probe(uint64_t /*client*/, bool /*on*/) {}
  // Hang-ups are numbered from 1. Zero if none is still watched.
  virtual uint64_t LatestHangUp() { return 0; }
  // Whether any up to that one is.
  virtual bool WatchesUpTo(uint64_t /*hang_up*/) { return false; }
  // Whether another process of the gateway still watches a connection that has ended.
  virtual bool HangUpElsewhere() { return false; }
  // These processes, as in Shared::id, no longer count for that.
  virtual void Overlook(std::vector<uint64_t> /*processes*/) {}
  virtual std::optional<FarEnd> FarEndOf(const Stream& /*stream*/) { return std::nullopt; }
  // How long ago the stream's latest input arrived. A Unix socket does not tell.
  virtual std::optional<Duration> AgeOfInput(const Stream& /*stream*/) { return std::nullopt; }
  // At least as many bytes as were written to the stream and its client has not read. Of another machine, it is only
  // known what has reached that.
  virtual size_t Unread(const Stream& stream) {
    const std::optional<FarEnd> far = FarEndOf(stream);
    return far ? far->unread : stream.undelivered_bytes();
  }
  // Whether input waits in the stream's socket.
  virtual bool HasInput(const Stream& /*stream*/) { return false; }
};

}  // namespace tercet::gateway
