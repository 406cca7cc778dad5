#pragma once

#include <map>
#include <optional>
#include <string>

#include "cli/gateway/home.h"
#include "cli/gateway/succession.h"
#include "posix/shared_memory.h"
#include "posix/unix_socket.h"

namespace tercet::cli {

// What each process of a gateway gets from the one before it, or else makes anew.
struct Inheritance {
  // Takes up the offer of the process that serves in `home`, if one does, and opens what that lacks. The old process
  // goes on as before until it is told through `predecessor`.
  static Result<Inheritance> Gather(const Home& home, const std::optional<Address>& listen,
                                    const std::string& socket_path);
  // `offer` gets its doors and its network from here.
  Result<> SendOffer(const posix::Channel& successor, Offer offer) const;

  // Both processes use it for as long as both serve, so that a read through one is never older than through the other.
  posix::SharedMemory positions;
  posix::Fd successors;                    // Listens in the home.
  std::map<std::string, posix::Fd> doors;  // They listen for clients. See Offer::doors.
  std::optional<posix::Channel> predecessor;
  Offer offered;
  posix::Fd hang_ups;  // The epoll set of a HangUpBoard.
  bool hang_ups_are_new = false;
};

}  // namespace tercet::cli
