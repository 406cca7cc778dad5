#pragma once

// The commands that name no key. Nodes and gateways answer them alike.

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "resp/commands/activity.h"
#include "resp/commands/client.h"
#include "resp/commands/command_table.h"
#include "runtime/runtime.h"

namespace tercet::resp {

// The release whose protocol we speak. Clients choose what to send by it.
inline constexpr std::string_view kRedisVersion = "7.2.0";

// What a process tells of its clients in INFO.
struct Figures {
  Instant started;
  size_t connections = 0;
  uint64_t connections_received = 0;
  uint64_t commands_received = 0;
  std::string held;  // More lines for the section on clients.
};

// Each has a title, and lines that end in CRLF.
using InfoSections = std::vector<std::pair<std::string_view, std::string>>;

// The process that answers.
class Host {
 public:
  virtual ~Host() = default;

  virtual Runtime& runtime() const = 0;
  virtual bool is_primary() const = 0;
  // Whether clients are told that they may use Redis Cluster's protocol.
  virtual bool is_cluster() const { return true; }
  std::string_view mode() const { return is_cluster() ? "cluster" : "standalone"; }
  // What a connection may do before AUTH.
  virtual SharedPermit initial_permit() const = 0;
  // Null at a gateway, which passes on the commands that NeedsUsers.
  virtual const auth::Users* users() const { return nullptr; }
  virtual Activity& activity() const = 0;
  virtual Figures figures() const = 0;
  virtual InfoSections own_sections() const { return {}; }
  // CLUSTER and its subcommands.
  virtual void DescribeCluster(Args args, Reply& reply) const = 0;
};

struct Credential {
  std::optional<std::string_view> user;
  std::string_view password;
};

// What a node says to a credential: the permit that it gives, or else the error to reply.
struct Verdict {
  SharedPermit permit;
  std::string error;
};

// What an AUTH or a HELLO presents, unless the command is malformed.
std::optional<Credential> LoginIn(const Command& command, Args args);

bool NeedsUsers(const Command& command, Args args);

// What the function of a command with no key works on.
struct Request {
  Args args;
  Client& client;
  const Host& host;
  const Verdict& verdict;  // On what LoginIn found in it.
};

// Requires: the arity is right.
Reply RunKeyless(const Command& command, Args args, Client& client, const Host& host, const Verdict& verdict = {});

}  // namespace tercet::resp
