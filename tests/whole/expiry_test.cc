// Keys that expire: what clients see, what wrong clocks can do, and what becomes of the space.

#include "whole/harness/expiry_script.h"

namespace tercet::whole::expiry_test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST_F(Expiry, AKeyLivesUntilItsDeadlineOnEveryCopy) {
  for (const Duration ttl : {100ms, 20'000ms}) {  // In the memtable, and in the deep levels and the row cache.
    ASSERT_EQ(Say(fmt::format("SET k v PX {}", ttl / 1ms)), "OK");
    const Instant deadline = world.Now() + ttl;
    world.RunFor(ttl - 50ms);
    ExpectValue("k", "v");
    world.RunFor(deadline + 2ms - world.Now());
    ExpectValue("k", std::nullopt);
    EXPECT_EQ(Say("TTL k"), "-2");
  }
}

TEST_F(Expiry, ConditionsSeeAnExpiredKeyAsDeletedAndARefusalLeavesTheDeadline) {
  ASSERT_EQ(Say("SET k 5 IFNEWER 10 EX 100"), "OK");
  EXPECT_EQ(Say("SET k late EX 500 IFNEWER 9"), "nil");
  EXPECT_EQ(Say("SET k other NX EX 500"), "nil");
  EXPECT_EQ(Say("INCR k"), "6");
  EXPECT_EQ(Say("SET k 7 IFNEWER 11 KEEPTTL"), "OK");
  EXPECT_EQ(Say("TTL k"), "100");
  EXPECT_EQ(Say("PEXPIRE k 10"), "1");
  world.RunFor(20ms);
  EXPECT_EQ(Say("PERSIST k"), "0");
  EXPECT_EQ(Say("SET k late IFNEWER 11"), "nil");
  EXPECT_EQ(Say("INCR k"), "1");
  EXPECT_EQ(Say("TTL k"), "-1");
  EXPECT_EQ(Say("SET k past IFNEWER 20 PXAT 1"), "OK");
  ExpectValue("k", std::nullopt);
  ExpectVersion("k", "20");
}

TEST_F(Expiry, ScansAndCountsLeaveOutKeysThatNobodyHasReadSinceTheirDeadline) {
  Load("z", 3, 10, std::nullopt);
  const auto expire_many = [this] {
    Load("a", 40, 10, 8s);
    world.RunFor(8s);
  };
  for (const check::Source source : {check::Source::kOwner, check::Source::kBackup}) {
    expire_many();
    EXPECT_THAT(Client(cluster, source).Run(Range("a", "", {.limit = 2})).keys, testing::ElementsAre("z{0}", "z{1}"));
  }
  expire_many();
  EXPECT_THAT(client.Run(Prefix("a{1}")).keys, testing::IsEmpty());
  int64_t keys = 0;
  for (const std::string& node : cluster.Nodes(Role::kWrite)) keys += client.Call(node, {"DBSIZE"}).integer().value();
  EXPECT_EQ(keys, 3);
}

TEST_F(Expiry, ExpiredValuesDoNotMakeAReplyTooLarge) {
  Put("{k}live", "v");
  for (const Request& scan : {Prefix("{k}"), Range("a", "")}) {
    const Instant end = world.Now() + 1min;
    const std::string deadline = UnixMsIn(1min);
    for (int i = 0; i < 66; ++i) {
      const Command set{"SET", fmt::format("{{k}}{}", i), std::string(kMiB, 'v'), "PXAT", deadline};
      ASSERT_EQ(client.Call(cluster.OwnerOf("{k}"), set).ToString(), "OK");
    }
    world.RunFor(end + 2ms - world.Now());
    const check::Operation done = client.Run(scan);
    EXPECT_THAT(done.keys, testing::ElementsAre("{k}live")) << done.error;
  }
}

TEST_F(Expiry, AKeyThatWasSeenExpiredStaysGoneWhenEveryClockGoesBack) {
  Put("read", "older");
  HandOver();
  ASSERT_EQ(Say("SET read v EX 1"), "OK");
  ASSERT_EQ(Say("SET tested v EX 1"), "OK");
  ASSERT_NE(cluster.PlacementOf("read").epoch, cluster.PlacementOf("tested").epoch);
  world.RunFor(1010ms);
  ASSERT_EQ(Say("GET read"), "nil");
  ASSERT_EQ(Say("SET tested w XX"), "nil");
  StopAllWithClocksAt(-1h);
  ExpectValue("read", std::nullopt);
  ExpectValue("tested", std::nullopt);
  ConfirmTime(cluster);
  EXPECT_THAT(Say("SET read new EX 100"), HasSubstr("clocks were ahead"));
  ASSERT_EQ(Say("SET read new EX 3700"), "OK");
  ExpectValue("read", "new");
}

TEST_F(Expiry, WrongClocksOnAMinorityChangeNothing) {
  ASSERT_EQ(Say("SET before v EX 60"), "OK");
  SetClocks(cluster.Nodes(Role::kWrite), kYear);
  FailOver("before");
  ASSERT_EQ(Say("SET absolute v PXAT " + UnixMsIn(20s)), "OK");
  SetClocks(cluster.Nodes(Role::kWrite), -kYear);
  ASSERT_EQ(Say("SET meanwhile v EX 20"), "OK");
  SetClocks(cluster.Nodes(Role::kWrite), 0s);
  for (const char* key : {"before", "absolute", "meanwhile"}) ExpectValue(key, "v");
  world.RunFor(1min);
  for (const char* key : {"before", "absolute", "meanwhile"}) ExpectValue(key, std::nullopt);
}

TEST_F(Expiry, ARunningClusterIgnoresAGreatLeapOfEveryClock) {
  ASSERT_EQ(Say("SET long v EX 86400"), "OK");
  ASSERT_EQ(Say("SET short v EX 10"), "OK");
  SetClocks(cluster.Nodes(), kYear);
  EXPECT_THAT(Say("SET new v EX 10"), HasSubstr("the time is not known"));
  world.RunFor(35min);
  EXPECT_THAT(Troubles(), HasSubstr("tercet confirm-time"));
  ExpectValue("long", "v");
  ExpectValue("short", std::nullopt);
  SetClocks(cluster.Nodes(), 0s);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
}

TEST_F(Expiry, AStartWithEveryClockAYearAheadDestroysNothing) {
  Load("k", 20, 1000, kDay);
  HandOver();
  for (int starts = 0; starts < 2; ++starts) {
    StopAllWithClocksAt(kYear);
    world.RunFor(1min);
    EXPECT_THAT(Troubles(), HasSubstr("365.0 days ahead"));
    EXPECT_THAT(Say("GET k{1}"), HasSubstr("the time is not known"));
    EXPECT_THAT(Say("SET new v EX 86400"), HasSubstr("the time is not known"));
  }
  StopAllWithClocksAt(0s);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
  EXPECT_EQ(client.Insist(Prefix("k")).keys.size(), 20);
  ASSERT_EQ(Say("SET short v PX 10"), "OK");
  world.RunFor(20ms);
  ExpectValue("short", std::nullopt);
}

TEST_F(Expiry, AShortStopCountsAtOnceAndALongOneOnceItIsConfirmed) {
  ASSERT_EQ(Say("SET hour v EX 3600"), "OK");
  ASSERT_EQ(Say("SET day v EX 86400"), "OK");
  StopAllWithClocksAt(2h);
  ExpectValue("hour", std::nullopt);
  StopAllWithClocksAt(3 * kDay);
  EXPECT_THAT(Say("GET day"), HasSubstr("the time is not known"));
  EXPECT_THAT(Say("SET meanwhile v EX 3600"), HasSubstr("the time is not known"));
  ASSERT_EQ(Say("SET meanwhile v EX 315360000"), "OK");
  ConfirmTime(cluster);
  ExpectValue("day", std::nullopt);
  ExpectValue("meanwhile", "v");
  EXPECT_NEAR(std::stod(Say("TTL meanwhile")), 315360000, 5);
  world.RunFor(2s);
  StopAllFor(1s);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
}

TEST_F(Expiry, NoDeadlineCountsFromATimeThatIsNotKnown) {
  world.RunFor(kUntilClocksAreRead);
  StopAllWithClocksAt(-kYear);
  EXPECT_THAT(Say("SET k v EX 100"), HasSubstr("CLUSTERDOWN"));
  EXPECT_EQ(Say("SET k v PXAT " + UnixMsIn(100s)), "OK");
  SetClocks(cluster.Nodes(), 0s);
  EXPECT_EQ(Say("EXPIRE k 50"), "1");
  EXPECT_EQ(Say("TTL k"), "50");
}

TEST_F(Expiry, ALeapOfOneBootClockExpiresNothing) {
  ASSERT_EQ(Say("SET k v EX 600"), "OK");
  HandOver();
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  owner.Pause(true);
  owner.LoseTime(-1h);
  owner.Pause(false);
  for (int reads = 0; reads < 100; ++reads, world.RunFor(100ms)) ASSERT_EQ(Read("k"), Values{"v"});
}

TEST_F(Expiry, AVersionIsRememberedFromTheExpiryAndThenLeavesTheDisk) {
  ASSERT_EQ(Say("SET k v IFNEWER 10 EX 100"), "OK");
  world.RunFor(100s + kKeep / 2);
  FailOver("k");
  StopAllWithClocksAt(2h);  // A stop does not count.
  world.RunFor(kKeep / 2 - 10s);
  ExpectValue("k", std::nullopt);
  ExpectVersion("k", "10");
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 9)));
  world.RunFor(40s);
  EXPECT_EQ(DeepFiles(), 0);
  ExpectVersion("k", std::nullopt);
}

TEST_F(Expiry, AShardLogsNothingWhileNoDeadlinePasses) {
  Load("k", 20, 10, 1h);
  Load("short", 20, 10, 2s);
  world.RunFor(30s);
  const uint64_t stamps = world.counter("time.stamps");
  ExpectValue("short{1}", std::nullopt);
  EXPECT_EQ(client.Insist(Prefix("k")).keys.size(), 20);
  world.RunFor(3 * kKeep);
  EXPECT_EQ(world.counter("time.stamps"), stamps);
}

class ExpiredSpace : public Expiry {
 protected:
  explicit ExpiredSpace(const Shape& shape = {.shards = 1}) : Expiry(WithUsualHandOffs(shape)) {}

  static Shape WithUsualHandOffs(Shape shape) {
    shape.settings.hand_off_after = Settings().hand_off_after;
    return shape;
  }
};

TEST_F(ExpiredSpace, IsBackWithin90SecondsOnAnIdleShard) {
  Load("lasting", 1000, 100, kDay);
  HandOver();
  const uint64_t lasting = DeepBytes();
  for (const Duration ttl : {1s, 31s, 200s}) {
    for (const size_t bytes : {100, 2000}) {
      Load("brief", 300, bytes, ttl);
      world.RunFor(ttl + 90s);
      EXPECT_LT(DeepBytes(), lasting * 1.05) << ttl / 1s << " s, " << bytes << " bytes";
    }
  }
}

// No merge has the time logged meanwhile.
struct ExpiryInTheTop : ExpiredSpace {
  ExpiryInTheTop() : ExpiredSpace(Shape()) {}
};

TEST_F(ExpiryInTheTop, AScanThatHasWaitedJudgesDeadlinesAtItsSnapshot) {
  const std::string owner = cluster.OwnerOf("{k}");
  const auto pause_others = [&](bool paused) {
    for (const char* name : {owner == "write-1" ? "write-2" : "write-1", "control-1"}) cluster.host(name).Pause(paused);
  };
  Client scanner(cluster);
  ASSERT_EQ(scanner.Run(Range("a", ""), owner).error, "");
  world.RunFor(kUntilClocksAreRead);
  ASSERT_EQ(Say("SET {k}lease v EX 1"), "OK");
  pause_others(true);
  const auto scan = Begin(scanner, Range("a", ""), owner);
  world.RunFor(2s);
  ASSERT_EQ(Say("SET {k}later v"), "OK");
  pause_others(false);
  ASSERT_TRUE(world.RunUntil([&] { return scan->has_value(); }, 10s));
  EXPECT_THAT((*scan)->keys, testing::ElementsAre("{k}later")) << (*scan)->error;
}

TEST_F(ExpiryInTheTop, KeysThatExpireOutsideAScansRangeAreNotHeldUpByIt) {
  Load("a", 40, 10, kDay);
  Client scanner(cluster);
  for (int i = 0; i < 300; ++i) {
    ASSERT_EQ(Say("SET lock v PX 1"), "OK");
    world.RunFor(5ms);
    const auto read = Begin(client, Get("lock"), cluster.OwnerOf("lock"));
    world.RunFor(i * 1us);
    while (!*read) ASSERT_EQ(scanner.Run(Range("a", "b")).keys.size(), 40);
    ASSERT_EQ((*read)->found, Values{std::nullopt});
  }
  EXPECT_EQ(world.counter("scan.commit_put_off"), 0);
}

struct ExpiredSpaceAmongManyShards : ExpiredSpace {
  ExpiredSpaceAmongManyShards() : ExpiredSpace(WithOnlyAgedHandOffs()) {}

  static Shape WithOnlyAgedHandOffs() {
    Shape shape{.shards = 1024, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.memtable_bytes = shape.settings.top_bytes = 256 * kMiB;
    shape.settings.debt_limit_bytes = kGiB;
    return shape;
  }
};

TEST_F(ExpiredSpaceAmongManyShards, IsBackWithin90SecondsThoughEveryTopAwaitsItsTurn) {
  const Instant expiry = world.Now() + 2min;
  const std::string last = cluster.TagIn(1023);
  for (int i = 0; i < 3000; ++i) {
    const Duration ttl = i % 3 == 0 ? std::chrono::floor<std::chrono::milliseconds>(expiry - world.Now()) : kDay;
    ASSERT_EQ(client.Insist(Expiring(Set(last + std::to_string(i), Noise(200)), ttl)).error, "");
  }
  world.RunFor(expiry - 10s - world.Now());
  const auto bytes = [this] {
    size_t sum = 0;
    for (const auto& [path, content] : cluster.host("merge-1").drive().Save().files)
      sum += path.starts_with("deep/1023-") ? content.size() : 0;
    return sum;
  };
  ASSERT_GT(bytes(), 600'000U);
  for (ShardId shard = 0; shard < 1024; ++shard) Put(cluster.TagIn(shard), "v");
  world.RunFor(expiry + 90s - world.Now());
  EXPECT_LT(bytes(), 480'000U);
}

}  // namespace
}  // namespace tercet::whole::expiry_test
