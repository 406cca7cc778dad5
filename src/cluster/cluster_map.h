#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/health_fault.h"
#include "cluster/owner_lease.h"
#include "cluster/placement.h"
#include "cluster/shared_settings.h"
#include "runtime/network.h"

namespace tercet {

enum class Role : uint8_t { kWrite, kMerge, kBackup };

struct NodeInfo {
  Process process;  // The latest that a controller has heard from.
  std::string name;
  std::string machine;
  Role role = Role::kWrite;
  Address address;  // Clients, peers and HTTP share this one port.
  bool up = false;
  std::string zone;  // Empty: its machine is a zone by itself.
  HealthFault health_fault = HealthFault::kNone;
  // It is not released from files of which it has the only copy in a second zone. False if it needs to be rid of them.
  bool keeps_last_copies = false;

  friend bool operator==(const NodeInfo&, const NodeInfo&) = default;
};

// What an operator gives up through `tercet salvage`, so that a stuck shard can go on.
enum class Waiver : uint8_t {
  kNone,
  kSilence,  // The answers of nodes that are down, or a broken tail. The rest is everything, if the disks are true.
  kLoss,     // Whatever the nodes that are up can't give.
  kUnaided,  // As kSilence, but only where peers confirm the logs that are left. The leader gives this one itself.
};

// What a leader can tell of epochs that etcd may have forgotten. It matters where an epoch's parties are on only two
// machines, so that no third can speak for one that is lost. It ends with that leader.
enum class Assurance : uint8_t {
  kNone,
  kAllHeard,  // Every listed node has told this leader of the epochs that it knows.
  kUnbroken,  // This leader proposed the active epoch, so it knows of every successor that a controller has activated.
};

// An epoch has served, and had committed its log up to `index`. The log never goes on from less, unless an operator
// accepts the loss.
struct CommitPoint {
  Epoch epoch;
  LogIndex index = 0;

  friend auto operator<=>(const CommitPoint&, const CommitPoint&) = default;
};

// An epoch that a controller has recorded but not yet made active. Its owner carries it out.
struct Proposal {
  Placement next;
  bool await_owner = false;  // The active epoch's owner is thought alive, so it is worth a short wait for its seal.
  Waiver waiver = Waiver::kNone;
  // An earlier leader's proposal of a salvage, which may have served though etcd does not say so. It may have sealed no
  // party of the active epoch, so nobody else could tell the owner to seal it.
  std::optional<Placement> unsettled;
  Assurance assurance = Assurance::kNone;
  CommitPoint reached;  // The furthest that the controllers have heard of. It may rise while the proposal stands.

  friend bool operator==(const Proposal&, const Proposal&) = default;
};

struct ShardEntry {
  std::optional<Placement> active;  // Empty only while the cluster is being created.
  std::optional<Proposal> proposal;
  std::vector<NodeId> readers;  // The backups that hold a whole tree, and so are listed for clients.
  bool awaits_merger = false;   // A merge node that has the files is expected back. See deep/holder/deferral.h.

  friend bool operator==(const ShardEntry&, const ShardEntry&) = default;
};

enum class ControlState : uint8_t {
  kOk,
  kDegraded,  // A controller or a member of etcd is out of order.
  kDown,      // Nothing can fail over: etcd is full, or no leader answers.
};

// A node's copy of what the controllers decided. It may be stale, or go backward with etcd: no safety rests on it.
struct ClusterMap {
  uint64_t cluster_id = 0;
  uint64_t version = 0;  // Differs after each change of this copy.
  // A node that a placement names but that is not here has been removed by the operator.
  std::map<NodeId, NodeInfo> nodes;
  std::vector<ShardEntry> shards;            // Empty until the first contact with a controller.
  ControlState control = ControlState::kOk;  // From the answers to reports, and not from steps.
  SharedSettings settings;                   // These alone never go backward. A node goes by ControlLink::settings().
  OwnerLease lease;  // This node's own. It is not from steps either, and a salvage's safety does rest on it.
  NodeId leader{};   // The peer from which the last steps came.

  const NodeInfo* Find(NodeId node) const {
    const auto found = nodes.find(node);
    return found == nodes.end() ? nullptr : &found->second;
  }
};

}  // namespace tercet
