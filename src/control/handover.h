#pragma once

#include <string>

#include "control/leader.h"

namespace tercet::control {

// From one controller to another.
struct AskAddress {
  static constexpr std::string_view kName = "control.ask_address";
  using Reply = Address;  // The one that it advertises.
};

// Where a log's parties lie on two machines, only the leader's memory lets one of them go on without the other. So a
// leader that would die with one of them makes way for a controller that runs elsewhere. No safety rests on this.
class Handover {
 public:
  // `leader` is null while this controller does not lead. `step_down` is as Election::StepDown.
  Handover(Runtime& runtime, Peers& peers, const ControlWatch& watch, const ControllerOptions& options,
           const std::unique_ptr<Leader>& leader, Callback<std::string, Duration> step_down);

 private:
  void Tick();
  bool Exposed() const;
  bool HasNodes(const Address& controller) const;
  void OnAnswer(const Address& other);

  Runtime& runtime_;
  Peers& peers_;
  const ControlWatch& watch_;
  const Address address_;
  const Build build_;
  const std::unique_ptr<Leader>& leader_;
  Callback<std::string, Duration> step_down_;
  Duration patience_;
  Instant calm_at_;  // When it was last not exposed.
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
