#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/health/detector.h"
#include "control/nodes/roster.h"
#include "control/nodes/spellings.h"

namespace tercet::control {

// Decides each node's machine and zone. What the operator gave stands, in the spelling that other nodes use.
//
// For a node that was given no machine, its host name alone would make each container a machine. Its kernel's id alone
// would make a new machine of each reboot, beside the nodes of the same host that have yet to return. So it is:
//  1. that of the listed nodes on the same kernel, and above all of one that was given a machine and runs;
//  2. the one that the node was on before, if other nodes are listed there and none of them runs;
//  3. the one that was given to a node of the same host name that does not run;
//  4. the one that it offers.
// A machine is in one zone: the one that most of its nodes were given.
//
// Placements name a process together with its machine and zone, so a process that has had a map must start again to
// change them.
class Machines {
 public:
  struct Place {
    std::string machine;
    std::string zone;

    friend bool operator==(const Place&, const Place&) = default;
  };

  Machines(Runtime& runtime, const Roster& roster, const Detector& detector)
      : runtime_(runtime), roster_(roster), detector_(detector) {}

  // To be called whenever a node's record may have changed.
  void Track(const Node& node);
  void Forget(NodeId id);
  void NoteCheckIn(NodeId id) { entries_.at(id).heard_at = runtime_.Now(); }

  // The reply that corrects a node before it is admitted, if it needs one.
  std::optional<CheckInReply> Correct(const CheckIn& check_in) const;
  // Whether a node that was given a machine must wait for others of its host, which still count as another.
  bool Awaits(const Node& node) const;
  // Whether it is the turn of a node that has had a map to start again, so that it can be corrected.
  bool TakeTurnToMove(const Node& node);
  // Where a node will count once it has had that turn, if not where it does now.
  std::optional<Place> Destination(const Node& node) const;
  // The groups of machines that the operator has named apart, though they share a kernel. Leaves out local clusters.
  std::vector<std::set<std::string>> OnOneKernel() const;

 private:
  struct Entry {
    Site site;
    Place place;
    std::optional<Instant> heard_at;
  };
  template <class Key>
  using Index = std::map<Key, std::set<NodeId>>;

  template <class Key>
  std::vector<const Node*> Others(const Index<Key>& index, const Key& key, NodeId self) const;
  const Site& SiteOf(const Node& node) const { return entries_.at(node.id()).site; }
  bool Runs(const Node& node) const;
  const Node* FindModel(const NodeInfo& info, const Site& site, bool placed) const;
  Place DuePlace(NodeId id, const Site& site, std::string machine) const;
  Place DuePlace(const Node& node) const { return DuePlace(node.id(), SiteOf(node), node.info().machine); }

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  std::map<NodeId, Entry> entries_;
  Index<uint64_t> by_kernel_;
  Index<std::string> by_machine_;
  Spellings machines_;
  Spellings zones_;
  NodeId mover_{};
  std::optional<Instant> moved_at_;
};

}  // namespace tercet::control
