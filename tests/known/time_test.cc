// What is still open about the time. test_time.py runs each, with and without its trigger.

#include "known/promised.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole {
namespace {

struct KnownTime : MovedClocks {
  KnownTime() : MovedClocks({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(KnownTime, AShardHasLoggedTheTimeOfFastClocks) {
  SetAndConfirmClocks(cluster, Triggered() ? 2h : 0h);
  ASSERT_EQ(Say("SET k v EX 1"), "OK");
  world.RunFor(3s);
  ASSERT_EQ(Say("GET k"), "nil");
  SetAndConfirmClocks(cluster, 0s);
  world.RunFor(5s);
  Promised(Say("SET k v EX 60") == "OK" || Troubles() != "[]", "short expiries are refused, and status names nothing");
}

TEST_F(KnownTime, BothOfAnOwnersClocksLeapByUnderTwoSeconds) {
  for (int phase = 0; phase < 10; ++phase, world.RunFor(3100ms)) {
    ASSERT_EQ(Say("SET k v PX 1500"), "OK");
    if (Triggered()) {
      for (const char* node : {"merge-1", "backup-1"})
        world.SlowLink(cluster.host("write-1"), cluster.host(node), {.delay = 5ms});
      Move("write-1", 1600ms);
    }
    Promised(Say("GET k") != "nil", "one wrong clock expired a key over a second early");
  }
}

struct KnownTimeOfTwenty : MovedClocks {
  KnownTimeOfTwenty() : MovedClocks({.shards = 1, .writes = 1, .merges = 18, .backups = 1}) {}
};

TEST_F(KnownTimeOfTwenty, AnOwnerIsSlewedWhileItReachesOneOtherMachine) {
  const Instant deadline = world.Now() + 80s;
  ASSERT_EQ(Say("SET k v EX 80"), "OK");
  for (const std::string& node : cluster.Nodes(Role::kMerge)) {
    if (Triggered()) Cut("write-1", node);
  }
  Slew({"write-1"}, 4500ms);
  world.RunFor(deadline - 3500ms - world.Now());
  Promised(Say("GET k") != "nil", "one wrong clock expired a key over 3 s early");
}

}  // namespace
}  // namespace tercet::whole
