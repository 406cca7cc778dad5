// What scans across shards cost the writers of their range, in simulated time.

#include <fmt/core.h>

#include <deque>

#include "whole/harness/script.h"

namespace tercet::whole::scan_delay_test {
namespace {

class ScanDelay : public Script {
 protected:
  // Ten of them get 1,400 writes a second, as hot meters do in a rollout.
  static constexpr uint64_t kMeters = 70;
  static constexpr Duration kWriteEvery = 100us;
  static constexpr int kWrites = 12'000;

  ScanDelay() : Script({.shards = 64, .writes = 4, .merges = 1, .backups = 2, .settings = {.direct_clients = true}}) {}

  static std::string Meter(uint64_t number) { return fmt::format("{{m{:04}}}", number); }

  struct Latencies {
    std::vector<Duration> all;

    Callback<check::Operation> Timer(sim::World& world) {
      return [this, &world, began = world.Now()](const check::Operation& done) {
        EXPECT_EQ(done.error, "");
        all.push_back(world.Now() - began);
      };
    }
    Duration P99() {
      std::ranges::sort(all);
      return all.empty() ? 0ms : all[all.size() * 99 / 100];
    }
  };

  // Returns the writers' 99th percentile, with a hundred scans a second from these clients.
  Duration Measure(std::deque<Client>& scanners) {
    Latencies writes;
    Latencies scans;
    for (int i = 0; i < kWrites; ++i, world.RunFor(kWriteEvery)) {
      client.Submit(Set(Meter(world.random().Below(kMeters)) + ":r", "v"), writes.Timer(world));
      if (scanners.empty() || !world.random().OneIn(100)) continue;
      const uint64_t first = world.random().Below(kMeters - 10);
      world.random().Pick(scanners).Submit(Range(Meter(first), Meter(first + 10)), scans.Timer(world));
    }
    world.RunFor(1s);
    EXPECT_LT(scans.P99(), 25ms);
    return writes.P99();
  }
};

TEST_F(ScanDelay, WritersHardlyNoticeScans) {
  const std::vector<std::string> nodes = cluster.Nodes();
  for (const std::string& a : nodes) {
    cluster.host(a).drive().faults().delay = 1ms;
    for (const std::string& b : nodes) {
      if (a < b) world.SlowLink(cluster.host(a), cluster.host(b), {1ms});
    }
  }
  std::deque<Client> none;
  std::deque<Client> on_owners;
  std::deque<Client> on_backups;
  for (int i = 0; i < 16; ++i) {
    ASSERT_EQ(on_owners.emplace_back(cluster).Insist(Prefix("{")).error, "");
    ASSERT_EQ(on_backups.emplace_back(cluster, check::Source::kBackup).Insist(Prefix("{")).error, "");
  }
  const Duration alone = Measure(none);
  EXPECT_LT(Measure(on_owners), alone * 6 / 5);
  EXPECT_LT(Measure(on_backups), alone * 6 / 5);
  EXPECT_GT(world.counter("scan.commit_put_off"), 100);
  EXPECT_EQ(world.counter("scan.conflict"), 0);
}

class ScansBesideWrites : public Script {
 protected:
  ScansBesideWrites()
      : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1, .settings = {.direct_clients = true}}) {}

  // How many times sixteen clients read all of `prefix` in 200 ms.
  int Scans(const std::string& prefix, bool writing) {
    const Instant end = world.Now() + 200ms;
    std::deque<Client> scanners;
    int done = 0;
    int under_way = 16;
    std::function<void(Client&)> scan = [&](Client& scanner) {
      scanner.Submit(Prefix(prefix), [&](const check::Operation& answer) {
        EXPECT_EQ(answer.found.size(), 600U) << answer.error;
        if (world.Now() >= end) return void(--under_way);
        ++done;
        world.After(5ms, [&] { scan(scanner); });
      });
    };
    for (int i = 0; i < 16; ++i) scan(scanners.emplace_back(cluster));
    for (; under_way > 0; world.RunFor(1ms)) {
      if (writing) client.Submit(Set("other", "v"), [](const check::Operation& write) { EXPECT_EQ(write.error, ""); });
    }
    world.RunFor(100ms);
    return done;
  }
};

TEST_F(ScansBesideWrites, TheyGetTheTimeThatWritesLeave) {
  for (int i = 0; i < 600; ++i) Put(fmt::format("{{m}}:{}", i), "v");
  for (const char* prefix : {"{m}", "{"}) {
    EXPECT_GT(Scans(prefix, false), 300) << prefix;
    EXPECT_GT(Scans(prefix, true), 300) << prefix;
  }
  EXPECT_GT(world.counter("top.scan_yielded"), 0U);
}

TEST_F(ScansBesideWrites, YieldingMakesNoLongScanFail) {
  constexpr size_t kKeys = 60'000;
  probe::Command load{"MSET"};
  for (size_t i = 0; i < kKeys; ++i) {
    load.insert(load.end(), {fmt::format("{{m}}:{}", i), "v"});
    if (i % 1000 < 999) continue;
    ASSERT_EQ(client.Call(cluster.OwnerOf("{m}"), std::exchange(load, {"MSET"})).ToString(), "OK");
  }
  std::deque<Client> scanners;
  int under_way = 16;
  for (int i = 0; i < 16; ++i) {
    scanners.emplace_back(cluster).Submit(Prefix("{"), [&](const check::Operation& answer) {
      EXPECT_EQ(answer.found.size(), kKeys) << answer.error;
      --under_way;
    });
  }
  for (; under_way > 0; world.RunFor(10ms)) client.Submit(Set("other", "v"), [](const check::Operation&) {});
  EXPECT_GT(world.counter("top.scan_yielded"), 1000U);
}

class ScanInResize : public Script {
 protected:
  ScanInResize()
      : Script({.shards = 512, .writes = 4, .merges = 2, .backups = 3, .settings = {.direct_clients = true}}) {}
};

TEST_F(ScanInResize, NoneIsRefused) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 1ms;
  for (int i = 0; i < 10; ++i) Put(fmt::format("{{m{}}}", i), "v");
  cluster.Add(Role::kWrite);
  cluster.Add(Role::kBackup);
  const uint64_t epochs = world.counter("log.epoch_opened");
  for (const Instant end = world.Now() + 10s; world.Now() < end; world.RunFor(10ms)) {
    ASSERT_EQ(client.Run(Prefix("{m")).found, Values(10, "v"));
  }
  EXPECT_GT(world.counter("log.epoch_opened"), epochs + 100);
  EXPECT_GT(world.counter("scan.outlasted_epoch"), 0);
}

// Each move takes a while, and the next has always begun before it ends.
TEST_F(ScanInResize, NoneIsRefusedThoughMovesWouldLeaveNoGapForLongerThanAScanMayTake) {
  for (int i = 0; i < 10; ++i) Put(fmt::format("{{m{}}}", i), "v");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 20ms;
  world.ForceChaos("control.long_turn", true);
  for (int joins = 0; joins < 3; ++joins) {
    world.After(joins * 3s, [this] { cluster.Add(Role::kWrite); });
  }
  for (const Instant end = world.Now() + 15s; world.Now() < end; world.RunFor(100ms)) {
    const check::Operation scan = client.Run(Prefix("{m"), "write-1");
    ASSERT_EQ(scan.error, "");
    ASSERT_EQ(scan.found, Values(10, "v"));
  }
  EXPECT_GT(world.counter("scan.outlasted_epoch"), 0);
  EXPECT_EQ(world.counter("control.lull"), 0);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

// Every shard has writes in the range, so most are sealed with one under way.
TEST_F(ScanInResize, AWideOneIsNotRefusedThoughItsRangeIsWrittenAllTheTime) {
  constexpr size_t kMeters = 1000;
  const auto meter = [](size_t number) { return fmt::format("{{m{:04}}}", number); };
  for (size_t i = 0; i < kMeters; ++i) Put(meter(i), "v");
  const auto slow = [this] {
    const std::vector<std::string> nodes = cluster.Nodes();
    for (const std::string& a : nodes) {
      cluster.host(a).drive().faults().delay = 100ms;
      for (const std::string& b : nodes) {
        if (a < b) world.SlowLink(cluster.host(a), cluster.host(b), {3ms});
      }
    }
  };
  slow();
  world.ForceChaos("control.long_turn", true);
  for (int joins = 0; joins < 3; ++joins) {
    world.After(2s + joins * 3s, [this, slow] {
      cluster.Add(Role::kWrite);
      slow();
    });
  }
  std::deque<Client> writers;
  for (int i = 0; i < 16; ++i) writers.emplace_back(cluster);
  Client scanner(cluster);
  for (const Instant end = world.Now() + 12s; world.Now() < end;) {
    const Instant began = world.Now();
    const auto scan = Begin(scanner, Prefix("{m"), "write-1");
    for (; !scan->has_value() || world.Now() < began + 100ms; world.RunFor(500us))
      world.random().Pick(writers).Submit(Set(meter(world.random().Below(kMeters)), "v"),
                                          [](const check::Operation&) {});
    ASSERT_EQ(scan->value().error, "");
    EXPECT_EQ(scan->value().found.size(), kMeters);
  }
  EXPECT_GT(world.counter("control.lull"), 0);
}

class ScanInEpochChange : public Script {
 protected:
  ScanInEpochChange()
      : Script({.shards = 1, .writes = 3, .merges = 2, .backups = 1, .settings = {.direct_clients = true}}) {}
};

TEST_F(ScanInEpochChange, AHoldDoesNotKeepTheNextEpochFromServing) {
  Put("k", "old");
  const std::string owner = cluster.OwnerOf("k");
  std::vector<std::string> outsiders = cluster.Nodes(Role::kWrite);
  for (const std::string& member : Names(cluster.PlacementOf("k").members)) std::erase(outsiders, member);
  // The scan's cut stands from 150 to 210 ms after the proposal, which reaches the owner in between.
  world.SlowLink(cluster.host(owner), cluster.host(outsiders.at(0)), {30ms});
  world.SlowLink(cluster.host(owner), cluster.host("control-1"), {165ms});
  const auto rises = [this](const char* counter, Duration limit) {
    return world.RunUntil([&, before = world.counter(counter)] { return world.counter(counter) > before; }, limit);
  };
  Client scanner(cluster);
  ASSERT_EQ(scanner.Run(Prefix("k"), outsiders.at(0)).error, "");
  cluster.host(cluster.MergerOf("k")).Kill();
  ASSERT_TRUE(rises("control.proposed", 5s));
  const auto scan = Begin(scanner, Prefix("k"), outsiders.at(0));
  ASSERT_TRUE(rises("scan.pieces_pinned", 160ms));
  const auto held = Begin(client, Set("k", "new"), owner);
  ASSERT_TRUE(rises("scan.commit_put_off", 10ms));
  ASSERT_TRUE(rises("log.activated_alone", 40ms));
  const Instant began = world.Now();
  ASSERT_TRUE(world.RunUntil([&] { return held->has_value(); }, 10s));
  EXPECT_LT(Seconds(world.Now() - began), 0.2);
  EXPECT_EQ(held->value().error, "");
  ASSERT_TRUE(world.RunUntil([&] { return scan->has_value(); }, 10s));
  EXPECT_EQ(scan->value().error, "");
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole::scan_delay_test
