#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace tercet {

// The socket at a stream's other end.
struct FarEnd {
  uint64_t program = 0;  // The same for all sockets of one program. Zero if it is not known.
  bool reads = false;    // It has not been closed, though its sending side may have.
  bool reset = false;    // So what it had not read is lost.
  size_t unread = 0;     // At least as many bytes as were written to the stream, and its program has not read.
  uint32_t user = 0;     // These two are zero unless it is an open socket of TCP.
  uint64_t inode = 0;
};

// The outcome of a search for the process that holds a socket.
struct FoundImage {
  // The same for a process and all that it has forked, until they run another program. Zero if it is hidden.
  uint64_t image = 0;
  std::atomic<bool> ready = false;
};

}  // namespace tercet
