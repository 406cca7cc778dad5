#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "api/backend.h"

namespace tercet {

// Tells which connections wait for each reply: those that have not lately had two writes in one flush. A stream beside
// them may be too large for its rate to show that they are slowed.
class LoneWriters {
 public:
  // Returns whether the write is of such a connection.
  bool OnWrite(Ticket ticket) {
    const uint32_t id = ConnectionOf(ticket);
    if (id >= connections_.size()) [[unlikely]]
      connections_.resize(id + 1);
    Connection& connection = connections_[id];
    if (std::exchange(connection.last_flush, flush_) == flush_) {
      connection.credit = kLoneAfterFlushes;
    } else if (connection.credit > 0) {
      --connection.credit;
    }
    return connection.credit == 0;
  }
  void OnFlush() { ++flush_; }

 private:
  static constexpr uint32_t kLoneAfterFlushes = 16;

  struct Connection {
    uint32_t last_flush = 0;
    uint32_t credit = 0;
  };

  std::vector<Connection> connections_;  // By their numbers, which a server reuses.
  uint32_t flush_ = 1;
};

}  // namespace tercet
