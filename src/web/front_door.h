#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace tercet {

// A process's one port. It tells peers, HTTP and Redis clients apart by their first bytes, and passes each connection
// on with its input unconsumed. It keeps clients and undecided connections within their DescriptorShares.
class FrontDoor {
 public:
  struct Routes {
    Function<bool(char first_byte)> is_peer;
    Callback<std::unique_ptr<Stream>> peer;
    Callback<std::unique_ptr<Stream>> http;
    Callback<std::unique_ptr<Stream>> client;                    // If null, a Redis client gets an error that says so.
    Function<size_t()> open_clients = [] { return size_t{0}; };  // Of those that were passed to `client`.
  };

  static Result<std::unique_ptr<FrontDoor>> Open(Runtime& runtime, const Address& address, Routes routes);
  virtual ~FrontDoor() = default;
};

}  // namespace tercet
