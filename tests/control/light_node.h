#pragma once

#include "base/check.h"
#include "cluster/map_step.h"
#include "cluster/reporter.h"
#include "control/fake_node.h"
#include "control/placement/cluster_model.h"

namespace tercet::test {

// A step, decoded once for all the nodes.
struct SharedStep {
  MapStep step;
  std::map<ShardId, ShardEntry> entries;
  std::map<NodeId, std::vector<ShardId>> naming;
};

class Steps {
 public:
  const SharedStep& Get(const Bytes& bytes) {
    const auto [at, added] = by_hash_.try_emplace(Hash(bytes.view()));
    SharedStep& shared = at->second;
    if (!added) return shared;
    shared.step = DecodeStep(bytes).value();
    ClusterMap scratch;
    std::vector<ShardId> changed;
    ApplyStep(shared.step, scratch, changed);
    for (const ShardId shard : changed) {
      const ShardEntry& entry = shared.entries[shard] = scratch.shards[shard];
      const Placement& latest = entry.proposal ? entry.proposal->next : *entry.active;
      for (const Process& process : control::Everyone(latest)) shared.naming[process.node].push_back(shard);
    }
    const MapVersion version = shared.step.version;
    if (version.term == latest_version_.term && version.number <= latest_version_.number) return shared;
    ApplyStep(shared.step, latest_, changed);
    latest_version_ = version;
    return shared;
  }

  MapVersion latest_version() const { return latest_version_; }
  Bytes Whole() const { return Bytes(Encode(MakeWholeStep(latest_, latest_version_))); }

 private:
  std::map<uint64_t, SharedStep> by_hash_;
  ClusterMap latest_;
  MapVersion latest_version_;
};

// A whole map for each of 4,000 nodes would take 12 GB. This node speaks the real protocol but keeps only its own
// shards, and is told who has died in place of exchanging heartbeats.
class LightNode {
 public:
  struct Surroundings {
    sim::World& world;
    Stage& stage;
    Steps& steps;
    std::vector<Address> controllers;
    Duration suspect_after = 4s;
  };

  LightNode(const Surroundings& around, Runtime& runtime, NodeInfo self)
      : stage_(around.stage),
        steps_(around.steps),
        self_(std::move(self)),
        node_(around.world, around.stage, disk_, self_.process),
        peers_(runtime, {.self = self_.process, .secret = kSecret, .suspect_after = around.suspect_after}),
        listener_(
            runtime.network().Listen(self_.address, [this](auto stream) { peers_.Accept(std::move(stream)); }).value()),
        reporter_(runtime, peers_, around.controllers,
                  {.compose = [this](const CheckInReply& last) { return Compose(last); },
                   .dismissed = [](const CheckInReply&) { TERCET_CHECK(false); }}) {
    peers_.On<MapUpdate>([this](const Process&, const MapUpdate& update) {
      for (const Bytes& step : update.steps) Take(steps_.Get(step));
    });
  }

  void LookAround() {
    if (std::ranges::any_of(neighbours_, [this](NodeId node) { return stage_.dead.contains(node); })) reporter_.Hurry();
  }
  void Host(GatewayNote gateway) { gateways_.push_back(std::move(gateway)); }
  size_t neighbours() const { return neighbours_.size(); }
  bool has_latest_map() const { return version_ == steps_.latest_version(); }

 private:
  CheckIn Compose(const CheckInReply& last) {
    CheckIn check_in{.node = self_,
                     .cluster_id = disk_.cluster_id,
                     .shard_count = disk_.shard_count,
                     .map_version = version_,
                     .report = node_.Report()};
    for (const NodeId node : neighbours_) {
      (stage_.dead.contains(node) ? check_in.report.suspects : check_in.hears).push_back(node);
    }
    check_in.report.gateways = gateways_;
    if (last.wants_epochs) check_in.epochs = node_.KnownEpochs();
    if (last.wants_map) check_in.map = steps_.Whole();
    return check_in;
  }

  void Take(const SharedStep& shared) {
    if (shared.step.base && *shared.step.base != version_) return;
    version_ = shared.step.version;
    disk_.cluster_id = shared.step.cluster_id;
    disk_.shard_count = shared.step.shard_count;
    std::vector<ShardId> mine;
    if (const auto named = shared.naming.find(self_.process.node); named != shared.naming.end()) mine = named->second;
    for (const auto& [shard, entry] : node_.shards()) {
      if (shared.entries.contains(shard)) mine.push_back(shard);
    }
    if (mine.empty()) return;
    for (const ShardId shard : mine) node_.See(shard, shared.entries.at(shard));
    neighbours_ = node_.Neighbours();
    if (self_.role == Role::kWrite) reporter_.ReportSoon();
  }

  Stage& stage_;
  Steps& steps_;
  NodeInfo self_;
  FakeDisk disk_;
  FakeNode node_;
  MapVersion version_;
  std::vector<NodeId> neighbours_;
  std::vector<GatewayNote> gateways_;
  Peers peers_;
  std::unique_ptr<Listener> listener_;
  Reporter reporter_;
};

}  // namespace tercet::test
