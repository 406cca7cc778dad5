#pragma once

// What a gateway's process and its successor say to each other. The two may be of different releases.
//
// The successor connects, and gets an Offer with the listening sockets. Both then accept, and if the successor hangs up
// nothing has changed. Once it serves, it sends an empty message. The old process then stops accepting, sends a
// Passenger for each connection as soon as that has its replies, and hangs up after the last.

#include <optional>
#include <string>
#include <vector>

#include "gateway/connection_state.h"
#include "resp/commands/client_registry.h"

namespace tercet::cli {

// Inheritance::hang_ups goes as a door of this name, which release 0.4.0 leaves alone.
inline constexpr std::string_view kHangUps = "hang-ups";

// Its descriptors are the table of positions, the socket for the next successor, and one for each of `doors`.
struct Offer {
  std::vector<std::string> doors;  // Each is HOST:PORT or an absolute path. The last may be kHangUps.
  uint64_t network = 0;            // The namespace in which those addresses hold.
  uint64_t last_client_id = 0;
  uint64_t cluster_id = 0;  // The one that its clients are connected to. Zero if it has met none.
  uint64_t run = 0;         // As in Home. Zero from release 0.5.0.
};

// Its descriptor is the connection's socket.
struct Passenger {
  Address remote;
  std::string input;
  std::string output;
  std::optional<gateway::ConnectionState> state;  // None if it has yet to send a command.
};

// It lies in a process's marker, for the others that still serve.
struct SiblingNote {
  int64_t awake_ns = 0;  // All its threads have run since then.
  std::vector<gateway::Sender> senders;
  resp::RosterNote roster;
  int64_t listed_ns = 0;  // The roster has every connection that was open then.
  uint64_t process = 0;   // As in Shared::id.
  bool partial = false;   // It may have senders that are not listed.
  bool gives = false;     // It has a successor, and the roster has the connections that are on their way there.
};

}  // namespace tercet::cli
