#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/messages.h"
#include "control/status/salvage_options.h"

namespace tercet::control {

struct AdminReply {
  std::optional<Redirect> redirect;
  bool finished = false;
  std::string text;
  uint64_t order = 0;       // If set, a salvage waits, and the request is to be repeated with this.
  std::string stuck_on;     // For a salvage: what the shards that it found stuck wait for, in brief.
  bool may_finish = false;  // For a salvage: it leaves no shard stuck, but others do not serve yet.
};

struct AdminRequest {
  static constexpr std::string_view kName = "control.admin.1";
  using Reply = AdminReply;

  enum class Verb : uint8_t { kStatus, kRemove, kSalvage, kUpgrade, kCreate };

  Verb verb = Verb::kStatus;
  std::string name;
  SalvageOptions salvage;
  uint32_t nodes = 0;     // For kCreate: how many to wait for.
  uint64_t command = 0;   // For kRemove: drawn by the command when it starts.
  bool as_order = false;  // For kStatus: it is refused unless the sender may give orders.
};

// Calls a drain off.
struct KeepNode {
  static constexpr std::string_view kName = "admin.keep_node";
  using Reply = AdminReply;

  std::string name;
};

// An operator's word that the folders of a removed node are erased.
struct ConfirmErased {
  static constexpr std::string_view kName = "admin.confirm_erased";
  using Reply = AdminReply;

  std::string name;
};

}  // namespace tercet::control
