#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/control_link.h"
#include "peer/peers.h"
#include "time/clock_messages.h"

namespace tercet {

// Far enough from the limits of Duration for any sum.
inline constexpr Duration kLatestClockReading = 200 * 365 * 24h;

// The time of day at which this machine's wall clock puts the zero of its boot clock.
Duration WallClockAtBoot(Runtime& runtime);

// Chooses which nodes a ClusterClock asks for the time, and asks them.
class ClockPoller {
 public:
  // An answer is good to within half of the time that it took.
  static constexpr Duration kLongestRoundTrip = 1s;

  struct Question {
    Process to;
    Instant asked;
    Duration own_wall;  // From before the question, so that an answer that has lain through a pause shows no lead.
    bool votes;         // It went to the node that speaks for its machine.
  };
  using OnAnswer = Function<void(const Question&, const Result<ClockReading>&)>;

  ClockPoller(Runtime& runtime, Peers& peers, const ClusterMap& map, Function<std::vector<NodeId>()> neighbours,
              OnAnswer on_answer);

  // Each listed machine but this one, with a node to ask.
  const std::map<MachineId, NodeId>& machines() const { return machines_; }
  // With this one. In a large cluster, those that one poll can ask stand for all.
  size_t MachinesUp() const;
  // The machines that a node with no settled time asks again and again.
  const std::vector<MachineId>& contacts() const { return contacts_; }

  // How many polls it takes at most to ask each of so many other machines in turn.
  static size_t PollsInARound(size_t machines);

  void ListMachines();
  void ChooseContacts();
  // Does nothing while that machine has a question to answer, or if it is not listed.
  void Ask(MachineId machine);
  void AskContacts();
  // Only as many of them as a vote needs.
  void AskNearestContacts();
  // A machine's other nodes may have kept running, though the one that votes has not.
  void AskOtherNodes(const std::set<NodeId>& heard);
  // The next few machines, or else `enough` for a vote.
  void AskInTurn(bool enough);

 private:
  void Call(const Process& to, bool votes);

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  Function<std::vector<NodeId>()> neighbours_;
  OnAnswer on_answer_;

  std::map<MachineId, NodeId> machines_;
  size_t others_up_ = 0;
  std::vector<MachineId> contacts_;
  std::set<MachineId> asking_;
  MachineId asked_last_;
  double asks_due_ = 0;
  Lifetime life_;
};

}  // namespace tercet
