// What the controller does about machines that are short of cores.

#include <gmock/gmock.h>

#include "base/hash.h"
#include "control/examination.h"

namespace tercet::test::weak_machines_test {
namespace {

using testing::HasSubstr;

// Eight owners on virtual machines, with figures like those of journal/weak-machines.md.
class StolenCores : public Examination {
 protected:
  explicit StolenCores(unsigned per_machine = 1) : Examination(8 * per_machine, per_machine) {}

  // The delays change every second. A weak node's loop is late only while it has shards, unless `always`.
  void Run(int seconds, const std::vector<std::string>& weak, bool always = false) {
    for (const int end = second + seconds; second < end; ++second, rig.world.RunFor(1s)) {
      for (const auto& [name, seat] : rig.seats()) {
        const bool late = Contains(weak, name) && (always || rig.Owned(name) > 0) && Hash(name, second / 3) % 5 != 0;
        const uint64_t percent = 50 + Hash(name, second) % 100;
        VitalsOf(name) = {.loop_delay_us = (late ? 130 : 12) * percent,
                          .link_delay_us = (late ? 320 : 65) * percent,
                          .stall_wait_us = 0,
                          .loop_busy_percent = busy_percent,
                          .stolen_percent = Contains(stolen, name) ? 45 + percent / 10 : percent / 5};
        if (weak_busy_percent && Contains(stolen, name))
          VitalsOf(name).loop_busy_percent = std::min<uint64_t>(*weak_busy_percent * rig.Owned(name) / 4, 100);
        rig[name].node->base.load.commit_p99_us = (late ? 3100 : 930) * percent;
      }
      if (!weak.empty() && rig.Owned(weak.front()) > 0) ++seconds_with_shards;
    }
  }

  uint64_t busy_percent = 65;
  std::optional<uint64_t> weak_busy_percent;  // What four shards ask of a loop whose time is stolen.
  std::vector<std::string> stolen;            // Their hypervisor says so.
  int second = 0;
  int seconds_with_shards = 0;
};

TEST_F(StolenCores, CostANodeAllItsShardsForLongerEachTimeWhoeverLeads) {
  StartClients();
  Run(60, {"write-5"});
  EXPECT_EQ(rig.Owned("write-5"), 0);
  EXPECT_EQ(rig.StatusOf("write-5")["relief"], "relieved");
  seconds_with_shards = 0;
  Run(180, {"write-5"});
  EXPECT_EQ(seconds_with_shards, 0);
  Run(180, {"write-5"});
  EXPECT_THAT(seconds_with_shards, testing::AllOf(testing::Gt(0), testing::Lt(30)));
  ChangeLeader();
  Run(720, {"write-5"});
  EXPECT_EQ(cuts(), 2);
  EXPECT_EQ(rig.Owned("write-5"), 0);
  Run(300, {});
  EXPECT_EQ(rig.Owned("write-5"), 8);
}

TEST_F(StolenCores, KeepShardsAwayWhileTheProbesShowThemAndCostOnlyOneNodeInEight) {
  StartClients();
  Run(400, {"write-5", "write-6"}, true);
  EXPECT_EQ(cuts(), 1);
  EXPECT_EQ(rig.Owned("write-5") * rig.Owned("write-6"), 0);
}

TEST_F(StolenCores, MoveNothingInShortSpellsOrIfThePeersHaveNoRoom) {
  StartClients();
  for (int spell = 0; spell < 5; ++spell) {
    Run(10, {"write-5"});
    Run(30, {});
  }
  busy_percent = 85;
  Run(60, {"write-5"});
  EXPECT_EQ(rig.proposals(), settled);
}

// write-9 and write-10 share a machine, as do write-11 and write-12.
class TwoNodesOnEachMachine : public StolenCores {
 protected:
  TwoNodesOnEachMachine() : StolenCores(2) {}

  // The relief of backup-1 changes nothing for clients.
  void FailTrialOfBackup() {
    VitalsOf("backup-1").link_delay_us = 250'000;
    SetCommits(250ms);
    ASSERT_TRUE(rig.Await([this] { return rig.world.counter("control.relief_futile") == 1; }, 1min));
  }
};

TEST_F(TwoNodesOnEachMachine, BothNodesOfAWeakOneLoseShardsAndVotesAtOnceAndCountAsOne) {
  StartClients();
  while (cuts() == 0 && second < 60) Run(1, {"write-9", "write-10"}, true);
  EXPECT_EQ(cuts(), 2);
  Run(200, {"write-9", "write-10", "write-11", "write-12"}, true);
  EXPECT_EQ(rig.Naming("write-9") + rig.Naming("write-10"), 0);
  EXPECT_EQ(cuts(), 2);
}

TEST_F(TwoNodesOnEachMachine, APromptNodeDoesNotPayForItsSibling) {
  StartClients();
  Run(90, {"write-9"}, true);
  EXPECT_EQ(rig.Owned("write-9"), 0);
  EXPECT_EQ(cuts(), 1);
}

TEST_F(TwoNodesOnEachMachine, NodesThatStallTogetherDoNotWaitForEachOthersTrial) {
  StartClients();
  VitalsOf("write-9") = VitalsOf("write-10") = {.loop_delay_us = 200'000, .stall_wait_us = 400'000};
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Naming("write-9") + rig.Naming("write-10"), 0);
}

TEST_F(TwoNodesOnEachMachine, ABackupsFailedTrialHoldsBackOtherBackupsButNoOwner) {
  StartClients();
  FailTrialOfBackup();
  ChangeLeader();
  VitalsOf("backup-1") = kCalm;
  rig.world.RunFor(40s);
  VitalsOf("backup-2").link_delay_us = 250'000;
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.StatusOf("backup-2")["relief"], "futile");
  Run(60, {"write-9", "write-10"});
  EXPECT_EQ(rig.Owned("write-9") + rig.Owned("write-10"), 0);
}

TEST_F(TwoNodesOnEachMachine, StolenTimeIsProvenWithoutLoadAndActedOnWithIt) {
  stolen = {"write-9", "write-10"};
  Run(30, {});
  EXPECT_THAT(rig.Status()["troubles"].dump(), HasSubstr("CPU time is stolen"));
  EXPECT_EQ(rig.proposals(), settled);
  StartClients();
  Run(400, {});
  EXPECT_EQ(rig.Naming("write-9") + rig.Naming("write-10"), 0);
  EXPECT_EQ(cuts(), 2);
  stolen = {};
  Run(70, {});
  EXPECT_EQ(rig.Owned("write-9") + rig.Owned("write-10"), 8);
  stolen = {"write-11", "write-12"};
  Run(20, {});
  EXPECT_EQ(rig.Naming("write-11") + rig.Naming("write-12"), 0);
}

TEST_F(TwoNodesOnEachMachine, TimeThatIsStolenFromAllOrInShortSpellsMovesNothing) {
  StartClients();
  for (int spell = 0; spell < 5; ++spell) {
    stolen = {"write-9", "write-10"};
    Run(10, {});
    stolen = {};
    Run(30, {});
  }
  for (const auto& [name, seat] : rig.seats()) stolen.push_back(name);
  Run(60, {});
  EXPECT_EQ(rig.proposals(), settled);
}

TEST_F(TwoNodesOnEachMachine, AWeakOneComesBackWhileTheOthersAreOverloadedAndAsFarAsItsLoopsHaveRoom) {
  StartClients();
  stolen = {"write-9", "write-10"};
  Run(30, {});
  ASSERT_EQ(rig.Owned("write-9") + rig.Owned("write-10"), 0);
  busy_percent = 98;
  weak_busy_percent = 160;
  Run(4, {});
  EXPECT_GT(rig.Owned("write-9") * rig.Owned("write-10"), 0);
  Run(60, {});
  EXPECT_EQ(rig.StatusOf("write-9")["capacity"], 0.5);
  // A lull is no reason to empty it again.
  busy_percent = 60;
  Run(50, {});
  EXPECT_EQ(cuts(), 2);
  Run(30, {});
  EXPECT_EQ(rig.Owned("write-9") + rig.Owned("write-10"), 0);
}

TEST_F(TwoNodesOnEachMachine, AWeakOneThatIsOverloadedLosesOnlyHalfIfTheOthersHaveNoRoomForMore) {
  StartClients();
  busy_percent = 75;
  weak_busy_percent = 120;
  stolen = {"write-9", "write-10"};
  while (cuts() == 0 && second < 60) Run(1, {});
  busy_percent = 90;
  Run(120, {});
  EXPECT_EQ(rig.StatusOf("write-9")["capacity"], 0.5);
  EXPECT_EQ(cuts(), 2);
}

TEST_F(TwoNodesOnEachMachine, NoOverloadCallsBackANodeThatStandsStill) {
  StartClients();
  for (const auto& [name, seat] : rig.seats()) VitalsOf(name).loop_busy_percent = 98;
  VitalsOf("write-9") = {.loop_delay_us = 200'000, .stall_wait_us = 400'000};
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.Owned("write-9"), 0);
  EXPECT_EQ(cuts(), 1);
}

TEST_F(TwoNodesOnEachMachine, ANodeThatFailsEachRecallIsLeftAloneForLongerEachTime) {
  StartClients();
  for (const auto& [name, seat] : rig.seats()) VitalsOf(name).loop_busy_percent = 98;
  const Vitals stalling{.loop_delay_us = 200'000, .stall_wait_us = 400'000};
  for (; second < 15 * 60; ++second, rig.world.RunFor(1s))
    VitalsOf("write-9") = rig.Owned("write-9") > 0 ? stalling : kCalm;
  EXPECT_GT(rig.world.counter("control.recalled"), 0);
  EXPECT_LE(cuts(), 6);
}

TEST_F(TwoNodesOnEachMachine, StolenTimeThatSpreadsToAllNeverEmptiesASecondMachine) {
  StartClients();
  for (int node = 1; node <= 16; ++node) {
    stolen.push_back("write-" + std::to_string(node));
    Run(20, {});
    const auto emptied = [this](const std::string& name) { return rig.Owned(name) == 0; };
    ASSERT_LE(std::ranges::count_if(stolen, emptied), 2) << node;
  }
  Run(120, {});
  for (const std::string& name : stolen) EXPECT_GT(rig.Owned(name), 0) << name;
}

class TwoOwners : public Examination {
 protected:
  TwoOwners() : Examination(2) {}
};

TEST_F(TwoOwners, EachLogKeepsThreeMembersThoughEveryRoleHasAStarvedNode) {
  StartClients();
  for (const char* name : {"write-1", "backup-1", "merge-1"}) VitalsOf(name).stolen_percent = 60;
  for (int second = 0; second < 60; ++second, rig.world.RunFor(1s))
    ASSERT_EQ(rig.Count([](const Placement& placement) { return placement.members.size() == 3; }), 64);
  EXPECT_EQ(rig.Owned("write-2"), 64);
  const uint64_t proposals = rig.proposals();
  rig.world.RunFor(5min);
  EXPECT_EQ(rig.proposals(), proposals);
}

TEST_F(TwoNodesOnEachMachine, StolenTimeNamesHoldersAndTakesABackupsVotesButNoFiles) {
  StartClients();
  const auto files = rig.StatusOf("backup-1")["shards"];
  stolen = {"backup-1", "merge-1"};
  Run(60, {});
  EXPECT_EQ(rig.StatusOf("backup-1")["log_shards"], 0);
  EXPECT_EQ(rig.StatusOf("backup-1")["shards"], files);
  EXPECT_EQ(rig.StatusOf("backup-1")["ailment"], "slow-cpu");
  EXPECT_EQ(rig.StatusOf("merge-1")["ailment"], "slow-cpu");
  EXPECT_EQ(cuts(), 1);
}

TEST_F(TwoNodesOnEachMachine, AStarvedNodeThatWasDownForAMomentIsNotBlamedForItsLink) {
  StartClients();
  for (int tenth = 0; tenth < 100; ++tenth, rig.world.RunFor(100ms)) {
    for (const auto& [name, seat] : rig.seats()) rig[name].node->base.load.write_bytes += kMiB;
    if (tenth == 20) VitalsOf("write-9") = {.loop_delay_us = 10'000, .link_delay_us = 70'000, .stolen_percent = 60};
    if (tenth == 30) rig.world.Isolate(*rig["write-9"].host);
    if (tenth == 42) rig.world.HealAll();
  }
  ASSERT_GT(rig.world.counter("control.node_down"), 0);
  EXPECT_EQ(rig.StatusOf("write-9")["ailment"], "slow-cpu");
  EXPECT_EQ(cuts(), 0);
}

}  // namespace
}  // namespace tercet::test::weak_machines_test
