// What the controller makes of the nodes' vitals.

#include <gmock/gmock.h>

#include "base/hash.h"
#include "control/examination.h"

namespace tercet::test::examiner_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(Examination, TwoSlowWriteNodesAreNamedAndRelievedInTurnAndGetTheirShardsBackBySteps) {
  StartClients();
  SlowLinkOf("write-1", 80ms);
  VitalsOf("write-3") = {.loop_delay_us = 200'000, .link_delay_us = 150'000, .disk_delay_us = 150'000};
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.Naming("write-1"), 0);
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.StatusOf("write-3")["relief"], "awaits-trial");
  EXPECT_THAT(rig.Status()["troubles"].dump(), HasSubstr("It keeps its duties, as the last relief"));
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Naming("write-1") + rig.Naming("write-3"), 0);
  EXPECT_EQ(rig.StatusOf("write-1")["ailment"], "slow-link");
  EXPECT_EQ(rig.StatusOf("write-3")["ailment"], "slow-cpu");
  EXPECT_EQ(rig.Status()["degraded"], true);
  EXPECT_EQ(rig.Status()["troubles"].size(), 2);

  const uint64_t proposals = rig.proposals();
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.proposals(), proposals);

  VitalsOf("write-1") = VitalsOf("write-3") = kCalm;
  SetCommits(10ms);
  rig.world.RunFor(8s);
  EXPECT_THAT(rig.Owned("write-1"), testing::AllOf(testing::Gt(0), testing::Lt(8)));
  rig.world.RunFor(25s);
  EXPECT_EQ(rig.Owned("write-1"), 16);
  EXPECT_THAT(rig.Status()["troubles"], IsEmpty());
}

TEST_F(Examination, ANodeThatIsSlowOnlyUnderItsFullShareSettlesAtHalf) {
  StartClients();
  int slow_seconds = 0;
  for (int second = 0; second < 900; ++second) {
    const bool overloaded = rig.Owned("write-2") > 11;
    VitalsOf("write-2") = Working(overloaded ? 60ms : 800us);
    rig["write-2"].node->base.load.commit_p99_us = overloaded ? 250'000 : 10'000;
    slow_seconds += overloaded ? 1 : 0;
    rig.world.RunFor(1s);
    ASSERT_GE(rig.Owned("write-2"), 8) << second;
  }
  EXPECT_EQ(rig.StatusOf("write-2")["capacity"], 0.5);
  EXPECT_LE(rig.world.counter("control.share_cut"), 5);
  EXPECT_LE(slow_seconds, 15);
}

TEST_F(Examination, ASurgeThatSlowsEveryoneMovesNothing) {
  StartClients();
  for (uint64_t second = 0; second < 120; ++second) {
    const uint64_t strain = second % 40 < 25 ? 50 : 1;
    for (const auto& [name, seat] : rig.seats()) {
      const uint64_t delay_us = strain * (500 + Hash(name, second) % 1000);
      VitalsOf(name) = {.loop_delay_us = delay_us, .link_delay_us = 2 * delay_us, .disk_delay_us = 4 * delay_us};
    }
    rig.world.RunFor(1s);
  }
  EXPECT_EQ(rig.proposals(), settled);
}

TEST_F(Examination, WhileMostCommitsAreSlowALateLoopKeepsItsShardsButAFailingDiskIsRelieved) {
  StartClients();
  SetCommits(400ms);
  VitalsOf("write-1").loop_delay_us = 60'000;
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.proposals(), settled);
  VitalsOf("write-2").disk_error = "input/output error";
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.Owned("write-2"), 0);
}

TEST_F(Examination, ANodeThatMakesItsPeersWaitAsLongAsItsOwnClientsIsRelieved) {
  StartClients();
  SetCommits(400ms);
  VitalsOf("write-1").loop_delay_us = 150'000;
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Owned("write-1"), 0);
}

TEST_F(Examination, AShareComesBackWhileAllNodesAreBusyAndLate) {
  StartClients();
  VitalsOf("write-1").loop_delay_us = 200'000;
  rig.world.RunFor(4s);
  ASSERT_EQ(rig.Owned("write-1"), 0);
  SetCommits(400ms);
  for (const auto& [name, seat] : rig.seats()) VitalsOf(name) = {.loop_delay_us = 3000, .link_delay_us = 7000};
  VitalsOf("write-1").loop_delay_us = 15'000;
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.Owned("write-1"), 16);
}

TEST_F(Examination, ASlowNodeWithNoClientsIsNamedAndKeepsItsShards) {
  VitalsOf("write-1").loop_delay_us = 200'000;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.StatusOf("write-1")["ailment"], "slow-cpu");
  EXPECT_EQ(rig.StatusOf("write-1")["relief"], "no-harm");
  EXPECT_EQ(rig.proposals(), settled);
  StartClients();
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.Owned("write-1"), 0);
}

class ExaminationOfMany : public Examination {
 protected:
  ExaminationOfMany() : Examination(12) {}

  // As in a cluster at its limit: whoever is relieved, the next node runs as late.
  void PassTheHarmOn(int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; ++tenth, rig.world.RunFor(100ms)) {
      for (uint64_t node = 1; node <= 12; ++node)
        VitalsOf("write-" + std::to_string(node)).loop_delay_us = node == 1 + cuts() ? 200'000 : 300;
    }
  }
};

TEST_F(ExaminationOfMany, MildSlownessCostsNoShareAndHoldsBackNoUrgentRelief) {
  StartClients();
  for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) VitalsOf(name).loop_delay_us = 10'000;
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.proposals(), settled);
  EXPECT_THAT(rig.Status()["troubles"], IsEmpty());
  VitalsOf("write-5").loop_delay_us = 200'000;
  VitalsOf("write-6").disk_error = "input/output error";
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Owned("write-5") + rig.Owned("write-6"), 0);
}

TEST_F(ExaminationOfMany, AReliefThatDoesNotHelpIsTheLastForFiveMinutesWhoeverLeads) {
  StartClients();
  PassTheHarmOn(10);
  EXPECT_EQ(cuts(), 1);
  ChangeLeader();
  PassTheHarmOn(40);
  EXPECT_EQ(rig.StatusOf("write-2")["relief"], "futile");
  EXPECT_EQ(rig.StatusOf("write-1")["capacity"], 1);
  for (int change = 0; change < 2; ++change) {
    ChangeLeader();
    PassTheHarmOn(120);
  }
  EXPECT_EQ(cuts(), 1);
  VitalsOf("write-9").disk_error = "input/output error";
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.Owned("write-9"), 0);
  rig.world.RunFor(70s);
  EXPECT_EQ(rig.Owned("write-2"), 0);
}

TEST_F(Examination, AFarNodeThatHarmsNobodyGetsItsShardsBackAfterAStall) {
  StartClients();
  VitalsOf("write-1") = {.loop_delay_us = 200'000, .stall_wait_us = 400'000};
  rig.world.RunFor(5s);
  ASSERT_EQ(rig.Owned("write-1"), 0);
  VitalsOf("write-1") = kCalm;
  SlowLinkOf("write-1", 30ms);
  rig.world.RunFor(2min);
  EXPECT_EQ(rig.Owned("write-1"), 16);
}

TEST_F(Examination, ALinkThatHasLongBeenALittleSlowIsNotCalledALackOfCpu) {
  StartClients();
  VitalsOf("write-1").link_delay_us = 45'000;
  rig["write-1"].node->base.load.commit_p99_us = 70'000;
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.Owned("write-1"), 0);
  EXPECT_EQ(rig.StatusOf("write-1")["ailment"], "slow-link");
}

TEST_F(Examination, OwnersThatWorkHasStoppedAreNotRelievedUnlessTheyStallIdle) {
  StartClients();
  for (const char* name : {"write-1", "write-2"})
    VitalsOf(name) = {.stalls = {2'000'000}, .stall_wait_us = 0, .loop_busy_percent = 95};
  SlowLinkOf("write-1", 500ms);
  rig.world.RunFor(20s);
  EXPECT_EQ(cuts(), 0);
  VitalsOf("write-3") = {.loop_delay_us = 200'000, .stall_wait_us = 400'000};
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Owned("write-3"), 0);
}

TEST_F(Examination, AnHeirThatRunsLateIsNotRelievedByThisLeaderOrTheNext) {
  StartClients();
  rig.Kill("write-1");
  rig.world.RunFor(1s);
  VitalsOf("write-2") = Working(100ms);
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.StatusOf("write-2")["relief"], "busy");
  ChangeLeader();
  rig.world.RunFor(15s);
  EXPECT_EQ(cuts(), 0);
  rig.world.RunFor(30s);
  EXPECT_GT(cuts(), 0);
}

TEST_F(Examination, AnOwnerWhoseCommitsAreSlowForNoFaultOfItsOwnIsNotRelieved) {
  StartClients();
  rig["write-1"].node->base.load.commit_p99_us = 900'000;
  VitalsOf("write-1").loop_delay_us = 30'000;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.StatusOf("write-1")["relief"], "not-its-fault");
  EXPECT_EQ(cuts(), 0);
}

TEST_F(Examination, ProbesThatWaitForABusyLoopBlameNeitherDiskNorLink) {
  StartClients();
  for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) VitalsOf(name) = Working(50ms);
  VitalsOf("write-1") = VitalsOf("write-2") = Working(190ms);
  VitalsOf("write-1").disk_delay_us = VitalsOf("write-2").link_delay_us = 500'000;
  rig.world.RunFor(20s);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(Examination, ADiskThatAllShareMayHang) {
  for (uint64_t wait_us = 0; wait_us < 10'000'000; wait_us += 100'000) {
    for (const auto& [name, seat] : rig.seats()) VitalsOf(name).disk_wait_us = wait_us + Hash(name) % 500'000;
    rig.world.RunFor(100ms);
  }
  for (const auto& [name, seat] : rig.seats()) {
    VitalsOf(name) = kCalm;
    rig.world.RunFor(100ms);
  }
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.proposals(), settled);
}

TEST_F(Examination, ANodeThatIsLateBecauseItHasAHotShardIsNotBlamed) {
  for (int tenth = 0; tenth < 200; ++tenth) {
    for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) rig[name].node->base.load.writes += 5000;
    rig["write-1"].node->base.load.writes += 5000;
    if (tenth == 20) VitalsOf("write-1") = Working(200ms);
    rig.world.RunFor(100ms);
  }
  EXPECT_EQ(rig.world.counter("control.share_cut"), 0);
}

TEST_F(Examination, ANodeThatIsLateBecauseItsFewRequestsAreLargeIsNotBlamed) {
  StartClients();
  for (int tenth = 0; tenth < 200; ++tenth) {
    NodeLoad& load = rig["write-1"].node->base.load;
    ++load.reads;
    load.client_bytes += kMiB;
    if (tenth == 20) VitalsOf("write-1") = Working(200ms);
    rig.world.RunFor(100ms);
  }
  EXPECT_EQ(rig.world.counter("control.share_cut"), 0);
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.Owned("write-1"), 0);
}

TEST_F(Examination, ASlowBackupLosesItsVotesIfCommitsWaitAndItsFilesIfItsReadersDo) {
  StartClients();
  const auto files = rig.StatusOf("backup-1")["shards"];
  VitalsOf("backup-1").link_delay_us = 250'000;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.proposals(), settled);
  SetCommits(250ms);
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.StatusOf("backup-1")["log_shards"], 0);
  SetCommits(10ms);
  VitalsOf("backup-1").loop_delay_us = 200'000;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.StatusOf("backup-1")["shards"], files);
  for (int second = 0; second < 60; ++second, rig.world.RunFor(1s)) rig["backup-1"].node->base.load.reads += 100;
  EXPECT_EQ(rig.StatusOf("backup-1")["shards"], 0);
}

class LaggingBackup : public Examination {
 protected:
  // Has backup-1 report the backlog of each second, and returns how many pass before its share of files is cut.
  int SecondsUntilCut(int seconds, const std::function<int(int)>& backlog) {
    NodeLoad& load = rig["backup-1"].node->base.load;
    for (int second = 0; second < seconds; ++second) {
      load.backup_backlog = std::max(backlog(second), 0);
      load.backup_lag_ms = load.backup_backlog > 0 ? load.backup_lag_ms + 1000 : 0;
      rig.world.RunFor(1s);
      if (rig.world.counter("control.share_cut") > 0) return second;
    }
    return seconds;
  }
};

TEST_F(LaggingBackup, KeepsItsFilesWhileItWorksOffTheLogThatARestartLeft) {
  rig.world.RunFor(30s);
  rig.Kill("backup-1");
  rig.world.RunFor(10s);
  rig.Start("backup-1");
  // It learns of its shards' logs one by one, and then needs a minute.
  EXPECT_EQ(SecondsUntilCut(90, [](int second) { return std::min(5000 * (second + 1), 75'000 - 1000 * second); }), 90);
}

TEST_F(LaggingBackup, KeepsItsFilesOnceItHasCaughtUp) {
  rig.world.RunFor(30s);
  EXPECT_EQ(SecondsUntilCut(30, [](int second) { return second < 9 ? 1000 : 0; }), 30);
}

TEST_F(LaggingBackup, ShedsFilesIfItFallsFurtherBehind) {
  rig.world.RunFor(30s);
  EXPECT_LE(SecondsUntilCut(30, [](int second) { return 1000 * (second + 1); }), 13);
  EXPECT_EQ(rig.StatusOf("backup-1")["ailment"], "trailing-log");
}

TEST_F(LaggingBackup, ShedsFilesIfOnlyHandOffsShortenItsBacklog) {
  rig.world.RunFor(30s);
  EXPECT_LE(SecondsUntilCut(30, [](int second) { return 1000 * (second % 7 + 1); }), 15);
}

TEST_F(LaggingBackup, ShedsFilesIfItGainsNothingAfterARestart) {
  rig.Kill("backup-1");
  rig.world.RunFor(1s);
  rig.Start("backup-1");
  EXPECT_LE(SecondsUntilCut(40, [](int) { return 1000; }), 22);
}

// A thin link breaks towards one peer or another, and now and then towards all.
class BadLink : public Examination, public testing::WithParamInterface<std::string> {
 protected:
  void ExpectThatOneBrokenLinkMovesNoOwner() {
    const Process other = rig[GetParam()].info.process;
    const auto held = std::ranges::find_if(rig.stage.served, [&](auto& each) { return each.second.HasHolder(other); });
    ASSERT_NE(held, rig.stage.served.end());
    const Process owner = held->second.owner();
    const std::string name =
        std::ranges::find(rig.seats(), owner, [](const auto& seat) { return seat.second.info.process; })->first;

    rig.world.Partition(*rig[GetParam()].host, *rig[name].host);
    EXPECT_FALSE(rig.Await([&] { return rig.Owned(name) < 16; }, 5s));
    EXPECT_THAT(rig.StatusOf(name)["unreachable"], testing::ElementsAre(GetParam()));
    const auto relies = [&](const Placement& placement) {
      return placement.owner() == owner && (placement.HasMember(other) || Contains(placement.mergers, other));
    };
    EXPECT_EQ(rig.Count(relies), 0);
  }
};

TEST_P(BadLink, OfANodeThatIsSlowCostsNoOwnerItsShards) {
  VitalsOf(GetParam()).link_delay_us = 15'000;
  rig.world.RunFor(3s);
  ExpectThatOneBrokenLinkMovesNoOwner();
}

TEST_P(BadLink, OfANodeThatHasShownNothingButALateAnswerCostsNoOwnerItsShards) {
  rig.world.SlowHost(*rig[GetParam()].host, {40ms});
  ExpectThatOneBrokenLinkMovesNoOwner();
}

TEST_P(BadLink, OfANodeThatWasJustDownCostsNoOwnerItsShards) {
  rig.world.Isolate(*rig[GetParam()].host);
  rig.world.RunFor(1200ms);
  rig.world.HealAll();
  rig.world.RunFor(5s);
  ExpectThatOneBrokenLinkMovesNoOwner();
}

INSTANTIATE_TEST_SUITE_P(, BadLink, testing::Values("backup-1", "merge-1"),
                         [](const auto& each) { return each.param.substr(0, each.param.find('-')); });

}  // namespace
}  // namespace tercet::test::examiner_test
