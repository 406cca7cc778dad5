#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/control_link.h"
#include "sim/world.h"

namespace tercet::test {

// What the fake nodes of one cluster share in place of logs and files.
struct Stage {
  Duration copy_time = 200ms;  // For a holder to get the files of a shard that is new to it.
  std::map<ShardId, std::map<NodeId, Instant>> files_at;
  uint64_t copies = 0;
  uint64_t log_bytes = 0;  // Of each shard.
  Duration replay_time{};  // For a new owner.
  std::map<ShardId, Instant> replayed_at;
  Duration log_copy_time{};  // For new members.
  std::map<ShardId, Instant> log_copied_at;
  std::map<ShardId, uint64_t> writes_per_second;
  std::set<NodeId> lagging;
  std::set<NodeId> dead;
  // The latest epoch that has served, and how often a shard that had served was started afresh.
  std::map<ShardId, Placement> served;
  uint64_t forks = 0;
  std::set<Epoch> fresh_starts;  // Proposed for such shards.
};

// What a node keeps through a restart.
struct FakeDisk {
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  std::map<ShardId, Placement> epochs;
};

// A node that stores nothing. It opens a proposal at once if all but one of the active epoch's members are alive.
class FakeNode {
 public:
  FakeNode(sim::World& world, Stage& stage, FakeDisk& disk, Process self);

  // Takes a shard's entry in the map.
  void See(ShardId shard, const ShardEntry& entry);
  NodeReport Report();
  std::vector<KnownEpoch> KnownEpochs() const;
  std::vector<NodeId> Neighbours() const;

  // The shards that name this process.
  const std::map<ShardId, ShardEntry>& shards() const { return shards_; }
  bool Serves(ShardId shard) const;

  NodeReport base;                       // The report, but for its shards.
  std::map<ShardId, ShardPhase> forced;  // Said of the shard's present epoch in place of the truth.
  uint64_t highest_epoch = 0;
  bool mute = false;  // Reports no shard.

 private:
  ShardReport Serving(ShardId shard, const Placement& active);
  ShardReport Proposing(ShardId shard, const ShardEntry& entry) const;

  sim::World& world_;
  Stage& stage_;
  FakeDisk& disk_;
  Process self_;
  std::map<ShardId, ShardEntry> shards_;
  std::map<ShardId, double> writes_;
  Instant reported_at_;
};

// A fake node on a real control link.
class LinkedNode : public ControlLink::Host {
 public:
  LinkedNode(Runtime& runtime, FakeNode& node, FakeDisk& disk, const NodeInfo& self, std::vector<Address> controllers);

  NodeReport Report() override { return node_.Report(); }
  std::vector<KnownEpoch> KnownEpochs() override { return node_.KnownEpochs(); }
  std::vector<NodeId> Neighbours() override { return node_.Neighbours(); }
  void OnJoined(uint64_t cluster_id, uint32_t shard_count, Task stored) override;
  void OnMapChanged(const std::vector<ShardId>& changed) override;

  ControlLink& link() { return link_; }

 private:
  FakeNode& node_;
  FakeDisk& disk_;
  Peers peers_;
  std::unique_ptr<Listener> listener_;
  ControlLink link_;
};

inline constexpr const char* kSecret = "a secret for tests";

}  // namespace tercet::test
