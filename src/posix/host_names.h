#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "posix/endpoint.h"
#include "posix/worker_pool.h"

namespace tercet::posix {

// Keeps the last good answer for each host name, so that links come back while the name server is down.
class HostNames {
 public:
  using Found = Result<std::vector<Endpoint>>;
  // Blocks, on a worker.
  using Resolver = Found (*)(const Address&);

  explicit HostNames(WorkerPool& pool, Resolver resolver = Resolve) : pool_(pool), resolver_(resolver) {}

  // Gives the kept answer inside this call if there is one, and asks again for the next time. Otherwise `done` waits,
  // for as long as `asker` lives.
  void Find(const Address& address, std::weak_ptr<void> asker, Callback<Found> done);
  // Looks up a name that has no answer yet, one such name at a time.
  void Anticipate(const Address& address);

 private:
  struct Waiter {
    std::weak_ptr<void> asker;
    Callback<Found> done;
  };
  struct Name {
    std::vector<Endpoint> endpoints;
    bool asking = false;
    std::vector<Waiter> waiters;
  };

  void Ask(const Address& address, Task then);
  void AskAnticipated();

  WorkerPool& pool_;
  Resolver resolver_;
  std::map<Address, Name> names_;
  std::deque<Address> anticipated_;  // The first is being asked for.
  Lifetime life_;
};

}  // namespace tercet::posix
