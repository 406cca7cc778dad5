#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "resp/link/slot_table.h"

namespace tercet::gateway {

// What a gateway's thread believes of the cluster, put together from the slot tables of nodes that may each be behind.
// No safety rests on it: the nodes refuse what is routed wrongly.
class RoutingTable {
 public:
  const resp::SlotTable& slot_table() const { return slot_table_; }
  size_t shard_count() const { return slot_table_.shards.size(); }
  // Null if there is no such write node or backup.
  const resp::SlotTable::Node* Find(NodeId node) const;
  // Of a slot table that has nothing to teach, or zero.
  uint64_t digest() const { return digest_; }

  // Takes what is new in the slot table of `source`.
  void Learn(resp::SlotTable slot_table, uint64_t digest, NodeId source, Instant now);
  void Learn(resp::SlotTableStep step, uint64_t digest, NodeId source, Instant now);
  // As link::Hail::nodes_known. A step leaves out what its node has told before, though that may have been passed over
  // then. So if steps don't soon lead to the node's own table, whole ones are asked for until one is taken.
  std::optional<uint64_t> NodesKnown(Instant now) const;

  // A backup has refused a read, so for a while the shard's reads go to its owner.
  void ShunBackups(ShardId shard, Instant now);
  bool ShunsBackups(ShardId shard, Instant now) const { return now < notes_[shard].shunned_until; }

 private:
  struct Notes {
    Instant learned;  // Its epoch.
    Instant shunned_until;
  };

  // A source that is `behind`, or is found to be, only adds to the nodes that are known.
  void Merge(resp::SlotTable slot_table, uint64_t digest, NodeId source, Instant now, bool behind);

  resp::SlotTable slot_table_;
  std::vector<Notes> notes_;
  uint64_t digest_ = 0;
  uint64_t nodes_digest_ = 0;
  std::optional<Instant> differs_since_;  // From the table of every node that has answered since.
};

}  // namespace tercet::gateway
