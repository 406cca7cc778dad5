// Clusters whose work takes time, and that get more of it than they can do.

#include <list>

#include "whole/harness/gateway_script.h"
#include "whole/harness/open_load.h"
#include "whole/harness/script.h"

namespace tercet::whole::overload_test {
namespace {

using Tally = OpenLoad::Tally;

class Overload : public Script, public testing::WithParamInterface<bool> {
 protected:
  Overload()
      : Script({.shards = 2, .writes = 1, .settings = {.log_segment_bytes = 4 * kMiB, .direct_clients = true}}) {}

  void Connect(size_t count, bool as_libraries = true) {
    owner = cluster.OwnerOf(cluster.TagIn(0));
    cluster.host(owner).ChargeForCpu(sim::CpuCost::Times(17));
    const Address to = GetParam() ? gateway.address() : cluster.AddressOf(owner);
    MeasureCapacity(to);
    for (size_t i = 0; i < count; ++i)
      loads.emplace_back(world, gateway.runtime(), to, cluster.TagIn(0) + std::to_string(loads.size()));
    if (!as_libraries) return;
    // A node serves no client that names its library.
    for (OpenLoad& load : loads) load.Say({"CLIENT", "SETINFO", GetParam() ? "LIB-NAME" : "LIB-VER", "load"});
  }
  void MeasureCapacity(const Address& to) {
    constexpr int64_t kWrites = 1000;
    OpenLoad burst(world, gateway.runtime(), to, cluster.TagIn(0));
    const Instant began = world.Now();
    for (int64_t i = 0; i < kWrites; ++i) burst.Send();
    ASSERT_TRUE(world.RunUntil([&] { return burst.unanswered() == 0; }, 5s));
    capacity = kWrites * 1s / (world.Now() - began);
  }
  Tally Run(int64_t per_second, Duration length) {
    for (OpenLoad& load : loads) load.SetRate(per_second / std::ssize(loads));
    world.RunFor(length);
    Tally sum;
    for (OpenLoad& load : loads) load.MoveTallyTo(sum);
    return sum;
  }

  GatewayHost gateway{cluster};
  std::string owner;
  int64_t capacity = 0;  // In writes a second.
  std::list<OpenLoad> loads;
};

TEST_P(Overload, WhatCannotBeServedIsRefusedInTimeAndNotApplied) {
  Connect(3);
  EXPECT_EQ(Run(capacity / 2, 1s).refused, 0U);
  EXPECT_LT(Run(3 * capacity, 12s).longest, GetParam() ? gateway::Options().deadline : 3s);
  const Tally surge = Run(3 * capacity, 5s);
  // Here a refusal costs an eleventh of a write, which leaves 81% at best.
  EXPECT_GT(surge.served, 5 * capacity * 3 / 4);
  EXPECT_GT(surge.refused, 5 * capacity);
  EXPECT_EQ(surge.failed, 0U);
  EXPECT_LT(surge.longest, 1500ms);
  Run(capacity / 2, 2s);
  const Tally after = Run(capacity / 2, 1s);
  EXPECT_EQ(after.refused, 0U);
  EXPECT_LT(after.longest, 100ms);
  EXPECT_EQ(world.counter("control.node_down"), 0U);
  for (const OpenLoad& load : loads) {
    EXPECT_TRUE(Read(load.last_served_key()).at(0).has_value());
    EXPECT_FALSE(Read(load.last_refused_key()).at(0).has_value());
  }
}

TEST_P(Overload, AShortBurstIsWaitedOut) {
  Connect(3);
  Run(capacity / 2, 1s);
  EXPECT_EQ(Run(3 * capacity, 500ms).refused, 0U);
  const Tally after = Run(capacity / 2, 4s);
  EXPECT_GT(after.longest, 500ms);
  EXPECT_EQ(after.refused, 0U);
}

TEST_P(Overload, ClientsThatLoadFilesAreOnlySlowed) {
  Connect(3);
  for (OpenLoad& load : loads) {
    for (int i = 0; i < 3 * capacity; ++i) load.Send();
  }
  const Tally all = Run(0, 15s);
  EXPECT_GT(all.longest, 5s);
  EXPECT_EQ(all.served, 9 * capacity);
}

TEST_P(Overload, LongPipelinesThatComeInBlocksAreOnlySlowed) {
  Connect(3);
  for (OpenLoad& load : loads) load.SetRate(capacity * 2 / 3, 4);
  world.RunFor(12s);
  const Tally all = Run(0, 15s);
  EXPECT_GT(all.served, 20 * capacity);
  EXPECT_EQ(all.refused, 0U);
}

TEST_P(Overload, BulkLoadsThatComeLineByLineAreOnlySlowed) {
  Connect(3, false);
  Run(capacity / 2, 1s);
  EXPECT_EQ(Run(2 * capacity, 12s).refused, 0U);
  const Tally rest = Run(0, 15s);
  EXPECT_GT(rest.longest, 5s);
  EXPECT_EQ(rest.refused + rest.failed, 0U);
}

TEST_P(Overload, ABulkLoadIsOnlySlowedThoughOthersAreRefused) {
  Connect(3);
  Run(capacity / 2, 1s);
  OpenLoad bulk(world, gateway.runtime(), GetParam() ? gateway.address() : cluster.AddressOf(owner), cluster.TagIn(0));
  bulk.SetRate(capacity);
  Run(3 * capacity, 15s);
  const Tally others = Run(3 * capacity, 4s);
  EXPECT_GT(others.refused, capacity);
  EXPECT_GT(others.served, capacity);
  EXPECT_LT(others.longest, 1500ms);
  Tally load;
  bulk.MoveTallyTo(load);
  EXPECT_GT(load.served, capacity);
  EXPECT_EQ(load.refused + load.failed, 0U);
}

TEST_P(Overload, HundredsOfPipelinesAtOnceDoNotSilenceTheOwner) {
  Connect(300);
  world.RunFor(100ms);
  for (OpenLoad& load : loads) {
    for (int i = 0; i < 40; ++i) load.Send();
  }
  cluster.host(owner).ChargeForCpu(sim::CpuCost::Times(10));
  EXPECT_EQ(Run(0, 8s).served, 300U * 40);
  EXPECT_EQ(world.counter("control.node_down"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Clients, Overload, testing::Bool(),
                         [](const auto& each) { return each.param ? "ThroughAGateway" : "Direct"; });

class OverloadedGateway : public Overload {};

TEST_P(OverloadedGateway, WaitsOutASurgeThatIsServedWithinItsDeadline) {
  Connect(3);
  Run(capacity / 2, 1s);
  EXPECT_EQ(Run(3 * capacity, 2s).refused, 0U);
  const Tally after = Run(capacity / 10, 8s);
  EXPECT_GT(after.longest, 3s);
  EXPECT_EQ(after.refused + after.failed, 0U);
}

TEST_P(OverloadedGateway, RefusesNothingAfterItWasFrozen) {
  Connect(3);
  Run(capacity / 2, 1s);
  gateway.host().Pause(true);
  world.RunFor(5s);
  gateway.host().Pause(false);
  const Tally after = Run(capacity / 2, 8s);
  EXPECT_GT(after.longest, 4s);
  EXPECT_EQ(after.refused + after.failed, 0U);
}

TEST_P(OverloadedGateway, LetsNoWriteThatItHoldsBehindAWatchPassARefusal) {
  Connect(3);
  Run(capacity / 2, 1s);
  Run(3 * capacity, 13s);
  OpenLoad& watcher = loads.front();
  for (int i = 0; i < 12; ++i) {
    watcher.Say({"WATCH", cluster.TagIn(0) + std::to_string(i)});
    world.RunFor(700ms);
  }
  Tally tally;
  watcher.MoveTallyTo(tally);
  EXPECT_GT(tally.refused, 2 * capacity);
  for (const OpenLoad& load : loads) EXPECT_EQ(load.overtakers(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Clients, OverloadedGateway, testing::Values(true));

class LoneClient : public GatewayScript {
 protected:
  LoneClient() : GatewayScript({}, {.deadline = 2s}) {}

  // Each write waits for the read before it, so one connection can send more than is served.
  void Send(int pieces, int pairs) {
    world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("n")), {.delay = 1ms});
    for (int piece = 0; piece < pieces; ++piece, world.RunFor(2ms)) {
      for (int i = 0; i < pairs; ++i) app.stream().Write("INCR n\r\nGET n\r\n");
    }
  }
};

TEST_F(LoneClient, IsRefusedIfItKeepsSendingMoreThanIsServed) {
  Send(2000, 16);
  EXPECT_GT(gateway.counter("door.input_refused"), 0U);
}

TEST_F(LoneClient, IsNotRefusedForOneLongPipeline) {
  Send(200, 1);
  Send(250, 80);  // Some libraries write each command by itself.
  world.RunFor(6s);
  EXPECT_LT(app.replies_waiting(), 20'000U);
  EXPECT_EQ(gateway.counter("door.input_refused"), 0U);
}

class BusyHeir : public Script {
 protected:
  BusyHeir() : Script({.shards = 2, .settings = {.hand_off_after = 1h, .direct_clients = true}}) {}
};

TEST_F(BusyHeir, ReplaysThoughItsTurnsAreLong) {
  const std::string dying = cluster.OwnerOf(cluster.TagIn(0));
  const std::string heir = cluster.OwnerOf(cluster.TagIn(1));
  constexpr uint64_t kRecords = 400;
  for (uint64_t i = 0; i < kRecords; ++i) Put(cluster.TagIn(0) + std::to_string(i), Noise(60 * kKiB));
  Runtime& clients = world.AddHost("clients").Boot();
  cluster.host(heir).ChargeForCpu(sim::CpuCost::Times(17));
  std::list<OpenLoad> loads;
  for (int i = 0; i < 8; ++i)
    loads.emplace_back(world, clients, cluster.AddressOf(heir), cluster.TagIn(1)).SetRate(600);
  world.RunFor(500ms);
  cluster.host(dying).Kill();
  world.RunFor(8s);
  EXPECT_GE(world.counter("log.records_replayed"), kRecords);
}

class ManySmallShards : public Script {
 protected:
  ManySmallShards() : Script({.shards = 512, .settings = {.hand_off_after = 1h, .direct_clients = true}}) {}
};

TEST_F(ManySmallShards, AreReplayedManyAtATime) {
  for (ShardId shard = 0; shard < 512; ++shard) Put(cluster.TagIn(shard), "value");
  cluster.host("write-2").drive().faults().delay = 25ms;
  cluster.host("write-1").Kill();
  const uint64_t before = world.counter("log.records_replayed");
  world.RunFor(1500ms);
  const uint64_t soon = world.counter("log.records_replayed");
  EXPECT_GE(soon - before, 256U);
  world.RunFor(3s);
  EXPECT_EQ(world.counter("log.records_replayed"), soon);
}

class ShortOfCpu : public Script {
 protected:
  ShortOfCpu() : Script({.shards = 8, .writes = 4, .merges = 2, .backups = 3}) {}

  // Every node runs for 20 ms at a time, and now and then waits for over a second.
  void Starve(Duration length) {
    std::map<std::string, Instant> turns;
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(20ms)) {
      for (const std::string& name : cluster.Nodes()) {
        const bool runs = world.Now() >= turns.try_emplace(name, world.Now()).first->second;
        cluster.host(name).Pause(!runs);
        if (runs) turns[name] = world.Now() + world.random().Between(0ms, world.random().OneIn(30) ? 1200ms : 60ms);
      }
    }
    for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(false);
  }
  uint64_t falls() const { return world.counter("control.node_down"); }
  bool FallsWithin(Duration limit) {
    return world.RunUntil([this, before = falls()] { return falls() > before; }, limit);
  }
};

TEST_F(ShortOfCpu, NodesAreNotFoundDownAgainAndAgain) {
  Starve(30s);
  EXPECT_LE(falls(), cluster.Nodes().size());
}

TEST_F(ShortOfCpu, AKilledNodeIsStillFoundDownAtOnce) {
  Starve(10s);
  world.RunFor(1s);
  cluster.host("write-1").Kill();
  EXPECT_TRUE(FallsWithin(200ms));
}

TEST_F(ShortOfCpu, AFrozenNodeIsFoundDownLaterUntilTheOthersArePromptAgain) {
  Starve(10s);
  world.RunFor(1s);
  cluster.host("write-1").Pause(true);
  EXPECT_FALSE(FallsWithin(1200ms));
  EXPECT_TRUE(FallsWithin(5s));
  world.RunFor(10s);
  cluster.host("write-2").Pause(true);
  EXPECT_TRUE(FallsWithin(800ms));
}

TEST_F(ShortOfCpu, OneFreezeEarnsANodeNoPatience) {
  for (int freeze = 0; freeze < 2; ++freeze) {
    world.RunFor(3s);
    cluster.host("write-1").Pause(true);
    EXPECT_TRUE(FallsWithin(800ms));
    world.RunFor(2s);
    cluster.host("write-1").Pause(false);
  }
}

}  // namespace
}  // namespace tercet::whole::overload_test
