// A connection that moves between two processes of a gateway can be killed at each step of the way.

#include "resp/commands/client_registry.h"

#include <gtest/gtest.h>

namespace tercet::resp::client_registry_test {
namespace {

class RostersInAHandOver : public testing::Test {
 protected:
  RostersInAHandOver() {
    leaving_.Enrol(old_, client_, {});
    Exchange();
  }

  void Exchange() {
    for (int round = 0; round < 3; ++round) {
      old_note_ = old_.Exchange({new_note_}, true);
      new_note_ = new_.Exchange({old_note_}, true);
    }
  }
  void Arrive() {
    arriving_.Enrol(new_, client_, {});
    arriving_.Inherit(std::nullopt, 1s);
  }
  // Returns how many it has found.
  static int KillAll(ClientRegistry& roster) {
    int found = 0;
    const auto kill = [&found](Card& card) {
      card.Kill();
      ++found;
    };
    roster.ForEach(kill, [&found](const RosterNote::Sketch&) { return ++found > 0; });
    return found;
  }
  void ExpectAKillOnTheWayToWaitForTheArrival(ClientRegistry& killer) {
    ASSERT_TRUE(leaving_.Depart());
    Exchange();
    EXPECT_EQ(KillAll(killer), 1);
    Exchange();
    EXPECT_EQ(killer.pending_kills(), 1U);
    Arrive();
    Exchange();
    EXPECT_TRUE(arriving_.killed());
    EXPECT_EQ(killer.pending_kills(), 0U);
  }

  const Client client_{.id = 7};
  ClientRegistry old_;
  ClientRegistry new_;
  RosterNote old_note_;
  RosterNote new_note_;
  Card leaving_;
  Card arriving_;
};

TEST_F(RostersInAHandOver, TheOldProcessKillsAConnectionOnItsWay) { ExpectAKillOnTheWayToWaitForTheArrival(old_); }

TEST_F(RostersInAHandOver, TheNewProcessKillsAConnectionOnItsWay) { ExpectAKillOnTheWayToWaitForTheArrival(new_); }

TEST_F(RostersInAHandOver, AKilledConnectionStays) {
  EXPECT_EQ(KillAll(old_), 1);
  EXPECT_FALSE(leaving_.Depart());
}

TEST_F(RostersInAHandOver, NeitherListsOneThatHasArrivedAndClosed) {
  ASSERT_TRUE(leaving_.Depart());
  Arrive();
  arriving_.Withdraw();
  Exchange();
  EXPECT_EQ(KillAll(old_) + KillAll(new_), 0);
}

}  // namespace
}  // namespace tercet::resp::client_registry_test
