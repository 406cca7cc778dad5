// `tercet purge`, judged by searching every file of every node for what was erased.

#include <fmt/format.h>

#include <sstream>

#include "control/admin/purger.h"
#include "runtime/set_aside.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/disks.h"
#include "whole/harness/gateway_script.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::purge_test {
namespace {

using testing::HasSubstr;

// Data that is written and then erased, among so much that stays that no ordinary merge is worth its while.
class Secrets {
 public:
  explicit Secrets(Cluster& cluster) : cluster_(cluster), client_(cluster) {}

  // Bytes that do not compress, and that must be gone in the end.
  std::string New(size_t bytes) {
    std::string secret = Noise(bytes);
    // A sector's stamp may lie within one of them.
    for (const size_t at : {size_t{0}, bytes - kMarkerBytes}) markers_.push_back(secret.substr(at, kMarkerBytes));
    return secret;
  }

  void Plant() {
    for (ShardId shard = 0; shard < cluster_.shape().shards; ++shard) {
      const std::string stem = fmt::format("private{}{}:", cluster_.TagIn(shard), cluster_.NextNumber());
      for (const size_t bytes : {40, 600}) {
        const std::string key = stem + std::to_string(bytes);
        const std::string secret_key = key + New(40);
        kept_[key + "kept"] = Noise(60 * bytes);
        Do(MSet({key + "kept", key + "deleted", key + "changed", secret_key},
                {kept_[key + "kept"], New(bytes), New(bytes), Noise(8)}));
        Do(SetIfNewer(key + "versioned", New(bytes), 1));
        Do(Expiring(Set(key + "expired" + New(40), New(bytes)), kLife));
        kept_[key + "changed"] = Noise(bytes);
        erasures_.insert(erasures_.end(), {Del({key + "deleted", secret_key}), DelIfNewer(key + "versioned", 2),
                                           Set(key + "changed", kept_[key + "changed"])});
      }
    }
    expired_at_ = cluster_.world().Now() + kLife + 1s;
  }

  void Erase() {
    cluster_.world().RunFor(std::max<Duration>(expired_at_ - cluster_.world().Now(), 0s));
    for (const Request& erasure : std::exchange(erasures_, {})) Do(erasure);
  }

  // A line for each file that has any.
  std::string Find() { return FindIn(cluster_); }
  std::string FindIn(Cluster& cluster) {
    std::string found;
    for (const std::string& node : cluster.Nodes()) found += FindOn(cluster, node);
    return found;
  }
  std::string FindOn(Cluster& cluster, const std::string& node) {
    std::string found;
    for (const auto& [path, content] : cluster.host(node).drive().Save().files) {
      const auto here = [&bytes = content](const std::string& marker) { return bytes.find(marker) != bytes.npos; };
      if (!path.starts_with(kSetAsideFolder) && std::ranges::any_of(markers_, here))
        found += fmt::format("{}: {}\n", node, path);
    }
    return found;
  }

  void ExpectTheRestKept() {
    for (const auto& [key, value] : kept_) EXPECT_TRUE(client_.Insist(Get(key)).found == Values{value}) << key;
  }

 private:
  static constexpr size_t kMarkerBytes = 12;
  static constexpr Duration kLife = 3s;

  std::string Noise(size_t bytes) {
    std::string value(bytes, '\0');
    std::ranges::generate(value, [this] { return static_cast<char>(cluster_.world().random().Next()); });
    return value;
  }
  void Do(const Request& request) { ASSERT_EQ(client_.Insist(request).error, ""); }

  Cluster& cluster_;
  Client client_;
  std::vector<std::string> markers_;
  std::vector<Request> erasures_;
  std::map<std::string, std::string> kept_;
  Instant expired_at_;
};

// The command, on a host of its own.
class PurgeCommand {
 public:
  explicit PurgeCommand(Cluster& cluster)
      : cluster_(cluster),
        id_(cluster.NextNumber()),
        admin_(cluster.world().AddHost(fmt::format("purger-{}", id_)).Boot(), ControllersOf(cluster), kSecret) {
    Follow();
  }

  bool Ends(Duration limit = 60s) {
    return cluster_.world().RunUntil([this] { return ended_; }, limit);
  }
  // It may also fail, for what it can't reach.
  bool Returns(Duration limit) {
    return cluster_.world().RunUntil([this] { return ended_ || failed_; }, limit);
  }
  bool Fails() { return Returns(2min) && failed_; }
  const std::string& text() const { return text_; }  // The last that it printed.

 private:
  static std::vector<Address> ControllersOf(const Cluster& cluster) {
    std::vector<Address> addresses;
    for (const std::string& name : cluster.controllers()) addresses.push_back(cluster.AddressOf(name));
    return addresses;
  }

  void Follow() {
    admin_.Follow(
        control::Purge{id_}, [this](const std::string& progress) { text_ = progress; },
        [this](const Result<std::string>& outcome) {
          ended_ = outcome.has_value();
          failed_ = !ended_ && outcome.error().message.starts_with("the purge has erased all that it can reach");
          text_ = outcome ? *outcome : outcome.error().message;
        });
  }

  Cluster& cluster_;
  const uint64_t id_;
  AdminClient admin_;
  bool ended_ = false;
  bool failed_ = false;
  std::string text_;
};

class Purge : public Script {
 protected:
  explicit Purge(const Shape& shape = {.controllers = 2}) : Script(shape) {}

  void PlantAndErase() {
    secrets.Plant();
    secrets.Erase();
    ASSERT_THAT(secrets.Find(), HasSubstr(": log/"));
  }
  void ExpectErased(PurgeCommand& purge, Duration limit = 60s) {
    ASSERT_TRUE(purge.Ends(limit)) << purge.text();
    EXPECT_EQ(secrets.Find(), "");
  }
  void ExpectErased() {
    PurgeCommand purge(cluster);
    ExpectErased(purge);
  }
  std::string Failure() {
    PurgeCommand purge(cluster);
    EXPECT_TRUE(purge.Fails()) << purge.text();
    return purge.text();
  }
  testing::AssertionResult ConfirmErased(const std::string& name) {
    const control::ConfirmErased word{name};
    return Succeeded(cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(word, done); }));
  }

  Secrets secrets{cluster};
};

TEST_F(Purge, WaitsWhileItIsNotKnownWhatHasExpired) {
  secrets.Plant();
  for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(-1h);
  secrets.Erase();
  world.RunFor(4s);
  PurgeCommand purge(cluster);
  EXPECT_FALSE(purge.Ends(30s));
  for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(0s);
  ExpectErased(purge);
}

TEST_F(Purge, WaitsForTheCopiesOfAnAbandonedMoveOfTheLog) {
  sim::Drive& drive = cluster.host("write-1").drive();
  ASSERT_TRUE(drive.Open("log.moving", OpenMode::kWrite));
  PurgeCommand purge(cluster);
  ASSERT_FALSE(purge.Ends(30s));
  EXPECT_THAT(purge.text(), HasSubstr("write-1 to erase the copies"));
  ASSERT_TRUE(drive.Remove("log.moving"));
  EXPECT_TRUE(purge.Ends());
}

TEST_F(Purge, ErasesWhatTimeAloneDoesNotAndAPowerCutBringsNothingBack) {
  PlantAndErase();
  world.RunFor(30s);
  ASSERT_THAT(secrets.Find(), HasSubstr(": deep/"));
  ExpectErased();
  for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
  EXPECT_EQ(secrets.Find(), "");
  for (const std::string& node : cluster.Nodes()) Start(node);
  secrets.ExpectTheRestKept();
}

TEST_F(Purge, KeepsTheVersionsOfDeletedKeys) {
  client.Insist(SetIfNewer("key", secrets.New(40), 5));
  client.Insist(DelIfNewer("key", 7));
  ExpectErased();
  client.Insist(SetIfNewer("key", "late", 6));
  EXPECT_EQ(Read("key"), Values{std::nullopt});
}

TEST_F(Purge, WaitsForANodeThatIsDownAndNamesIt) {
  for (const std::string node : {"backup-1", "merge-2", "write-1"}) {
    PlantAndErase();
    cluster.host(node).CutPower();
    PurgeCommand purge(cluster);
    ASSERT_FALSE(purge.Ends(90s));
    EXPECT_THAT(purge.text(), HasSubstr("Waiting for " + node + " to answer"));
    Start(node);
    ExpectErased(purge);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
}

TEST_F(Purge, ASecondCommandCoversWhatWasErasedAfterTheFirstBegan) {
  Put("late", secrets.New(600));
  PlantAndErase();
  cluster.host("backup-2").Kill();
  PurgeCommand first(cluster);
  ASSERT_FALSE(first.Ends(20s));
  ASSERT_FALSE(PurgeCommand(cluster).Ends(20s));
  client.Insist(Del({"late"}));
  PurgeCommand last(cluster);
  world.RunFor(1s);
  for (const std::string& controller : cluster.controllers()) Start(controller);
  Start("backup-2");
  ExpectErased(last);
  EXPECT_TRUE(first.Ends());
}

TEST_F(Purge, RewritesNothingWhereNothingHasChanged) {
  Put("kept", "value");
  ExpectErased();
  const uint64_t merges = world.counter("deep.merges_started");
  EXPECT_EQ(merges, 1U);
  ExpectErased();
  EXPECT_EQ(world.counter("deep.merges_started"), merges);
}

TEST_F(Purge, WaitsForFilesThatCannotBeRemoved) {
  PlantAndErase();
  cluster.host("backup-1").drive().faults().remove_fails_one_in = 1;
  PurgeCommand purge(cluster);
  ASSERT_FALSE(purge.Ends(30s));
  EXPECT_THAT(purge.text(), HasSubstr("backup-1"));
  cluster.host("backup-1").drive().faults() = {};
  ExpectErased(purge);
}

TEST_F(Purge, ErasesTheReceiptOfAGatewayThatNeverSettledIt) {
  Put("key", secrets.New(40));
  {
    GatewayHost gateway(cluster);
    Client(cluster, check::Source::kOwner, &gateway).Insist(ReturningOld(Set("key", "new")));
  }
  ExpectErased();
}

TEST_F(Purge, LeavesTheArchiveWholeAndSaysWhatStillHoldsTheData) {
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(archive.Start());
  ASSERT_TRUE(archive.AwaitPresent());
  sim::Drive& drive = cluster.host("merge-1").drive();
  ASSERT_TRUE(drive.MakeFolder(kSetAsideFolder) && drive.Open("set-aside/deep-old", OpenMode::kWrite));
  Diary diary(cluster);
  PlantAndErase();
  EXPECT_THAT(Failure(), HasSubstr("set-aside/ on merge-1 may"));
  EXPECT_EQ(secrets.Find(), "");
  ASSERT_TRUE(drive.Remove("set-aside/deep-old"));
  PurgeCommand purge(cluster);
  ExpectErased(purge);
  EXPECT_THAT(purge.text(), HasSubstr("The archive in /archive still holds it"));
  ASSERT_TRUE(archive.AwaitPresent());
  EXPECT_EQ(archive.Times().size(), 1U);
}

TEST_F(Purge, ADrainedNodeKeepsNoDataEvenAfterAPowerCutAndTheArchiveStaysWhole) {
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(archive.Start() && archive.AwaitPresent());
  Diary diary(cluster);
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    const std::string node = cluster.Nodes(role).front();
    cluster.Add(role);
    secrets.Plant();
    world.RunFor(10s);
    secrets.Plant();
    ASSERT_NE(secrets.FindOn(cluster, node), "");
    ASSERT_TRUE(Succeeded(cluster.Remove(node)));
    cluster.host(node).CutPower();
    EXPECT_EQ(secrets.FindOn(cluster, node), "");
  }
  secrets.Erase();
  PurgeCommand purge(cluster);
  ExpectErased(purge);
  EXPECT_THAT(purge.text(), HasSubstr("No node is known to have been removed with data"));
  secrets.ExpectTheRestKept();
  ASSERT_TRUE(archive.AwaitPresent());
  EXPECT_EQ(archive.Times().size(), 1U);
}

TEST_F(Purge, NamesTheRemovedNodesThatWereDownOrCouldNotEraseTheirFiles) {
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
  PlantAndErase();
  cluster.host("backup-1").Kill();
  cluster.host("write-1").drive().faults().remove_fails_one_in = 1;
  for (const char* node : {"backup-1", "merge-1", "write-1"}) ASSERT_TRUE(Succeeded(cluster.Remove(node, 5min)));
  for (const std::string& controller : cluster.controllers()) Start(controller);
  EXPECT_THAT(Failure(), HasSubstr("removed nodes: backup-1, write-1."));
  EXPECT_EQ(secrets.Find(), "");
  EXPECT_THAT(ConfirmErased("write-2").message(), HasSubstr("no node named write-2 has been removed"));
  ASSERT_TRUE(ConfirmErased("backup-1"));
  EXPECT_THAT(Failure(), HasSubstr("removed nodes: write-1."));
  const sim::FakeEtcd::Image before = cluster.etcd().Snapshot();
  ASSERT_TRUE(ConfirmErased("write-1"));
  for (const std::string& controller : cluster.controllers()) cluster.host(controller).CutPower();
  cluster.etcd().RollBack(before);
  for (const std::string& controller : cluster.controllers()) Start(controller);
  ExpectErased();
}

// write-1 has died with data in its log, and has been removed.
struct PurgeAfterARemoval : Purge {
  PurgeAfterARemoval() : Purge({.writes = 3, .controllers = 2}) {}

  void SetUp() override {
    Purge::SetUp();
    PlantAndErase();
    cluster.host("write-1").Kill();
    const control::AdminRequest removal{control::AdminRequest::Verb::kRemove, "write-1"};
    ASSERT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(removal, done); })));
  }
};

TEST_F(PurgeAfterARemoval, NamesTheNodeThoughOnlyAFollowersFolderIsLeftToTell) {
  for (const std::string& controller : cluster.controllers()) cluster.host(controller).CutPower();
  cluster.etcd().Wipe();
  Wipe("control-1");
  cluster.etcd().Isolate("control-2", true);
  for (const std::string& controller : cluster.controllers()) Start(controller);
  EXPECT_THAT(Failure(), HasSubstr("removed nodes: write-1."));
}

TEST_F(PurgeAfterARemoval, NamesTheNodeThoughItsNameIsUsedAgainAndOnlyEtcdIsLeftToTell) {
  cluster.StartTwin("write-1", {});
  world.RunFor(10s);
  for (const std::string& controller : cluster.controllers()) Wipe(controller);
  for (const std::string& controller : cluster.controllers()) Start(controller);
  EXPECT_THAT(Failure(), HasSubstr("removed nodes: write-1 (an earlier one)."));
  ASSERT_TRUE(ConfirmErased("write-1"));
  EXPECT_TRUE(PurgeCommand(cluster).Ends(2min));
}

TEST_F(PurgeAfterARemoval, ErasesTheFolderIfItJoinsAgain) {
  Start("write-1");
  world.RunFor(10s);
  PurgeCommand purge(cluster);
  ExpectErased(purge, 2min);
  EXPECT_THAT(purge.text(), HasSubstr("No node is known to have been removed"));
}

TEST_F(Purge, WaitsForANodeThatWasDownWhenEtcdWasLost) {
  cluster.Add(Role::kWrite);
  world.RunFor(2min);
  PlantAndErase();
  cluster.host("write-1").Kill();
  world.RunFor(1min);
  cluster.etcd().Wipe();
  for (const std::string& controller : cluster.controllers()) Start(controller);
  for (const std::string& node : cluster.Nodes()) {
    if (node != "write-1") Start(node);
  }
  PurgeCommand purge(cluster);
  ASSERT_FALSE(purge.Ends(2min));
  EXPECT_THAT(purge.text(), HasSubstr("Waiting for write-1 to answer"));
  Start("write-1");
  ExpectErased(purge);
}

// control-2 has never heard of the victim, which is down, and leads on an empty etcd.
class PurgeUnderAStaleLeader : public Purge {
 protected:
  void SetUp() override {
    Purge::SetUp();
    cluster.host("control-2").Kill();
    world.RunFor(30s);
    victim = cluster.Add(Role::kWrite);
    world.RunFor(2min);
    PlantAndErase();
    cluster.host(victim).Kill();
    world.RunFor(1min);
    cluster.host("control-1").Kill();
    cluster.etcd().Wipe();
    for (const std::string& node : cluster.Nodes()) {
      if (node != victim) Start(node);
    }
    Start("control-2");
    world.RunFor(1min);
    Start("control-2");
  }

  std::string victim;
};

TEST_F(PurgeUnderAStaleLeader, WaitsForTheControllerThatKnowsANodeThatIsDown) {
  PurgeCommand purge(cluster);
  ASSERT_FALSE(purge.Ends(2min));
  EXPECT_THAT(purge.text(), HasSubstr(ToString(cluster.AddressOf("control-1"))));
  Start("control-1");
  ASSERT_FALSE(purge.Ends(1min));
  EXPECT_THAT(purge.text(), HasSubstr("Waiting for " + victim + " to answer"));
  cluster.host("control-1").Kill();
  Start("control-2");
  Start(victim);
  ExpectErased(purge, 2min);
}

TEST_F(PurgeUnderAStaleLeader, GoesOnAtAnOperatorsWordThatAllNodesAreUp) {
  Start(victim);
  PurgeCommand purge(cluster);
  ASSERT_FALSE(purge.Ends(1min));
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  ExpectErased(purge);
}

// Only the other nodes' folders know of the victim, which is down.
class PurgeOfAForgottenNode : public Purge {
 protected:
  // etcd and control-2 are left as they were before `late` ran.
  void Forget(const std::function<void()>& late) {
    cluster.host("control-2").Kill();
    world.RunFor(30s);
    const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
    late();
    world.RunFor(2min);
    PlantAndErase();
    cluster.host(victim).Kill();
    world.RunFor(1min);
    cluster.host("control-1").Kill();
    cluster.etcd().RollBack(image);
    for (const std::string& node : cluster.Nodes()) {
      if (node != victim) Start(node);
    }
    Start("control-2");
    world.RunFor(1min);
  }
  void AddAndForget() {
    Forget([this] { victim = cluster.Add(Role::kWrite); });
  }

  std::string victim;
};

TEST_F(PurgeOfAForgottenNode, NamesItUntilItIsBack) {
  AddAndForget();
  EXPECT_THAT(Failure(), HasSubstr("nodes: " + victim + "."));
  EXPECT_THAT(Failure(), HasSubstr("nodes: " + victim + "."));
  Start(victim);
  world.RunFor(10s);
  PurgeCommand purge(cluster);
  ExpectErased(purge, 2min);
}

TEST_F(PurgeOfAForgottenNode, NamesItUntilItsDiskIsErased) {
  AddAndForget();
  EXPECT_THAT(Failure(), HasSubstr("nodes: " + victim + "."));
  Wipe(victim);
  ASSERT_TRUE(ConfirmErased(victim));
  ExpectErased();
}

TEST_F(PurgeOfAForgottenNode, NamesItThoughAnEarlierNodeOfThatNameWasErased) {
  victim = cluster.Add(Role::kWrite);
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Remove(victim)));
  world.RunFor(5s);
  Forget([this] { Start(victim); });
  EXPECT_THAT(Failure(), HasSubstr("nodes: " + victim + "."));
}

TEST_F(Purge, DoesNotNameANodeThatRestartedAndWasErasedWhileAnotherWasAway) {
  const std::string passing = cluster.Add(Role::kWrite);
  world.RunFor(30s);
  cluster.host("merge-1").Kill();
  Start(passing);
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Remove(passing)));
  Start("merge-1");
  world.RunFor(5s);
  ExpectErased();
  world.RunFor(2min);
  for (const std::string& node : cluster.Nodes())
    EXPECT_THAT(cluster.host(node).drive().Save().files.at("node/known"), testing::Not(HasSubstr(passing))) << node;
}

struct PurgeOfOneShard : Purge {
  PurgeOfOneShard() : Purge({.shards = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(PurgeOfOneShard, MovesMoreValuesThanItsDisksHaveRoomFor) {
  constexpr uint64_t kRoom = 20 * kMiB;
  const std::string secret = secrets.New(300);
  std::vector<std::string> keys;
  for (int i = 0; i < 400; ++i) {
    keys.push_back(fmt::format("{{tag}}{}", i));
    ASSERT_EQ(client.Insist(MSet({keys.back(), keys.back() + "kept"}, {secret, Noise(100 * kKiB)})).error, "");
  }
  world.RunFor(30s);
  for (const char* holder : {"merge-1", "backup-1"}) {
    sim::Drive& drive = cluster.host(holder).drive();
    drive.faults().capacity_bytes = drive.used_bytes() + kRoom;
  }
  client.Insist(Del(keys));
  Diary diary(cluster);
  PurgeCommand purge(cluster);
  uint64_t least_free = kRoom;
  // The disks are so near to full that it moves one file at a time.
  for (const Instant limit = world.Now() + 10min; !purge.Ends(10ms) && world.Now() < limit;) {
    for (const char* holder : {"merge-1", "backup-1"})
      least_free = std::min(least_free, cluster.host(holder).drive().Space()->free_bytes);
  }
  ExpectErased(purge);
  EXPECT_GT(least_free, kRoom / 4);
  EXPECT_EQ(diary.failures(), 0U);
}

struct PurgeOfSomeShards : Purge {
  PurgeOfSomeShards() : Purge({.shards = 32, .writes = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(PurgeOfSomeShards, DoesNotCrawlOnAFullDisk) {
  const std::string secret = secrets.New(300);
  for (int i = 0; i < 400; ++i) Put(std::to_string(i), i % 2 == 0 ? secret : Noise(32 * kKiB));
  HandOver();
  sim::Drive& drive = cluster.host("merge-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes() + 2 * kMiB;
  for (int i = 0; i < 400; i += 2) ASSERT_EQ(client.Insist(Del({std::to_string(i)})).error, "");
  // The holder may have had garbage, whose room it must not keep.
  const auto is_full = [&] {
    if (drive.Space()->free_bytes > 2 * kMiB) drive.faults().capacity_bytes = drive.used_bytes() + 2 * kMiB;
    return cluster.node("merge-1")->Report().load.disk_full;
  };
  ASSERT_TRUE(world.RunUntil(is_full, 5s));
  PurgeCommand purge(cluster);
  EXPECT_TRUE(purge.Ends(1min));
  ExpectErased(purge);
}

Shape WithTopsOnDisk() {
  Shape shape;
  shape.settings.memtable_bytes = 32 * kKiB;
  shape.settings.top_bytes = 4 * kMiB;
  shape.settings.hand_off_after = 1h;
  return shape;
}

struct PurgeOfTops : Purge {
  PurgeOfTops() : Purge(WithTopsOnDisk()) {}
};

TEST_F(PurgeOfTops, NeedsNoOrdinaryHandOffThoughWritesGoOn) {
  PlantAndErase();
  Start("write-1");
  ASSERT_THAT(secrets.Find(), HasSubstr("write-1: top/"));
  ASSERT_THAT(secrets.Find(), HasSubstr("backup-1: top/"));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Diary diary(cluster);
  ExpectErased();
  EXPECT_EQ(diary.failures(), 0U);
  secrets.ExpectTheRestKept();
}

TEST(PurgeOfAStandby, EndsThoughItsFollowerReplacesTheRunsThatAwaitTheirMerge) {
  TwoSites sites(1, {}, {});
  sim::World& world = sites.target.world();
  Secrets secrets(sites.source);
  secrets.Plant();
  world.RunFor(8s);
  ASSERT_TRUE(Succeeded(sites.archive.Start()));
  sites.CopyPlace();
  Tool follower(sites.target);
  ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, Restoration::Stage::kFollowing}).AwaitOutput("Following")));
  secrets.Erase();
  world.RunFor(5s);

  for (const std::string& merger : sites.target.Nodes(Role::kMerge)) sites.target.host(merger).Kill();
  PurgeCommand purge(sites.target);
  ASSERT_TRUE(Succeeded(sites.archive.Stop()));
  ASSERT_FALSE(purge.Ends(40s));
  ASSERT_TRUE(Succeeded(sites.archive.Start()));
  ASSERT_TRUE(Succeeded(follower.AwaitOutput("load again")));
  world.RunFor(15s);
  for (const std::string& merger : sites.target.Nodes(Role::kMerge)) ASSERT_TRUE(Succeeded(sites.target.Start(merger)));
  ASSERT_TRUE(purge.Ends()) << purge.text();
  EXPECT_EQ(secrets.FindIn(sites.target), "");
  EXPECT_EQ(TwoSites::ContentsOf(sites.target).value(), TwoSites::ContentsOf(sites.source).value());
}

class PurgeUnderFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(PurgeUnderFaults, EndsOnlyOnceNoFileHasASecret) {
  sim::Random random(~GetParam());
  Cluster cluster(GetParam(), Shape::Random(random));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Secrets secrets(cluster);
  secrets.Plant();
  secrets.Erase();
  std::vector<std::string> faults = Nemesis::FaultNames();
  // An old image of a disk that is put back has whatever it had.
  std::erase_if(faults, [&](const std::string& fault) { return !random.OneIn(3) || fault == "old-disk"; });
  SCOPED_TRACE(fmt::format("{}; {}", cluster.shape().ToString(), fmt::join(faults, ",")));
  PurgeCommand purge(cluster);
  // A command that has never reached a leader gives up.
  ASSERT_TRUE(cluster.world().RunUntil([&] { return !purge.text().empty(); }, 5s));
  cluster.world().SetChaos(random.OneIn(2));
  Diary diary(cluster);
  Nemesis nemesis(cluster, faults, {random.OneOf<Duration>({700ms, 2s, 5s}), 4s}, {});
  if (!purge.Returns(20s)) {
    cluster.world().SetChaos(false);
    nemesis.Heal();
    ASSERT_TRUE(purge.Returns(3min)) << purge.text() << cluster.Status().value().dump();
  }
  EXPECT_EQ(secrets.Find(), "");
  cluster.world().SetChaos(false);
  nemesis.Heal();
  diary.Stop();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(3min)));
  secrets.ExpectTheRestKept();
  if (!purge.Fails()) return;
  std::istringstream words(purge.text());
  for (std::string name; words >> name;) {
    if (name.find('-') == std::string::npos) continue;
    name.erase(name.find_last_of("0123456789") + 1);
    if (name.empty()) continue;
    const auto is_set_aside = [](const std::string& path) { return path.starts_with(kSetAsideFolder); };
    EXPECT_TRUE(!Contains(cluster.Nodes(), name) ||
                std::ranges::any_of(cluster.host(name).drive().Files(), is_set_aside))
        << name << " is not removed, and has set nothing aside: " << purge.text();
    DeleteSetAside(cluster, name);
    const control::ConfirmErased word{name};
    std::ignore = cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(word, done); });
  }
  PurgeCommand again(cluster);
  EXPECT_TRUE(again.Ends(3min)) << again.text();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PurgeUnderFaults, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace tercet::whole::purge_test
