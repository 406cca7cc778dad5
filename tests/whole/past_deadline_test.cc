// A write names a deadline that has passed, while its owner is in some doubt about the time. It deletes its key or is
// refused, and is never taken for one that lies ahead.

#include "whole/harness/expiry_script.h"

namespace tercet::whole::past_deadline_test {
namespace {

using testing::HasSubstr;

enum class Doubt : uint8_t { kNone, kOwnClockJumped, kAllClocksJumped, kOwnerStalled, kLongStop, kMostAreAway };

class PastDeadline : public Expiry, public testing::WithParamInterface<Doubt> {
 protected:
  PastDeadline() : Expiry({.shards = 1, .writes = 1, .merges = 3}) {}

  void SetUp() override {
    Expiry::SetUp();
    EXPECT_EQ(Say("SET {k}other v IFNEWER 1 EX 1"), "OK");
    world.RunFor(2 * kKeep);  // Only then does the shard forget versions.
    for (const char* key : {"{k}a", "{k}b", "{k}c", "{k}d", "{k}lock", "{k}ahead"})
      EXPECT_TRUE(Applies(SetIfNewer(key, "old", 100)));
  }

  void RaiseTheDoubt() {
    sim::Host& owner = cluster.host("write-1");
    switch (GetParam()) {
      case Doubt::kNone:
        return;
      case Doubt::kOwnClockJumped:
        return owner.SetWallClockError(1min);
      case Doubt::kAllClocksJumped:
        for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(1min);
        return;
      case Doubt::kOwnerStalled:
        owner.Pause(true);
        world.RunFor(1100ms);
        return owner.Pause(false);
      case Doubt::kLongStop:
        return Restart(cluster.Nodes(), 2 * kDay);
      case Doubt::kMostAreAway:
        return Restart(Names(cluster.PlacementOf("k").members), 0s);
    }
  }
  void Restart(const std::vector<std::string>& back, Duration clock_error) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    past = UnixMsIn(clock_error - 1h);
    for (const std::string& node : back) {
      cluster.host(node).SetWallClockError(clock_error);
      Start(node);
    }
    world.RunFor(10s);
    ASSERT_EQ(client.Insist(Set("{k}plain", "v"), 90s).error, "");
  }

  std::string past = UnixMsIn(-1h);  // By the clocks of clients, which are like most machines'.
};

TEST_P(PastDeadline, EndsTheValueInsideATransaction) {
  RaiseTheDoubt();
  for (const std::string& line : {std::string("MULTI"), "PEXPIREAT {k}lock " + past, std::string("PERSIST {k}lock")})
    client.Call("write-1", Words(line));
  const Reply reply = client.Call("write-1", {"EXEC"});
  const bool refused = reply.type == Reply::Type::kError;
  if (refused) {
    EXPECT_NE(GetParam(), Doubt::kNone);
    EXPECT_THAT(reply.ToString(), HasSubstr("the time is not known"));
  }
  EXPECT_EQ(client.Insist(Get("{k}lock")).found, refused ? Values{"old"} : Values{std::nullopt});
}

TEST_P(PastDeadline, LeavesTheKeyItsVersionFromNowOn) {
  RaiseTheDoubt();
  for (const char* command :
       {"PEXPIREAT {k}a ", "SET {k}b v XX PXAT ", "GETEX {k}c PXAT ", "SET {k}d v IFNEWER 200 PXAT "})
    Say(command + past);
  world.RunFor(3s);
  for (const char* key : {"{k}a", "{k}b", "{k}c", "{k}d"}) EXPECT_FALSE(Applies(SetIfNewer(key, "late", 50))) << key;
}

INSTANTIATE_TEST_SUITE_P(, PastDeadline,
                         testing::Values(Doubt::kNone, Doubt::kOwnClockJumped, Doubt::kAllClocksJumped,
                                         Doubt::kOwnerStalled, Doubt::kLongStop, Doubt::kMostAreAway));

class LaterDeadline : public PastDeadline {};

TEST_P(LaterDeadline, IsTakenAtOnceIfEveryTimeThatMayBeRightLiesBeforeIt) {
  RaiseTheDoubt();
  EXPECT_EQ(Say("PEXPIREAT {k}ahead " + UnixMsIn(3 * kDay)), "1");
}

INSTANTIATE_TEST_SUITE_P(, LaterDeadline,
                         testing::Values(Doubt::kOwnClockJumped, Doubt::kOwnerStalled, Doubt::kLongStop));

}  // namespace
}  // namespace tercet::whole::past_deadline_test
