// What is still open about the time. test_time.py runs each, with and without its trigger.

#include "known/promised.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole {
namespace {

struct KnownTime : MovedClocks {
  KnownTime() : MovedClocks({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(KnownTime, AKeyIsRenewedAfterItsOwnersTimeFellBackOverASecond) {
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 1h)));
  const UnixMs deadline = (world.TrueTime() + 4s) / 1s * 1000;
  ASSERT_EQ(Say("SET k v PXAT " + std::to_string(deadline)), "OK");
  world.RunFor(std::chrono::milliseconds(deadline) + 5ms - world.TrueTime());
  ASSERT_EQ(Say("SET other v"), "OK");
  if (Triggered()) Move("write-1", -200ms);
  const bool renewed = Say("PERSIST k") == "1";
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  Promised(archive.Export(deadline).value().contains("k") == renewed, "a second lacks a key that never expired");
}

TEST_F(KnownTime, AShardHasLoggedTheTimeOfFastClocks) {
  SetAndConfirmClocks(cluster, Triggered() ? 2h : 0h);
  ASSERT_EQ(Say("SET k v EX 1"), "OK");
  world.RunFor(3s);
  ASSERT_EQ(Say("GET k"), "nil");
  SetAndConfirmClocks(cluster, 0s);
  world.RunFor(5s);
  Promised(Say("SET k v EX 60") == "OK" || Troubles() != "[]", "short expiries are refused, and status names nothing");
}

TEST_F(KnownTime, EveryClockButTheOwnersHasJustGoneBack) {
  ASSERT_EQ(Say("SET k v"), "OK");
  for (const char* node : {"merge-1", "backup-1"}) cluster.host(node).SetWallClockError(-10min);
  if (!Triggered()) world.RunFor(kUntilClocksAreRead);
  Say("PEXPIREAT k " + UnixMsIn(-5min));
  Promised(Say("GET k") != "nil", "a deadline that most clocks have not reached deleted its key");
}

}  // namespace
}  // namespace tercet::whole
