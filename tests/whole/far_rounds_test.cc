// When an owner flushes the gateways' rounds, and which beat it asks them for.

#include "shard/write/far_rounds.h"

#include <gtest/gtest.h>

#include "shard/write/packet_cost.h"

namespace tercet::whole::far_rounds_test {
namespace {

constexpr Instant kStart{1h};

TEST(FarRounds, ARoundIsInOnceNothingHasArrivedForAMoment) {
  FarRounds rounds;
  EXPECT_FALSE(rounds.live(kStart));
  rounds.OnArrival(kStart);
  EXPECT_EQ(rounds.Due(kStart), kStart + 400us);
  rounds.OnArrival(kStart + 300us);
  EXPECT_EQ(rounds.Due(kStart), kStart + 700us);
  EXPECT_TRUE(rounds.live(kStart + 2 * kFarBeat));
  EXPECT_FALSE(rounds.live(kStart + 1s));
}

TEST(FarRounds, ItWaitsForItsLookupsButLessThanABeat) {
  FarRounds rounds;
  rounds.OnArrival(kStart);
  FarRounds::Hold lookup = rounds.HoldForLookup();
  EXPECT_EQ(rounds.Due(kStart), kStart + 6ms);
  lookup.reset();
  EXPECT_EQ(rounds.Due(kStart), kStart + 400us);
}

TEST(FarRounds, ItsLookupsLeaveOnceItsWritesHaveArrivedOrInTimeForTheFlush) {
  FarRounds rounds;
  rounds.set_beat(kLongFarBeat);
  rounds.OnArrival(kStart + 1ms);
  EXPECT_EQ(rounds.LookupsDue(kStart), kStart + 3ms);
  rounds.OnArrival(kStart + 2900us);
  EXPECT_EQ(rounds.LookupsDue(kStart), kStart + 4ms);
}

TEST(FarRounds, WritesThatNeverPauseWaitLessThanABeat) {
  FarRounds rounds;
  rounds.set_beat(kLongFarBeat);
  rounds.OnArrival(kStart + 11ms);
  EXPECT_EQ(rounds.Due(kStart), kStart + 12ms);
}

TEST(FarRounds, OneLateGatewayGetsAFlushAtOnceAndTheNextWaits) {
  FarRounds rounds;
  rounds.set_beat(kLongFarBeat);
  rounds.OnFlush(kStart);
  rounds.OnArrival(kStart + 1ms);
  EXPECT_EQ(rounds.Due(kStart + 1ms), kStart + 3ms);
  rounds.OnFlush(kStart + 3ms);
  rounds.OnArrival(kStart + 4ms);
  EXPECT_EQ(rounds.Due(kStart + 4ms), kStart + 12ms);
}

class CostOfPackets : public testing::Test {
 protected:
  // Returns the beat after that many seconds, of each of which the loop has lost so many percent.
  Duration Spend(int seconds, int percent) {
    for (int i = 0; i < seconds; ++i) cost_.EndPeriod(now_ += 1s, overhead_ += percent * 10ms);
    return cost_.beat();
  }

 private:
  PacketCost cost_;
  Instant now_;
  Duration overhead_{};
};

TEST_F(CostOfPackets, CheapOnesAndAStallKeepTheShortBeat) {
  EXPECT_EQ(Spend(100, 8), kFarBeat);
  EXPECT_EQ(Spend(2, 100), kFarBeat);
  EXPECT_EQ(Spend(1, 8), kFarBeat);
  EXPECT_EQ(Spend(2, 100), kFarBeat);
}

TEST_F(CostOfPackets, TheLongBeatOutlastsItsOwnSaving) {
  EXPECT_EQ(Spend(3, 11), kLongFarBeat);
  EXPECT_EQ(Spend(1000, 3), kLongFarBeat);
}

TEST_F(CostOfPackets, ItEndsOnceTheyHaveBeenCheapForAMinute) {
  Spend(3, 26);
  EXPECT_EQ(Spend(59, 1), kLongFarBeat);
  EXPECT_EQ(Spend(1, 1), kFarBeat);
}

}  // namespace
}  // namespace tercet::whole::far_rounds_test
