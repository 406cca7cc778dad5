#pragma once

#include <deque>
#include <optional>
#include <set>

#include "cluster/map_step.h"
#include "control/placement/node_table.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::control {

// Keeps the nodes' maps current. The changes of one turn of the loop make one step, which is encoded once. The nodes
// that a changed shard names get it at once, and the others in a paced round.
class Publisher {
 public:
  Publisher(Runtime& runtime, Peers& peers, uint64_t term);

  // Goes on from a map of the last leader's, so that the nodes that have it need no whole one. Only before Start.
  void Inherit(const MapStep& whole);
  bool inherited() const { return inherited_.has_value(); }
  // Nothing is sent before this. `map` is the first map in full.
  void Start(const ClusterMap& map);
  bool started() const { return started_; }

  // These do nothing before Start, or if the map already says so.
  void SetNode(const NodeInfo& node);
  void RemoveNode(NodeId node);
  void SetShard(ShardId shard, ShardEntry entry);

  // A node says which map it has, and whether it had to drop an update.
  void OnReport(NodeId node, MapVersion version, bool missed_update);

 private:
  struct Subscriber {
    std::optional<uint64_t> has;  // Counting what is on its way. Empty: it needs a whole map.
    Instant resend_at;
    bool queued = false;
  };

  void Flush();
  void PushToInvolved(const std::vector<ShardId>& shards);
  void Enqueue(NodeId node, Subscriber& subscriber);
  void Spread();
  // Returns the bytes sent.
  size_t Push(NodeId node, Subscriber& subscriber);
  MapVersion VersionOf(uint64_t number) const;
  uint64_t oldest_base() const { return number_ - steps_.size(); }

  Runtime& runtime_;
  Peers& peers_;
  uint64_t term_;
  bool started_ = false;
  ClusterMap map_;
  std::optional<MapVersion> inherited_;  // What number 0 stands for.
  uint64_t number_ = 0;
  std::set<NodeId> changed_nodes_;
  std::set<ShardId> changed_shards_;

  // These two are encoded as elements of MapUpdate::steps.
  std::deque<Bytes> steps_;  // The last leads to `number_`.
  Bytes whole_;
  uint64_t whole_number_ = 0;
  size_t step_bytes_ = 0;

  NodeTable<Subscriber> subscribers_;
  std::deque<NodeId> queue_;  // Subscribers that are behind, once each.
  uint64_t queued_number_ = 0;
  bool spreading_ = false;
  Deferred flush_;
  Lifetime life_;
};

}  // namespace tercet::control
