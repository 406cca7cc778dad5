// Time that most machines have not confirmed is uncertain, and no deadline passes within the uncertainty.

#include "whole/harness/moved_clocks.h"

namespace tercet::whole::unconfirmed_time_test {
namespace {

using testing::HasSubstr;

struct SmallLeap : MovedClocks {
  SmallLeap() : MovedClocks({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(SmallLeap, OneOfUnderTwoSecondsExpiresNoKeyEarly) {
  for (int phase = 0; phase < 10; ++phase, world.RunFor(3100ms)) {
    ASSERT_EQ(Say("SET k v PX 1500"), "OK");
    for (const char* node : {"merge-1", "backup-1"})
      world.SlowLink(cluster.host("write-1"), cluster.host(node), {.delay = 5ms});
    Move("write-1", 1600ms);
    EXPECT_NE(Say("GET k"), "nil");
  }
}

// A busy machine may stand still for a second.
struct Stall : MovedClocks {
  Stall() : MovedClocks({.shards = 1, .writes = 1, .merges = 3, .backups = 1}) {}

  void ExpectNoRefusals(const std::vector<std::string>& distant, Duration delay) {
    for (const std::string& node : distant)
      world.SlowLink(cluster.host("write-1"), cluster.host(node), {.delay = delay});
    for (const auto& [line, reply] : {std::pair("SET k v EX 60", "OK"),
                                      {"EXPIRE lasting 60", "1"},
                                      {"INCR brief", "1"},
                                      {"GET brief", "nil"},
                                      {"TTL lasting", "9[89]"}}) {
      world.RunFor(5s);
      ASSERT_EQ(Say("SET lasting v EX 100"), "OK");
      ASSERT_EQ(Say("SET brief 5 PX 500"), "OK");
      cluster.host("write-1").Pause(true);
      world.RunFor(1100ms);
      cluster.host("write-1").Pause(false);
      EXPECT_THAT(Say(line), testing::MatchesRegex(reply)) << line;
    }
  }
};

TEST_F(Stall, ACommandThatNeedsTheTimeWaitsForTheWitnesses) { ExpectNoRefusals(cluster.Nodes(Role::kMerge), 100ms); }

TEST_F(Stall, ACommandThatCameBeforeTheWitnessesIsServedAfterThem) {
  ExpectNoRefusals({"merge-1", "merge-2", "merge-3", "backup-1"}, 2ms);
}

TEST_F(Stall, ABackupsTtlWaitsForTheWitnessesToo) {
  for (const std::string& node : cluster.Nodes(Role::kMerge))
    world.SlowLink(cluster.host("backup-1"), cluster.host(node), {.delay = 100ms});
  ASSERT_EQ(Say("SET lasting v EX 100"), "OK");
  Client reader(cluster);
  ASSERT_EQ(reader.Call("backup-1", {"READONLY"}).ToString(), "OK");
  cluster.host("backup-1").Pause(true);
  world.RunFor(1100ms);
  cluster.host("backup-1").Pause(false);
  const Reply reply = reader.Call("backup-1", {"TTL", "lasting"});
  EXPECT_GE(reply.integer(), 98) << reply.ToString();
}

// There are too many machines for each poll to ask them all.
struct CutOffFromMost : MovedClocks {
  CutOffFromMost() : MovedClocks({.shards = 1, .writes = 1, .merges = 18, .backups = 1}) {}

  // A controller would list the others as down, and leave the vote to the few.
  void CutOff() {
    cluster.host("control-1").CutPower();
    for (const std::string& node : cluster.Nodes(Role::kMerge)) {
      for (const std::string& inside : few) Cut(inside, node);
    }
  }

  const std::vector<std::string> few{"write-1", "backup-1"};
};

TEST_F(CutOffFromMost, AnOwnerThatIsSlewedAheadExpiresNoKeyEarly) {
  const Instant deadline = world.Now() + 80s;
  ASSERT_EQ(Say("SET k v EX 80"), "OK");
  for (const std::string& node : cluster.Nodes(Role::kMerge)) Cut("write-1", node);
  Slew({"write-1"}, 4500ms);
  world.RunFor(deadline - 3500ms - world.Now());
  EXPECT_NE(Say("GET k"), "nil");
}

TEST_F(CutOffFromMost, NorIfAllThatItReachesAreSlewedWithIt) {
  const Instant deadline = world.Now() + 80s;
  ASSERT_EQ(Say("SET k v EX 80"), "OK");
  CutOff();
  Slew(few, 4500ms, Wall::kEndsWrong);
  world.RunFor(deadline - 3500ms - world.Now());
  EXPECT_NE(Say("GET k"), "nil");
}

TEST_F(CutOffFromMost, ThoseThatAreSlewedBackServeNoExpiredKeyAndSetNoLockShort) {
  const Instant deadline = world.Now() + 60s;
  ASSERT_EQ(Say("SET k v EX 60"), "OK");
  CutOff();
  Slew(few, -4500ms, Wall::kEndsWrong);
  world.RunFor(deadline + 2s - world.Now());
  EXPECT_THAT(Say("GET k"), HasSubstr("the time is not known"));
  EXPECT_THAT(Say("SET lock v EX 30"), HasSubstr("CLUSTERDOWN"));
}

TEST_F(CutOffFromMost, WithRightClocksOnlyWhatIsNearIsRefusedUntilTheLinksAreBack) {
  ASSERT_EQ(Say("SET k v EX 58"), "OK");
  CutOff();
  world.RunFor(1min);
  EXPECT_THAT(Say("GET k"), HasSubstr("the time is not known"));
  EXPECT_EQ(Say("SET reading v EX 86400"), "OK");
  EXPECT_EQ(Say("GET reading"), "v");
  world.RunFor(10s);
  EXPECT_EQ(Read("k"), Values{std::nullopt});
  ASSERT_EQ(Say("SET count 5 PXAT " + UnixMsIn(30s)), "OK");
  world.RunFor(45s);
  EXPECT_EQ(Say("INCR count"), "1");
  EXPECT_THAT(Say("SET lock v EX 30"), HasSubstr("CLUSTERDOWN"));
  world.HealAll();
  world.RunFor(10s);
  EXPECT_EQ(Say("SET lock v EX 30"), "OK");
}

struct ManyMachines : MovedClocks {
  ManyMachines() : MovedClocks({.shards = 1, .writes = 1, .merges = 58, .backups = 1}) {}
};

TEST_F(ManyMachines, AnIdleOwnerKeepsItsTimeConfirmed) {
  world.RunFor(1min);
  ExpectTimelyExpiry();
}

}  // namespace
}  // namespace tercet::whole::unconfirmed_time_test
