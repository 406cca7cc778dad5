#pragma once

#include <functional>
#include <memory>
#include <string>

#include "api/backend.h"
#include "auth/users.h"
#include "base/command_figures.h"
#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "runtime/runtime.h"

namespace tercet {

// Serves gateways and Redis Cluster clients, in RESP2 and RESP3, from a Backend.
class RespServer {
 public:
  struct Options {
    NodeId self{};
    Role role = Role::kWrite;
    std::shared_ptr<const auth::Users> users = std::make_shared<auth::Users>();
    bool tls = false;  // Whether the cluster's ports speak it.
    Duration request_timeout = Settings().request_timeout;
    std::function<bool()> serves_direct_clients = [] { return true; };
  };

  RespServer(Runtime& runtime, const ClusterMap& map, Backend& backend, const Options& options);
  ~RespServer();

  void Accept(std::unique_ptr<Stream> stream);
  // Connections take their users' new rights. One whose login would now be refused is closed.
  void SetUsers(std::shared_ptr<const auth::Users> users);
  size_t connections() const;
  // Whether a gateway on that host is logged in.
  bool HasLinkFrom(std::string_view host) const;
  // How many have been received so far.
  uint64_t commands() const;
  // How many writes had waited too long at the door, and whether such refusals go on.
  uint64_t refused() const;
  bool refusing() const;
  // Of all requests and replies so far.
  uint64_t bytes() const;
  std::vector<CommandFigures> command_figures() const;
  // Of the last second.
  const std::vector<HotTag>& hot_read_tags() const;
  // Whether every command received so far has been answered, and the answers have arrived.
  bool idle() const;
  // Whether a client is worth waiting for, since it is in the middle of a command.
  bool has_fragile_client() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
