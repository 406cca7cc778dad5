#pragma once

// What a gateway tells the nodes of itself, so that one which starts with a new folder can learn whether it follows a
// crash. gateway/quarantine/crash_search.h has the rule.

#include <cstdint>
#include <string>
#include <vector>

namespace tercet::resp::link {

// From where clients can reach a gateway. It has nothing that a restart changes while the clients live on.
struct Reach {
  // Whether a client of one might go on at the other, and take it for the same server.
  bool Overlaps(const Reach& other) const {
    if (open && other.open) return true;
    if (kernel != other.kernel) return false;
    const bool same_port = port != 0 && port == other.port && (open || other.open || host == other.host);
    return (has_socket && other.has_socket) || (network == other.network && same_port);
  }

  friend bool operator==(const Reach&, const Reach&) = default;

  uint64_t kernel = 0;
  uint64_t network = 0;  // The namespace.
  std::string host;
  uint32_t port = 0;        // Zero if it has none.
  bool open = false;        // The port is open beyond loopback, so any address may lead to it.
  bool has_socket = false;  // A Unix socket, which mounts can show at any path.
};

struct Presence {
  friend bool operator==(const Presence&, const Presence&) = default;

  uint64_t gateway = 0;  // Random, and kept in its folder.
  Reach reach;
  bool stopped = false;  // In order, and no client has anything to repeat or to go on with.
};

// What a node knows of another gateway, whose reach overlaps that of the one that asks.
struct Sighting {
  static constexpr uint32_t kLongAgo = UINT32_MAX;

  uint64_t gateway = 0;
  uint32_t age_ms = 0;  // Of its latest presence.
  bool stopped = false;
  bool lives = false;  // It has answered a roll call that began after the first question.
};

struct Sightings {
  std::vector<Sighting> gateways;
};

}  // namespace tercet::resp::link
