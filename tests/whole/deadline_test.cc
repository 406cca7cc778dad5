// When a write's deadline is set, and for how long an expired key keeps its version.

#include <list>

#include "whole/harness/expiry_script.h"

namespace tercet::whole::deadline_test {
namespace {

using testing::HasSubstr;

class Deadline : public Expiry {
 protected:
  Deadline() : Expiry({.shards = 1}) {}

  void CorrectTheClocks() {
    SetClocks(cluster.Nodes(), 0s);
    ConfirmTime(cluster);
  }
  void LogATimeAhead(Duration by) {
    StopAllWithClocksAt(by);
    ASSERT_EQ(Say("SET brief v PX 1"), "OK");
    world.RunFor(10ms);
    ASSERT_EQ(Say("GET brief"), "nil");
    StopAllWithClocksAt(0s);
    ConfirmTime(cluster);
  }
};

TEST_F(Deadline, ATimeThatWasReadButNeverLoggedEndsNone) {
  StopAllWithClocksAt(2h);
  CorrectTheClocks();
  ASSERT_EQ(Say("SET absolute v PXAT " + UnixMsIn(10s)), "OK");
  ASSERT_EQ(Say("SET relative v EX 10"), "OK");
  ASSERT_EQ(Say("SET lock v NX EX 10"), "OK");
  EXPECT_EQ(Say("SET lock other NX EX 10"), "nil");
  for (const char* key : {"absolute", "relative", "lock"}) ExpectValue(key, "v");
  world.RunFor(10s);
  for (const char* key : {"absolute", "relative", "lock"}) ExpectValue(key, std::nullopt);
}

TEST_F(Deadline, OfAWriteThatWaitsForANewOwnerIsNeverBehindTheLoggedTime) {
  LogATimeAhead(2h);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    Start(node);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  const std::string owner = cluster.OwnerOf("k");
  const std::string heir = owner == "write-1" ? "write-2" : "write-1";
  cluster.host(owner).Kill();
  std::list<Client> clients;
  std::vector<std::shared_ptr<std::optional<check::Operation>>> writes;
  for (int i = 0; i < 600; ++i, world.RunFor(1ms)) {
    for (const Duration span : {1h, 3h}) {
      const std::string key = fmt::format("k{}", writes.size());
      writes.push_back(Begin(clients.emplace_back(cluster), Expiring(Set(key, "v"), span), heir));
    }
  }
  world.RunFor(10s);
  const auto acknowledged = std::ranges::count_if(
      writes, [](const auto& write) { return *write && (*write)->outcome == check::Outcome::kOk; });
  EXPECT_GT(acknowledged, 0);
  EXPECT_EQ(client.Insist(Prefix("k")).keys.size(), acknowledged);
}

TEST_F(Deadline, ThatCountsFromNowIsExactOrRefusedThoughTheLoggedTimeIsAhead) {
  LogATimeAhead(2min);
  Put("k", "old");
  for (const char* line : {"SET k new EX 60", "SET lock v NX EX 60", "SET k new IFNEWER 5 EX 60", "EXPIRE k 60"})
    EXPECT_THAT(Say(line), HasSubstr("clocks were ahead")) << line;
  ExpectValue("k", "old");
  for (const char* line : {"SET plain v EX 150", "SET lock v NX EX 150", "SET k v XX EX 150"})
    ASSERT_EQ(Say(line), "OK");
  EXPECT_EQ(Say("TTL plain"), "150");
  world.RunFor(149s);
  for (const char* key : {"plain", "lock", "k"}) ExpectValue(key, "v");
  world.RunFor(2s);
  for (const char* key : {"plain", "lock", "k", "brief"}) ExpectValue(key, std::nullopt);
  EXPECT_EQ(Say("SET lock v NX EX 1"), "OK");
}

TEST_F(Deadline, ThatOnlyTheLoggedTimeHasPassedIsRefused) {
  LogATimeAhead(2h);
  Put("k", "old");
  for (const char* command : {"SET k new PXAT ", "SET k new XX PXAT ", "SET k new IFNEWER 5 PXAT ", "PEXPIREAT k "}) {
    EXPECT_THAT(Say(command + UnixMsIn(1h)), HasSubstr("clocks were ahead")) << command;
    ExpectValue("k", "old");
  }
  EXPECT_EQ(Say("SET k new PXAT " + UnixMsIn(3h)), "OK");
  EXPECT_EQ(Say("PEXPIREAT k " + UnixMsIn(-1s)), "1");
  ExpectValue("k", std::nullopt);
}

TEST_F(Deadline, OfAHeldWriteCountsFromWhenItEntersTheLog) {
  const std::string owner = cluster.OwnerOf("k");
  ASSERT_EQ(Say("SET k v EX 1"), "OK");
  // Each waits there for another machine to vouch for the time.
  const auto pause_others = [&](bool paused) {
    for (const std::string& node : cluster.Nodes()) {
      if (node != owner) cluster.host(node).Pause(paused);
    }
    cluster.host("control-1").Pause(paused);
  };
  for (const Request& request : {Set("k", "new"), SetIfNewer("k", "new", 5)}) {
    pause_others(true);
    const auto write = Begin(client, Expiring(request, 1s), owner);
    world.RunFor(600ms);
    ASSERT_FALSE(*write);
    pause_others(false);
    ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 5s));
    ASSERT_EQ((*write)->error, "");
    EXPECT_GT(Ask("PTTL k").integer(), 900);
    world.RunFor(5s);
  }
}

// The new value's life has begun, so the old one is out of date.
TEST_F(Deadline, NoReadShowsTheOldValueWhileASlowCommitUsesUpTheNewOnesLife) {
  for (const check::Source source : {check::Source::kOwner, check::Source::kBackup}) {
    for (const Request& read : {Get("k"), Range("a", "")}) {
      const auto delay_disks = [this](Duration delay) {
        for (const std::string& node : cluster.Nodes()) cluster.host(node).drive().faults().delay = delay;
      };
      Client reader(cluster, source);
      Put("k", "old");
      ASSERT_EQ(reader.Insist(read).found, Values{"old"});
      delay_disks(600ms);
      const auto write = Begin(client, Expiring(Set("k", "new"), 3s), cluster.OwnerOf("k"));
      world.RunFor(400ms);
      ASSERT_FALSE(*write);
      delay_disks(0s);
      EXPECT_EQ(reader.Run(read).found, Values{"new"});
      world.RunFor(5s);
    }
  }
}

struct SlowCommit : Expiry {
  void DelayDisks(Duration delay) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).drive().faults().delay = delay;
  }
};

// No owner's directory knows of the tag before the commit.
TEST_F(SlowCommit, NoScanAcrossShardsMissesANewTagWhoseLifeIsRunning) {
  for (ShardId shard = 0; shard < 4; ++shard) Put("other:" + cluster.TagIn(shard), "v");
  for (const check::Source source : {check::Source::kOwner, check::Source::kBackup}) {
    const std::string stem = source == check::Source::kOwner ? "first:" : "second:";
    const std::string key = stem + "{new}";
    Client reader(cluster, source);
    ASSERT_EQ(reader.Insist(Prefix(stem)).error, "");
    world.RunFor(2s);
    DelayDisks(600ms);
    const auto write = Begin(client, Expiring(Set(key, "v"), 3s), cluster.OwnerOf(key));
    world.RunFor(400ms);
    ASSERT_FALSE(*write);
    DelayDisks(0s);
    EXPECT_THAT(reader.Run(Prefix(stem)).keys, testing::ElementsAre(key));
    world.RunFor(5s);
  }
}

struct BriefScans : Expiry {
  BriefScans() : Expiry({.settings = {.request_timeout = 500ms, .direct_clients = true}}) {}
};

TEST_F(BriefScans, OneThatIsRepeatedForExpiredKeysStillEndsInItsTime) {
  // Once the directory lists the few tags, the scan needs no survey, which would log the time itself.
  ASSERT_EQ(client.Insist(Prefix("{")).error, "");
  world.RunFor(2s);
  for (ShardId shard = 0; shard < 4; ++shard) ASSERT_EQ(Say("SET " + cluster.TagIn(shard) + " v PX 100"), "OK");
  for (const char* name : {"control-1", "write-2"}) cluster.host(name).Pause(true);
  const Instant began = world.Now();
  const auto scan = Begin(client, Prefix("{"), "write-1");
  world.RunFor(500ms);
  cluster.host("write-2").Pause(false);
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("time.asked_by_read") > 0; }, 3s));
  cluster.host("write-2").Pause(true);
  ASSERT_TRUE(world.RunUntil([&scan] { return scan->has_value(); }, 1min));
  EXPECT_LE((world.Now() - began) / 1ms, 4 * cluster.shape().settings.request_timeout / 1ms + 50);
}

class LoweredKeep : public Expiry {
 protected:
  LoweredKeep() : Expiry({.shards = 1}) {}

  void Keep(Duration time) { ASSERT_TRUE(Succeeded(cluster.Configure("keep_versions_for", time.count()))); }
  void LetAKeyExpire() {
    ASSERT_EQ(Say("SET k v IFNEWER 10 PX 10"), "OK");
    world.RunFor(20ms);
  }
  void ExpectKeptUntil(Instant end) {
    world.RunFor(end - world.Now());
    EXPECT_FALSE(Applies(SetIfNewer("k", "late", 9)));
  }
};

TEST_F(LoweredKeep, LeavesAKeyThatHadExpiredItsVersion) {
  LetAKeyExpire();
  const Instant end = world.Now() + kKeep;
  Keep(0s);
  ExpectKeptUntil(end);
  world.RunFor(15s);
  ExpectVersion("k", std::nullopt);
}

TEST_F(LoweredKeep, LeavesItUnderANewOwnerThatNeverSawTheHigherValue) {
  Keep(5 * kKeep);
  LetAKeyExpire();
  const Instant end = world.Now() + 5 * kKeep;
  world.RunFor(500ms);
  Keep(0s);
  for (int failovers = 0; failovers < 3; ++failovers) FailOver("k");
  ExpectKeptUntil(end);
  world.RunFor(kKeep);
  ExpectVersion("k", std::nullopt);
}

TEST_F(LoweredKeep, LeavesItThoughTheOwnerDiesBeforeItHasLoggedTheHigherValue) {
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  for (const Pool pool : {Pool::kFlush, Pool::kMerge, Pool::kCopy}) owner.StallPool(pool, true);
  Put("plain", "v");
  Keep(5 * kKeep);
  LetAKeyExpire();
  const Instant end = world.Now() + 5 * kKeep;
  world.After(1s, [&owner] { owner.Kill(); });
  Keep(0s);
  ExpectKeptUntil(end);
}

TEST_F(LoweredKeep, AppliesAtOnceInAShardWithNoDeadlines) {
  Put("plain", "v");
  HandOver();
  Keep(1s);
  world.RunFor(1s);
  LetAKeyExpire();
  world.RunFor(10s);
  ExpectVersion("k", std::nullopt);
}

}  // namespace
}  // namespace tercet::whole::deadline_test
