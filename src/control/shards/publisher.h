#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "cluster/map_step.h"
#include "control/placement/node_table.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::control {

// Keeps the nodes' maps current. The changes of one turn of the loop make one step, which is encoded once. The nodes
// that a new epoch names get it first, and the others in a paced round. Only a window of bytes is unacknowledged
// at a time, since the lease's renewals and the probes wait behind whatever the leader's link has yet to carry.
class Publisher {
 public:
  Publisher(Runtime& runtime, Peers& peers, uint64_t term);

  // Goes on from a map of the last leader's, so that the nodes that have it need no whole one. Only before Start.
  void Inherit(const MapStep& whole);
  bool inherited() const { return inherited_.has_value(); }
  // Nothing is sent before this. `map` is the first map in full.
  void Start(const ClusterMap& map);
  bool started() const { return started_; }
  const ClusterMap& map() const { return map_; }

  // These do nothing before Start, or if the map already says so.
  void SetNode(const NodeInfo& node);
  void RemoveNode(NodeId node);
  void SetShard(ShardId shard, ShardEntry entry);

  // This may come before Start too.
  void SetSettings(const SharedSettings& settings);

  // A node says which map it has, and whether it had to drop an update.
  void OnReport(NodeId node, MapVersion version, bool missed_update);

  // Whether nodes have had to wait for the window, and some still wait.
  bool congested() const { return congested_; }
  // Whether a node that the shard names still waits to be sent its latest entry.
  bool Withholds(ShardId shard) const;

 private:
  enum Rank : uint8_t { kOwner, kNamed, kOther, kRanks };

  struct Subscriber {
    std::optional<uint64_t> has;  // Counting what is on its way. Empty: it needs a whole map.
    Instant resend_at;
    std::optional<Rank> queued;
    size_t unacknowledged = 0;
    Lifetime life;
  };
  struct Step {
    Bytes element;  // Of MapUpdate::steps.
    uint64_t bytes_before = 0;
  };

  void Unsubscribe(NodeId node);
  void Flush();
  void EnqueueInvolved(ShardId shard);
  void Enqueue(NodeId node, Rank rank);
  void SpreadSoon();
  void Spread();
  // Returns how many nodes it served.
  size_t Serve(Rank rank, size_t most_nodes);
  void Push(NodeId node, Subscriber& subscriber);
  void AwaitReceipt(NodeId node, Subscriber& subscriber, size_t bytes);
  // Brings `whole_` near enough to the present, if that is what the node should get.
  bool ChooseWhole(const Subscriber& subscriber);
  // Requires: `number` is at least oldest_base().
  uint64_t BytesSince(uint64_t number) const;
  MapVersion VersionOf(uint64_t number) const;
  uint64_t oldest_base() const { return number_ - steps_.size(); }

  Runtime& runtime_;
  Peers& peers_;
  uint64_t term_;
  bool started_ = false;
  ClusterMap map_;
  std::optional<MapVersion> inherited_;  // What number 0 stands for.
  uint64_t number_ = 0;
  bool changed_settings_ = false;
  std::set<NodeId> changed_nodes_;
  std::set<ShardId> changed_shards_;
  std::set<ShardId> changed_epochs_;  // Those of them whose nodes have to act.
  std::vector<uint64_t> changed_in_;  // For each shard, the step of its latest change.

  std::deque<Step> steps_;   // The last leads to `number_`.
  uint64_t step_bytes_ = 0;  // Of all steps so far.
  Bytes whole_;              // An element of MapUpdate::steps.
  uint64_t whole_number_ = 0;

  NodeTable<Subscriber> subscribers_;
  std::array<std::deque<NodeId>, kRanks> queues_;  // An entry counts only while its subscriber is `queued` there.
  uint64_t queued_number_ = 0;
  size_t round_allowance_ = 0;  // How many more nodes the round may serve in this interval.
  Instant rounds_paid_at_;      // When the rounds so far would have ended at the sustained pace.
  size_t unacknowledged_ = 0;
  bool congested_ = false;
  bool spreading_ = false;
  Deferred flush_;
  Lifetime life_;
};

}  // namespace tercet::control
