#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "resp/link/slot_table.h"

namespace tercet::resp::link {

// A node's slot table, as gateways fetch it: whole, or as the step from an edition that one of them has had. Editions
// are this process's own, and are made only when somebody asks.
class SlotTableSource {
 public:
  SlotTableSource(const ClusterMap& map, NodeId self) : map_(map), self_(self) {}

  // Call it before the others.
  void Refresh();

  uint64_t edition() const { return edition_; }
  uint64_t digest() const { return digest_; }
  const Bytes& encoded() const { return encoded_; }
  // For a gateway whose nodes have that digest.
  SlotTableStep StepFrom(uint64_t edition, uint64_t nodes_digest) const;

 private:
  const ClusterMap& map_;
  const NodeId self_;
  std::optional<std::pair<uint64_t, ControlState>> made_from_;
  uint64_t edition_ = 0;
  SlotTable table_;
  std::vector<uint64_t> changed_in_;  // Each shard's latest edition.
  Bytes encoded_;
  uint64_t digest_ = 0;
  uint64_t nodes_digest_ = 0;
};

}  // namespace tercet::resp::link
