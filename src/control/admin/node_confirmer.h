#pragma once

#include "control/admin/operation.h"

namespace tercet::control {

struct ConfirmNodes {
  static constexpr std::string_view kName = "admin.confirm_nodes";
  using Reply = AdminReply;
};

// Tells a leader that remembers nothing of the cluster that every node with data is up.
class NodeConfirmer final : public Operation {
 public:
  explicit NodeConfirmer(const OperationContext& context) : context_(context) {}

  Result<AdminReply> Handle(const ConfirmNodes& /*request*/) const { return context_.confirm_nodes(); }

 private:
  const OperationContext& context_;
};

}  // namespace tercet::control
