#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "cluster/cluster_map.h"

namespace tercet::resp {

// Decides which shards a node's SCAN lists. A client walks the nodes of a map that it fetched some time ago, or takes
// each next one from a newer map, so a node can't tell which others it will ask. There is one rule: a node leaves a
// shard to another only if it has itself seen the shard stay there, at one address and up, since `longest_walk` before
// the walk began here. Whatever it has not seen counts as a move, so nothing rests on what etcd or a disk remembers.
//
// A client that is never redirected keeps its list of nodes for as long as its connections. So for each connection a
// node also goes on listing every shard that has been its own meanwhile.
class Whereabouts {
 public:
  Whereabouts(const ClusterMap& map, NodeId self, Role role, Duration longest_walk)
      : map_(map), self_(self), role_(role), longest_walk_(longest_walk) {}

  // Takes note of the map as it is now. Call it before Lists, and about once a second.
  void Observe(Instant now);
  bool Lists(ShardId shard, Instant walk_began, Instant connected) const;
  // For a walk that lists no more: one shard of each owner to which it leaves those that are not `done`. This node's
  // map may be older than the client's, which may have dropped such an owner, so each must show that it still serves.
  std::vector<ShardId> Witnesses(const std::vector<bool>& done) const;

 private:
  struct Seen {
    Epoch epoch;  // Zero before the shard had a placement.
    Process owner;
    std::optional<Address> address;  // Empty unless the owner is up.
    std::optional<Instant> moved_at;
    bool own = false;
    std::optional<Instant> own_until;
  };

  Seen Look(const ShardEntry& entry) const;
  // Whether the shard is this node's, is about to be, or lately was.
  bool Own(const ShardEntry& entry) const;
  static bool Stayed(const Seen& before, const Seen& now);

  const ClusterMap& map_;
  const NodeId self_;
  const Role role_;
  const Duration longest_walk_;
  std::optional<uint64_t> version_;
  bool every_shard_read_ = false;  // Each has a backup that clients are told of.
  std::vector<Seen> shards_;
};

}  // namespace tercet::resp
