#pragma once

#include <string>

#include "posix/event_loop.h"
#include "posix/host_queue.h"

namespace tercet::posix {

// Gives all connections that have proved nothing yet a few milliseconds of each turn of the loop, together. Their hosts
// take turns, so that a crowd from one does not keep out a peer's new link from another.
class StrangerTurns {
 public:
  explicit StrangerTurns(EventLoop& loop) : loop_(loop) {}

  // `work` must be short.
  void Add(const std::string& host, Task work);

 private:
  void RunSoon();
  void Run();

  EventLoop& loop_;
  HostQueue<Task> waiting_;
  bool armed_ = false;
  Lifetime life_;
};

}  // namespace tercet::posix
