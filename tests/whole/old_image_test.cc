// Both members that hold a write return on images from before it. Whoever else knows of the write stops the shard.

#include "whole/harness/salvage_script.h"

namespace tercet::whole::old_image_test {
namespace {

Shape OneShard(uint32_t backups, Duration hand_off_after) {
  Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = backups};
  shape.settings.hand_off_after = hand_off_after;
  return shape;
}

class BothOnImages : public SalvageScript {
 protected:
  explicit BothOnImages(const Shape& shape = OneShard(1, 60s)) : SalvageScript(shape) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("k", "old");
    world.RunFor(1s);
    members = Names(cluster.PlacementOf("k").members);
    ASSERT_EQ(members.size(), 3U);
    for (const std::string& name : members) images[name] = cluster.host(name).drive().Save();
  }
  void Overwrite() { ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, ""); }
  void Restore() {
    CutPowerOf(members);
    for (const auto& [name, image] : images) cluster.host(name).drive().Restore(image);
  }
  void ExpectRefusal() {
    world.RunFor(10s);
    ASSERT_TRUE(Succeeded(cluster.Salvage()));
    world.RunFor(10s);
    EXPECT_NE(client.Insist(Get("k"), 2s).error, "");
    EXPECT_EQ(cluster.Status()->at("stuck_shards").at(0).at("may_lose_writes"), true);
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }

  std::vector<std::string> members;
  std::map<std::string, sim::DiskImage> images;
};

TEST_F(BothOnImages, StopTheShardThatTheLeaderHeardGoFurther) {
  Overwrite();
  world.RunFor(600ms);
  Restore();
  StartAll(members);
  ExpectRefusal();
  EXPECT_THAT(Stuck(), testing::HasSubstr("old images"));
  SalvageOnceStuck();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  CutPowerOf(members);
  StartAll(members);
  EXPECT_EQ(Read("k"), Values{"old"});
}

TEST_F(BothOnImages, StopItUnderALaterLeaderToo) {
  Overwrite();
  world.RunFor(600ms);
  Restore();
  world.RunFor(5s);
  Start("control-1");
  StartAll(members);
  ExpectRefusal();
}

TEST_F(BothOnImages, StopItUnderALaterLeaderThoughNoNodeWasLeftToSayThatTheyDied) {
  Overwrite();
  world.RunFor(600ms);
  cluster.host("merge-1").CutPower();
  Restore();
  world.RunFor(5s);
  Start("control-1");
  StartAll(cluster.Nodes());
  ExpectRefusal();
}

// Until a mark has left the members, nothing can tell that all their disks have gone back. tests/known has that case.
TEST_F(BothOnImages, StopItOnceAMarkHasReachedTheMergeNodeThatStoodBy) {
  cluster.host("control-1").Kill();
  Overwrite();
  world.RunFor(2ms);
  Restore();
  Start("control-1");
  StartAll(members);
  world.RunFor(90s);
  ExpectRefusal();
  EXPECT_THAT(Stuck(), testing::HasSubstr("had synced more"));
}

TEST_F(BothOnImages, StopItThoughThatMergeNodeLostItsPowerToo) {
  cluster.host("control-1").Kill();
  Overwrite();
  world.RunFor(1s);
  cluster.host("merge-1").CutPower();
  Restore();
  Start("control-1");
  StartAll(cluster.Nodes());
  world.RunFor(90s);
  ExpectRefusal();
}

TEST_F(BothOnImages, AreNotBelievedByAPlainSalvageWithoutTheThird) {
  Overwrite();
  world.RunFor(600ms);
  Restore();
  StartAll({members[1], members[2]});
  ExpectRefusal();
}

TEST_F(BothOnImages, AreNotBelievedByAPlainSalvageBesideALostDisk) {
  Overwrite();
  world.RunFor(600ms);
  Restore();
  Wipe(members[0]);
  StartAll(members);
  ExpectRefusal();
}

class BothOnImagesWithAVotelessBackup : public BothOnImages {
 protected:
  BothOnImagesWithAVotelessBackup() : BothOnImages(OneShard(2, 60s)) {}
};

TEST_F(BothOnImagesWithAVotelessBackup, StopTheShardThatItFollowedFurther) {
  cluster.host("control-1").Kill();
  Overwrite();
  world.RunFor(200ms);
  Restore();
  Start("control-1");
  StartAll(members);
  ExpectRefusal();
}

TEST_F(BothOnImagesWithAVotelessBackup, WaitForItWhileItIsUpAndOutOfTheirReach) {
  world.ForceChaos("control.relay_refused", true);  // As by a leader of release 0.4.0.
  const std::string bystander = Contains<std::string>(members, "backup-1") ? "backup-2" : "backup-1";
  cluster.host("control-1").Kill();
  Overwrite();
  world.RunFor(200ms);
  Restore();
  cluster.host("merge-1").CutPower();
  ASSERT_TRUE(cluster.host("merge-1").drive().Remove("node/marks"));  // They would settle the matter.
  Start("merge-1");
  for (const std::string& name : members) Cut(name, bystander);
  Start("control-1");
  StartAll(members);
  world.RunFor(10s);
  EXPECT_NE(client.Insist(Get("k"), 2s).error, "");
  EXPECT_THAT(Stuck(), testing::HasSubstr(bystander + " to answer"));
  world.ForceChaos("control.relay_refused", false);
  ExpectRefusal();
  world.HealAll();
  ExpectRefusal();
}

TEST_F(BothOnImagesWithAVotelessBackup, TrueDisksGoOnWithoutItOnTheOperatorsWord) {
  world.ForceChaos("control.relay_refused", true);  // As by a leader of release 0.4.0.
  const std::string bystander = Contains<std::string>(members, "backup-1") ? "backup-2" : "backup-1";
  Overwrite();
  CutPowerOf(members);
  for (const std::string& name : members) Cut(name, bystander);
  StartAll(members);
  SalvageOnceStuck({});
  EXPECT_EQ(Read("k"), Values{"new"});
}

// Every node restarts with its true disk, and one write node alone reaches one of the holders.
class RestartBesideBrokenLinks : public SalvageScript {
 protected:
  RestartBesideBrokenLinks() : SalvageScript({.shards = 8, .writes = 3, .merges = 2, .backups = 2}) {}

  void ExpectEveryShardToServe(const std::string& holder, Duration broken_before) {
    for (int i = 0; i < kKeys; ++i) Put(std::to_string(i), "kept");
    Cut("write-1", holder);
    Cut("write-2", holder);
    world.RunFor(broken_before);
    CutPowerOf(cluster.Nodes());
    StartAll(cluster.Nodes());
    world.RunFor(15s);
    ASSERT_EQ(Stuck(), "");
    for (int i = 0; i < kKeys; ++i) {
      EXPECT_EQ(Read(std::to_string(i)), Values{"kept"});
      Put(std::to_string(i), "new");
    }
  }

  static constexpr int kKeys = 40;
};

TEST_F(RestartBesideBrokenLinks, ShardsGoToTheOwnerThatReachesTheirMerger) { ExpectEveryShardToServe("merge-1", 0s); }

TEST_F(RestartBesideBrokenLinks, AMergerThatNoWriteNodeReachesIsAskedThroughTheLeader) {
  Cut("write-3", "merge-1");
  ExpectEveryShardToServe("merge-1", 0s);
}

TEST_F(RestartBesideBrokenLinks, AMemberThatNoWriteNodeReachesIsSealedThroughTheLeader) {
  for (int i = 0; i < kKeys; ++i) Put(std::to_string(i), "kept");
  CutPowerOf(cluster.Nodes());
  for (const std::string& name : cluster.Nodes(Role::kWrite)) Cut(name, "backup-1");
  StartAll(cluster.Nodes());
  world.RunFor(15s);
  ASSERT_EQ(Stuck(), "");
  for (int i = 0; i < kKeys; ++i) EXPECT_EQ(Read(std::to_string(i)), Values{"kept"});
}

TEST_F(RestartBesideBrokenLinks, SuchAMemberGivesItsLastRecordThroughTheLeader) {
  Put("k", "old");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& name : {members[0], members[1]}) cluster.host(name).StallPool(Pool::kLog, true);
  const std::string value = Noise(2 * kMiB);
  Begin(client, Set("k", value), members[0]);
  world.RunFor(200ms);
  CutPowerOf(cluster.Nodes());
  for (const std::string& name : cluster.Nodes()) {
    if (name != members[2]) Cut(name, members[2]);
  }
  StartAll(cluster.Nodes());
  world.RunFor(15s);
  ASSERT_EQ(Stuck(), "");
  EXPECT_TRUE(Read("k") == Values{value});
}

// The first proposals after a restart know of no broken link, and every later one must seal those too.
TEST_F(RestartBesideBrokenLinks, ProposalsAcrossTheLinkHoldNoShardUp) {
  Cut("write-1", "write-2");
  world.RunFor(8s);
  CutPowerOf(cluster.Nodes());
  world.HealAll();
  StartAll({"write-1", "write-2", "merge-1", "merge-2", "backup-1", "backup-2"});
  world.RunFor(3s);
  CutPowerOf(cluster.Nodes());
  Cut("write-1", "write-2");
  StartAll(cluster.Nodes());
  world.RunFor(20s);
  EXPECT_EQ(Stuck(), "");
}

TEST_F(RestartBesideBrokenLinks, ShardsGoToTheOwnerThatReachesTheirMember) { ExpectEveryShardToServe("backup-1", 0s); }

TEST_F(RestartBesideBrokenLinks, ShardsGoToTheOwnerThatReachesTheirVotelessBackup) {
  ExpectEveryShardToServe("backup-1", 8s);
}

class BothOnImagesAfterAHandOff : public BothOnImages {
 protected:
  BothOnImagesAfterAHandOff() : BothOnImages(OneShard(1, 1s)) {}
};

TEST_F(BothOnImagesAfterAHandOff, StopTheShardWhoseFilesGoFurtherAndASalvageKeepsThose) {
  cluster.host("control-1").Kill();
  Overwrite();
  HandOver();
  Restore();
  cluster.host("merge-1").CutPower();
  Start("control-1");
  StartAll(cluster.Nodes());
  ExpectRefusal();
  SalvageOnceStuck();
  EXPECT_EQ(Read("k"), Values{"new"});
}

}  // namespace
}  // namespace tercet::whole::old_image_test
