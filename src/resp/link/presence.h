#pragma once

// What a gateway tells the nodes of itself, so that one which starts can learn of a crash that its folder does not
// show. gateway/quarantine/crash_search.h has the rule.

#include <cstdint>
#include <string>
#include <vector>

namespace tercet::resp::link {

// From where clients can reach a gateway. It has nothing that a restart changes while the clients live on.
struct Reach {
  // Whether a client of one might go on at the other, and take it for the same server.
  bool Overlaps(const Reach& other) const {
    if (open && other.open) return true;
    return kernel == other.kernel && (network == other.network || (has_socket && other.has_socket));
  }
  bool HasPortOf(const Reach& other) const {
    return kernel == other.kernel && network == other.network && port != 0 && port == other.port &&
           (open || other.open || host == other.host);
  }

  friend bool operator==(const Reach&, const Reach&) = default;

  uint64_t kernel = 0;
  uint64_t network = 0;  // The namespace.
  std::string host;
  uint32_t port = 0;        // Zero if it has none.
  bool open = false;        // The port is open beyond loopback, so any address may lead to it.
  bool has_socket = false;  // A Unix socket, which mounts can show at any path.
};

// One run of a gateway: from a start, through any reloads, to its end.
struct Presence {
  // Whether it is sure to get the other's clients.
  bool StandsInFor(const Presence& other) const { return folder == other.folder || reach.HasPortOf(other.reach); }
  // Whether it may get them, and its folder can't tell how the other has ended.
  bool MayFollow(const Presence& other) const {
    if (follows == 0) return reach.Overlaps(other.reach);
    return folder == other.folder ? other.gateway > follows : reach.HasPortOf(other.reach);
  }

  friend bool operator==(const Presence&, const Presence&) = default;

  uint64_t gateway = 0;  // About the time of its start, in ns. It rises with each run of a folder.
  Reach reach;
  bool stopped = false;  // In order, and no client has anything to repeat or to go on with.
  uint64_t folder = 0;   // Random. A copy gets another.
  uint64_t follows = 0;  // Its folder knows its own runs up to this one. Zero if the folder is new.
  bool cleared = false;  // Its search has ended, and so has the quarantine for any crash that it found.
};

// What a node knows of a run that the asker may follow.
struct Sighting {
  uint64_t gateway = 0;
  bool stopped = false;
  bool lives = false;  // It has answered a roll call that began after the first question.
};

struct Sightings {
  std::vector<Sighting> gateways;
};

}  // namespace tercet::resp::link
