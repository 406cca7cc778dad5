#include "control/shards/change_budget.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "control/rig.h"

namespace tercet::test::budget_test {
namespace {

// Three owners, each with 250 MiB of log.
class Pacing : public testing::Test {
 protected:
  void Begin(Rig::Shape shape = {.write = 3}) {
    rig = std::make_unique<Rig>(shape);
    ASSERT_TRUE(rig->AwaitHealthy());
    rig->stage.log_bytes = 12 * kMiB;
    rig->world.RunFor(6s);
  }

  // The most proposals in any tenth of a second until `done`, which must come within `limit`.
  uint64_t WorstBurst(const std::function<bool()>& done, Duration limit) {
    uint64_t worst = 0;
    for (const Instant end = rig->world.Now() + limit; !done() && rig->world.Now() < end;) {
      const uint64_t before = rig->proposals();
      rig->world.RunFor(100ms);
      worst = std::max(worst, rig->proposals() - before);
    }
    EXPECT_TRUE(done());
    return worst;
  }

  size_t Votes(const std::string& name) {
    return rig->Count([&](const Placement& placed) { return Names(placed.members, NodeIdOf(name)); });
  }
  uint64_t moves() const { return rig->world.counter("control.moved_for_balance"); }

  std::unique_ptr<Rig> rig;
};

// Until then, the loss of their owner would stop them all.
TEST_F(Pacing, TheShardsOfALostStandbyGetAnotherAtOnce) {
  Begin({.write = 12, .merge = 3, .backup = 6, .shards = 256, .zones = 3});
  rig->Kill("write-1");
  EXPECT_TRUE(rig->Await([this] { return Votes("write-1") == 0; }, 300ms));
}

TEST_F(Pacing, TwoStandbysShareTheShardsOfADeadOwnerAtOnce) {
  for (const char* name : {"write-1", "write-2", "write-3"}) {
    SCOPED_TRACE(name);
    Begin();
    for (int round = 0; round < 2; ++round) {
      const uint64_t before = moves();
      rig->Kill(name);
      EXPECT_TRUE(rig->Await([&] { return rig->Owned(name) == 0; }, 50ms));
      ASSERT_TRUE(rig->AwaitHealthy());
      EXPECT_LE(moves() - before, 1);
      rig->Start(name);
      ASSERT_TRUE(rig->Await([&] { return rig->Owned(name) >= 21; }, 15s));
      ASSERT_TRUE(rig->AwaitHealthy());
    }
  }
}

TEST_F(Pacing, NothingMovesForBalanceFromANodeThatReplaysAfterAFault) {
  Begin({.write = 5});
  rig->stage.replay_time = 3s;
  rig->Kill("write-1");
  rig->world.RunFor(2900ms);
  EXPECT_EQ(moves(), 0);
  rig->stage.replay_time = 0s;
  ASSERT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->Owned("write-2"), 16);
}

TEST_F(Pacing, ANodeThatNeverEndsItsReplayIsRelieved) {
  Begin({.write = 5});
  rig->stage.replay_time = 1h;
  rig->Kill("write-1");
  const auto even = [&] {
    return std::ranges::all_of(std::array{"write-2", "write-3", "write-4", "write-5"},
                               [&](const char* name) { return rig->Owned(name) == 16; });
  };
  EXPECT_TRUE(rig->Await(even, 10s));
}

TEST_F(Pacing, ADeadBackupsVotesAreReplacedInTurnsWithinTwoSeconds) {
  Begin({.write = 3, .backup = 1, .backup_copies = 1});
  rig->Kill("backup-1");
  EXPECT_LE(WorstBurst([&] { return Votes("backup-1") == 0; }, 2100ms), 16);
}

TEST_F(Pacing, AShardThatCannotCommitWaitsForNoTurn) {
  Begin({.write = 3, .backup = 1, .backup_copies = 1});
  ASSERT_TRUE(rig->Remove("write-3"));
  rig->world.RunFor(300ms);
  rig->Kill("write-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") == 0; }, 50ms));
}

TEST_F(Pacing, AReplacementBackupGetsItsShardsInTurns) {
  Begin();
  rig->Kill("backup-1");
  rig->world.RunFor(3s);
  rig->Add("backup-3");
  EXPECT_LE(WorstBurst([&] { return rig->Naming("backup-3") == 64; }, 4500ms), 6);
}

TEST_F(Pacing, ANewWriteNodeGetsItsShareInTurnsWhileABackupCopiesEverything) {
  Begin();
  rig->stage.copy_time = 1h;
  rig->stage.replay_time = 1s;
  rig->Kill("backup-1");
  rig->Add("backup-3");
  rig->Add("write-4");
  const Instant began = rig->world.Now();
  ASSERT_TRUE(rig->Await([&] { return rig->Owned("write-4") > 0; }, 6s));
  rig->world.RunFor(1s);
  EXPECT_LE(rig->Owned("write-4"), 8);
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-4") == 16; }, 10s));
  EXPECT_LT(Seconds(rig->world.Now() - began), 8);
}

TEST_F(Pacing, MovesPauseForAScanThatTheyHoldUpUntilItEnds) {
  Begin();
  rig->Add("write-4");
  ASSERT_TRUE(rig->Await([&] { return rig->Owned("write-4") > 0; }, 6s));
  (*rig)["backup-1"].node->base.scan_held_up = true;
  rig->world.RunFor(700ms);
  const uint64_t before = rig->proposals();
  rig->world.RunFor(2s);
  EXPECT_EQ(rig->proposals(), before);
  (*rig)["backup-1"].node->base.scan_held_up = false;
  EXPECT_TRUE(rig->Await([&] { return rig->proposals() > before; }, 700ms));
}

TEST_F(Pacing, AScanThatIsHeldUpForGoodStopsNoMoveAndDelaysNoRepair) {
  Begin({.write = 3, .backup = 1, .backup_copies = 1});
  (*rig)["write-1"].node->base.scan_held_up = true;
  rig->world.RunFor(700ms);
  rig->Kill("backup-1");
  EXPECT_TRUE(rig->Await([&] { return Votes("backup-1") == 0; }, 2100ms));
  rig->Add("write-4");
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-4") == 16; }, 30s));
}

TEST_F(Pacing, TheClusterIsNotHealthyBetweenTurns) {
  Begin();
  rig->Add("write-4");
  rig->world.RunFor(10ms);
  ASSERT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->Owned("write-4"), 16);
}

class Budgeting : public testing::Test {
 protected:
  using Priority = control::Priority;

  Budgeting() { model.SetShardCount(1024); }

  // Each at an owner of its own. Returns how many began.
  size_t BeginAll(Priority priority) {
    size_t begun = 0;
    for (; next < 1024 && budget.HasRoom(NodeId{next}, priority, now); ++next, ++begun)
      budget.Spend({next, priority, NodeId{next}, NodeId{next}}, now);
    return begun;
  }
  void PassSecond(Duration commit_p99) { budget.Tick(commit_p99, now += 1s); }

  control::ClusterModel model{2};
  control::ChangeBudget budget{model};
  Instant now;
  ShardId next = 0;
};

TEST_F(Budgeting, AChangeAtLeisureKeepsItsPlaceUntilItsLogIsCopiedAndDelaysNoRepair) {
  EXPECT_EQ(BeginAll(Priority::kAtLeisure), 64);
  budget.NoteServing(0);
  EXPECT_EQ(BeginAll(Priority::kAtLeisure), 0);
  budget.Finish(0);
  EXPECT_EQ(BeginAll(Priority::kAtLeisure), 1);
  EXPECT_EQ(BeginAll(Priority::kSoon), 1024 - 65);
}

TEST_F(Budgeting, PlacesHalveWhileCommitsTakeTwiceAsLongAsBefore) {
  PassSecond(40ms);
  for (const auto& [p99, places] :
       {std::pair(70ms, 64), {90ms, 32}, {90ms, 16}, {90ms, 8}, {90ms, 8}, {70ms, 16}, {70ms, 32}}) {
    budget.Spend({}, now);
    PassSecond(p99);
    EXPECT_EQ(budget.places(), places);
  }
}

TEST_F(Budgeting, PlacesComeBackIfHalvingThemDoesNotHelp) {
  PassSecond(40ms);
  for (const int places : {32, 16, 8, 8, 16, 32, 64, 64}) {
    budget.Spend({}, now);
    PassSecond(90ms);
    EXPECT_EQ(budget.places(), places);
  }
}

TEST_F(Budgeting, NodesThatHaveGoneLeaveNoTrace) {
  BeginAll(Priority::kSoon);
  for (int i = 0; i < 5; ++i) PassSecond(1ms);
  EXPECT_EQ(budget.nodes_remembered(), 0);
}

}  // namespace
}  // namespace tercet::test::budget_test
