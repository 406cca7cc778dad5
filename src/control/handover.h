#pragma once

#include <string>
#include <vector>

#include "control/control_leader.h"
#include "control/state/election.h"

namespace tercet::control {

// From the leader to another controller, which answers only if it could lead in its place.
struct AskAddress {
  static constexpr std::string_view kName = "control.ask_address";
  using Reply = Address;  // The one that it advertises.

  std::vector<Address> nodes;  // It must reach them all.
};

// Where a log's parties lie on two machines, only the leader's memory lets one of them go on without the other. So a
// leader that would die with one of them makes way for a controller that runs elsewhere. No safety rests on this.
class Handover {
 public:
  // `leader` is null while this controller does not lead.
  Handover(Runtime& runtime, Peers& peers, const ControlWatch& watch, const ControllerOptions& options,
           const std::unique_ptr<ControlLeader>& leader, Election& election);

 private:
  void Tick();
  bool Exposed() const;
  bool HasNodes(const Address& controller) const;
  void AnswerIfFit(std::vector<Address> nodes, Responder<AskAddress> respond);
  void OnAnswer(const Address& other);

  Runtime& runtime_;
  Peers& peers_;
  const ControlWatch& watch_;
  const Address address_;
  const Build build_;
  const std::unique_ptr<ControlLeader>& leader_;
  Election& election_;
  Duration patience_;
  Instant calm_at_;  // When it was last not exposed.
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
