// A `confirm-time` that some machines miss, against the invariants in time/cluster_clock.h.

#include "peer/command_options.h"
#include "time/cluster_clock.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole::missed_confirmation_test {
namespace {

using NodeNames = std::vector<std::string>;

class MissedConfirmation : public MovedClocks {
 protected:
  MissedConfirmation() : MovedClocks({.shards = 1, .writes = 1, .merges = 4}) {}

  // The cluster has gone by wrong clocks. After a stop, the confirmers can't know by how much.
  void CorrectWithoutTheAbsent(Duration error, bool after_a_stop) {
    SetAndConfirmClocks(cluster, error);
    world.RunFor(6s);
    if (!after_a_stop) SetClocksRight();
    for (const std::string& node : absent) CutFromCluster(node);
    world.RunFor(kUntilClocksAreRead);
    if (after_a_stop) {
      SetClocksRight();
      Reboot(Confirmers(), 8s);
      world.RunFor(10s);
    }
    ConfirmTime(cluster);
    ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  }

  void SetClocksRight() {
    SetClocks(cluster.Nodes(), 0s);
    world.RunFor(kUntilClocksAreRead);
  }

  NodeNames Confirmers() {
    NodeNames nodes = cluster.Nodes();
    std::erase_if(nodes, [this](const std::string& node) { return Contains(absent, node); });
    return nodes;
  }

  void Reboot(const NodeNames& nodes, Duration stop, bool heal = false) {
    for (const std::string& node : nodes) cluster.host(node).CutPower();
    if (heal) world.HealAll();
    world.RunFor(stop);
    for (const std::string& node : nodes) Start(node);
  }

  // It is the first that the absent machines hear.
  void HealAsAConfirmerMissesAPause(Duration pause) {
    sleeper_ = "backup-2";
    world.HealAll();
    for (const std::string& confirmer : Confirmers()) {
      if (confirmer == sleeper_) continue;
      Cut(confirmer, sleeper_);
      for (const std::string& node : absent) Cut(confirmer, node);
    }
    Move(sleeper_, -pause);
    Watch(4s);
    world.HealAll();
  }

  void Watch(Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end && !HasFailure(); world.RunFor(200ms)) {
      for (const std::string& node : cluster.Nodes()) CheckClockOf(node);
    }
  }

  void ExpectAllIsWell() {
    sleeper_.clear();
    Watch(kUntilClocksAreRead);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    ExpectValue("k", "v");
    EXPECT_THAT(Troubles(), testing::Not(testing::HasSubstr("time-in-doubt")));
    for (const std::string& node : cluster.Nodes()) EXPECT_TRUE(CheckClockOf(node)) << node;
  }

  NodeNames absent{"merge-1", "merge-2", "merge-3", "merge-4"};

 private:
  // Returns whether the node has a time that has been through both confirmations.
  bool CheckClockOf(const std::string& node) {
    const NodeId id = peers_.Alias(cluster.AddressOf(node));
    const auto reading = cluster.Await<ClockReading>([&](auto done) { peers_.Call(id, AskWallClock{}, 100ms, done); });
    if (!reading) return false;
    EXPECT_GE(reading->confirmations, std::exchange(counts_[node], reading->confirmations)) << node;
    if (reading->confirmations < 2 || !reading->agreed || reading->resumed || node == sleeper_) return false;
    const Duration error = static_cast<int64_t>(reading->steady) * 1ms - world.TrueTime();
    EXPECT_LE(std::chrono::abs(error), ClusterClock::kError) << node << " is off by " << error / 1ms << " ms";
    return true;
  }

  Runtime& runtime_ = world.AddHost("watcher").Boot();
  Peers peers_{runtime_, OptionsOfCommand(runtime_, kSecret)};
  std::map<std::string, uint32_t> counts_;
  std::string sleeper_;
};

TEST_F(MissedConfirmation, OutlastsARestartOfAllWhoObeyedIt) {
  CorrectWithoutTheAbsent(2h, false);
  Reboot(Confirmers(), 20s, true);
  Watch(10s);
  ExpectAllIsWell();
}

TEST_F(MissedConfirmation, IsSavedBeforeTheCommandEnds) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).drive().faults().delay = 700ms;
  SetAndConfirmClocks(cluster, 2h);
  EXPECT_TRUE(std::ranges::any_of(cluster.Nodes(), [this](const std::string& node) {
    cluster.host(node).CutPower();
    return SavedNumber(cluster.host(node).Boot(), "time-confirmations").saved() == 1;
  }));
}

TEST_F(MissedConfirmation, BlamesNoDiskWhileItIsBeingSaved) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).drive().faults().delay = 100ms;
  SetClocks(cluster.Nodes(), 2h);
  const auto said = std::make_shared<std::string>();
  const auto ended = std::make_shared<bool>();
  cluster.admin().Follow(
      control::ConfirmTime{}, [said](const std::string& text) { *said += text; },
      [ended](const Result<std::string>& result) { *ended = result.has_value(); });
  EXPECT_TRUE(world.RunUntil([ended] { return *ended; }, 15s));
  EXPECT_THAT(*said, testing::Not(testing::HasSubstr("disks")));
}

TEST_F(MissedConfirmation, ThatMostDisksCannotSaveSaysSoAndEndsOnceTheyHaveRoom) {
  for (const std::string& node : absent) cluster.host(node).drive().faults().no_inodes = true;
  SetClocks(cluster.Nodes(), 2h);
  world.RunFor(kUntilClocksAreRead);
  const auto state = std::make_shared<std::string>();
  const auto ended = std::make_shared<bool>();
  cluster.admin().Follow(
      control::ConfirmTime{}, [state](const std::string& text) { *state = text; },
      [ended](const Result<std::string>& result) { *ended = result.has_value(); });
  world.RunFor(15s);
  EXPECT_THAT(*state, testing::HasSubstr("The time is confirmed"));
  EXPECT_FALSE(*ended);
  for (const std::string& node : absent) cluster.host(node).drive().faults().no_inodes = false;
  EXPECT_TRUE(world.RunUntil([ended] { return *ended; }, 15s));
}

TEST_F(MissedConfirmation, LeavesADoubtIfOnlyWrongClocksHaveKeptRunning) {
  CorrectWithoutTheAbsent(2h, true);
  SetClocks(absent, 2h);
  Reboot(Confirmers(), 20s, true);
  Watch(20s);
  EXPECT_THAT(Say("GET k"), testing::HasSubstr("CLUSTERDOWN"));
  EXPECT_THAT(Troubles(), testing::HasSubstr("time-in-doubt"));
  SetAndConfirmClocks(cluster, 0s);
  ExpectAllIsWell();
}

// After their restart the confirmers' time is provisional. One of them then hears more of the absent than of the
// others.
TEST_F(MissedConfirmation, OutvotesNoTimeThatHasIt) {
  absent = {"merge-1", "merge-2", "merge-3"};
  CorrectWithoutTheAbsent(2h, true);
  SetClocks(absent, 2h);
  Reboot(Confirmers(), 8s);
  Watch(20s);
  cluster.host("merge-4").CutPower();
  world.HealAll();
  for (const char* other : {"write-1", "backup-1", "backup-2", "control-1"}) {
    for (const std::string& node : absent) Cut(node, other);
  }
  for (const char* backup : {"backup-1", "backup-2"}) Cut("merge-4", backup);
  Start("merge-4");
  Watch(5s);
  world.HealAll();
  SetAndConfirmClocks(cluster, 0s);
  ExpectAllIsWell();
}

TEST_F(MissedConfirmation, ConfirmsNoLaterStep) {
  CorrectWithoutTheAbsent(-1min, false);
  SetClocks(cluster.Nodes(), 2h);
  Reboot(Confirmers(), 1s, true);
  Watch(20s);
  EXPECT_NE(Say("GET k"), "nil");
  SetAndConfirmClocks(cluster, 0s);
  ExpectAllIsWell();
}

TEST_F(MissedConfirmation, SpreadsNoPauseThatAConfirmerMissed) {
  CorrectWithoutTheAbsent(2h, false);
  HealAsAConfirmerMissesAPause(40s);
  Watch(10s);
  ExpectAllIsWell();
}

TEST_F(MissedConfirmation, AfterAStopSpreadsNoPauseThatAConfirmerMissed) {
  CorrectWithoutTheAbsent(2h, true);
  HealAsAConfirmerMissesAPause(40s);
  Watch(10s);
  ExpectAllIsWell();
}

// One node has kept running, and its time is void. Every clock is two hours ahead.
class VoidTime : public MissedConfirmation {
 protected:
  VoidTime() { absent = {"merge-1"}; }

  void MakeItVoid(const NodeNames& left_off = {}) {
    CorrectWithoutTheAbsent(-1min, false);
    SetClocks(cluster.Nodes(), 2h);
    NodeNames nodes = Confirmers();
    for (const std::string& node : left_off) {
      cluster.host(node).CutPower();
      std::erase(nodes, node);
    }
    Reboot(nodes, 8s, true);
    Watch(10s);
  }

  void ExpectThatOnlyAnOperatorEndsIt() {
    Watch(15s);
    EXPECT_THAT(Say("GET k"), testing::HasSubstr("CLUSTERDOWN"));
    EXPECT_THAT(Troubles(), testing::HasSubstr("time-in-doubt"));
    SetAndConfirmClocks(cluster, 0s);
    ExpectAllIsWell();
    Reboot(cluster.Nodes(), 30s);
    Watch(10s);
    ExpectAllIsWell();
  }
};

TEST_F(VoidTime, OutlastsARestartOfItsNode) {
  MakeItVoid();
  Reboot(absent, 8s);
  ExpectThatOnlyAnOperatorEndsIt();
}

TEST_F(VoidTime, OutlastsARestartOfEveryNode) {
  MakeItVoid();
  Reboot(cluster.Nodes(), 8s);
  ExpectThatOnlyAnOperatorEndsIt();
}

TEST_F(VoidTime, OutlastsItsNodeAndReachesANodeThatNeverHeardIt) {
  MakeItVoid({"merge-2"});
  cluster.host("merge-1").CutPower();
  world.RunFor(8s);
  Start("merge-2");
  world.RunFor(320s);
  Start("merge-1");
  ExpectThatOnlyAnOperatorEndsIt();
}

class ConfirmationSeeds : public testing::WithParamInterface<uint64_t>, public MissedConfirmation {};

TEST_P(ConfirmationSeeds, NoCountFallsAndEveryConfirmedTimeIsRight) {
  sim::Random random(GetParam());
  const auto draw_error = [&] { return static_cast<int>(random.Between(60, 20'000)) * random.OneOf({-1s, 1s}); };
  const auto draw_nodes = [&] {
    return random.OneOf<NodeNames>({{}, absent, Confirmers(), cluster.Nodes(), {random.Pick(absent)}});
  };
  absent.resize(random.Between(1, absent.size()));
  const Duration error = draw_error();
  CorrectWithoutTheAbsent(error, random.OneIn(2));
  Watch(1s);

  if (random.OneIn(3)) {
    HealAsAConfirmerMissesAPause(static_cast<int>(random.Between(4, 50)) * 1s);
  } else {
    // A step back to the very time that the absent have kept looks like a pause that the confirmers missed.
    random.OneIn(2) ? SetClocks(absent, error) : SetClocks(draw_nodes(), draw_error());
    Watch(random.OneOf<Duration>({0s, 3s}));
    Reboot(random.OneOf<NodeNames>({{}, {"write-1"}, Confirmers(), Confirmers()}), random.OneOf({1s, 20s}), true);
  }
  Watch(8s);
  const NodeNames nodes = cluster.Nodes();
  sim::Host& paused = cluster.host(random.Pick(nodes));
  paused.Pause(true);
  Watch(random.OneOf({1s, 4s}));
  paused.Pause(false);
  Reboot({random.Pick(nodes)}, 1s);
  Watch(8s);

  SetAndConfirmClocks(cluster, 0s);
  ExpectAllIsWell();
}

INSTANTIATE_TEST_SUITE_P(Random, ConfirmationSeeds, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace tercet::whole::missed_confirmation_test
