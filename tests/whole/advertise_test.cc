// A node that tells others to reach it where it is not.

#include "whole/harness/script.h"

namespace tercet::whole::advertise_test {
namespace {

class WrongAddress : public Script, public testing::WithParamInterface<Address> {
 protected:
  WrongAddress() : Script({.shards = 8, .writes = 3}) { world.AddHost("nobody"); }

  void Misadvertise(const std::string& name) {
    cluster.edit_flags = [name](NodeOptions& options) {
      if (options.name == name) options.advertise = GetParam();
    };
  }

  int Owned(const std::string& name) {
    int owned = 0;
    for (ShardId shard = 0; shard < 8; ++shard) owned += cluster.OwnerOf(cluster.TagIn(shard)) == name ? 1 : 0;
    return owned;
  }

  void ExpectNoSlotsFor(const std::string& name, Duration time) {
    for (const Instant end = world.Now() + time; world.Now() < end; world.RunFor(20ms)) ASSERT_EQ(Owned(name), 0);
  }

  void ExpectStatusToBlame(const std::string& name) {
    const nlohmann::json status = cluster.Status().value();
    EXPECT_EQ(status["degraded"], true);
    EXPECT_THAT(status["troubles"].dump(), testing::AllOf(testing::HasSubstr(name), testing::HasSubstr("--advertise"),
                                                          testing::HasSubstr(ToString(GetParam()))));
  }
};

TEST_P(WrongAddress, ANewNodeGetsNoSlotsUnderAnyLeaderUntilItIsCorrected) {
  Put("k", "v");
  Misadvertise("write-4");
  cluster.Add(Role::kWrite);
  ExpectNoSlotsFor("write-4", 6s);
  ExpectStatusToBlame("write-4");
  Start("control-1");
  ExpectNoSlotsFor("write-4", 6s);
  ExpectStatusToBlame("write-4");

  Misadvertise("");
  Start("write-4");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"v"});
  EXPECT_GT(Owned("write-4"), 0);
}

TEST_P(WrongAddress, ANodeThatRestartsWithItLosesItsSlots) {
  Put("k", "v");
  Misadvertise("write-1");
  Start("write-1");
  world.RunFor(5s);
  ExpectNoSlotsFor("write-1", 10s);
  ExpectStatusToBlame("write-1");
  EXPECT_EQ(Read("k"), Values{"v"});
}

// A closed port, another node's, a machine that is off, and a name that is no machine's.
INSTANTIATE_TEST_SUITE_P(Kinds, WrongAddress,
                         testing::Values(Address{"write-2", 1}, Address{"write-2", 6380}, Address{"nobody", 6380},
                                         Address{"no-such-host", 6380}));

class StaleAddress : public Script {};

TEST_F(StaleAddress, ANodeThatListensElsewhereThanItUsedToLosesItsSlots) {
  cluster.edit_flags = [](NodeOptions& options) { ++options.listen.port; };
  Start("write-1");
  world.RunFor(8s);
  for (ShardId shard = 0; shard < 4; ++shard) EXPECT_EQ(cluster.OwnerOf(cluster.TagIn(shard)), "write-2");
}

}  // namespace
}  // namespace tercet::whole::advertise_test
