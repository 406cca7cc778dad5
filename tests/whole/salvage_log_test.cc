// Records that may be the last copy of their writes are kept, and a salvage uses them.

#include "runtime/set_aside.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::salvage_log_test {
namespace {

Shape OneShard(uint32_t backups, Duration hand_off_after) {
  Shape shape{.shards = 1, .merges = 1, .backups = backups};
  shape.settings.hand_off_after = hand_off_after;
  return shape;
}

// A shard may first lack a member's word, and then files.
Result<> SalvageUntilHealthy(Cluster& cluster) {
  for (int tries = 0;; ++tries) {
    cluster.world().RunFor(20s);
    if (Result<> healthy = cluster.AwaitHealthy(10s); healthy || tries == 3) return healthy;
    if (const auto salvaged = cluster.Salvage({.accept_loss = true}); !salvaged) return Fail(salvaged.error());
  }
}

// The holders go back to images from before a hand-off, after which the write nodes have trimmed their logs. So only
// the log of one backup has the writes.
class HoldersOnImages : public SalvageScript, public testing::WithParamInterface<uint32_t> {
 protected:
  HoldersOnImages() : SalvageScript(OneShard(GetParam(), 5s)) {}

  void SetUp() override {
    SalvageScript::SetUp();
    holders.emplace_back("merge-1");
    ASSERT_EQ(client.Insist(MSet({"{k}changed", "{k}deleted"}, {"old", "old"})).error, "");
    HandOver();
    ASSERT_EQ(client.Insist(Multi(keys, expected)).error, "");
    world.RunFor(100ms);
    voter = cluster.NameOf(cluster.PlacementOf("k").members.back());
    std::map<std::string, sim::DiskImage> images;
    for (const std::string& name : holders) images[name] = cluster.host(name).drive().Save();
    HandOver();
    CutPowerOf(holders);
    for (const auto& [name, image] : images) cluster.host(name).drive().Restore(image);
  }
  void ExpectASalvageToKeepEveryWrite() {
    ASSERT_TRUE(Succeeded(SalvageUntilHealthy(cluster)));
    EXPECT_GT(world.counter("log.salvaged"), 0U);
    EXPECT_EQ(client.Insist(MGet(keys)).found, expected);
    Wipe(voter);
    Start(voter);
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    CutPowerOf(cluster.Nodes());
    StartAll(cluster.Nodes());
    EXPECT_EQ(client.Insist(MGet(keys)).found, expected);
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }

  const std::vector<std::string> keys{"{k}added", "{k}changed", "{k}deleted"};
  Values expected{Noise(5000), "new", std::nullopt};
  std::vector<std::string> holders = cluster.Nodes(Role::kBackup);
  std::string voter;
};

TEST_P(HoldersOnImages, LoseNothingInACopyOfTheCluster) {
  CutPowerOf(cluster.Nodes());
  cluster.etcd().Wipe();
  Start("control-1");
  StartAll(cluster.Nodes());
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingBesideWriteNodesThatKeptRunning) {
  StartAll(holders);
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingThoughTheBackupWithTheLogIsLateAndRestarts) {
  std::erase(holders, voter);
  StartAll(holders);
  for (int starts = 0; starts < 2; ++starts) {
    world.RunFor(20s);
    Start(voter);
  }
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingThoughLaterWritesAreHandedOverFirst) {
  StartAll(holders);
  Put("{k}changed", "newest");
  expected[1] = "newest";
  HandOver();
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingThoughWritesFollowAPlainSalvage) {
  CutPowerOf(cluster.Nodes());
  StartAll(cluster.Nodes());
  world.RunFor(10s);
  SalvageOnceStuck({});
  Put("{k}changed", "newest");
  expected[1] = "newest";
  HandOver();
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingThoughLaterWritesWantTheRoomOfTheirRecords) {
  cluster.shape().settings.debt_limit_bytes = 256 * kKiB;
  Start(voter);
  world.RunFor(5s);
  for (int i = 0; i < 20; ++i) Put("{k}later", Noise(20'000));
  std::erase(holders, voter);
  StartAll(holders);
  HandOver();
  ExpectASalvageToKeepEveryWrite();
}

TEST_P(HoldersOnImages, LoseNothingThoughTheRecordsWereTrimmedAndLieOnlyInSetAside) {
  const std::string owner = cluster.OwnerOf("k");
  CutPowerOf(cluster.Nodes());
  sim::DiskImage image = cluster.host(owner).drive().Save();
  image.folders.insert(kSetAsideFolder);
  for (const auto& [path, content] : cluster.host(voter).drive().Save().files) {
    if (path.starts_with("log/")) image.files[SetAsidePath(path)] = content;
  }
  cluster.host(owner).drive().Restore(image);
  Wipe(voter);
  StartAll(cluster.Nodes());
  ExpectASalvageToKeepEveryWrite();
}

INSTANTIATE_TEST_SUITE_P(Backups, HoldersOnImages, testing::Values(1, 2));

// Each node is imaged at a moment of its own, while writes, hand-offs and merges go on.
class StaggeredImages : public testing::TestWithParam<uint64_t> {};

TEST_P(StaggeredImages, HaveEveryWriteFromBeforeTheFirst) {
  Cluster cluster(GetParam());
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Client client(cluster);
  std::map<std::string, std::string> written;
  uint64_t number = 1'000'000;
  const auto write_for = [&](Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(20ms)) {
      const std::string key = std::to_string(world.random().Between(0, 200));
      written[key] = std::to_string(++number) + std::string(world.random().OneOf<size_t>({0, 2000}), 'v');
      ASSERT_EQ(client.Insist(Set(key, written[key])).error, "");
    }
  };
  write_for(10s);
  const std::map<std::string, std::string> promised = written;
  std::map<std::string, sim::DiskImage> images;
  const auto longest_gap = world.random().OneOf<Duration>({1ms, 300ms, 2s});
  // It is worst when the write nodes come last, and have trimmed their logs.
  for (std::vector<std::string> rest = cluster.Nodes(); !rest.empty();) {
    const std::string name = world.random().Pick(rest);
    const bool writes = name.starts_with("write");
    if (writes && rest.size() > cluster.shape().writes && !world.random().OneIn(10)) continue;
    write_for(writes ? 2s : world.random().Between(0s, longest_gap));
    images[name] = cluster.host(name).drive().Save();
    std::erase(rest, name);
  }
  for (const auto& [name, image] : images) {
    cluster.host(name).CutPower();
    cluster.host(name).drive().Restore(image);
  }
  cluster.etcd().Wipe();
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  for (const std::string& name : cluster.Nodes()) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  ASSERT_TRUE(Succeeded(SalvageUntilHealthy(cluster)));
  for (const auto& [key, value] : promised) {
    ASSERT_GE(client.Insist(Get(key)).found.at(0).value_or("").substr(0, 7), value.substr(0, 7)) << key;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StaggeredImages, testing::Range<uint64_t>(0, 24));

class SalvageBesideAHungDisk : public SalvageScript {};

TEST_F(SalvageBesideAHungDisk, APlainOneNamesThatMemberAndGoesOnOnceItIsStopped) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  cluster.host(members[2]).StallPool(Pool::kLog, true);
  Start(members[1]);
  world.RunFor(15s);
  ASSERT_THAT(Stuck(), testing::HasSubstr(members[2]));
  ASSERT_THAT(cluster.Salvage().value(), testing::HasSubstr("go on"));
  world.RunFor(15s);
  ASSERT_THAT(Stuck(), testing::HasSubstr(members[2] + " to answer"));
  cluster.host(members[2]).CutPower();
  world.RunFor(15s);
  EXPECT_EQ(Stuck(), "");
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(SalvageBesideAHungDisk, TheCommandSucceedsOnlyIfTheShardsGoOn) {
  const auto salvage = [this] {
    const auto order = [this](auto done) { cluster.admin().SalvageAndCheck({}, done, [](const std::string&) {}); };
    return cluster.Await<AdminClient::Salvaged>(order).value();
  };
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  cluster.host(members[2]).StallPool(Pool::kLog, true);
  Start(members[1]);
  world.RunFor(30s);
  const AdminClient::Salvaged held_up = salvage();
  EXPECT_FALSE(held_up.all_freed);
  EXPECT_THAT(held_up.report, testing::HasSubstr(members[2] + " can't work: its disk"));
  EXPECT_THAT(held_up.report, testing::HasSubstr("stop the node"));

  Start("control-1");  // That ends the order.
  cluster.host(members[2]).CutPower();
  world.RunFor(30s);
  ASSERT_NE(Stuck(), "");
  EXPECT_TRUE(salvage().all_freed);
  EXPECT_EQ(client.Insist(Get("k"), 500ms).found, Values{"v"});
}

// The shard is stuck on its log first, and its new owner serves for a moment before it misses the files.
class SalvageAfterAPowerCut : public SalvageScript {
 protected:
  SalvageAfterAPowerCut() : SalvageScript({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}

  AdminClient::Salvaged SalvageWithout(const std::vector<std::string>& disks) {
    Put("k", "v");
    HandOver();
    CutPowerOf(cluster.Nodes());
    for (const std::string& name : disks) Wipe(name);
    StartAll(cluster.Nodes());
    world.RunFor(15s);
    EXPECT_THAT(Stuck(), testing::HasSubstr("loses nothing"));
    const auto order = [this](auto done) { cluster.admin().SalvageAndCheck({}, done, [](const std::string&) {}); };
    return cluster.Await<AdminClient::Salvaged>(order).value();
  }
};

TEST_F(SalvageAfterAPowerCut, TheCommandFailsIfNoHolderHasTheFiles) {
  const AdminClient::Salvaged outcome = SalvageWithout({"merge-1", "backup-1"});
  EXPECT_FALSE(outcome.all_freed);
  EXPECT_THAT(outcome.report, testing::HasSubstr("deep files"));
}

TEST_F(SalvageAfterAPowerCut, TheCommandSucceedsIfOneHasThem) {
  EXPECT_TRUE(SalvageWithout({"backup-1"}).all_freed);
  EXPECT_EQ(client.Insist(Get("k"), 500ms).found, Values{"v"});
}

class FormerMember : public SalvageScript {
 protected:
  FormerMember() : SalvageScript(OneShard(1, 1h)) {}
};

TEST_F(FormerMember, GivesASalvageItsLogAcrossABrokenLink) {
  Put("k", "v");
  world.RunFor(2s);
  CutPowerOf({"merge-1", "write-2"});
  world.RunFor(6s);
  for (const char* name : {"write-1", "backup-1"}) Wipe(name);
  Cut("write-1", "write-2");
  StartAll(cluster.Nodes());
  world.RunFor(12s);
  SalvageOnceStuck();
  world.RunFor(15s);
  world.HealAll();
  EXPECT_EQ(Read("k"), Values{"v"});
}

// Others take the hand-offs meanwhile, and can't get the older files.
class HoldersAway : public SalvageScript {
 protected:
  HoldersAway() : SalvageScript(OneShard(1, 1s)) {}
};

TEST_F(HoldersAway, FillNoDiskWithLogAndLeaveNothingBehind) {
  Put("{k}old", "old");
  HandOver();
  const std::vector<std::string> away{"merge-1", "backup-1"};
  const std::vector<std::string> writers = cluster.Nodes(Role::kWrite);
  constexpr uint64_t kRoom = 40 * kMiB;
  const auto free_bytes = [this](const std::string& name) { return cluster.host(name).drive().Space()->free_bytes; };
  for (const std::string& name : writers) {
    sim::Drive& drive = cluster.host(name).drive();
    drive.faults().capacity_bytes = drive.used_bytes() + kRoom;
  }
  CutPowerOf(away);
  for (const Role role : {Role::kMerge, Role::kBackup}) cluster.Add(role);
  world.RunFor(70s);
  for (int i = 0; i < 600; ++i, world.RunFor(30ms)) client.Call(cluster.OwnerOf("k"), {"SET", "k", Noise(100'000)});
  EXPECT_THAT(Client(cluster).Call(cluster.OwnerOf("k"), {"SET", "k", "v"}).ToString(),
              testing::HasSubstr("until a holder has all its files"));
  for (const std::string& name : writers) EXPECT_GT(free_bytes(name), kRoom / 4) << name;

  StartAll(away);
  world.RunFor(30s);
  Put("k", "late");
  EXPECT_EQ(Read("{k}old"), Values{"old"});
  for (const std::string& name : cluster.Nodes()) EXPECT_FALSE(HasSetAside(name, "")) << name;
}

class LogsSetAside : public SalvageScript {
 protected:
  LogsSetAside() : SalvageScript(OneShard(1, 1h)) {}

  void SpoilAWideStretchOfTheBackupsLog() {
    world.RunFor(1s);
    cluster.host("backup-1").Kill();
    sim::Drive& drive = cluster.host("backup-1").drive();
    drive.faults().unreadable = "log/" + drive.List("log")->front();
    drive.faults().unreadable_from = 64 * kKiB;
  }
};

TEST_F(LogsSetAside, IncludeOneWithAWideStretchThatHasBeenUnreadableForTenMinutes) {
  const std::string value = Noise(160 * kKiB);
  Put("k", value);
  SpoilAWideStretchOfTheBackupsLog();
  for (int minutes = 0; minutes < 10; minutes += 3, world.RunFor(3min)) ASSERT_FALSE(cluster.Start("backup-1"));
  Start("backup-1");
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(HasSetAside("backup-1", ""));
  EXPECT_EQ(Read("k"), Values{value});
}

TEST_F(LogsSetAside, IncludeNoneWhoseOutageOnlySeemsLongByTheWallClock) {
  Put("k", Noise(160 * kKiB));
  SpoilAWideStretchOfTheBackupsLog();
  ASSERT_FALSE(cluster.Start("backup-1"));
  cluster.host("backup-1").SetWallClockError(1h);
  EXPECT_FALSE(cluster.Start("backup-1"));
}

TEST_F(LogsSetAside, AreNotCopiedAgainByLaterSalvages) {
  Put("k", "given up" + Noise(100 * kKiB));
  const auto salvage_without_files = [this] {
    Put("other", Noise(300 * kKiB));
    world.RunFor(10s);
    for (const char* name : {"merge-1", "backup-1"}) Wipe(name);
    StartAll({"merge-1", "backup-1"});
    world.RunFor(20s);
    SalvageOnceStuck();
    world.RunFor(20s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  };
  const auto copies = [this] {
    return std::ranges::count_if(cluster.host("write-1").drive().Save().files,
                                 [](const auto& file) { return file.second.find("given up") != std::string::npos; });
  };
  world.RunFor(1s);
  CutPowerOf({"write-1"});
  for (const char* name : {"write-2", "backup-1"}) Wipe(name);
  StartAll({"write-2", "backup-1"});
  world.RunFor(10s);
  SalvageOnceStuck({.accept_loss = true, .switched_off = true});
  world.RunFor(10s);
  Start("write-1");
  world.RunFor(1min);
  ASSERT_TRUE(HasSetAside("write-1", "given up"));
  const auto before = copies();
  for (int salvages = 0; salvages < 2; ++salvages) salvage_without_files();
  EXPECT_EQ(copies(), before);
}

TEST_F(LogsSetAside, AreReadAgainByASalvageOnceTheirErrorsHavePassed) {
  Put("k", "old");
  world.RunFor(1s);
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  Put("k", "the last value");
  world.RunFor(2s);
  CutPowerOf(members);
  for (const std::string& name : members) {
    sim::Drive& drive = cluster.host(name).drive();
    const std::string path = "log/" + drive.List("log")->back();
    drive.faults().unreadable = path;
    drive.faults().unreadable_from = drive.Save().files.at(path).find("the last value");
    Start(name);
    drive.faults() = {};
  }
  world.RunFor(10s);
  ASSERT_TRUE(HasSetAside(members[0], "the last value"));
  SalvageOnceStuck();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"the last value"});
}

}  // namespace
}  // namespace tercet::whole::salvage_log_test
