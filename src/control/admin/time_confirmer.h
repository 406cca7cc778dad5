#pragma once

#include "control/admin/operation.h"
#include "time/cluster_clock.h"

namespace tercet::control {

struct ConfirmTime {
  static constexpr std::string_view kName = "control.confirm_time";
  using Reply = AdminReply;
};

// Tells the nodes that doubt their wall clocks to believe them. See ClusterClock.
class TimeConfirmer final : public Operation {
 public:
  explicit TimeConfirmer(const OperationContext& context) : context_(context) {}

  Result<AdminReply> Handle(const ConfirmTime& request);
  void Tick() override { heard_nodes_ = true; }

 private:
  // What the nodes' clocks show. A node doubts a step only some polls after it, so its report is not enough.
  struct Readings {
    Instant asked_at;
    size_t unanswered = 0;
    std::map<MachineId, ClockReading> by_machine;
    Lifetime life;
  };

  void ReadClocks(const StatusInput& status_input);
  bool ClocksAreBelieved(const StatusInput& status_input);

  const OperationContext& context_;
  bool heard_nodes_ = false;
  std::optional<Instant> unsaved_since_;  // The readings have lacked only the save since then.
  std::unique_ptr<Readings> readings_;
};

}  // namespace tercet::control
