// The whole cluster stops, and one member of a log does not return. Most of these clusters have `trust_disks`, with
// which a shard may go on without it.

#include "whole/harness/salvage_script.h"
#include "whole/harness/versions_script.h"
#include "whole/harness/workload.h"

namespace tercet::whole::absent_member_test {
namespace {

using testing::HasSubstr;

constexpr Duration kPromisedWait = 90s;

class FullStop : public SalvageScript {
 protected:
  using SalvageScript::SalvageScript;

  std::vector<std::string> Everyone() const {
    std::vector<std::string> names = cluster.controllers();
    std::ranges::copy(cluster.Nodes(), std::back_inserter(names));
    return names;
  }
  void StartAllBut(const std::vector<std::string>& absent) {
    for (const std::string& name : Everyone()) {
      if (!Contains(absent, name)) Start(name);
    }
  }
  bool Alarmed() { return cluster.Status().value().at("troubles").dump().find("lost-writes") != std::string::npos; }
};

class AbsentNode : public FullStop, public testing::WithParamInterface<std::tuple<std::string, bool>> {
 protected:
  static constexpr ShardId kShards = 16;

  AbsentNode() : FullStop({.shards = kShards, .writes = 3, .merges = 2, .backups = 3}) {}
};

TEST_P(AbsentNode, KeepsNoShardWaitingAndRaisesNoAlarmWhenItReturns) {
  const auto [absent, in_order] = GetParam();
  TrustDisks();
  for (ShardId shard = 0; shard < kShards; ++shard) Put(cluster.TagIn(shard), "kept");
  if (in_order) {
    for (const std::string& name : cluster.controllers()) cluster.host(name).Kill();
    for (const std::string& name : cluster.Nodes()) cluster.Stop(name);
    world.RunFor(30s);
  }
  CutPowerOf(Everyone());
  StartAllBut({absent});
  const Instant began = world.Now();
  world.RunFor(30s);
  EXPECT_THAT(Stuck(), HasSubstr("goes on by itself"));
  for (ShardId shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(client.Insist(Get(cluster.TagIn(shard)), kPromisedWait).found, Values{"kept"});
    Put(cluster.TagIn(shard), "new");
  }
  EXPECT_LT(world.Now() - began, kPromisedWait);

  HandOver();
  Start(absent);
  world.RunFor(10s);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(world.counter("log.lost_commits"), 0U);
  EXPECT_EQ(world.counter("log.records_set_aside"), 0U);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

INSTANTIATE_TEST_SUITE_P(, AbsentNode,
                         testing::Combine(testing::Values(std::string("write-3"), "backup-1"), testing::Bool()));

class CutOffNode : public FullStop {
 protected:
  CutOffNode() : FullStop({.shards = 8, .writes = 3, .merges = 2, .backups = 3}) {}
};

// It has a battery, but its switch to the other nodes has not come back. Clients still reach it.
TEST_F(CutOffNode, AnswersNothingWrongWhileItsShardsGoOnWithoutIt) {
  TrustDisks();
  Workload workload(cluster);
  ASSERT_TRUE(Succeeded(workload.AwaitWrites()));
  const std::string owner = cluster.OwnerOf("k");
  Put("k", "old");
  std::vector<std::string> others = Everyone();
  std::erase(others, owner);
  CutFromCluster(owner);
  CutPowerOf(others);
  world.RunFor(1s);
  workload.Drain();
  StartAll(others);
  world.RunFor(60s);
  ASSERT_GT(world.counter("control.went_on_unaided"), 0U);
  Put("k", "new");
  EXPECT_NE(client.Run(Get("k"), owner).error, "");
  EXPECT_NE(client.Run(Set("k", "stale"), owner).error, "");

  world.HealAll();
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
  EXPECT_EQ(Read("k"), Values{"new"});
  EXPECT_FALSE(Alarmed());
}

// The processes go one by one under load, so that epochs are changing at the end.
class RaggedStop : public testing::TestWithParam<uint64_t> {};

TEST_P(RaggedStop, EveryShardServesWithoutOneWriteNode) {
  const uint32_t each = GetParam() % 3 == 0 ? 8 : 3;
  Cluster cluster(GetParam(), {.shards = 16, .writes = each, .merges = each, .backups = each});
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_TRUE(Succeeded(cluster.Configure("trust_disks", 1)));
  Workload workload(cluster);
  ASSERT_TRUE(Succeeded(workload.AwaitWrites()));
  const bool in_order = GetParam() % 2 == 0;
  const auto spread = world.random().OneOf<Duration>({20ms, 500ms, 3s});
  std::vector<std::string> names = cluster.Nodes();
  for (const std::string& name : names) {
    world.After(world.random().Between(0ms, spread),
                [&cluster, name, in_order] { in_order ? cluster.Stop(name) : cluster.host(name).CutPower(); });
  }
  world.After(world.random().Between(0ms, 2 * spread), [&cluster] { cluster.host("control-1").CutPower(); });
  world.RunFor(spread);
  workload.Drain();
  world.RunFor(30s);

  std::erase(names, "write-1");
  names.emplace_back("control-1");
  for (const std::string& name : names) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  world.RunFor(kPromisedWait);
  const nlohmann::json status = cluster.Status().value();
  ASSERT_EQ(status.at("shards").at("serving"), 16) << status.at("stuck_shards");
  ASSERT_TRUE(Succeeded(cluster.Start("write-1")));
  world.RunFor(10s);
  EXPECT_TRUE(Succeeded(ReadBack(cluster, workload.requests().tags())));
  EXPECT_EQ(world.counter("log.lost_commits"), 0U);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RaggedStop, testing::Range<uint64_t>(0, 16));

// One shard. The owner and the standby take a write that the third member misses.
class AbsentMember : public FullStop {
 protected:
  static Shape OneShard(bool trust_disks) {
    Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 1};
    shape.settings.hand_off_after = 1h;
    shape.settings.scrub_every = 20s;
    shape.settings.trust_disks = trust_disks;
    return shape;
  }
  explicit AbsentMember(bool trust_disks = true) : FullStop(OneShard(trust_disks)) {}

  void SetUp() override {
    FullStop::SetUp();
    Put("k", "old");
    world.RunFor(2s);
    const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
    owner = members.at(0);
    standby = members.at(1);
    third = members.at(2);
    for (const std::string& name : cluster.Nodes()) images[name] = cluster.host(name).drive().Save();
    cluster.host("control-1").Kill();
  }
  void OverwriteAndCutPower(Duration gap = 1500ms) {
    cluster.host(third).CutPower();
    ASSERT_EQ(client.Run(Set("k", "the new value"), owner).error, "");
    world.RunFor(gap);
    CutPowerOf(Everyone());
  }
  void Restore(const std::string& name) { cluster.host(name).drive().Restore(images.at(name)); }
  void LoseMarks(const std::string& name) { ASSERT_TRUE(cluster.host(name).drive().Remove("node/marks")); }
  void BlankLastWrite(const std::string& name) {
    sim::Drive& drive = cluster.host(name).drive();
    sim::DiskImage image = drive.Save();
    std::string& segment = image.files.at("log/" + drive.List("log")->back());
    segment.replace(segment.size() - kDiskBlockBytes, kDiskBlockBytes, kDiskBlockBytes, '\0');
    drive.Restore(image);
  }
  void ExpectWaiting() {
    EXPECT_NE(client.Insist(Get("k"), 2 * kPromisedWait).error, "");
    EXPECT_EQ(world.counter("control.went_on_unaided"), 0U);
  }
  void ExpectNewValue() { EXPECT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"the new value"}); }

  std::string owner, standby, third;
  std::map<std::string, sim::DiskImage> images;
};

TEST_F(AbsentMember, IsMadeUpForByTheOneOtherCopy) {
  OverwriteAndCutPower();
  StartAllBut({owner});
  ExpectNewValue();
}

TEST_F(AbsentMember, IsNoBetterThanOneThatReturnsEmpty) {
  OverwriteAndCutPower();
  Wipe(owner);
  StartAllBut({});
  ExpectNewValue();
}

TEST_F(AbsentMember, IsNotGivenUpInItsFirstHalfMinute) {
  OverwriteAndCutPower();
  StartAllBut({owner});
  world.RunFor(30s);
  Start(owner);
  ExpectNewValue();
  EXPECT_EQ(world.counter("control.went_on_unaided"), 0U);
}

TEST_F(AbsentMember, IsAwaitedNoLongerIfTheLeaderChanges) {
  OverwriteAndCutPower();
  StartAllBut({owner});
  const Instant began = world.Now();
  for (int i = 0; i < 2; ++i) {
    world.RunFor(40s);
    Start("control-1");
  }
  ExpectNewValue();
  EXPECT_LT(world.Now() - began, kPromisedWait);
}

TEST_F(AbsentMember, IsAwaitedAnewAfterASecondPowerCutThatSparesTheLeader) {
  OverwriteAndCutPower();
  StartAllBut({owner});
  world.RunFor(20s);
  CutPowerOf(cluster.Nodes());
  world.RunFor(60s);
  StartAllBut({owner, "control-1"});
  world.RunFor(20s);
  Start(owner);
  ExpectNewValue();
  EXPECT_EQ(world.counter("control.went_on_unaided"), 0U);
}

TEST_F(AbsentMember, IsAwaitedBesideAMemberThatStoppedInOrderAndHasNoMark) {
  cluster.host(owner).CutPower();
  for (const std::string& name : {standby, third}) cluster.Stop(name);
  world.RunFor(30s);
  CutPowerOf(Everyone());
  LoseMarks(third);
  StartAllBut({owner, "merge-1"});
  ExpectWaiting();
  Start("merge-1");
  EXPECT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"});
}

TEST_F(AbsentMember, IsAwaitedBesideAnOldImageHoweverOftenThatRestarts) {
  OverwriteAndCutPower();
  Restore(standby);
  StartAllBut({owner});
  for (int i = 0; i < 3; ++i) {
    world.RunFor(10s);
    Start(standby);
  }
  ExpectWaiting();
  EXPECT_THAT(Stuck(), HasSubstr(standby + " had synced more"));
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  cluster.host("merge-1").CutPower();  // The only peer that knew.
  Start(third);
  Start(standby);
  ExpectWaiting();
  Start(owner);
  Start("merge-1");
  ExpectNewValue();
}

TEST_F(AbsentMember, IsNotAwaitedOnceTheTrueDiskReplacesTheImage) {
  OverwriteAndCutPower();
  const sim::DiskImage real = cluster.host(standby).drive().Save();
  Restore(standby);
  StartAllBut({owner});
  ExpectWaiting();
  cluster.host(standby).CutPower();
  cluster.host(standby).drive().Restore(real);
  Start(standby);
  ExpectNewValue();
}

TEST_F(AbsentMember, IsAwaitedWhileNoPeerThatIsUpHasAMark) {
  OverwriteAndCutPower();
  LoseMarks(third);
  StartAllBut({owner, "merge-1"});
  ExpectWaiting();
  Start("merge-1");
  ExpectNewValue();
}

TEST_F(AbsentMember, IsAwaitedWhileAPeerThatIsUpCanNotBeAsked) {
  OverwriteAndCutPower();
  Restore(standby);
  Cut(standby, "merge-1");
  StartAllBut({owner});
  ExpectWaiting();
}

TEST_F(AbsentMember, IsAwaitedBesideABlankedWriteThatNoPeerHeardOf) {
  cluster.host("merge-1").CutPower();
  OverwriteAndCutPower(100ms);
  BlankLastWrite(standby);
  StartAllBut({owner});
  ExpectWaiting();
  EXPECT_EQ(world.counter("log.ended_before_its_mark"), 1U);
  EXPECT_EQ(cluster.Status()->at("stuck_shards").at(0).at("may_lose_writes"), true);
}

// Every disk that is present has gone back, which nothing can show until the absent one returns.
TEST_F(AbsentMember, RaisesALastingAlarmIfItReturnsWithACommitThatTheShardLacks) {
  OverwriteAndCutPower();
  for (const std::string& name : {standby, third, std::string("merge-1")}) Restore(name);
  StartAllBut({owner});
  ASSERT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"});
  EXPECT_FALSE(Alarmed());

  Start(owner);
  world.RunFor(20s);
  EXPECT_TRUE(HasSetAside(owner, "the new value"));
  EXPECT_TRUE(Alarmed());
  Start(owner);
  world.RunFor(10s);
  EXPECT_TRUE(Alarmed());
  ASSERT_TRUE(cluster.host(owner).drive().Remove("set-aside/lost-writes-of-shard-0.txt"));
  world.RunFor(5s);
  EXPECT_FALSE(Alarmed());
  EXPECT_EQ(Read("k"), Values{"old"});
}

// It is away while the shard goes on by itself a second time.
TEST_F(AbsentMember, RaisesTheAlarmAfterAnotherPowerCutToo) {
  OverwriteAndCutPower();
  for (const std::string& name : {standby, third, std::string("merge-1")}) Restore(name);
  StartAllBut({owner});
  ASSERT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"});
  world.RunFor(5s);
  CutPowerOf(Everyone());
  StartAllBut({owner, "merge-1"});
  ASSERT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"}) << Stuck();
  ASSERT_EQ(world.counter("control.went_on_unaided"), 2U);

  StartAll({owner, "merge-1"});
  world.RunFor(20s);
  EXPECT_TRUE(HasSetAside(owner, "the new value"));
  EXPECT_TRUE(Alarmed());
}

// After a restart, its disk looks just as it would if the write had been acknowledged.
TEST_F(AbsentMember, RaisesTheAlarmOverAWriteThatItCanNotShowToBeUnacknowledged) {
  CutPowerOf({standby, third});
  ASSERT_EQ(client.Run(Set("k", "the new value"), owner).error, "UNCERTAIN");
  CutPowerOf(Everyone());
  StartAllBut({owner});
  ASSERT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"});
  Start(owner);
  world.RunFor(20s);
  EXPECT_TRUE(HasSetAside(owner, "the new value"));
  EXPECT_TRUE(HasSetAside(owner, "may have lost writes"));
  EXPECT_TRUE(Alarmed());
  EXPECT_EQ(world.counter("log.lost_commits"), 0U);
}

TEST_F(AbsentMember, RaisesNoAlarmOverAWriteThatItKnowsItNeverAcknowledged) {
  CutPowerOf({standby, third});
  ASSERT_EQ(client.Run(Set("k", "the new value"), owner).error, "UNCERTAIN");
  CutFromCluster(owner);
  StartAllBut({owner});
  world.RunFor(kPromisedWait);
  ASSERT_EQ(Client(cluster).Run(Get("k"), cluster.OwnerOf("k")).found, Values{"old"}) << Stuck();
  world.HealAll();
  world.RunFor(20s);
  EXPECT_TRUE(HasSetAside(owner, "the new value"));
  EXPECT_FALSE(Alarmed());
}

class AbsentMemberByDefault : public AbsentMember {
 protected:
  AbsentMemberByDefault() : AbsentMember(Settings().trust_disks) {}

  // Its peers stop first, so they have marks of the standby, and none of the write.
  void LeaveTheLastCopyWithTheOwner(Duration gap) {
    cluster.host("merge-1").CutPower();
    OverwriteAndCutPower(gap);
    Restore(standby);
    StartAllBut({owner});
  }
};

TEST_F(AbsentMemberByDefault, IsAwaitedForAsLongAsItMayHaveTheLastCopy) {
  LeaveTheLastCopyWithTheOwner(3s);
  ExpectWaiting();
  EXPECT_THAT(Stuck(), testing::AllOf(HasSubstr(owner + " to come back"), HasSubstr("`tercet salvage`"),
                                      testing::Not(HasSubstr("by itself"))));
  Start(owner);
  SalvageBesideAnImage();
  ExpectNewValue();
}

TEST_F(AbsentMemberByDefault, RaisesTheAlarmOverACommitOfItsLastInstantThatAPlainSalvageLeftOut) {
  LeaveTheLastCopyWithTheOwner(0s);
  LoseMarks(owner);  // It may just have stored that commit.
  SalvageOnceStuck({});
  ASSERT_EQ(Read("k"), Values{"old"});
  Start(owner);
  world.RunFor(20s);
  EXPECT_TRUE(HasSetAside(owner, "the new value"));
  EXPECT_TRUE(Alarmed());
}

// Marks show one image. That says nothing for the other disk, whose image is too late for them to show.
TEST_F(AbsentMemberByDefault, AnImageThatMarksShowIsNoProofThatThereIsNoOther) {
  ASSERT_EQ(client.Run(Set("other", "v"), owner).error, "");
  world.RunFor(2s);
  images[standby] = cluster.host(standby).drive().Save();
  LeaveTheLastCopyWithTheOwner(1s);
  Restore(owner);
  Start(owner);
  ExpectWaiting();
}

// Its power fails as the reply arrives, which may be too soon for any second trace of the write.
TEST_F(AbsentMemberByDefault, NoShardGoesOnFromAWriteThatIsBlankedAtOnceAndASalvageSaysWhatIsAtStake) {
  cluster.host(third).CutPower();
  ASSERT_EQ(client.Run(Set("k", "the new value"), owner).error, "");
  cluster.host(owner).CutPower();
  Wipe(standby);
  BlankLastWrite(owner);
  StartAll({"control-1", owner, standby, third});
  ExpectWaiting();
  if (world.counter("log.ended_before_its_mark") + world.counter("log.party_contradicted") > 0) {
    EXPECT_THAT(cluster.Salvage().value(), HasSubstr("1 shards stay stuck"));
  } else {
    EXPECT_THAT(cluster.Salvage({.dry_run = true}).value(), HasSubstr("that disk has lost its last write"));
  }
  ExpectWaiting();
}

TEST_F(AbsentMember, IsAwaitedOnceTheSettingIsTakenBack) {
  OverwriteAndCutPower();
  StartAllBut({owner});
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Configure("trust_disks", 0)));
  ExpectWaiting();
}

// Nobody is absent here, but the same confirmation lets the shard leave a broken tail out.
TEST_F(AbsentMember, TheOnlyCopyOfAnUnacknowledgedRecordIsDamagedAndTheOwnerRestarts) {
  sim::Drive& drive = cluster.host(standby).drive();
  cluster.host(third).Kill();
  cluster.host(owner).StallPool(Pool::kLog, true);
  ASSERT_EQ(client.Run(Set("other", Noise(1000)), owner).error, "UNCERTAIN");
  cluster.host(owner).CutPower();
  cluster.host(owner).StallPool(Pool::kLog, false);
  const std::string path = "log/" + drive.List("log")->back();
  ASSERT_TRUE(drive.Damage(path, drive.Save().files.at(path).size() - kDiskBlockBytes + 500));
  world.RunFor(cluster.shape().settings.scrub_every + 5s);
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  StartAll({owner, third, "control-1"});
  EXPECT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"old"});
  EXPECT_GT(world.counter("control.went_on_unaided"), 0U);
}

// The owner starts an epoch with a new member, and the controller dies before it hears of that. Then the owner and the
// new member take a write. The third member has only just joined, and so knows neither of the write nor of that member.
class UnrecordedEpoch : public FullStop {
 protected:
  static Shape WithASpare() {
    Shape shape{.shards = 1, .writes = 3, .merges = 1, .backups = 1};
    shape.settings.hand_off_after = 1h;
    shape.settings.trust_disks = true;
    return shape;
  }
  UnrecordedEpoch() : FullStop(WithASpare()) {}

  void SetUp() override {
    FullStop::SetUp();
    Put("k", "old");
    world.RunFor(2s);
    const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
    owner = members.at(0);
    const std::vector<std::string> writers = cluster.Nodes(Role::kWrite);
    const std::string spare = *std::ranges::find_if(writers, [&](auto& name) { return !Contains(members, name); });
    const sim::DiskImage image = cluster.host(spare).drive().Save();

    const uint64_t opened = world.counter("log.epoch_opened");
    cluster.host(members.at(1)).CutPower();
    ASSERT_TRUE(world.RunUntil([&] { return world.counter("log.epoch_opened") > opened; }, 30s));
    cluster.host("control-1").CutPower();
    cluster.host(spare).Pause(true);
    const uint64_t activated = world.counter("log.activated_alone");
    ASSERT_TRUE(world.RunUntil([&] { return world.counter("log.activated_alone") > activated; }, 1s));
    cluster.host(members.at(2)).CutPower();
    cluster.host(spare).Pause(false);
    ASSERT_EQ(client.Run(Set("k", "the new value"), owner).error, "");
    world.RunFor(10s);
    CutPowerOf(Everyone());
    cluster.host(spare).drive().Restore(image);
  }

  std::string owner;
};

TEST_F(UnrecordedEpoch, IsNotTakenForUnopenedOnTheWordOfAnImageWhosePeersAreAbsent) {
  StartAllBut({owner, "merge-1"});
  EXPECT_NE(client.Insist(Get("k"), 2 * kPromisedWait).error, "");
  Start("merge-1");
  EXPECT_NE(client.Insist(Get("k"), 2 * kPromisedWait).error, "");
  EXPECT_THAT(Stuck(), HasSubstr("had synced more"));
  Start(owner);
  EXPECT_EQ(client.Insist(Get("k"), kPromisedWait).found, Values{"the new value"});
}

}  // namespace
}  // namespace tercet::whole::absent_member_test
