// Scans that take a good part of their time even when nothing is in their way.

#include <fmt/core.h>

#include "whole/harness/plain_client.h"
#include "whole/harness/script.h"

namespace tercet::whole::long_scan_test {
namespace {

// Each step of a scan takes a round trip to a holder, and those are far away.
struct FarHolders : Script {
  explicit FarHolders(const Settings& settings)
      : Script({.shards = 1, .writes = 3, .backups = 0, .settings = settings}) {}

  void MoveHoldersAway(const sim::Slowness& slowness) {
    for (const std::string& holder : cluster.Nodes(Role::kMerge)) {
      for (const std::string& name : cluster.Nodes(Role::kWrite))
        world.SlowLink(cluster.host(holder), cluster.host(name), slowness);
    }
  }
  void InBatches(const std::string& verb, int runs) {
    constexpr int kBatchesPerRun = 7;
    for (int batch = 0; batch < runs * kBatchesPerRun; ++batch) {
      Command command{verb};
      for (int i = 0; i < 10'000; ++i) {
        command.push_back(fmt::format("{{t}}{:02}:{}{}", batch / kBatchesPerRun, batch % kBatchesPerRun, i));
        if (verb == "MSET") command.emplace_back("v");
      }
      const Reply reply = client.Call(cluster.OwnerOf("{t}"), command);
      ASSERT_NE(reply.type, Reply::Type::kError) << reply.text;
    }
  }
};

struct ScanOfManyKeys : FarHolders {
  ScanOfManyKeys() : FarHolders({.direct_clients = true}) {}
};

TEST_F(ScanOfManyKeys, IsAnsweredThoughAnotherKeyGetsFiftyWritesASecond) {
  InBatches("MSET", 4);
  world.RunFor(2min);
  MoveHoldersAway({.delay = 20ms});
  for (Duration at{}; at < 20s; at += 20ms)
    world.After(at, [this] { client.Submit(Set("other", "v"), [](const auto&) {}); });
  const Reply reply = Client(cluster).Call(cluster.OwnerOf("{t}"), {"PREFIX", "{t}"});
  EXPECT_EQ(reply.items.size(), 2 * 280'000U) << reply.text;
}

struct ScanWithLittleTime : FarHolders {
  ScanWithLittleTime() : FarHolders({.hand_off_after = 1s, .request_timeout = 500ms, .direct_clients = true}) {}
};

TEST_F(ScanWithLittleTime, GetsPastManyRunsOfDeletedKeysIfItIsTriedAgain) {
  constexpr int kRuns = 24;
  InBatches("MSET", kRuns);
  for (int run = 0; run < kRuns; ++run) Put(fmt::format("{{t}}{:02}", run), "live");
  world.RunFor(10s);
  cluster.host(cluster.MergerOf("{t}")).StallPool(Pool::kMerge, true);  // So no merge drops the deletions.
  InBatches("DEL", kRuns);
  HandOver();
  MoveHoldersAway({.delay = 80ms});
  Reply reply;
  for (int tries = 0; tries < 30 && reply.type != Reply::Type::kArray; ++tries)
    reply = Client(cluster).Call(cluster.OwnerOf("{t}"), {"PREFIX", "{t}", "LIMIT", std::to_string(kRuns)});
  EXPECT_EQ(reply.items.size(), 2U * kRuns) << reply.text;
}

struct ScanInOrderlyStop : Script {
  ScanInOrderlyStop() : Script({.shards = 2048, .writes = 3, .settings = {.direct_clients = true}}) {}
};

TEST_F(ScanInOrderlyStop, IsAnsweredThoughDisksAreSlow) {
  for (int i = 0; i < 10; ++i) Put(fmt::format("{{m{}}}", i), "v");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 100ms;
  PlainClient scanner(cluster, world.AddHost("scanner").Boot(), cluster.AddressOf("write-1"));
  cluster.Stop("write-2");
  for (const Instant end = world.Now() + 15s; world.Now() < end; world.RunFor(100ms))
    ASSERT_THAT(scanner.Call({"PREFIX", "{m"}), testing::StartsWith("["));
}

// Some shard is then always sealed with a write in the range under way, until the stop has ended.
TEST_F(ScanInOrderlyStop, IsAnsweredThoughItsRangeIsWrittenToo) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 100ms;
  PlainClient scanner(cluster, world.AddHost("scanner").Boot(), cluster.AddressOf("write-1"));
  const Instant end = world.Now() + 10s;
  Lifetime life;
  std::function<void()> write = [&] {
    client.Submit(Set(fmt::format("{{m{}}}", world.random().Below(200)), "v"), [](const check::Operation&) {});
    world.After(2ms, life.Bind(write));
  };
  write();
  world.RunFor(1s);
  cluster.Stop("write-2");
  for (; world.Now() < end; world.RunFor(100ms)) ASSERT_THAT(scanner.Call({"PREFIX", "{m"}), testing::StartsWith("["));
}

}  // namespace
}  // namespace tercet::whole::long_scan_test
