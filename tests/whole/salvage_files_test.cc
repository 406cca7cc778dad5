// A salvage gives up no more of the deep levels than is gone.

#include "whole/harness/disks.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::salvage_files_test {
namespace {

class SalvageOfFiles : public SalvageScript {
 protected:
  SalvageOfFiles() : SalvageScript({.shards = 1, .merges = 1, .backups = 1}) {}

  // Stops the holders, changes each of their deep files that has `text`, and starts them again.
  void Spoil(const std::string& text, const std::function<void(sim::DiskImage&, const std::string&)>& change) {
    CutPowerOf(holders);
    for (const std::string& name : holders) {
      sim::DiskImage image = cluster.host(name).drive().Save();
      for (const auto& [path, content] : cluster.host(name).drive().Save().files) {
        if (path.starts_with("deep/") && content.find(text) != std::string::npos) change(image, path);
      }
      cluster.host(name).drive().Restore(image);
    }
    StartAll(holders);
  }
  void LoseFilesWith(const std::string& text) {
    Spoil(text, [](sim::DiskImage& image, const std::string& path) { image.files.erase(path); });
  }
  // Hands `key` over until the merge node has begun a merge, which is left stalled.
  void WriteUntilAMerge(const std::string& key) {
    cluster.host("merge-1").StallPool(Pool::kMerge, true);
    const auto merging = [&] { return world.counter("deep.merges_started") > 0; };
    for (int i = 0; !merging(); ++i) {
      ASSERT_LT(i, 100);
      Put(key, value = Noise(100));
      world.RunUntil(merging, 3s);
    }
    world.RunFor(3s);
  }
  void LoseEveryDiskBut(const std::string& survivor) {
    CutPowerOf(cluster.Nodes());
    for (const std::string& name : cluster.Nodes()) {
      if (name != survivor) Wipe(name);
    }
    StartAll(cluster.Nodes());
    world.RunFor(10s);
  }

  const std::vector<std::string> holders{"merge-1", "backup-1"};
  std::string value;
};

TEST_F(SalvageOfFiles, AHandOffThatOnlyTheLostLogsNamedIsKept) {
  ASSERT_EQ(client.Insist(MSet({"{k}changed", "{k}deleted"}, {"old", "old"})).error, "");
  HandOver();
  const std::vector<std::string> keys{"{k}added", "{k}changed", "{k}deleted"};
  const Values expected{Noise(5000), "new", std::nullopt};
  const uint64_t handed_over = world.counter("deep.handed_over_bytes");
  ASSERT_EQ(client.Insist(Multi(keys, expected)).error, "");
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.handed_over_bytes") > handed_over; }, 60s));
  LoseEveryDiskBut("merge-1");
  SalvageOnceStuck();
  EXPECT_EQ(client.Insist(MGet(keys)).found, expected);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Wipe("merge-1");
  EXPECT_EQ(client.Insist(MGet(keys)).found, expected);
}

TEST_F(SalvageOfFiles, APlainOneSetsNoFileAsideThatEndsWithinTheLogThatItKept) {
  Put("k", "old");
  HandOver();
  const std::string owner = cluster.OwnerOf("k");
  const auto deep_files = [this] { return cluster.host("merge-1").drive().List("deep").value().size(); };
  const size_t before = deep_files();
  Cut("merge-1", "backup-1");  // So the next hand-off reaches one holder, and is not installed.
  Put("k", value = Noise(300 * kKiB));
  ASSERT_TRUE(world.RunUntil([&] { return deep_files() > before; }, 5s));
  world.RunFor(50ms);
  CutPowerOf(cluster.Nodes());
  world.HealAll();
  for (const std::string& name : cluster.Nodes()) {
    if (name != owner) Start(name);
  }
  world.RunFor(10s);
  SalvageOnceStuck({});
  Start(owner);
  cluster.Add(Role::kMerge);
  world.RunFor(1min);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(Succeeded(cluster.Remove("merge-1")));
  EXPECT_EQ(Read("k"), Values{value});
}

TEST_F(SalvageOfFiles, AHolderThatStartsSecuresTheNameOfAFileThatNoSavedManifestCounts) {
  sim::Host& host = cluster.host("merge-1");
  for (int copy = 1000; copy < 1010; ++copy) {
    host.Kill();
    const std::string path =
        "deep/0000-0000000000000001-" + std::to_string(copy) + "." + std::to_string(copy) + ".data";
    ASSERT_TRUE(host.drive().Open(path, OpenMode::kWrite));
    host.drive().faults() = {.sync_fails_one_in = 1, .no_journal = true};
    ASSERT_FALSE(host.drive().SyncFolder("deep"));
    host.drive().faults().sync_fails_one_in = 0;
    Start("merge-1");
    host.CutPower();
    ASSERT_THAT(host.drive().Files(), testing::Contains(path));
  }
}

TEST_F(SalvageOfFiles, ALostLargeValueBringsNoOldValueBack) {
  cluster.host("merge-1").StallPool(Pool::kMerge, true);
  ASSERT_EQ(client.Insist(MSet({"{k}gone", "{k}large", "{k}set"}, {"old", "old", "old"})).error, "");
  HandOver();
  const std::string large = Noise(5000);
  ASSERT_EQ(client.Insist(Multi({"{k}gone", "{k}large", "{k}set"}, {std::nullopt, large, "new"})).error, "");
  HandOver();
  LoseFilesWith(large);
  cluster.host("merge-1").StallPool(Pool::kMerge, true);
  SalvageOnceStuck();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const auto expect_the_rest = [&] {
    EXPECT_EQ(client.Insist(MGet({"{k}gone", "{k}large", "{k}set"})).found,
              (Values{std::nullopt, std::nullopt, "new"}));
    EXPECT_EQ(client.Insist(Prefix("{k}")).found, Values{"new"});
  };
  expect_the_rest();

  const uint64_t merges = world.counter("deep.install_accepted");
  cluster.host("merge-1").StallPool(Pool::kMerge, false);
  world.RunFor(20s);
  ASSERT_GT(world.counter("deep.install_accepted"), merges);
  Start(cluster.OwnerOf("{k}"));
  expect_the_rest();
}

TEST_F(SalvageOfFiles, NoManifestListsALostFileForLong) {
  ASSERT_EQ(client.Insist(MSet({"{k}small", "{k}large"}, {"kept", value = Noise(5000)})).error, "");
  HandOver();
  LoseFilesWith(value);
  SalvageOnceStuck();
  world.RunFor(5s);
  const Manifest manifest = NewestManifest(cluster, 0);
  ASSERT_EQ(manifest.runs.size(), 1);
  EXPECT_THAT(manifest.runs[0].values, testing::IsEmpty());
  EXPECT_EQ(client.Insist(MGet({"{k}small", "{k}large"})).found, (Values{"kept", std::nullopt}));
}

TEST_F(SalvageOfFiles, ATableThatIsCutShortEverywhereIsGivenUp) {
  Put("k", value = Noise(100));
  HandOver();
  Spoil(value, [](sim::DiskImage& image, const std::string& path) { image.files.at(path).pop_back(); });
  SalvageOnceStuck();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{std::nullopt});
}

// The parameter slows the write nodes, in ms, so that the salvage meets the epoch that its mark sets off at any stage.
class SalvageOfFilesUnderLeases : public SalvageOfFiles, public testing::WithParamInterface<int> {};

TEST_P(SalvageOfFilesUnderLeases, GoesThroughThoughItsMarkStartsAnEpochThatHasNotMissedThemYet) {
  Put("small", "kept");
  Put("large", value = Noise(5000));
  HandOver();
  LoseFilesWith(value);
  world.RunFor(20s);
  ASSERT_THAT(Stuck(), testing::HasSubstr("deep files"));
  for (const std::string& name : cluster.Nodes(Role::kWrite))
    world.SlowHost(cluster.host(name), {.delay = GetParam() * 1ms});

  std::optional<Result<AdminClient::Salvaged>> outcome;
  cluster.admin().Salvage(
      {.accept_loss = true}, [&](Result<AdminClient::Salvaged> result) { outcome = std::move(result); },
      [](const std::string&) {});
  ASSERT_TRUE(world.RunUntil([&] { return outcome.has_value(); }, 5s));
  EXPECT_THAT(outcome->value().report, testing::HasSubstr("shard 0 "));
  world.RunFor(10s);
  ASSERT_EQ(Stuck(), "");
  EXPECT_EQ(Read("small"), Values{"kept"});
}

INSTANTIATE_TEST_SUITE_P(Delays, SalvageOfFilesUnderLeases, testing::Values(0, 30, 60, 120));

TEST_F(SalvageOfFiles, AHolderThatStopsJustAfterAMergeStillHasEveryKey) {
  WriteUntilAMerge("k");
  const uint64_t installs = world.counter("deep.install_accepted");
  cluster.host("merge-1").StallPool(Pool::kMerge, false);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.install_accepted") > installs; }, 1s));
  world.RunFor(800ms);
  LoseEveryDiskBut("merge-1");
  SalvageOnceStuck();
  EXPECT_EQ(Read("k"), Values{value});
}

TEST_F(SalvageOfFiles, AMergesInputsStandInForItsLostOutput) {
  const std::string behind = cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  WriteUntilAMerge("k");
  for (const std::string& holder : holders) Cut(behind, holder);
  const uint64_t installs = world.counter("deep.install_accepted");
  cluster.host("merge-1").StallPool(Pool::kMerge, false);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.install_accepted") > installs; }, 1s));
  world.RunFor(100ms);
  CutPowerOf({"control-1", "merge-1", "backup-1", "write-1", "write-2"});
  world.RunFor(3s);
  world.HealAll();
  Start("control-1");
  LoseEveryDiskBut(behind);
  SalvageOnceStuck();
  EXPECT_EQ(Read("k"), Values{value});
}

class SalvageAfterPlainOnes : public SalvageOfFiles, public testing::WithParamInterface<int> {};

TEST_P(SalvageAfterPlainOnes, TakesAMergesInputsFromAHolderThatMissedThem) {
  const std::vector<std::string> others = cluster.Nodes();
  const std::string away = cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.host("merge-1").StallPool(Pool::kMerge, true);
  const std::string first = Noise(100);
  Put("first", first);
  WriteUntilNoLogHas(first);
  WriteUntilAMerge("k");
  HandOver();
  cluster.host(away).CutPower();
  cluster.host("merge-1").StallPool(Pool::kMerge, false);
  world.RunFor(30s);
  for (int plain = 0; plain < GetParam(); ++plain) {
    const std::string owner = cluster.OwnerOf("k");
    CutPowerOf(others);
    for (const std::string& name : others) {
      if (name != owner) Start(name);
    }
    world.RunFor(10s);
    SalvageOnceStuck({});
    ASSERT_EQ(Read("first"), Values{first});
    Start(owner);
    world.RunFor(20s);
  }
  LoseFilesWith(first);
  Start(away);
  world.RunFor(20s);
  SalvageOnceStuck();
  EXPECT_EQ(Read("first"), Values{first});
}

INSTANTIATE_TEST_SUITE_P(Counts, SalvageAfterPlainOnes, testing::Values(1, 2, 3));

TEST_F(SalvageOfFiles, ItWaitsForAHolderThatIsOnlySlow) {
  Put("k", "v");
  HandOver();
  cluster.shape().settings.suspect_after = 5s;
  Start("control-1");
  LoseEveryDiskBut("merge-1");
  SalvageOnceStuck();
  world.RunFor(1500ms);
  cluster.host("merge-1").Pause(true);
  world.RunFor(2500ms);
  cluster.host("merge-1").Pause(false);
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(SalvageOfFiles, ItAsksAHolderThatComesUpWhileAnotherIsSlow) {
  Put("k", "v");
  HandOver();
  cluster.shape().settings.suspect_after = 5s;
  Start("control-1");
  CutPowerOf(cluster.Nodes());
  for (const std::string& name : cluster.Nodes()) {
    if (name == "merge-1") continue;
    Wipe(name);
    Start(name);
  }
  const std::string slow = cluster.Add(Role::kMerge);
  Start(slow);
  world.RunFor(20s);
  SalvageOnceStuck();
  world.RunFor(1500ms);
  cluster.host(slow).Pause(true);
  world.RunFor(1s);
  Start("merge-1");
  world.RunFor(1500ms);
  cluster.host(slow).Pause(false);
  EXPECT_EQ(Read("k"), Values{"v"});
}

// The shard is stuck on files, and a merge node that has no part in it is up.
class SalvageBesideABrokenLink : public SalvageScript {
 protected:
  SalvageBesideABrokenLink() : SalvageScript({.shards = 1, .writes = 3, .merges = 2, .backups = 1}) {}

  Placement Active() { return cluster.node("write-1")->map().shards[0].active.value(); }
  void LoseTheHoldersDisks() {
    Put("k", "v");
    HandOver();
    const std::vector<std::string> holders = Names(Active().Holders());
    for (const std::string& name : holders) Wipe(name);
    StartAll(holders);
    world.RunFor(20s);
    owner = cluster.NameOf(Active().owner());
    stranger = Contains(Names(Active().Holders()), std::string("merge-1")) ? "merge-2" : "merge-1";
  }
  void ExpectToServe() {
    world.RunFor(15s);
    ASSERT_EQ(Stuck(), "");
    Put("k", "new");
    EXPECT_EQ(Read("k"), Values{"new"});
  }

  std::string owner, stranger;
};

TEST_F(SalvageBesideABrokenLink, AsksAHolderThroughAnother) {
  LoseTheHoldersDisks();
  for (const char* name : {"write-1", "write-2", "write-3"}) Cut(name, stranger);
  SalvageOnceStuck();
  ExpectToServe();
}

TEST_F(SalvageBesideABrokenLink, AsksAHolderThatNoNodeReachesThroughTheLeader) {
  LoseTheHoldersDisks();
  for (const std::string& name : cluster.Nodes()) {
    if (name != stranger) Cut(name, stranger);
  }
  SalvageOnceStuck();
  world.RunFor(30s);  // Each attempt draws its relay.
  ExpectToServe();
}

TEST_F(SalvageBesideABrokenLink, SealsAMemberThatNoWriteNodeReaches) {
  LoseTheHoldersDisks();
  ASSERT_THAT(Names(Active().members), testing::Contains("backup-1"));
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    Wipe(name);
    Cut(name, "backup-1");
  }
  StartAll(cluster.Nodes(Role::kWrite));
  world.RunFor(10s);
  SalvageOnceStuck();
  world.RunFor(30s);
  ExpectToServe();
}

TEST_F(SalvageBesideABrokenLink, NamesAHolderThatNobodyReachesAndWaitsForIt) {
  world.ForceChaos("control.relay_refused", true);  // As by a leader of release 0.4.0.
  LoseTheHoldersDisks();
  for (const std::string& name : cluster.Nodes()) {
    if (name != stranger) Cut(name, stranger);
  }
  SalvageOnceStuck();
  world.RunFor(15s);
  EXPECT_THAT(Stuck(), testing::HasSubstr(stranger + " to answer " + owner));
  cluster.host(stranger).CutPower();
  world.RunFor(10s);
  SalvageOnceStuck();
  ExpectToServe();
}

TEST_F(SalvageBesideABrokenLink, GoesToAnOwnerThatReachesEveryMember) {
  LoseTheHoldersDisks();
  Cut(owner, cluster.NameOf(Active().members[1]));
  SalvageOnceStuck();
  ExpectToServe();
}

TEST_F(SalvageBesideABrokenLink, KeepsWhatOnlyTheHolderBehindItHas) {
  Put("k", "v");
  HandOver();
  const std::string merger = cluster.NameOf(Active().mergers.front());
  CutPowerOf(cluster.Nodes());
  for (const std::string& name : cluster.Nodes()) {
    if (name != merger) Wipe(name);
    if (name.starts_with("write")) Cut(name, merger);
  }
  StartAll(cluster.Nodes());
  world.RunFor(10s);
  SalvageOnceStuck();
  world.RunFor(15s);
  EXPECT_GT(world.counter("deep.recall_relayed"), 0);
  EXPECT_EQ(Read("k"), Values{"v"});
}

class SalvageOfManyShards : public SalvageScript {
 protected:
  static constexpr uint32_t kShards = 256;
  SalvageOfManyShards() : SalvageScript({.shards = kShards, .merges = 1, .backups = 1}) {}
};

TEST_F(SalvageOfManyShards, ItKeepsWhatASlowDiskTookOverSecondsBefore) {
  cluster.host("merge-1").drive().faults().delay = 10ms;
  for (ShardId shard = 0; shard < kShards; ++shard) Put(cluster.TagIn(shard), "v");
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.install_accepted") >= kShards; }, 60s));
  world.RunFor(1500ms);
  CutPowerOf(cluster.Nodes());
  for (const char* name : {"write-1", "write-2", "backup-1"}) Wipe(name);
  StartAll(cluster.Nodes());
  world.RunFor(10s);
  SalvageOnceStuck();
  for (ShardId shard = 0; shard < kShards; ++shard) ASSERT_EQ(Read(cluster.TagIn(shard)), Values{"v"}) << shard;
}

}  // namespace
}  // namespace tercet::whole::salvage_files_test
