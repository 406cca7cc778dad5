#include "whole/harness/script.h"

namespace tercet::whole::log_damage_test {
namespace {

Shape OneShard() {
  Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 1};
  shape.settings.hand_off_after = 60s;
  return shape;
}

// Two of three members acknowledge a write. Then one loses its disk and the other its power.
class LastCopyOfAWrite : public Script {
 protected:
  LastCopyOfAWrite() : Script(OneShard()) {}

  void SetUp() override {
    Script::SetUp();
    Put("k", "old");
    world.RunFor(1s);
    members = Names(cluster.PlacementOf("k").members);
    ASSERT_EQ(members.size(), 3U);
    earlier = cluster.host(members[0]).drive().Save();
    earlier_merger = cluster.host("merge-1").drive().Save();
    cluster.host(members[2]).CutPower();
    cluster.host("control-1").Kill();
    ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, "");
  }
  void LoseDiskAndPower() {
    cluster.host(members[0]).CutPower();
    Wipe(members[1]);
  }
  void BlankTheWrite() {
    sim::Drive& drive = cluster.host(members[0]).drive();
    sim::DiskImage image = drive.Save();
    std::string& segment = image.files.at("log/" + drive.List("log")->back());
    segment.replace(segment.size() - kDiskBlockBytes, kDiskBlockBytes, kDiskBlockBytes, '\0');
    drive.Restore(image);
  }
  void LoseItsMarks() {
    cluster.host("merge-1").CutPower();
    cluster.host("merge-1").drive().Restore(earlier_merger);
    Start("merge-1");
    sim::DiskImage image = cluster.host(members[0]).drive().Save();
    image.files.at("node/end") = earlier.files.at("node/end");
    cluster.host(members[0]).drive().Restore(image);
  }
  void StartAll() {
    Start("control-1");
    for (const std::string& name : members) Start(name);
  }
  void ExpectRefusal(const std::string& cause) {
    EXPECT_FALSE(cluster.AwaitHealthy(30s));
    EXPECT_EQ(client.Insist(Get("k"), 5s).error, "CLUSTERDOWN");
    EXPECT_THAT(Stuck(), testing::HasSubstr(cause));
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }

  std::vector<std::string> members;
  sim::DiskImage earlier;  // Of the first member, from before the write.
  sim::DiskImage earlier_merger;
};

TEST_F(LastCopyOfAWrite, IsServedOnTheOperatorsWordThatItIsSound) {
  LoseDiskAndPower();
  StartAll();
  ExpectRefusal("a salvage loses nothing unless");
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"new"});
}

TEST_F(LastCopyOfAWrite, StopsTheShardIfItIsDamagedAtTheVeryEndOfTheLog) {
  LoseDiskAndPower();
  sim::Drive& drive = cluster.host(members[0]).drive();
  const std::string path = "log/" + drive.List("log")->back();
  ASSERT_TRUE(drive.Damage(path, drive.Save().files.at(path).size() - kDiskBlockBytes + 60));
  StartAll();
  ExpectRefusal("a disk with the end of its log");
}

TEST_F(LastCopyOfAWrite, StopsTheShardIfTheDiskHasBlankedIt) {
  LoseDiskAndPower();
  BlankTheWrite();
  StartAll();
  world.RunFor(5min);
  ExpectRefusal("disk");
}

TEST_F(LastCopyOfAWrite, StopsTheShardIfItsNodeReturnsOnAnEarlierImage) {
  LoseDiskAndPower();
  cluster.host(members[0]).drive().Restore(earlier);
  StartAll();
  world.RunFor(5min);
  ExpectRefusal("disk");
}

// Here no peer has a mark of the write, as when the reply outruns the marks.
TEST_F(LastCopyOfAWrite, StopsTheShardIfItIsBlankedAndLeftNoMark) {
  LoseDiskAndPower();
  BlankTheWrite();
  LoseItsMarks();
  StartAll();
  world.RunFor(5min);
  ExpectRefusal("disk");
}

TEST_F(LastCopyOfAWrite, StopsTheShardIfItIsRolledBackAndLeftNoMark) {
  LoseDiskAndPower();
  cluster.host(members[0]).drive().Restore(earlier);
  LoseItsMarks();
  StartAll();
  world.RunFor(5min);
  ExpectRefusal("`tercet salvage`");
}

// The marks of a lone write leave at once. This is time for a few hops, and far too little for anything periodic.
class LastCopyOfAMarkedWrite : public LastCopyOfAWrite {
 protected:
  void SetUp() override {
    LastCopyOfAWrite::SetUp();
    world.RunFor(2ms);
    LoseDiskAndPower();
  }
  void ExpectAPlainSalvageToBeRefused(const std::string& cause) {
    StartAll();
    world.RunFor(90s);
    ExpectRefusal(cause);
    ASSERT_TRUE(Succeeded(cluster.Salvage()));
    ExpectRefusal("a disk with the end of its log");
  }
};

TEST_F(LastCopyOfAMarkedWrite, IsNotGivenUpByAPlainSalvageIfItIsBlanked) {
  BlankTheWrite();
  ExpectAPlainSalvageToBeRefused("a disk with the end of its log");
}

TEST_F(LastCopyOfAMarkedWrite, IsNotGivenUpByAPlainSalvageIfItIsRolledBack) {
  cluster.host(members[0]).drive().Restore(earlier);
  ExpectAPlainSalvageToBeRefused("had synced more");
}

// No command verifies a log, so the operator lets one `scrub_every` pass before a disk is replaced.
class ScrubbedLog : public Script, public testing::WithParamInterface<size_t> {
 protected:
  static Shape TwoMembers() {
    Shape shape{.shards = 1, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.hand_off_after = 1h;
    shape.settings.scrub_every = 20s;
    return shape;
  }
  ScrubbedLog() : Script(TwoMembers()) {}

  void ReplaceDisk(const std::string& name) {
    Wipe(name);
    Start(name);
    world.RunFor(3s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
};

TEST_P(ScrubbedLog, IsEnoughWhenTheOtherMembersDiskIsReplaced) {
  const std::string value = Noise(40);
  Put("k", value);
  Put("later", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  sim::Drive& drive = cluster.host(members.at(GetParam())).drive();
  const std::string path = "log/" + drive.List("log")->back();
  ASSERT_TRUE(drive.Damage(path, drive.Save().files.at(path).find(value)));

  world.RunFor(cluster.shape().settings.scrub_every + 5s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  // The second copy can then have come only from the first.
  ReplaceDisk(members.at(1 - GetParam()));
  ReplaceDisk(members.at(GetParam()));
  EXPECT_EQ(Read("k"), Values{value});
}

INSTANTIATE_TEST_SUITE_P(OwnerAndBackup, ScrubbedLog, testing::Values(0, 1));

}  // namespace
}  // namespace tercet::whole::log_damage_test
