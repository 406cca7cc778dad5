#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>

#include "gateway/gateway.h"
#include "gateway/moved_connection.h"
#include "posix/loose_socket.h"
#include "posix/posix_runtime.h"
#include "web/front_door.h"
#include "web/http.h"

namespace tercet::cli {

// One of a gateway's threads, with its own loop, its share of the clients and its own links to the nodes. The calls are
// for the main thread, and return at once. The hooks run on the lane's.
class Lane {
 public:
  struct Client {
    posix::LooseSocket socket;
    std::optional<gateway::ConnectionState> state;  // None if it has yet to send a command.
    bool tls = false;
    // If it comes from another lane. It follows the socket, so as to be destroyed first.
    std::unique_ptr<gateway::MovedConnection> moved;
  };
  struct Hooks {
    Function<Address(const Stream&)> dialled;  // The address at which the gateway poses as a cluster.
    Function<HttpResponse(std::string_view path)> page;
    Callback<Client> pass_on;                        // To another lane, or the successor.
    std::shared_ptr<std::atomic<size_t>> undecided;  // The connections at the doors of all lanes.
    size_t most_clients = 0;                         // Of all lanes together.
  };
  // What to do with connections as they become quiet.
  struct Orders {
    bool pass_on = false;      // Those without TLS go to the hook.
    bool close = false;        // The others are closed.
    bool hurry = false;        // Even if their clients never pause.
    bool say_stopped = false;  // To the nodes.
  };
  struct Census {
    gateway::Gateway::Health health;
    Counters counters;
    size_t connections = 0;
    size_t unlisted = 0;  // Those whose senders `health` lacks.
    size_t to_pass_on = 0;
  };

  Lane(size_t number, std::unique_ptr<PosixRuntime> runtime, const gateway::Options& options,
       std::shared_ptr<gateway::Shared> shared, Hooks hooks);
  ~Lane();

  // Starts the thread.
  Result<> Start();
  void Admit(Client client);
  // `done` runs on the lane's thread, so after every hook for a connection that it does not count.
  void Sweep(Orders orders, Callback<Census> done);

 private:
  size_t InputRoom();
  void Enter(Client client);
  void Welcome(std::unique_ptr<Stream> stream);
  Census Obey();
  bool PassesOn(const Stream& stream) const;
  void Dismiss(std::unique_ptr<Stream> stream, std::optional<gateway::ConnectionState> state);

  std::unique_ptr<PosixRuntime> runtime_;
  Hooks hooks_;
  const size_t most_free_bytes_;  // Of the heap, while the gateway is short of memory.
  Instant trim_at_;
  Orders orders_;
  std::optional<size_t> to_pass_on_;  // Counted during a sweep. Only then is a connection picked.
  gateway::Gateway gateway_;
  HttpServer http_;
  std::unique_ptr<FrontDoor> door_;
  std::thread thread_;
};

}  // namespace tercet::cli
