#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet {

// The socket at a stream's other end.
struct FarEnd {
  bool has_read_all() const { return unread == 0 && !reset; }

  uint64_t program = 0;  // The same for all sockets of one program. Zero if it is not known.
  bool reads = false;    // It has not been closed, though its sending side may have.
  bool reset = false;    // So what it had not read is lost.
  size_t unread = 0;     // At least as many bytes as were written to the stream, and its program has not read.
};

}  // namespace tercet
