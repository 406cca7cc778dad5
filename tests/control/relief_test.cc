// The rule for relieving a slow node, and the figures that it goes by.

#include "control/health/relief.h"

#include <gtest/gtest.h>

#include "node/stall_meter.h"

namespace tercet::control::relief_test {
namespace {

ReliefFacts Stalling(Duration delay, Duration wait, Duration harmed_for = 1min) {
  return {.slowness = FindSlowness({.loop = delay, .stall = delay}, {.loop = 1ms}),
          .wait = wait,
          .usual_wait = 20ms,
          .harmed_for = harmed_for};
}

TEST(ReliefRule, NeedsHarmAndACauseOfTheNodesOwn) {
  EXPECT_EQ(JudgeRelief(Stalling(15ms, 40ms)), Relief::kSound);
  EXPECT_EQ(JudgeRelief(Stalling(15ms, 2s)), Relief::kSound);
  EXPECT_EQ(JudgeRelief(Stalling(300ms, 0s)), Relief::kNoHarm);
  EXPECT_EQ(JudgeRelief(Stalling(60ms, 90ms)), Relief::kNoHarm);
  EXPECT_EQ(JudgeRelief(Stalling(60ms, 2s)), Relief::kNotItsFault);
  EXPECT_EQ(JudgeRelief(Stalling(60ms, 150ms)), Relief::kHalf);
  EXPECT_EQ(JudgeRelief(Stalling(300ms, 5s)), Relief::kAll);
  ReliefFacts like_its_peers = Stalling(60ms, 200ms);
  like_its_peers.usual_wait = 100ms;
  EXPECT_EQ(JudgeRelief(like_its_peers), Relief::kNoHarm);
  ReliefFacts among_noisy_peers = Stalling(300ms, 600ms);
  among_noisy_peers.usual_wait = 200ms;
  EXPECT_EQ(JudgeRelief(among_noisy_peers), Relief::kAll);
}

TEST(ReliefRule, IsTheMorePatientTheLessTheHarm) {
  EXPECT_EQ(JudgeRelief(Stalling(60ms, 101ms, 9s)), Relief::kTooBrief);
  EXPECT_EQ(JudgeRelief(Stalling(60ms, 101ms, 10s)), Relief::kHalf);
  EXPECT_EQ(JudgeRelief(Stalling(500ms, 5s, 1900ms)), Relief::kTooBrief);
  EXPECT_EQ(JudgeRelief(Stalling(250ms, 250ms, 2s)), Relief::kAll);
}

TEST(ReliefRule, LetsLoadExcuseOnlySoMuch) {
  for (const auto& [load, peers_busy, gained] : {std::tuple(3.0, 0.0, false), {1.0, 0.8, false}, {1.0, 0.0, true}}) {
    for (const auto& [stall, verdict] : {std::pair(90ms, Relief::kBusy), {200ms, Relief::kAll}}) {
      ReliefFacts facts = Stalling(gained ? 200ms : 1s, 2s);
      facts.slowness.idle = stall;
      facts.load = load;
      facts.peers_busy = peers_busy;
      facts.gained = gained;
      EXPECT_EQ(JudgeRelief(facts), verdict) << load << " " << gained;
    }
  }
}

TEST(ReliefRule, KeepsToItsRestraintsHoweverGreatTheHarm) {
  ReliefFacts facts = Stalling(1s, 5s);
  facts.restraint = Restraint::kOnTrial;
  EXPECT_EQ(JudgeRelief(facts), Relief::kAwaitsTrial);
  facts.restraint = Restraint::kQuiet;
  EXPECT_EQ(JudgeRelief(facts), Relief::kFutile);
  facts.relieved = true;
  EXPECT_EQ(JudgeRelief(facts), Relief::kAll);
  facts.spared = false;
  EXPECT_EQ(JudgeRelief(facts), Relief::kIndispensable);
}

TEST(ReliefRule, MovesNoMoreThanTheOthersHaveRoomForUnlessTheNodeStandsStill) {
  ReliefFacts facts = Stalling(120ms, 300ms);
  EXPECT_EQ(JudgeRelief(facts), Relief::kAll);
  facts.room = Room::kForHalf;
  EXPECT_EQ(JudgeRelief(facts), Relief::kHalf);
  facts.room = Room::kNone;
  EXPECT_EQ(JudgeRelief(facts), Relief::kIndispensable);
  facts.slowness.idle = facts.slowness.delay = 200ms;
  EXPECT_EQ(JudgeRelief(facts), Relief::kAll);
}

TEST(ReliefRule, JudgesANodeThatReturnsByItsProbesAloneAndWithTheSameExcuses) {
  const auto verdict = [](const std::function<void(ReliefFacts&)>& change) {
    ReliefFacts facts = Stalling(120ms, 0s, 0s);
    facts.returning = facts.gained = true;
    facts.restraint = Restraint::kQuiet;
    change(facts);
    return JudgeRelief(facts);
  };
  const Slowness link = FindSlowness({.link = 60ms}, {});
  EXPECT_EQ(verdict([](ReliefFacts&) {}), Relief::kNoReturn);
  EXPECT_EQ(verdict([&](ReliefFacts& facts) { facts.slowness = link; }), Relief::kNoReturn);
  EXPECT_EQ(verdict([&](ReliefFacts& facts) { facts.slowness = link, facts.starved = true; }), Relief::kNoHarm);
  EXPECT_EQ(verdict([](ReliefFacts& facts) { facts.slowness.delay = facts.slowness.idle = 60ms; }), Relief::kNoHarm);
  EXPECT_EQ(verdict([](ReliefFacts& facts) { facts.room = Room::kNone; }), Relief::kNoHarm);
  EXPECT_EQ(verdict([](ReliefFacts& facts) { facts.catching_up = true; }), Relief::kBusy);
  EXPECT_EQ(verdict([](ReliefFacts& facts) { facts.overload = true; }), Relief::kBusy);
  EXPECT_EQ(verdict([](ReliefFacts& facts) { facts.spared = false; }), Relief::kIndispensable);
}

Duration WaitBeside(Duration stall, Duration period, Duration length, Duration calm = {}) {
  StallMeter meter;
  Instant now;
  for (; now - Instant() < length; meter.Note(stall, now)) now += period;
  return meter.Wait(now + calm);
}

TEST(StallMeter, TellsWhatTheSlowestTenthOfRequestsWaitUnlessTheStallsAreFewOrOver) {
  EXPECT_NEAR(Seconds(WaitBeside(250ms, 270ms, 10s)), 0.22, 0.01);
  EXPECT_NEAR(Seconds(WaitBeside(400ms, 1s, 10s)), 0.3, 0.05);
  EXPECT_LT(WaitBeside(15ms, 45ms, 10s), 15ms);
  EXPECT_EQ(WaitBeside(900ms, 1s, 2s), 0s);
  EXPECT_EQ(WaitBeside(250ms, 270ms, 10s, 1500ms), 0s);
}

}  // namespace
}  // namespace tercet::control::relief_test
