#pragma once

#include <memory>
#include <string>

#include "posix/event_loop.h"
#include "posix/host_queue.h"
#include "posix/transport.h"
#include "posix/worker_pool.h"
#include "runtime/network.h"

namespace tercet::posix {

// Runs the TLS handshakes of one loop on other threads, a few at a time. Each costs about as much as a thousand writes,
// and after a stall thousands come at once.
//
// Work must not go to callers who will have given up before it is done. So handshakes that have begun, and those that
// we dial, do not wait behind the callers who have yet to be greeted. Of a host's callers the newest goes first, as
// in an overload the oldest is always about to give up.
class Handshakes {
 public:
  using Done = Callback<Fd, std::unique_ptr<Transport>>;

  // Destroying it gives up.
  class Pending {
   public:
    virtual ~Pending() = default;
    virtual Stream::Holdup holdup() const = 0;
  };

  explicit Handshakes(EventLoop& loop) : loop_(loop) {}

  // `done` gets the socket and the transport back in a later turn. If the handshake has failed, the transport says so.
  std::shared_ptr<Pending> Accept(Fd socket, std::unique_ptr<Transport> transport, std::string host, Done done);
  std::shared_ptr<Pending> Dial(Fd socket, std::unique_ptr<Transport> transport, std::string host, Done done);
  void Shutdown() { workers_.Shutdown(); }

 private:
  static constexpr unsigned kThreads = 2;
  // So that a thread has work while the loop is busy.
  static constexpr size_t kMostSteps = 16;

  class Handshake;

  void StartSteps();

  EventLoop& loop_;
  HostQueue<std::weak_ptr<Handshake>> begun_;
  HostQueue<std::weak_ptr<Handshake>> callers_;
  bool callers_turn_ = false;
  size_t steps_ = 0;  // With the workers.
  WorkerPool workers_{loop_, {"tercet-tls", kThreads}};
  Lifetime life_;
};

}  // namespace tercet::posix
