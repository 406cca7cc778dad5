// A cluster at format version 4, before and after `tercet upgrade`.

#include "whole/harness/archive_script.h"
#include "whole/harness/script.h"

namespace tercet::whole::fourth_version_test {
namespace {

using testing::HasSubstr;

// Today's program runs everywhere, and the cluster was created at version 4.
class FromVersion4 : public Script {
 protected:
  void SetUp() override {
    cluster.edit_flags = [](NodeOptions& options) { options.build.versions.newest = 4; };
    RestartNodes();
    cluster.edit_flags = [](NodeOptions&) {};
    RestartNodes();
    ASSERT_EQ(version(), 4);
  }

  void Upgrade() {
    ASSERT_TRUE(Succeeded(cluster.Upgrade()));
    world.RunFor(3s);
    ASSERT_GT(version(), 4);
  }
  std::string Say(const probe::Command& command) {
    return client.Call(cluster.OwnerOf(command.at(1)), command).ToString();
  }
  bool ServesWithoutItsOwner() {
    const std::string owner = cluster.OwnerOf("k");
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
    for (const std::string& name : cluster.Nodes()) {
      if (name != owner) Start(name);
    }
    const bool serves = client.Insist(Get("k"), 90s).error.empty();
    Start(owner);
    EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
    return serves;
  }

 private:
  void RestartNodes() {
    for (const std::string& name : cluster.Nodes()) {
      cluster.host(name).Kill();
      Start(name);
    }
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  int version() { return cluster.Status().value().at("version").get<int>(); }
};

TEST_F(FromVersion4, AShardWaitsForAnAbsentMemberBeforeAndAfterTheUpgradeUntilDisksAreTrusted) {
  Put("k", "v");
  EXPECT_FALSE(ServesWithoutItsOwner());
  Upgrade();
  EXPECT_FALSE(ServesWithoutItsOwner());
  TrustDisks();
  world.RunFor(3s);
  EXPECT_TRUE(ServesWithoutItsOwner());
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(FromVersion4, KeysExpireOnTimeBeforeAcrossAndAfterTheUpgrade) {
  const auto expect_to_last_a_second = [this](const std::string& key) {
    ASSERT_EQ(Say({"SET", key, "v", "EX", "1"}), "OK");
    EXPECT_EQ(Read(key), Values{"v"});
    world.RunFor(1010ms);
    EXPECT_EQ(Read(key), Values{std::nullopt});
  };
  world.RunFor(5s);  // The nodes agree on the time.
  expect_to_last_a_second("before");
  ASSERT_EQ(Say({"SET", "across", "v", "EX", "30"}), "OK");
  const Instant due = world.Now() + 30s;
  Upgrade();
  expect_to_last_a_second("after");
  world.RunFor(due - 1s - world.Now());
  EXPECT_EQ(Read("across"), Values{"v"});
  world.RunFor(1010ms);
  EXPECT_EQ(Read("across"), Values{std::nullopt});
}

TEST_F(FromVersion4, ALeaseIsRefusedWithTheCureAndGivenAfterIt) {
  ArchiveOperator archive(cluster);
  EXPECT_THAT(ErrorOf(archive.Lease(20s)), HasSubstr("tercet upgrade"));
  Upgrade();
  EXPECT_TRUE(Succeeded(archive.Lease(20s)));
}

}  // namespace
}  // namespace tercet::whole::fourth_version_test
