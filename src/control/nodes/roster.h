#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/messages.h"
#include "cluster/purge.h"
#include "cluster/role_name.h"
#include "control/nodes/copy_pace.h"
#include "control/nodes/meter.h"
#include "control/nodes/spellings.h"
#include "control/placement/node_table.h"
#include "control/state/metadata_store.h"
#include "control/state/records.h"
#include "peer/peers.h"

namespace tercet::control {

struct Node {
  NodeRecord record;

  // From the current process, in this term.
  uint64_t sequence = 0;
  bool gave_epochs = false;
  std::optional<uint64_t> drained_at;  // The `sequence` at which it first seemed drained.
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  SharedSettings settings;
  std::vector<Incarnation> kept;  // As in CheckIn.
  NodeReport report;              // The last, without its shards.
  Meter writes, write_bytes, reads, refused_writes, copied_bytes, hand_off_bytes, merged_bytes, client_bytes;
  CopyPace copy_pace;
  bool stayed_up = false;  // See KeyVetting.
  bool outdated = false;

  const NodeInfo& info() const { return record.info; }
  NodeId id() const { return record.info.process.node; }
  bool reported() const { return sequence != 0; }
  Duration absence() const { return std::chrono::seconds(record.absent_seconds); }
  void Take(const CheckIn& check_in, Instant now);
};

struct Removal {
  NodeInfo info;           // Of the process that was removed. It says nothing of the node's later ones.
  bool witnessed = false;  // Made in this term, so no later process can have come and gone unseen.
  bool emptied = false;    // As in NodeRecord.
};

// For a node that only a placement tells of.
std::string MadeUpName(NodeId id);

// Which nodes belong to the cluster, and which process bears each name.
class Roster {
 public:
  Roster(Runtime& runtime, Peers& peers, MetadataStore& metadata_store, const Records& records);

  const NodeTable<Node>& nodes() const { return nodes_; }
  const OrderBook& orders() const { return orders_; }
  Node* Find(NodeId id);
  const Node* Find(NodeId id) const;
  // Placeholders have a made-up name. Another spelling will do, if it can mean only one node.
  const Node* FindByName(std::string_view name) const;
  std::string NameOf(NodeId id) const;
  const Removal* FindRemoved(std::string_view name) const;
  // Whether the removal of this process is missing here, and nothing is known of a later one of its node.
  bool LacksRemoval(const NodeInfo& info) const;

  // The name that the sender's empty folder must take in place of its own, if any.
  std::optional<std::string> NameFor(const CheckIn& check_in, bool cluster_exists) const;
  // Whether an active placement names this run of the sender's node.
  using Needed = std::function<bool(Incarnation)>;
  // Enrols the sender if it is new or has restarted, or else gives the reply that keeps it out.
  std::optional<CheckInReply> Admit(const CheckIn& check_in, const Needed& needed);
  // Lists a node that only others have spoken of, unless it is listed or was removed. Returns whether it did.
  bool AddAbsent(const NodeInfo& info);
  // The same for a process that a placement names, which the removal of another does not keep out.
  bool AddPlaceholder(const Process& process, Role role);

  // Keeps what the check-in says of its process.
  void Describe(NodeId id, const CheckIn& check_in);
  // So that a later leader need not wait for its lease.
  void NoteEnded(const Process& process);
  // The first cause stands until it is cleared.
  void SetAddressFault(NodeId id, const std::string& fault);
  void SetAbsence(NodeId id, Duration absence);
  void SetRation(NodeId id, const Ration& ration);
  void SetDraining(NodeId id, bool draining);
  void NoteDrainCommand(NodeId id, uint64_t command);
  // Adds another copy of the orders. Returns the nodes whose drains that has begun or ended.
  std::vector<NodeId> TakeOrders(const OrderBook& orders);
  // Enters the drains that an earlier release began without the book.
  void NumberDrains();
  // Its running process, if any, can't come back. A fresh start under its name can.
  void Remove(NodeId id, bool emptied);
  // Records again what its process says was done in the past.
  void RecallRemoval(const NodeInfo& info);
  // The removed processes whose folders may hold data, and which no purge reaches.
  std::vector<OrderBook::Entry> Unerased() const;
  // Takes an operator's word for one of them.
  void ConfirmErased(const OrderBook::Entry& folder);
  // Counts a folder that only other nodes remember as unerased, unless its node is listed or its removal is recorded.
  void RecallFolder(const KnownNode& known);
  bool IsErased(const KnownNode& known) const;
  // Leaves no trace.
  void Expel(NodeId id);

 private:
  // Two processes at two addresses claim one name.
  struct Dispute {
    Process challenger;
    bool holder_dead = false;
    Instant at;
  };

  bool Ousts(const CheckIn& challenger, const Node& holder, const Needed& needed);
  std::optional<CheckInReply> Arbitrate(const NodeInfo& holder, const NodeInfo& challenger, bool ousts);
  void RefuseTwin(const NodeInfo& keeper, const NodeInfo& twin);
  void NoteRemoval(NodeRecord record, bool witnessed);
  std::vector<NodeId> ObeyOrders();
  void Enter(OrderBook::Page& page, OrderBook::Entry entry);
  void EndDrainCommands(NodeId id);
  void NoteErasure(const NodeInfo& info, bool erased, bool witnessed);
  const OrderBook::Entry* RemovalOf(const KnownNode& known) const;
  uint64_t NextNumber() const;
  void Enrol(NodeRecord record);
  void Store(const NodeRecord& record);

  Runtime& runtime_;
  Peers& peers_;
  MetadataStore& metadata_store_;
  NodeTable<Node> nodes_;
  std::map<NodeId, Removal> removed_;
  OrderBook orders_;
  bool numbers_drains_ = false;
  std::map<NodeId, Dispute> disputes_;  // At most one for each node.
  // The processes that have lost their name in this term, so that two folders can't take it by turns.
  std::set<Incarnation> ousted_;
  Spellings names_;
  Lifetime life_;
};

}  // namespace tercet::control
