#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/network.h"

namespace tercet::gateway {

struct Options {
  static constexpr size_t kMostThreads = 256;

  std::vector<Address> cluster;  // Any write nodes or backups.
  std::string name;              // For status.
  bool tls = false;              // Whether its port speaks it.
  // For how long a request waits out a move, a failover or overload.
  Duration deadline = 10s;
  // For the requests and replies of all clients. Each thread has an equal part.
  uint64_t memory_bytes = 2 * kGiB;
  size_t threads = 1;

  // What one thread has for requests, and as much again for replies.
  size_t room() const { return memory_bytes / threads / 2; }
  // What all threads have besides, to remember the writes that may be repeated.
  size_t room_for_marks() const { return memory_bytes / 16; }
};

}  // namespace tercet::gateway
