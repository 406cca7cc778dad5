#include "whole/harness/script.h"

namespace tercet::whole {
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
    cluster.host(members[2]).CutPower();
    cluster.host("control-1").Kill();
    ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, "");
    cluster.host(members[0]).CutPower();
    Wipe(members[1]);
  }
  void StartAll() {
    Start("control-1");
    for (const std::string& name : members) Start(name);
  }

  std::vector<std::string> members;
};

TEST_F(LastCopyOfAWrite, IsServedIfItIsSound) {
  StartAll();
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"new"});
}

TEST_F(LastCopyOfAWrite, StopsTheShardIfItIsDamagedAtTheVeryEndOfTheLog) {
  sim::Drive& drive = cluster.host(members[0]).drive();
  const std::string path = "log/" + drive.List("log")->back();
  ASSERT_TRUE(drive.Damage(path, drive.Save().files.at(path).size() - kDiskBlockBytes + 60));
  StartAll();
  EXPECT_FALSE(cluster.AwaitHealthy(30s));
  EXPECT_EQ(client.Insist(Get("k"), 5s).error, "CLUSTERDOWN");
  EXPECT_THAT(Stuck(), testing::HasSubstr("a disk with the end of its log"));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole
