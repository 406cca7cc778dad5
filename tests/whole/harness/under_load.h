#pragma once

// Fixtures for tests of which faults cost a write node its shards.

#include <list>

#include "whole/harness/gateway_script.h"
#include "whole/harness/open_load.h"
#include "whole/harness/script.h"

namespace tercet::whole {

// Each shard has a client of its own, behind one gateway.
class UnderLoad : public Script {
 protected:
  static constexpr ShardId kShards = 16;

  UnderLoad()
      : Script({.shards = kShards,
                .writes = 8,
                .merges = 2,
                .backups = 3,
                .settings = {.log_segment_bytes = 4 * kMiB, .direct_clients = true}}) {}

  void SetUp() override {
    Script::SetUp();
    for (ShardId shard = 0; shard < kShards; ++shard)
      loads.emplace_back(world, gateway.runtime(), gateway.address(), cluster.TagIn(shard));
    SetRate(40);
    world.RunFor(2s);
  }

  void SetRate(int64_t per_shard) {
    for (OpenLoad& load : loads) load.SetRate(per_shard);
  }
  void Stutter(const std::string& name, Duration run, Duration stop) {
    sim::Host& host = cluster.host(name);
    host.Pause(true);
    world.After(stop, [&host] { host.Pause(false); });
    world.After(stop + run, stutters.Bind([this, name, run, stop] { Stutter(name, run, stop); }));
  }
  size_t Owned(const std::string& name) {
    size_t owned = 0;
    for (ShardId shard = 0; shard < kShards; ++shard) owned += cluster.OwnerOf(cluster.TagIn(shard)) == name ? 1 : 0;
    return owned;
  }
  // Of the writes that are answered within that time from now.
  Duration LongestWaitIn(Duration time) {
    OpenLoad::Tally before;
    OpenLoad::Tally during;
    for (OpenLoad& load : loads) load.MoveTallyTo(before);
    world.RunFor(time);
    for (OpenLoad& load : loads) load.MoveTallyTo(during);
    return during.longest;
  }
  uint64_t cuts() const { return world.counter("control.share_cut"); }

  GatewayHost gateway{cluster};
  std::list<OpenLoad> loads;
  Lifetime stutters;
};

// Write nodes are forty times slower than real ones.
class NearTheLimit : public UnderLoad {
 protected:
  void SetUp() override {
    UnderLoad::SetUp();
    for (const std::string& name : cluster.Nodes(Role::kWrite))
      cluster.host(name).ChargeForCpu(sim::CpuCost::Times(40));
  }
};

}  // namespace tercet::whole
