// What is still open about the time. test_time.py runs each, with and without its trigger.

#include "cluster/saved_number.h"
#include "known/promised.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole::time_test {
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

struct KnownTimeOfSeven : MovedClocks {
  KnownTimeOfSeven() : MovedClocks({.shards = 1, .writes = 2, .merges = 4, .backups = 1}) {}
};

TEST_F(KnownTimeOfSeven, WrongClocksBecomeMostOfThoseThatAreUp) {
  if (Triggered()) SetClocks({"merge-1", "merge-2", "backup-1"}, 10min);
  for (const char* node : {"merge-3", "merge-4"}) {
    cluster.host(node).CutPower();
    world.RunFor(12s);
  }
  ASSERT_EQ(Say("SET k v"), "OK");
  Promised(Say("SET lock v NX EX 30") == "OK", "a minority of wrong clocks stopped the locks");
}

TEST_F(KnownTimeOfSeven, AnOwnerReachesFewOfTheMachinesThatAreListedAsUp) {
  ASSERT_EQ(Say("SET k v"), "OK");
  cluster.host("control-1").CutPower();
  for (const std::string& node : cluster.Nodes(Role::kMerge)) {
    if (Triggered()) Cut(cluster.OwnerOf("k"), node);
  }
  world.RunFor(kUntilClocksAreRead);
  ASSERT_EQ(Say("SET k v"), "OK");
  Promised(Say("SET k v PXAT " + UnixMsIn(2s)) == "OK", "a near deadline was refused though every clock is right");
}

TEST_F(KnownTimeOfSeven, ANodeThatKnowsOfAVoidTimeMissesItsCure) {
  world.RunFor(10s);
  sim::Host& absent = cluster.host("merge-4");
  absent.Kill();
  if (Triggered()) {
    ASSERT_TRUE(Succeeded(SavedNumber(absent.Boot(), "time-void").SaveNow(1)));
    absent.Kill();
  }
  world.RunFor(12s);
  SetAndConfirmClocks(cluster, 1min);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
  world.RunFor(30s);
  for (const std::string& node : cluster.Nodes()) Start(node);
  world.RunFor(60s);
  ASSERT_EQ(Say("SET k v"), "OK");
  Promised(Say("SET k v EX 30") == "OK", "an ordinary stop needs an operator");
}

}  // namespace
}  // namespace tercet::whole::time_test
