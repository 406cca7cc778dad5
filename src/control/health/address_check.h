#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/nodes/roster.h"

namespace tercet::control {

// Finds the nodes that can't be reached at the address that they advertise. Nothing else would show it, since a node
// dials the leader and its peers itself, and only its clients would be sent to a closed port. So the leader dials each
// address on a new connection: before it admits a node there, and from time to time afterwards.
class AddressCheck {
 public:
  AddressCheck(Runtime& runtime, Peers& peers, Roster& roster) : runtime_(runtime), peers_(peers), roster_(roster) {}

  // Whether the sender must wait to be admitted, as its address is new and has yet to be tried.
  bool Holds(const CheckIn& check_in);
  // Runs `task` when the dial that holds the node has ended, or sooner if that takes long.
  void AfterDial(const NodeInfo& info, Task task);
  // Records in the roster what is known of the node's address, and tries it again when that is due.
  void OnReport(const Node& node);
  void Tick();
  // Whether the node is blamed for its address, or will be unless the next dial works.
  bool Fails(const Node& node) const;

 private:
  struct Trial {
    bool dialling = false;
    std::optional<Instant> ended_at;
    std::optional<std::string> failure;  // Of the last dial, until a report shows that the node was running.
    uint32_t misses = 0;                 // In a row.
    bool newcomer = false;               // It was held, and has never answered.
    Instant needed_at;
    Task waiting;
  };

  Trial& TrialOf(const NodeInfo& info);
  bool ManyHoldersMiss() const;
  void Release(const NodeInfo& info);
  void Dial(const NodeInfo& info, Trial& trial);
  void Ask(const NodeInfo& info);

  Runtime& runtime_;
  Peers& peers_;
  Roster& roster_;
  std::map<Process, Trial> trials_;
  size_t dialling_ = 0;
  size_t rechecks_left_ = 0;  // In this tick.
  bool missed_ = false;       // Some dial has, in this tick.
  Instant holders_excused_until_;
  Instant sweep_at_;
  Lifetime life_;
};

}  // namespace tercet::control
