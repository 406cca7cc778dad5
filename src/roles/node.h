#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/settings.h"
#include "base/version.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "runtime/runtime.h"

namespace tercet {

struct NodeOptions {
  Role role = Role::kWrite;
  std::string name;  // For a folder that has yet to join a cluster. Empty: the role and the advertised address.
  std::string machine;
  uint64_t kernel = 0;  // If set, `machine` is only the host's name. See control/nodes/machines.h.
  std::string zone;     // Empty: its machine is a zone by itself.
  Address listen;
  Address advertise;
  std::vector<Address> controllers;
  std::string secret;
  std::string password;
  std::string read_only_password;
  bool tls = false;  // Whether the runtime's network uses it.
  Settings settings;
  Build build = ThisBuild();
};

// A running write node, merge node or backup.
class Node {
 public:
  static constexpr Duration kLongestLeave = 4s;

  // Opens the runtime's data folder, listens, and starts reporting to the controllers.
  static Result<std::unique_ptr<Node>> Start(Runtime& runtime, NodeOptions options);
  virtual ~Node() = default;

  // Hands over what it owns, for a planned restart. `done` runs when the process can exit, or at kLongestLeave.
  virtual void Leave(Task done) = 0;

  virtual const ClusterMap& map() const = 0;
  virtual NodeReport Report() = 0;
};

}  // namespace tercet
