// A key is renewed by an owner whose time is behind a second that its shard's log has begun.

#include "whole/harness/archive_script.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole::archive_renewal_test {
namespace {

class LateRenewal : public MovedClocks {
 protected:
  explicit LateRenewal(uint32_t merges = 1) : MovedClocks({.shards = 1, .writes = 2, .merges = merges, .backups = 1}) {}

  void BeginTheSecondOfADeadline(Task just_before = [] {}) {
    ASSERT_TRUE(Succeeded(archive_.Start(24h, 1h)));
    deadline_ = (world.TrueTime() + 4s) / 1s * 1000;
    ASSERT_EQ(Say("SET k v PXAT " + std::to_string(deadline_)), "OK");
    world.RunFor(std::chrono::milliseconds(deadline_) - 20ms - world.TrueTime());
    just_before();
    world.RunFor(25ms);
    ASSERT_EQ(Say("SET other v"), "OK");
  }
  void ExpectThatARenewalFindsItExpired() {
    EXPECT_EQ(Say("PERSIST k"), "0");
    ASSERT_TRUE(Succeeded(archive_.AwaitPresent()));
    EXPECT_FALSE(archive_.Export(deadline_).value().contains("k"));
  }

 private:
  ArchiveOperator archive_{cluster};
  UnixMs deadline_ = 0;
};

TEST_F(LateRenewal, ByAnOwnerWhoseTimeFellBackRevivesNothing) {
  BeginTheSecondOfADeadline();
  Move(cluster.OwnerOf("k"), -200ms);
  ExpectThatARenewalFindsItExpired();
}

// The others outnumber the members, and so keep the time running.
struct LateRenewalAmongSeven : LateRenewal {
  LateRenewalAmongSeven() : LateRenewal(4) {}
};

TEST_F(LateRenewalAmongSeven, AfterARestartOfEveryMemberRevivesNothing) {
  BeginTheSecondOfADeadline();
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& node : members) cluster.host(node).Kill();
  for (const std::string& node : members) Start(node);
  world.RunFor(10ms);
  for (const char* node : {"write-1", "write-2"}) Move(node, -900ms);
  ExpectThatARenewalFindsItExpired();
}

TEST_F(LateRenewal, ByANewOwnerWhoseClockIsBehindRevivesNothing) {
  const std::string owner = cluster.OwnerOf("k");
  const std::string heir = owner == "write-1" ? "write-2" : "write-1";
  BeginTheSecondOfADeadline();
  Move(heir, -900ms);
  cluster.Stop(owner);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") == heir; }, 10s));
  ExpectThatARenewalFindsItExpired();
}

TEST_F(LateRenewal, ByANewOwnerThatHadToFetchThatSecondRevivesNothing) {
  const std::string owner = cluster.OwnerOf("k");
  const std::string heir = owner == "write-1" ? "write-2" : "write-1";
  BeginTheSecondOfADeadline([&] { Cut(owner, heir); });
  Move(heir, -900ms);
  cluster.host(owner).Kill();
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") == heir; }, 10s));
  ExpectThatARenewalFindsItExpired();
}

}  // namespace
}  // namespace tercet::whole::archive_renewal_test
