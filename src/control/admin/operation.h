#pragma once

#include <functional>
#include <string>

#include "control/admin/admin_messages.h"
#include "control/admin/upgrader.h"
#include "control/members/membership.h"
#include "control/status/status_cache.h"

namespace tercet::control {

// What a leader lends to its operations. All of it outlives them.
struct OperationContext {
  Runtime& runtime;
  Peers& peers;
  const std::string& secret;
  MetadataStore& metadata_store;
  const ClusterRecord& cluster;  // It has no id until the cluster is found or founded.
  Membership& members;
  Shards& shards;
  LeaseWatch& leases;
  Configurator& configurator;
  Upgrader& upgrader;
  StatusCache& status;
  std::function<StatusInput()> look;
  std::function<Result<AdminReply>(uint32_t nodes)> create;
  std::function<Result<AdminReply>()> confirm_nodes;
};

// Something that operators ask of the leading controller. It lives for one term, and has a row in operations.cc.
//
// It is made from an OperationContext, and has `Result<AdminReply> Handle(const Request&)` for each of its requests.
// One that answers later takes a Responder too.
// The client repeats a request until the reply says that it has finished, so repeating one must do no harm.
class Operation {
 public:
  virtual ~Operation() = default;

  // Runs ten times a second, once the leader has heard from the nodes.
  virtual void Tick() {}
  // Sees each report of a node that is admitted, and may add to the answer.
  virtual void OnCheckIn(const CheckIn& /*check_in*/, CheckInReply& /*reply*/) {}
  // Adds what status should show of it.
  virtual void Describe(StatusInput& /*status input*/) const {}
};

}  // namespace tercet::control
