// A node's side of `tercet verify`.

#include "whole/harness/script.h"

namespace tercet::whole::verify_test {
namespace {

// Nothing is handed over, so the log has the only copies.
class Verification : public Script {
 protected:
  static Shape OnlyLogged() {
    Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 1};
    shape.settings.hand_off_after = 1h;
    shape.settings.scrub_every = 24h;
    return shape;
  }
  Verification() : Script(OnlyLogged()) {}

  void SetUp() override {
    Script::SetUp();
    Put("k", value);
    world.RunFor(2s);
    owner = cluster.OwnerOf("k");
  }

  VerifyProgress Ask(const std::string& name, uint64_t id = 1) {
    return cluster.Await<VerifyProgress>([&](auto done) { cluster.admin().Verify(cluster.AddressOf(name), id, done); })
        .value();
  }
  bool PassesWithin(const std::string& name, Duration limit, LogIndex goal) {
    for (const Instant end = world.Now() + limit; world.Now() < end; world.RunFor(100ms)) {
      const VerifyProgress progress = Ask(name);
      if (!progress.log_left && progress.copies.at(0).log_upto >= goal) return true;
    }
    return false;
  }
  LogIndex Commit() { return Ask(owner, VerifyFiles::kOnlyLook).copies.at(0).commit; }
  // Unless it is `cached`, other nodes can't be given the record as it was.
  void RotLog(const std::string& name, bool cached = true) {
    sim::Drive& drive = cluster.host(name).drive();
    for (const auto& [path, content] : drive.Save().files) {
      const size_t at = content.find(value.substr(1000, 16));
      if (!path.starts_with("log/") || at == std::string::npos) continue;
      cached ? drive.DamageBehindCache(path, at) : void(drive.Damage(path, at));
    }
  }

  const std::string value = Noise(2000);
  std::string owner;
};

TEST_F(Verification, RepairsALogWhileTheDiskThatIsToGoCanHelp) {
  const std::string standby = cluster.NameOf(cluster.PlacementOf("k").members.at(1));
  const LogIndex goal = Commit();
  for (const std::string& name : {standby, std::string("backup-1")}) {
    RotLog(name);
    ASSERT_TRUE(PassesWithin(name, 10s, goal));
  }
  EXPECT_EQ(world.counter("log.scrub_found_damage"), 2U);
  Wipe(owner);
  Start(owner);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{value});
}

TEST_F(Verification, DoesNotPassALogThatCanNotBeRepaired) {
  const LogIndex goal = Commit();
  for (const std::string& name : cluster.Nodes()) RotLog(name, false);
  EXPECT_FALSE(PassesWithin("backup-1", 20s, goal));
  EXPECT_EQ(Ask("backup-1").shards_stuck, 1U);
}

TEST_F(Verification, ShowsAtOnceThatANodeHasFallenBehind) {
  CutFromCluster("backup-1");
  Put("k", "later");
  EXPECT_LT(Ask("backup-1").copies.at(0).log_upto, Commit());
}

// The owner has written the opening of an epoch that no second member can sync.
class VerificationInAChangeOfEpoch : public Verification {
 protected:
  void SetUp() override {
    Verification::SetUp();
    goal = Commit();
    const uint64_t opened = world.counter("log.epoch_opened");
    cluster.host("backup-1").StallPool(Pool::kLog, true);
    cluster.host(cluster.NameOf(cluster.PlacementOf("k").members.at(1))).Kill();
    ASSERT_TRUE(world.RunUntil([&] { return world.counter("log.epoch_opened") > opened; }, 10s));
    cluster.host("control-1").Kill();
    cluster.host("backup-1").Kill();
  }

  LogIndex goal = 0;
};

TEST_F(VerificationInAChangeOfEpoch, PassesAWholeLog) { EXPECT_TRUE(PassesWithin(owner, 5s, goal)); }

TEST_F(VerificationInAChangeOfEpoch, DoesNotPassADamagedLogThoughNobodyKnowsTheCommit) {
  RotLog(owner, false);
  EXPECT_FALSE(PassesWithin(owner, 5s, 1));
  EXPECT_EQ(Ask(owner).copies.at(0).log_upto, 0U);
}

TEST_F(Verification, NamesAFileThatTheNextStartWouldMiss) {
  uint64_t id = 0;
  const auto lost_file = [&](const std::string& name) {
    Ask(name, ++id);
    world.RunFor(500ms);
    return Ask(name, id).lost_file;
  };
  for (const std::string& name : cluster.Nodes()) EXPECT_EQ(lost_file(name), "");
  ASSERT_TRUE(cluster.host("merge-1").drive().Remove("node/identity"));
  EXPECT_EQ(lost_file("merge-1"), "node/identity");
  cluster.host("backup-1").drive().DamageBehindCache("node/identity", 20);
  EXPECT_EQ(lost_file("backup-1"), "node/identity");
  ASSERT_TRUE(cluster.host(owner).drive().Remove("node/segments"));
  EXPECT_EQ(lost_file(owner), "node/segments");

  cluster.Stop("backup-1");
  world.RunFor(15s);
  Start("backup-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(lost_file("backup-1"), "");
}

class VerificationOfAStandIn : public Script {
 protected:
  VerificationOfAStandIn() : Script({.shards = 1, .writes = 3, .merges = 2, .backups = 1}) {}
};

TEST_F(VerificationOfAStandIn, SaysThatTheOlderFilesWillNeverFit) {
  for (int i = 0; i < 1024; ++i, world.RunFor(2ms)) Put("k" + std::to_string(i), Noise(8 * kKiB));
  HandOver();
  const std::string stand_in = cluster.MergerOf("k") == "merge-1" ? "merge-2" : "merge-1";
  const auto ask = [&] {
    return cluster
        .Await<VerifyProgress>([&](auto done) { cluster.admin().Verify(cluster.AddressOf(stand_in), 1, done); })
        .value();
  };
  cluster.host(stand_in).drive().faults().capacity_bytes = 12 * kMiB;
  cluster.host("backup-1").Kill();
  world.RunFor(1min);
  ASSERT_FALSE(cluster.node(stand_in)->Report().load.disk_full);
  EXPECT_EQ(ask().shards_left, 1U);
  EXPECT_TRUE(ask().lacks_room);

  cluster.host(stand_in).drive().faults().capacity_bytes = 64 * kMiB;
  world.RunFor(20s);
  EXPECT_EQ(ask().shards_left, 0U);
  EXPECT_FALSE(ask().lacks_room);
}

}  // namespace
}  // namespace tercet::whole::verify_test
