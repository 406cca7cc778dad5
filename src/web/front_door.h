#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/runtime.h"

namespace tercet {

// A process's one port. It tells peers, HTTP and Redis clients apart by their first bytes, and passes each connection
// on with its input unconsumed. It keeps clients and undecided connections within their DescriptorShares, and
// within what the process has memory for.
class FrontDoor {
 public:
  struct Routes {
    Function<bool(char first_byte)> is_peer;
    Callback<std::unique_ptr<Stream>> peer;
    Callback<std::unique_ptr<Stream>> http;
    Callback<std::unique_ptr<Stream>> client;                    // If null, a Redis client gets an error that says so.
    Function<size_t()> open_clients = [] { return size_t{0}; };  // Of those that were passed to `client`.
    size_t most_clients = SIZE_MAX;                              // That the process has memory for.
    // The doors of one process share this count.
    std::shared_ptr<std::atomic<size_t>> undecided = std::make_shared<std::atomic<size_t>>();
    // A connection that begins with `note_prefix` has one line to say. `note` gets the rest of it, and gives the
    // answer.
    std::string_view note_prefix;
    Function<std::string(const Address& from, std::string_view text)> note;
    // Hears how many files may be kept open in the place of absent clients, as each arrives and now and then.
    Callback<size_t> lend = [](size_t) {};
  };

  static Result<std::unique_ptr<FrontDoor>> Open(Runtime& runtime, const Address& address, Routes routes);
  // One that does not listen, for a process that accepts connections elsewhere.
  static std::unique_ptr<FrontDoor> Make(Runtime& runtime, Routes routes);
  virtual ~FrontDoor() = default;

  virtual void Enter(std::unique_ptr<Stream> stream) = 0;
  // Gives up those undecided connections that `which` picks.
  virtual std::vector<std::unique_ptr<Stream>> Release(Function<bool(const Stream&)> which) = 0;
  virtual size_t undecided() const = 0;
};

}  // namespace tercet
