#include <deque>

#include "base/hash.h"
#include "whole/harness/script.h"

namespace tercet::whole::debt_test {
namespace {

Shape SmallDebtLimit() {
  Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 1};
  shape.settings.debt_limit_bytes = 256 * kKiB;
  return shape;
}

// The owner is at its debt limit, because the merge node can't store hand-offs.
class Debt : public Script {
 protected:
  Debt() : Script(SmallDebtLimit()) {}

  void SetUp() override {
    Script::SetUp();
    RunUpDebt();
  }
  void RunUpDebt() {
    cluster.host("merge-1").StallPool(Pool::kCopy, true);
    for (int i = 0; Write(); ++i) ASSERT_LT(i, 100);
  }
  Request Large() {
    std::string value;
    while (value.size() < 100 * kKiB) value += std::to_string(Hash("does not compress", cluster.NextNumber()));
    return Set("k" + value.substr(0, 12), value);
  }
  bool Write() { return client.Run(Large()).error.empty(); }
};

TEST_F(Debt, AfterOneVainWaitWritesAreRefusedSoonerUntilTheDebtDrains) {
  const Instant began = world.Now();
  EXPECT_THAT(client.Run(Large()).error, testing::StartsWith("OVERLOADED"));
  EXPECT_LT(world.Now() - began, cluster.shape().settings.request_timeout / 2);
  cluster.host("merge-1").StallPool(Pool::kCopy, false);
  HandOver();
  EXPECT_TRUE(Write());
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Debt, DeletesGoOnALittlePastTheLimit) {
  cluster.host("merge-1").StallPool(Pool::kCopy, false);
  HandOver();
  cluster.host("merge-1").StallPool(Pool::kCopy, true);
  for (int i = 0; client.Run(Set("k" + std::to_string(i), Noise(kKiB))).error.empty(); ++i) ASSERT_LT(i, 1000);
  EXPECT_EQ(client.Run(Del({"k0"})).number, 1);
  EXPECT_EQ(client.Run(Set("k0", "v")).error, "OVERLOADED");
}

TEST_F(Debt, AChangeOfEpochDoesNotMakeWaitingWritesLookLikeAnOutage) {
  const std::string owner = cluster.OwnerOf("k");
  const Epoch epoch = cluster.PlacementOf("k").epoch;
  std::vector<std::shared_ptr<std::optional<check::Operation>>> outcomes;
  for (int i = 0; i < 4000; ++i) {
    if (i == 2000) cluster.Add(Role::kBackup);
    outcomes.push_back(Begin(client, Set("k", std::to_string(i)), owner));
    world.RunFor(1ms);
  }
  world.RunFor(5s);
  ASSERT_GT(cluster.PlacementOf("k").epoch, epoch);
  for (const auto& outcome : outcomes) ASSERT_THAT(outcome->value().error, testing::StartsWith("OVERLOADED"));
}

TEST_F(Debt, TheWaitingWritesAreNotAllRefusedInOneTurn) {
  world.RunFor(1s);
  const std::string owner = cluster.OwnerOf("k");
  std::map<int64_t, int> refused_by_millisecond;
  for (int i = 0; i < 3000; ++i) {
    client.Submit(
        Set("k", std::to_string(i)),
        [&](const check::Operation& write) { ++refused_by_millisecond[write.end_ns / 1'000'000]; }, owner);
    world.RunFor(1ms);
  }
  world.RunFor(2s);
  for (const auto& [when, count] : refused_by_millisecond) ASSERT_LT(count, 100);
}

// The brake lets go at any moment of their wait, and the DEL must then wait for the SET to commit.
TEST_F(Debt, AWriteAdmittedAtTheEndOfItsWaitIsNotTakenForAnOutage) {
  const std::string owner = cluster.OwnerOf("k");
  for (Duration wait = 0ms; wait < 1500ms; wait += 50ms) {
    world.RunFor(1s);
    for (const char* member : {"write-1", "write-2", "backup-1"}) cluster.host(member).drive().faults().delay = 40ms;
    const auto outcomes = {Begin(client, Set("k", "v"), owner), Begin(client, Del({"k"}), owner)};
    world.RunFor(wait);
    cluster.host("merge-1").StallPool(Pool::kCopy, false);
    world.RunFor(5s);
    for (const auto& outcome : outcomes) ASSERT_THAT(outcome->value().error, testing::AnyOf("", "OVERLOADED"));
    for (const char* member : {"write-1", "write-2", "backup-1"}) cluster.host(member).drive().faults().delay = 0ms;
    RunUpDebt();
  }
}

class InheritedDebt : public Script {
 protected:
  static constexpr uint64_t kLimit = 1 * kMiB;

  static Shape TwoOwners() {
    Shape shape{.shards = 2, .writes = 2, .merges = 1, .backups = 1};
    shape.settings.debt_limit_bytes = kLimit;
    return shape;
  }
  InheritedDebt() : Script(TwoOwners()) {}

  std::string Key(ShardId shard, int number) const { return cluster.TagIn(shard) + std::to_string(number); }
  uint64_t Debt() { return cluster.node("write-2")->Report().load.debt_bytes; }
};

TEST_F(InheritedDebt, PastTheLimitLeavesDeletionsTheirShareAndNoMore) {
  cluster.host("merge-1").StallPool(Pool::kCopy, true);
  for (const ShardId shard : {0, 1}) {
    for (int i = 0; client.Run(Set(Key(shard, i), Noise(8 * kKiB))).error.empty(); ++i) ASSERT_LT(i, 1000);
  }
  cluster.host("write-1").Kill();
  world.RunFor(5s);
  const uint64_t inherited = Debt();
  ASSERT_GT(inherited, kLimit + kLimit / 16);

  for (const ShardId shard : {0, 1}) EXPECT_EQ(client.Run(Del({Key(shard, 0)}), "write-2").number, 1);
  EXPECT_EQ(client.Run(Set(Key(0, 0), "v"), "write-2").error, "OVERLOADED");
  for (int i = 1; client.Run(Del({Key(0, i)}), "write-2").error.empty() && i < 10'000; ++i) world.RunFor(1ms);
  EXPECT_LE(Debt(), inherited + kLimit / 8);
}

// A burst of 32 times the limit meets slow disks and a merge node that takes nothing.
class Burst : public Script {
 protected:
  static constexpr uint64_t kLimit = 1 * kMiB;
  static constexpr size_t kValueBytes = 100 * kKiB;

  explicit Burst(uint32_t shards = 1) : Script(ShapeOf(shards)) {}
  static Shape ShapeOf(uint32_t shards) {
    Shape shape{.shards = shards, .writes = 2, .merges = 1, .backups = 1};
    shape.settings.debt_limit_bytes = kLimit;
    return shape;
  }

  void ExpectTheLimitToHold(const std::function<Request(std::string key, std::string value)>& make) {
    const std::string owner = cluster.OwnerOf("k");
    std::vector<std::string> tags;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      if (cluster.OwnerOf(cluster.TagIn(shard)) == owner) tags.push_back(cluster.TagIn(shard));
    }
    std::deque<Client> clients;
    for (int i = 0; i < 8; ++i) clients.emplace_back(cluster).Run(Get("k"), owner);
    cluster.host("merge-1").StallPool(Pool::kCopy, true);
    for (const char* member : {"write-1", "write-2", "backup-1"}) cluster.host(member).drive().faults().delay = 40ms;

    std::vector<std::shared_ptr<std::optional<check::Operation>>> outcomes;
    for (size_t i = 0; i < 32 * kLimit / kValueBytes; ++i) {
      Request request = make(tags[i % tags.size()] + std::to_string(i), Noise(kValueBytes));
      outcomes.push_back(Begin(clients[i % clients.size()], std::move(request), owner));
    }
    world.RunFor(10s);
    uint64_t accepted_bytes = 0;
    for (const auto& outcome : outcomes) {
      ASSERT_THAT(outcome->value().error, testing::AnyOf("", "OVERLOADED"));
      if (outcome->value().error.empty()) accepted_bytes += kValueBytes;
    }
    EXPECT_GT(accepted_bytes, 0U);
    EXPECT_LE(accepted_bytes, kLimit + 2 * kValueBytes);
  }
};

TEST_F(Burst, OfPlainWritesStopsAtTheDebtLimit) {
  ExpectTheLimitToHold([](const std::string& key, const std::string& value) { return Set(key, value); });
}

TEST_F(Burst, OfConditionalWritesStopsAtTheDebtLimit) {
  ExpectTheLimitToHold([](const std::string& key, const std::string& value) { return SetIfNewer(key, value, 1); });
}

TEST_F(Burst, OfPlainWritesBehindAConditionalOneStopsAtTheDebtLimit) {
  int count = 0;
  ExpectTheLimitToHold([&](const std::string& key, const std::string& value) {
    return count++ % 64 == 0 ? SetIfNewer(key, value, 1) : Set(key, value);
  });
}

class BurstOverShards : public Burst {
 protected:
  BurstOverShards() : Burst(64) {}
};

// No shard's open batch fills, so none reaches the log until the turn of the loop ends.
TEST_F(BurstOverShards, StopsAtTheDebtLimit) {
  ExpectTheLimitToHold([](const std::string& key, const std::string& value) { return SetIfNewer(key, value, 1); });
}

// Neither age nor a lack of memory brings a top down.
template <uint32_t kShards>
class HealthyDebt : public Script {
 protected:
  HealthyDebt() : Script(ShapeOf()) {}
  static Shape ShapeOf() {
    Shape shape{.shards = kShards, .writes = 1, .merges = 1, .backups = 2};
    shape.settings.memtable_bytes = 64 * kMiB;
    shape.settings.debt_limit_bytes = 256 * kKiB;
    shape.settings.hand_off_after = 24h;
    return shape;
  }
};
using DebtOfOneShard = HealthyDebt<1>;
using DebtOfManyShards = HealthyDebt<256>;

TEST_F(DebtOfOneShard, ATopWhoseIndexesOutweighItsWritesIsHandedOver) {
  for (int round = 0; round < 60; ++round, world.RunFor(200ms)) {
    std::vector<std::string> keys(200);
    for (std::string& key : keys) key = "{k}" + std::to_string(cluster.NextNumber());
    ASSERT_EQ(client.Run(MSet(keys, std::vector<std::string>(keys.size(), "v"))).error, "") << round;
    ASSERT_EQ(client.Run(Prefix(keys.back())).error, "");
    ASSERT_EQ(client.Run(Range("a", "b")).error, "");
  }
}

TEST_F(DebtOfManyShards, TheManifestsOfIdleOnesLeaveRoomForWrites) {
  const uint32_t shards = cluster.shape().shards;
  for (uint32_t i = 0; i < 6 * shards; ++i) {
    ASSERT_EQ(client.Insist(Set(cluster.TagIn(i % shards) + std::to_string(i), Noise(2 * kKiB))).error, "") << i;
  }
}

using SlowHolders = Script;

TEST_F(SlowHolders, AnUpdateWhoseLookupIsLateIsRefusedAsOverloadAndFencesNothing) {
  Put("{k}old", "deep");
  HandOver();
  world.ForceChaos("deep.read_on_worker", true);
  for (const Role role : {Role::kMerge, Role::kBackup}) {
    for (const std::string& holder : cluster.Nodes(role)) cluster.host(holder).StallPool(Pool::kRead, true);
  }
  const std::string owner = cluster.OwnerOf("k");
  std::vector outcomes{Begin(client, Del({"{k}old"}), owner)};
  for (int i = 0; i < 4000; ++i) {
    outcomes.push_back(Begin(client, Set("{k}new", std::to_string(i)), owner));
    world.RunFor(1ms);
  }
  world.RunFor(1s);
  EXPECT_EQ(outcomes.front()->value().error, "OVERLOADED");
  for (const auto& outcome : outcomes) ASSERT_THAT(outcome->value().error, testing::AnyOf("", "OVERLOADED"));
  EXPECT_EQ(outcomes.back()->value().error, "");
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole::debt_test
