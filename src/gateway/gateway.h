#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/connection_state.h"
#include "gateway/mobility.h"
#include "gateway/options.h"
#include "gateway/shared.h"
#include "runtime/runtime.h"

namespace tercet::gateway {

// One thread of a gateway: it serves Redis clients as a single server would, from the nodes of a cluster.
// It opens no port. Its counters are the runtime's, and begin with "gateway.".
class Gateway {
 public:
  struct Health {
    std::string trouble;                 // Why no request can be served. Empty if a node answers.
    std::vector<std::string> detours;    // The names of the nodes that it reaches only by way of another.
    std::vector<std::string> unreached;  // Those that the map calls up, and that it has tried in vain.
    std::vector<Address> nodes;          // The write nodes and backups that the map calls up.
    size_t links = 0;
    size_t held_requests = 0;  // They wait for the cluster, or for room.
    size_t request_bytes = 0;
    size_t reply_bytes = 0;
    std::set<Sender> senders;
  };

  Gateway(Runtime& runtime, const Options& options, std::shared_ptr<Shared> shared);
  ~Gateway();

  // `dialled` is the gateway's address as this client knows it, at which it poses as a cluster.
  void Accept(std::unique_ptr<Stream> stream, const Address& dialled);
  // Goes on with a connection that another gateway has released. A node checks its login again.
  void Adopt(std::unique_ptr<Stream> stream, const ConnectionState& state);
  // The same for one that another thread has given up.
  void Adopt(std::unique_ptr<Stream> stream, const ConnectionState& state, MovedConnection& moved);
  // The same for a gateway that stops: it runs no command, and closes the connection within about two seconds.
  void Dismiss(std::unique_ptr<Stream> stream, const ConnectionState& state);
  // Lets it give connections to the other threads, as ThreadPacker decides. Call it before any comes.
  void EnableMoves(Mobility mobility);
  // From now on, each connection that `movable` picks takes no more commands, and goes to `take` once its replies have
  // all been written to its stream. Its stream then has no handler. The others are served as before.
  void Release(Function<bool(const Stream&)> movable, Callback<std::unique_ptr<Stream>, ConnectionState> take);

  // Tells the nodes at once of a change in the gateway's presence.
  void TellPresence();

  // How much to read from a client's socket at once, so that what all of them have sent stays within the memory.
  size_t input_room() const;
  size_t connections() const;
  // Whether every command taken so far has been answered.
  bool idle() const;
  Health health() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet::gateway
