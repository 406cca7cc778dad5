#include "whole/harness/salvage_script.h"

namespace tercet::whole::salvage_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// Enough nodes that shard 0 can lose all of one kind of copy while some other shard does not.
class Salvage : public SalvageScript {
 protected:
  Salvage() : SalvageScript({.shards = 8, .writes = 4, .merges = 2, .backups = 4}) {}

  void Lose(const std::vector<Process>& processes) {
    const std::vector<std::string> names = Names(processes);
    for (const std::string& name : names) Wipe(name);
    for (const std::string& name : names) Start(name);
    world.RunFor(10s);
  }

  // A tag in a shard that loses at most one member and keeps a holder.
  std::string TagSparedBy(const std::vector<Process>& lost) {
    const auto hit = [&](const Process& process) { return Contains(lost, process); };
    for (ShardId shard = 1;; ++shard) {
      const Placement placement = cluster.PlacementOf(cluster.TagIn(shard));
      if (std::ranges::count_if(placement.members, hit) <= 1 && !std::ranges::all_of(placement.Holders(), hit))
        return cluster.TagIn(shard);
    }
  }

  uint64_t FilesSetAsideBy(const std::string& name) {
    const nlohmann::json status = cluster.Status().value();
    for (const auto& node : status.at("nodes")) {
      if (node.at("name") == name) return node.at("set_aside_files");
    }
    return 0;
  }

  const std::string tag = cluster.TagIn(0);
};

TEST_F(Salvage, ChangesNothingInAHealthyCluster) {
  const Placement before = cluster.PlacementOf(tag);
  EXPECT_THAT(cluster.Salvage().value(), HasSubstr("nothing was changed"));
  world.RunFor(3s);
  EXPECT_EQ(cluster.PlacementOf(tag), before);
}

TEST_F(Salvage, UnaskedItFreesOnlyTheShardsThatLoseNothingAndListsTheOthersFirst) {
  for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard), "v");
  const std::vector<Process> members = cluster.PlacementOf(cluster.TagIn(7)).members;
  const std::vector<std::string> late = Names({members[0], members[1]});
  CutPowerOf(cluster.Nodes());
  for (const std::string& name : cluster.Nodes()) {
    if (!Contains(late, name)) Start(name);
  }
  world.RunFor(15s);
  const auto risks = [this] {
    std::vector<bool> risky;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& shard : status.at("stuck_shards")) risky.push_back(shard.at("may_lose_writes"));
    return risky;
  };
  const std::vector<bool> before = risks();
  ASSERT_THAT(before, testing::IsSupersetOf({true, false}));
  EXPECT_TRUE(std::ranges::is_sorted(before, std::greater()));

  EXPECT_THAT(cluster.Salvage({.accept_loss = true, .dry_run = true}).value(),
              AllOf(HasSubstr("shard 7 (slots 14336-16383)"), HasSubstr("It may lose recent writes")));
  world.RunFor(10s);
  EXPECT_EQ(risks(), before);

  EXPECT_THAT(cluster.Salvage().value(), AllOf(HasSubstr("stay stuck"), HasSubstr("--accept-loss")));
  world.RunFor(10s);
  EXPECT_EQ(risks(), std::vector<bool>(static_cast<size_t>(std::ranges::count(before, true)), true));
  for (const std::string& name : late) Start(name);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (ShardId shard = 0; shard < 8; ++shard) EXPECT_EQ(Read(cluster.TagIn(shard)), Values{"v"});
  EXPECT_EQ(world.counter("log.salvaged"), 0);
}

// The parameter says when: at once, or after the shard has changed epoch again and trimmed its log past the loss.
class Returning : public Salvage, public testing::WithParamInterface<bool> {
 protected:
  void LoseAndBringBack(const std::vector<std::string>& names) {
    CutPowerOf(names);
    world.RunFor(45s);
    ASSERT_THAT(cluster.Salvage({.accept_loss = true}).value(), HasSubstr("shard 0 "));
    world.RunFor(5s);
    ASSERT_EQ(Read(tag), Values{std::nullopt});
    if (GetParam()) {
      Put(tag + "since", "v");
      HandOver();
      Start(cluster.OwnerOf(tag));
      world.RunFor(45s);
    }
    // A power cut in the middle must not make them forget.
    for (const std::string& name : names) {
      Start(name);
      cluster.host(name).CrashAtDiskCall(sim::Crash::kCutPower, world.random().Between(10, 60));
    }
    world.RunFor(10s);
    for (const std::string& name : names) {
      cluster.host(name).CrashAtDiskCall(sim::Crash::kCutPower, 0);
      Start(name);
    }
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(2min)));
    world.RunFor(20s);
    for (const std::string& name : names) {
      EXPECT_TRUE(HasSetAside(name, value)) << name;
      EXPECT_GT(FilesSetAsideBy(name), 0U) << name;
    }
    EXPECT_EQ(Read(tag), Values{std::nullopt});
  }

  const std::string value = Noise(16);
};
INSTANTIATE_TEST_SUITE_P(Late, Returning, testing::Bool());

TEST_P(Returning, MembersSetAsideTheLogThatWasGivenUp) {
  const std::vector<std::string> members = Names(cluster.PlacementOf(tag).members);
  Put(tag, value);
  world.RunFor(20ms);
  LoseAndBringBack(members);
}

TEST_P(Returning, HoldersSetAsideTheDeepFilesThatWereGivenUp) {
  Put(tag, value);
  HandOver();
  LoseAndBringBack(Names(cluster.PlacementOf(tag).Holders()));
}

TEST_F(Salvage, IsNeedlessForADamagedWriteThatARunningOwnerNeverAcknowledged) {
  Put(tag, "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf(tag).members);
  sim::Host& owner = cluster.host(members[0]);
  const std::string noise = Noise(40);
  for (const size_t i : {1, 2}) Cut(members[0], members[i]);
  Begin(client, Set(tag, noise), members[0]);
  world.RunFor(20ms);
  for (const size_t i : {1, 2}) world.ResetConnections(owner, cluster.host(members[i]));
  for (const auto& [path, content] : owner.drive().Save().files) {
    if (const size_t at = content.find(noise); at != std::string::npos) owner.drive().Damage(path, at);
  }
  Start(members[2]);
  world.RunFor(50ms);
  world.HealAll();
  world.RunFor(20s);
  ASSERT_GT(world.counter("log.damaged_record"), 0);
  EXPECT_EQ(Read(tag), Values{"v"});
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(Salvage, GivesUpOnlyADamagedWriteThatWasNeverAcknowledged) {
  Put(tag, "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf(tag).members);
  sim::Host& owner = cluster.host(members[0]);
  sim::Drive& standby = cluster.host(members[1]).drive();
  const std::string noise = Noise(40);
  Cut(members[0], members[2]);
  owner.StallPool(Pool::kLog, true);
  Begin(client, Set(tag, noise), members[0]);
  world.RunFor(20ms);
  world.ResetConnections(owner, cluster.host(members[2]));
  owner.CutPower();
  for (const auto& [path, content] : standby.Save().files) {
    if (const size_t at = content.find(noise); at != std::string::npos) standby.Damage(path, at);
  }
  world.HealAll();
  Start(members[0]);
  world.RunFor(20s);
  ASSERT_THAT(Stuck(), AllOf(HasSubstr("a damaged record"), HasSubstr("a salvage loses nothing")));

  EXPECT_THAT(cluster.Salvage().value(), HasSubstr("Nothing is given up"));
  EXPECT_EQ(Read(tag), Values{"v"});
  EXPECT_EQ(world.counter("log.salvaged"), 0);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(Salvage, ALostLogRefusesAndThenGoesOnFromTheDeepFiles) {
  const std::vector<Process> members = cluster.PlacementOf(tag).members;
  const std::string spared = TagSparedBy(members);
  Put(spared, "spared");
  Put(tag + "old", "handed over");
  HandOver();
  Put(tag + "new", "only in the log");
  world.RunFor(200ms);
  Lose(members);

  EXPECT_EQ(client.Insist(Get(tag + "new"), 1s).error, "CLUSTERDOWN");
  EXPECT_EQ(client.Insist(Set(tag + "new", "refused"), 1s).error, "CLUSTERDOWN");
  EXPECT_THAT(Stuck(), HasSubstr("a disk with the end of its log"));
  EXPECT_EQ(Read(spared), Values{"spared"});
  Put(spared, "still serving");

  EXPECT_THAT(cluster.Salvage({.accept_loss = true}).value(),
              AllOf(HasSubstr("may be missing"), HasSubstr("shard 0 (slots 0-2047)")));
  // A write at once keeps the new owner from skipping its empty top, which would also clear the backups' tops.
  ASSERT_TRUE(world.RunUntil([&] { return cluster.PlacementOf(tag).members != members; }, 10s));
  // A map names the epoch a sync or two before it has opened, and until then the shard is still down.
  const Instant placed = world.Now();
  std::string error = "CLUSTERDOWN";
  while (error == "CLUSTERDOWN" && world.Now() - placed < 20ms)
    error = client.Run(Set(tag + "since", "salvaged"), cluster.OwnerOf(tag)).error;
  ASSERT_EQ(error, "");
  EXPECT_EQ(Read(tag + "old"), Values{"handed over"});
  EXPECT_EQ(Read(tag + "new"), Values{std::nullopt});
  for (const std::string& backup : Names(cluster.PlacementOf(tag).backups)) {
    Client reader(cluster, check::Source::kBackup);
    EXPECT_EQ(reader.Insist(Prefix(tag), 1s, backup).found, (Values{"handed over", "salvaged"})) << backup;
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Put(tag + "new", "again");
  HandOver();
  EXPECT_EQ(client.Insist(Prefix(tag)).found, (Values{"again", "handed over", "salvaged"}));
  EXPECT_EQ(Read(spared), Values{"still serving"});
}

// Holders save a manifest a moment late, and by then a merge's inputs are gone.
TEST_F(Salvage, StartsFromTheLogsManifestIfTheHoldersRememberAnOlderOne) {
  const Placement placement = cluster.PlacementOf(tag);
  sim::Host& merger = cluster.host(cluster.MergerOf(tag));
  merger.StallPool(Pool::kMerge, true);
  std::string value;
  const auto merged = [&] { return world.counter("deep.merges_started") > 0; };
  for (int i = 0; !merged(); ++i) {
    ASSERT_LT(i, 100);
    Put(tag, value = Noise(100));
    world.RunUntil(merged, 3s);
  }
  world.RunFor(3s);
  merger.StallPool(Pool::kMerge, false);
  world.RunFor(800ms);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  for (const std::string& name : Names({placement.members[0], placement.members[1]})) Wipe(name);
  for (const std::string& name : cluster.Nodes()) Start(name);
  world.RunFor(10s);
  ASSERT_THAT(cluster.Salvage({.accept_loss = true}).value(), HasSubstr("shard 0 "));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(world.counter("deep.runs_lost"), 0);
  EXPECT_EQ(Read(tag), Values{value});
}

TEST_F(Salvage, TheOneMemberThatIsLeftGivesAllItHas) {
  std::vector<Process> members = cluster.PlacementOf(tag).members;
  Put(tag, "only in the log");
  world.RunFor(10ms);
  members.pop_back();
  Lose(members);
  ASSERT_NE(Stuck(), "");
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  EXPECT_EQ(Read(tag), Values{"only in the log"});
}

TEST_F(Salvage, AnOwnerThatStaysForgetsTheRowsThatItHadCachedOfLostFiles) {
  Put(tag + "old", "handed over");
  HandOver();
  const std::string owner = cluster.OwnerOf(tag);
  ASSERT_EQ(Read(tag + "old"), Values{"handed over"});
  Lose(cluster.PlacementOf(tag).Holders());
  ASSERT_EQ(client.Insist(Get(tag + "old"), 1s).found, Values{"handed over"});
  // A hand-off, or an empty top, would end the cached rows too.
  cluster.host(owner).StallPool(Pool::kFlush, true);
  Put(tag + "new", "written since");

  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  world.RunFor(2s);
  ASSERT_EQ(cluster.OwnerOf(tag), owner);
  EXPECT_EQ(Read(tag + "old"), Values{std::nullopt});
  EXPECT_EQ(client.Insist(Prefix(tag)).found, Values{"written since"});
}

TEST_F(Salvage, LostDeepFilesRefuseAndThenTheRestGoesOn) {
  const std::vector<Process> holders = cluster.PlacementOf(tag).Holders();
  const std::string spared = TagSparedBy(holders);
  Put(spared, "spared");
  Put(tag + "old", "handed over");
  HandOver();
  Lose(holders);
  Put(tag + "new", "written since");

  EXPECT_EQ(client.Insist(Get(tag + "old"), 1s).error, "CLUSTERDOWN");
  EXPECT_THAT(Stuck(), HasSubstr("deep files"));
  EXPECT_EQ(Read(spared), Values{"spared"});

  EXPECT_THAT(cluster.Salvage({.accept_loss = true}).value(),
              AllOf(HasSubstr("may be missing"), HasSubstr("shard 0 (slots 0-2047)"), HasSubstr("deep files")));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read(tag + "old"), Values{std::nullopt});
  EXPECT_EQ(Read(tag + "new"), Values{"written since"});
  EXPECT_EQ(Read(spared), Values{"spared"});
}

}  // namespace
}  // namespace tercet::whole::salvage_test
