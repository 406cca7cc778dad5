#pragma once

#include <map>
#include <string>

#include "control/admin/emptier.h"
#include "control/admin/operation.h"
#include "control/admin/salvager.h"

namespace tercet::control {

// The operations that the leader's own parts carry out, and the removal of a node. Five of them share AdminRequest,
// which released programs send.
class AdminServer : public Operation {
 public:
  explicit AdminServer(const OperationContext& context);

  void Handle(const AdminRequest& request, Responder<AdminRequest> respond);
  Result<AdminReply> Handle(const KeepNode& request);
  Result<AdminReply> Handle(const ConfirmErased& request);
  Result<AdminReply> Handle(const GetSettings& request) { return context_.configurator.Handle(request); }
  Result<AdminReply> Handle(const ChangeSetting& request) { return context_.configurator.Handle(request); }
  // Forgets the nodes that only old placements have named, once `remove` could.
  void Tick() override;

 private:
  Result<AdminReply> Remove(const std::string& name, uint64_t command);
  // Whether what was ordered about the node would outlast the loss of etcd, or of this controller.
  bool Recorded(NodeId node) const;
  Result<AdminReply> RemoveUnlisted(const StatusInput& status_input, const std::string& name) const;

  const OperationContext& context_;
  Runtime& runtime_;
  Membership& members_;
  Salvager salvages_;
  Emptier emptier_;
  std::map<NodeId, Instant> called_off_at_;
  Instant tidy_at_;
};

}  // namespace tercet::control
