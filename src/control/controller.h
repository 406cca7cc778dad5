#pragma once

#include <memory>
#include <optional>
#include <string>

#include "auth/keyring.h"
#include "base/settings.h"
#include "base/version.h"
#include "control/etcd/registry.h"
#include "runtime/runtime.h"

namespace tercet {

struct ControllerOptions {
  Address listen;
  std::optional<Address> advertise;  // Where followers send those who look for the leader. Default: `listen`.
  std::string secret;
  uint32_t shards = 256;  // Used only when this controller creates the cluster. See journal/default-shards.md.
  // Why a new cluster would be open to its network, and the cure. If set, none is created.
  std::string exposure;
  // It listens beyond loopback with no admin key, and the operator has not allowed that. The version then stays.
  bool lacks_admins = false;
  Settings settings;
  Build build = ThisBuild();
  auth::Sources sources;
};

// A running controller. It keeps nothing but the id of its cluster, and acts only while etcd has it elected.
class Controller {
 public:
  static Result<std::unique_ptr<Controller>> Start(Runtime& runtime, std::unique_ptr<Registry> registry,
                                                   ControllerOptions options);
  virtual ~Controller() = default;

  virtual bool leading() const = 0;
  // Gives up the lead, so that a successor need not wait for the lease. `done` runs when the process can exit.
  virtual void Leave(Task done) = 0;
};

}  // namespace tercet
