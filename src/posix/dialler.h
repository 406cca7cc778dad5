#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "posix/endpoint.h"
#include "posix/event_loop.h"
#include "posix/host_names.h"

namespace tercet::posix {

// So long is a TCP connection silent before the kernel probes its other end.
inline constexpr int kKeepaliveIdleSeconds = 120;

// Connects to the first of a host's addresses that accepts. One that is silent does not hold up the next.
// Create it with make_shared; destroying it gives up.
class Dialler final : public std::enable_shared_from_this<Dialler> {
 public:
  // `done` may run inside Start, and may drop the dialler.
  Dialler(EventLoop& loop, std::optional<Endpoint> source, Callback<Result<Fd>> done)
      : loop_(loop), source_(source), done_(std::move(done)) {}

  void Start(const Address& address, HostNames& names);

 private:
  struct Attempt final : EventLoop::Watcher {
    Attempt(Dialler& owner, Fd connecting) : dialler(owner), socket(std::move(connecting)) {}
    ~Attempt() override { Unwatch(); }

    Fd Unwatch();
    void OnEvents(uint32_t /*events*/) override { dialler.OnAnswer(*this); }

    Dialler& dialler;
    Fd socket;
  };

  void OnAnswer(Attempt& attempt);
  void TryNext();
  Result<> Try(const Endpoint& endpoint);

  EventLoop& loop_;
  std::optional<Endpoint> source_;
  Callback<Result<Fd>> done_;
  std::vector<Endpoint> endpoints_;
  size_t tried_ = 0;
  std::list<Attempt> attempts_;
  Error error_;
  Lifetime timer_;
};

// A non-blocking TCP socket with no delay for small writes. Sockets accepted from it inherit that.
Result<Fd> MakeSocket(const Endpoint& endpoint);

}  // namespace tercet::posix
