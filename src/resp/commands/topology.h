#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/cluster_map.h"
#include "resp/protocol/reply.h"
#include "resp/protocol/text.h"

namespace tercet::resp {

// The cluster map as Redis clients see it: write nodes are primaries, and backups their replicas.
class Topology {
 public:
  Topology(const ClusterMap& map, NodeId self, bool tls) : map_(map), self_(self), tls_(tls) {}

  // CLUSTER and its subcommands. Each description of the map is rendered once for a version, and then shared.
  void Describe(Args args, Reply& reply);
  // How large the last reply to this command was, if it is a description of the map. Otherwise zero.
  size_t LastSize(Args args) const;

  // Until there is a map, nothing may be read: the node may keep shards, but can't tell which has a slot.
  Result<> RequireMap() const;
  // The error reply for a request to `slot` that failed.
  std::string Refusal(const Error& error, Slot slot) const;
  // The error reply that has a command sent to this node again, unless the slot is another node's.
  std::optional<std::string> Ask(Slot slot) const;
  // Whether the slot is another node's, with no change of owner under way.
  bool Elsewhere(Slot slot) const;
  // Whether another node may have been given this one's shards without its knowledge.
  bool MayBeStale() const;

  // Whether this node is the shard's owner, or is listed for it as a backup.
  bool Holds(ShardId shard) const;
  size_t shard_count() const { return map_.shards.size(); }

 private:
  struct Rendered {
    uint64_t version = 0;
    Bytes reply;
  };
  static constexpr size_t kViews = 4;

  const ClusterMap& map_;
  NodeId self_;
  bool tls_;
  std::array<Rendered, kViews> resp2_;
  std::array<Rendered, kViews> resp3_;
};

}  // namespace tercet::resp
