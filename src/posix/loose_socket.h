#pragma once

#include <memory>
#include <string>

#include "posix/fd.h"
#include "posix/transport.h"
#include "runtime/network.h"

namespace tercet::posix {

// A connected socket that no loop watches, on its way to another thread or process.
struct LooseSocket {
  Fd socket;
  Address remote;
  std::string input;               // Read from the socket, and not consumed.
  std::string output;              // Written to its stream, and not sent.
  std::unique_ptr<Transport> tls;  // If it has one, it can't leave the process.
};

}  // namespace tercet::posix
