// A controller that was pointed at another cluster's etcd.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::second_cluster_test {
namespace {

class SecondCluster : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.world.RunFor(6s);
  }

  void StartOn(sim::Host& host, const std::string& secret) {
    Runtime& runtime = host.Boot();
    auto started =
        Controller::Start(runtime, rig.etcd.Connect(runtime), {.listen = {host.name(), 7000}, .secret = secret});
    other = started.value().get();
    host.Own(std::move(*started));
  }

  bool LeadsWhenTheLeaderDies() {
    rig.controller(0).Kill();
    return rig.Await([this] { return other->leading(); }, 20s);
  }

  Rig rig{{}};
  Controller* other = nullptr;
};

TEST_F(SecondCluster, WithAnotherSecretNeverLeads) {
  StartOn(rig.world.AddHost("stranger"), "another secret");
  EXPECT_FALSE(LeadsWhenTheLeaderDies());
  EXPECT_EQ(rig.world.counter("control.elected"), 1);
  rig.StartController(0);
  EXPECT_TRUE(rig.AwaitHealthy());
}

TEST_F(SecondCluster, ThatRemembersItsOwnIsNeverElected) {
  Rig own({.seed = 2});
  ASSERT_TRUE(own.AwaitHealthy());
  own.world.RunFor(2s);
  sim::Host& stranger = rig.world.AddHost("stranger");
  stranger.drive().Restore(own.controller(0).drive().Save());
  StartOn(stranger, kSecret);
  EXPECT_FALSE(LeadsWhenTheLeaderDies());
  EXPECT_EQ(rig.world.counter("control.elected"), 1);
}

TEST_F(SecondCluster, IsNotWhatAChangeOfSecretLooksLike) {
  sim::Host& added = rig.world.AddHost("added");
  StartOn(rig.controller(0), "a new secret");
  ASSERT_TRUE(rig.Await([this] { return other->leading(); }, 5s));
  StartOn(added, "a new secret");
  rig.world.RunFor(1s);
  EXPECT_TRUE(LeadsWhenTheLeaderDies());
}

}  // namespace
}  // namespace tercet::test::second_cluster_test
