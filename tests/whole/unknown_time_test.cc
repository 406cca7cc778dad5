// Deadlines in a cluster whose nodes have yet to agree on the time of day.

#include "whole/harness/confirm_time.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole::unknown_time_test {
namespace {

using testing::HasSubstr;
using testing::Not;

// All six machines have stopped, and only the three of the shard's log are back.
class UnknownTime : public VersionsScript {
 protected:
  UnknownTime() : VersionsScript({.shards = 1}, 7 * 24h) {}

  void SetUp() override {
    VersionsScript::SetUp();
    ASSERT_EQ(Say({"SET", "{k}brief", "1", "EX", "20"}), "OK");
    ASSERT_EQ(Say({"SET", "{k}lasting", "1", "EX", "3600"}), "OK");
    HandOver();
    std::vector<std::string> back = Names(cluster.PlacementOf("k").members);
    ASSERT_EQ(back.size(), 3);
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    for (const std::string& node : cluster.Nodes()) std::ranges::count(back, node) ? Start(node) : away.push_back(node);
    world.RunFor(30s);
    ASSERT_EQ(Say({"SET", "{k}plain", "1"}), "OK");
  }

  std::string Say(const Command& command) { return Client(cluster).Call(cluster.OwnerOf("k"), command).ToString(); }
  std::string Troubles() { return cluster.Status().value().at("troubles").dump(); }
  void ExpectOnlyTheOverdueKeyRefused() {
    for (const Command& command : std::vector<Command>{{"GET", "{k}brief"},
                                                       {"PREFIX", "{k}"},
                                                       {"PERSIST", "{k}brief"},
                                                       {"SET", "{k}brief", "2", "XX"},
                                                       {"DELPREFIX", "{k}b"}}) {
      EXPECT_THAT(Say(command), HasSubstr("the time is not known")) << command[0] << " " << command[1];
    }
    EXPECT_NE(client.Run(Prefix("{")).error, "");
    for (const check::Source source : {check::Source::kLocal, check::Source::kBackup})
      EXPECT_NE(Client(cluster, source).Run(Get("{k}brief"), "backup-1").found, Values{"1"});
    EXPECT_EQ(Say({"GET", "{k}lasting"}), "1");
    EXPECT_THAT(Say({"TTL", "{k}lasting"}), HasSubstr("CLUSTERDOWN\t"));
    EXPECT_EQ(client.Run(Range("{k}l", "")).keys.size(), 2);
    EXPECT_THAT(Troubles(), HasSubstr("tercet confirm-time"));
  }
  void ExpectTimeKnown() {
    world.RunFor(kUntilClocksAreRead);
    EXPECT_THAT(client.Insist(Prefix("{k}")).keys, testing::ElementsAre("{k}lasting", "{k}plain"));
    EXPECT_EQ(Say({"SET", "{k}new", "1", "EX", "10"}), "OK");
    EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
  }

  std::vector<std::string> away;
};

TEST_F(UnknownTime, AnOverdueKeyIsNeitherShownNorRevivedUntilMostClocksAgree) {
  ExpectOnlyTheOverdueKeyRefused();
  cluster.host(away[0]).SetWallClockError(-1h);
  Start(away[0]);
  world.RunFor(10s);
  ExpectOnlyTheOverdueKeyRefused();
  Start(away[1]);
  ExpectTimeKnown();
}

TEST_F(UnknownTime, EndsWhenAnOperatorConfirmsTheClocksThatAreLeft) {
  ConfirmTime(cluster);
  ExpectTimeKnown();
}

struct Freeze {
  const char* name;
  uint32_t write_nodes;
  Duration wall_clock_error;
};

class FrozenOwner : public VersionsScript, public testing::WithParamInterface<Freeze> {
 protected:
  FrozenOwner() : VersionsScript({.writes = GetParam().write_nodes}) {}
};

// A virtual machine's clocks may stand still while it is paused.
TEST_P(FrozenOwner, SetsNoDeadlineByTheTimeAtWhichItStopped) {
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  owner.Pause(true);
  world.RunFor(10min);
  owner.LoseTime(10min);
  owner.SetWallClockError(GetParam().wall_clock_error);
  owner.Pause(false);
  size_t written = 0;
  for (int i = 0; i < 300; ++i, world.RunFor(100ms))
    written += client.Run(Expiring(Set("k" + std::to_string(i), "v"), 5min)).outcome == check::Outcome::kOk ? 1 : 0;
  EXPECT_GT(written, 200);
  EXPECT_GE(client.Insist(Prefix("k")).keys.size(), written);
}

TEST_P(FrozenOwner, SetsNoneForCommandsThatArrivedDuringThePause) {
  const std::string name = cluster.OwnerOf("k");
  for (const std::string key : {"{k}blind", "{k}decided"}) ASSERT_EQ(client.Insist(Set(key, "v")).error, "");
  Client other(cluster);
  sim::Host& owner = cluster.host(name);
  owner.Pause(true);
  world.RunFor(10min);
  owner.LoseTime(10min);
  owner.SetWallClockError(GetParam().wall_clock_error);
  const auto blind = Begin(client, Expiring(Set("{k}blind", "v"), 5min), name);
  world.RunFor(10ms);
  owner.Pause(false);
  other.Call(name, {"EXPIRE", "{k}decided", "300"});
  world.RunFor(10s);
  EXPECT_EQ(Read("{k}blind"), Values{"v"});
  EXPECT_EQ(Read("{k}decided"), Values{"v"});
}

INSTANTIATE_TEST_SUITE_P(, FrozenOwner,
                         testing::Values(Freeze{"Alone", 1, 0s}, Freeze{"OneOfTwo", 2, 0s},
                                         Freeze{"WithItsWallClock", 2, -10min},
                                         Freeze{"AloneWithItsWallClock", 1, -10min}),
                         [](const auto& each) { return std::string(each.param.name); });

class SilentWitness : public VersionsScript {
 protected:
  SilentWitness() : VersionsScript({.writes = 1}) {}
};

TEST_F(SilentWitness, DelaysADeadlineOnlyBrieflyAndNoWritePassesIt) {
  Client other(cluster);
  ASSERT_EQ(other.Insist(Set("k", "v")).error, "");
  for (const std::string& node : cluster.Nodes()) {
    if (node == "write-1") continue;
    ASSERT_EQ(client.Insist(Expiring(Set("k", "v"), 5min)).error, "");
    cluster.host(node).Pause(true);
    const auto first = Begin(client, Expiring(Set("k", "first"), 5min), "write-1");
    world.RunFor(5ms);
    const auto second = Begin(other, Set("k", "second"), "write-1");
    ASSERT_TRUE(world.RunUntil([&] { return *first && *second; }, 200ms)) << node;
    EXPECT_EQ((*first)->error, "") << node;
    EXPECT_EQ(Read("k"), Values{"second"}) << node;
    cluster.host(node).Pause(false);
    world.RunFor(5s);
  }
  EXPECT_GT(world.counter("clock.witness_late"), 0U);
}

TEST(NewCluster, DoesNotTakeTheTimeFromItsFirstMachineAlone) {
  for (const Duration error : {kYear, -kYear}) {
    Cluster cluster(1);
    for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
    cluster.host("write-1").SetWallClockError(error);
    ASSERT_TRUE(Succeeded(cluster.Start("write-1")));
    cluster.world().RunFor(10s);
    for (const std::string& node : cluster.Nodes()) ASSERT_TRUE(node == "write-1" || cluster.Start(node));
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    Client client(cluster);
    ASSERT_EQ(client.Call(cluster.OwnerOf("k"), {"SET", "k", "v", "EX", "100"}).ToString(), "OK");
    EXPECT_NEAR(client.Call(cluster.OwnerOf("k"), {"EXPIRETIME", "k"}).integer().value(),
                cluster.world().TrueTime() / 1s + 100, 2);
  }
}

}  // namespace
}  // namespace tercet::whole::unknown_time_test
