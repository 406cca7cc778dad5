#include <cstring>

#include "whole/harness/script.h"

namespace tercet::whole::full_disk_test {
namespace {

using testing::HasSubstr;

constexpr size_t kValueBytes = 8 * kKiB;

// Clusters in which no other node can take the work of a full one.
class SmallDisks : public Script {
 protected:
  explicit SmallDisks(const Shape& shape) : Script(shape) {}

  static Shape OneOfEach(uint32_t shards) {
    Shape shape{.shards = shards, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.debt_limit_bytes = 256 * kMiB;
    shape.settings.memtable_bytes = 2 * kMiB;
    return shape;
  }

  sim::Drive& DriveOf(const std::string& node) { return cluster.host(node).drive(); }
  void Limit(const std::string& node, uint64_t bytes) { DriveOf(node).faults().capacity_bytes = bytes; }
  // As another program would, which takes every byte.
  void Fill(const std::string& node) { Limit(node, DriveOf(node).used_bytes()); }

  std::string Key(size_t number) const { return cluster.TagIn(number % cluster_shards_) + std::to_string(number); }
  std::string TryWrite(const std::string& key, size_t bytes) {
    return client.Call(cluster.OwnerOf(key), {"SET", key, Noise(bytes)}).text;
  }
  // Returns how many keys were written before the first refusal.
  size_t WriteUntilRefused(size_t most, size_t distinct = SIZE_MAX) {
    for (size_t count = 0; count < most; ++count) {
      const std::string reply = TryWrite(Key(count % distinct), kValueBytes);
      if (reply == "OK") continue;
      EXPECT_THAT(reply, HasSubstr("full"));
      return count;
    }
    return most;
  }
  size_t WriteUntilFullForGood() {
    size_t written = 0;
    for (Instant taken = world.Now(); world.Now() - taken < 10s; world.RunFor(10ms)) {
      if (TryWrite(Key(written), kValueBytes) != "OK") continue;
      taken = world.Now();
      ++written;
    }
    return written;
  }
  // Keeps one key in four of each shard.
  bool Kept(size_t number) const { return number / cluster_shards_ % 4 == 0; }
  void DeleteMost(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      if (Kept(i)) continue;
      ASSERT_EQ(client.Insist(Del({Key(i)})).error, "");
    }
  }
  void ExpectOnlyKept(size_t count) {
    for (size_t i = 0; i < count; i += 7) ASSERT_EQ(Read(Key(i)).at(0).has_value(), Kept(i)) << i;
  }
  testing::AssertionResult TakesWritesWithin(Duration limit) {
    const Instant deadline = world.Now() + limit;
    for (size_t shard = 0; shard < cluster_shards_; ++shard) {
      for (std::string reply; (reply = TryWrite(Key(shard) + "probe", 10)) != "OK"; world.RunFor(200ms)) {
        if (world.Now() > deadline) return testing::AssertionFailure() << reply << "\n" << cluster.Status()->dump();
      }
    }
    return testing::AssertionSuccess();
  }
  uint64_t Debt() { return cluster.node("write-1")->Report().load.debt_bytes; }
  bool Full(const std::string& node) { return cluster.node(node)->Report().load.disk_full; }

 private:
  const size_t cluster_shards_ = cluster.shape().shards;
};

class LoneWriteNode : public SmallDisks {
 protected:
  LoneWriteNode() : SmallDisks(OneOfEach(1)) {}
};

TEST_F(LoneWriteNode, BlamesItsOwnDiskIfItCannotLogTheTime) {
  ASSERT_EQ(client.Call("write-1", {"SET", "k", "v", "EX", "20"}).text, "OK");
  Limit("write-1", 0);
  world.RunFor(30s);
  for (int i = 0; i < 3; ++i)
    EXPECT_THAT(Client(cluster).Call("write-1", {"GET", "k"}).text, HasSubstr("disk is too full")) << i;
}

struct Backlog {
  const char* name;
  const char* small_disk;
  uint32_t shards;
  bool in_tables = false;
};

class BacklogOfDebt : public SmallDisks, public testing::WithParamInterface<Backlog> {
 public:
  static Shape ShapeOf(const Backlog& backlog) {
    Shape shape = OneOfEach(backlog.shards);
    if (backlog.in_tables) shape.settings.large_value_bytes = kMiB;
    return shape;
  }

 protected:
  BacklogOfDebt() : SmallDisks(ShapeOf(GetParam())) {}
};

TEST_P(BacklogOfDebt, ThatIsLargerThanAHoldersDiskIsDeletedAway) {
  const std::string small = GetParam().small_disk;
  cluster.host(small).Kill();
  Limit(small, 16 * kMiB);
  if (small == "backup-1") {
    // It would else fill up with the log.
    cluster.Add(Role::kWrite);
    ASSERT_TRUE(TakesWritesWithin(30s));
    world.RunFor(10s);
  }
  constexpr size_t kKeys = 24 * kMiB / kValueBytes;
  ASSERT_EQ(WriteUntilRefused(kKeys), kKeys);
  Start(small);
  ASSERT_TRUE(world.RunUntil([&] { return Full(small); }, 20s));
  world.RunFor(3s);
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("full-disk"));

  DeleteMost(kKeys);
  world.RunFor(30s);
  EXPECT_TRUE(TakesWritesWithin(30s));
  EXPECT_LT(Debt(), kMiB);
  ExpectOnlyKept(kKeys);
}

INSTANTIATE_TEST_SUITE_P(, BacklogOfDebt,
                         testing::Values(Backlog{"ManyShards", "merge-1", 8}, Backlog{"OneShard", "merge-1", 1},
                                         Backlog{"Tables", "merge-1", 2, true}, Backlog{"Backup", "backup-1", 4}),
                         [](const auto& each) { return std::string(each.param.name); });

// The other holders have room, but only this one's copy lets a file be installed.
class OnlyHolderOfAZone : public SmallDisks, public testing::WithParamInterface<Role> {
 protected:
  static Shape TwoZones(Role lone) {
    Shape shape{.writes = 4, .merges = 1, .backups = 1, .zones = 2};
    ++(lone == Role::kMerge ? shape.merges : shape.backups);
    shape.settings.debt_limit_bytes = 4 * kMiB;
    return shape;
  }
  OnlyHolderOfAZone() : SmallDisks(TwoZones(GetParam())) {}
};

TEST_P(OnlyHolderOfAZone, IsFreedByDeleting) {
  const std::string lone = cluster.Nodes(GetParam()).back();
  Limit(lone, 32 * kMiB);
  const size_t written = WriteUntilFullForGood();
  ASSERT_TRUE(Full(lone));
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("delete keys"));

  DeleteMost(written);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Full(lone));
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
  ExpectOnlyKept(written);
}

INSTANTIATE_TEST_SUITE_P(, OnlyHolderOfAZone, testing::Values(Role::kMerge, Role::kBackup),
                         [](const auto& each) { return each.param == Role::kMerge ? "Merge" : "Backup"; });

class BacklogInOneTable : public SmallDisks {
 protected:
  BacklogInOneTable() : SmallDisks(BacklogOfDebt::ShapeOf({.shards = 1, .in_tables = true})) {}
};

// The hand-off is taken for its many tombstones, and then leaves no room to write all that is live once more.
TEST_F(BacklogInOneTable, IsDeletedAwayTogetherWithOlderKeys) {
  constexpr size_t kOld = 22 * kMiB / kValueBytes;
  constexpr size_t kAll = kOld + 28 * kMiB / kValueBytes;
  const auto kept = [](size_t i) { return i * kOld / kAll != (i + 1) * kOld / kAll; };
  for (size_t i = 0; i < kOld; ++i) Put(Key(i), Noise(kValueBytes));
  HandOver();
  cluster.host("merge-1").Kill();
  Limit("merge-1", 56 * kMiB);
  for (size_t i = kOld; i < kAll; ++i) Put(Key(i), Noise(kValueBytes));
  Start("merge-1");
  ASSERT_TRUE(world.RunUntil([&] { return Full("merge-1"); }, 20s));

  std::vector<std::string> doomed;
  for (size_t i = 0; i < kAll; ++i) {
    if (!kept(i)) doomed.push_back(Key(i));
  }
  ASSERT_EQ(client.Insist(Del(doomed)).error, "");
  world.RunFor(30s);
  EXPECT_TRUE(TakesWritesWithin(30s));
  EXPECT_GT(world.counter("deep.thinnings_started"), 0U);
  for (size_t i = 0; i < kAll; i += 7) ASSERT_EQ(Read(Key(i)).at(0).has_value(), kept(i)) << i;
}

class FilledByItsOwnLog : public SmallDisks, public testing::WithParamInterface<const char*> {
 protected:
  static Shape Patient() {
    Shape shape = OneOfEach(2);
    shape.settings.hand_off_after = 20s;
    shape.settings.top_bytes = 64 * kMiB;
    shape.settings.memtable_bytes = 16 * kMiB;
    shape.settings.log_segment_bytes = 2 * kMiB;
    shape.settings.large_value_bytes = kMiB;
    return shape;
  }
  FilledByItsOwnLog() : SmallDisks(Patient()) {}

  void FillAndRecover(size_t distinct_keys, uint64_t disk_bytes) {
    Limit(GetParam(), disk_bytes);
    cluster.host("merge-1").Kill();
    constexpr size_t kMost = 4000;
    const size_t written = WriteUntilRefused(kMost, distinct_keys);
    ASSERT_LT(written, kMost);
    world.RunFor(5s);
    Start("merge-1");
    EXPECT_TRUE(world.RunUntil([&] { return Debt() < kMiB; }, 60s)) << Debt();
    EXPECT_TRUE(TakesWritesWithin(30s));
    EXPECT_TRUE(Read(Key((written - 1) % distinct_keys)).at(0).has_value());
  }
};

TEST_P(FilledByItsOwnLog, OfNewKeysANodeHandsOverAndRecovers) { FillAndRecover(SIZE_MAX, 24 * kMiB); }
TEST_P(FilledByItsOwnLog, OfOverwritesANodeGivesUpItsSpareSegments) { FillAndRecover(8, 12 * kMiB); }

INSTANTIATE_TEST_SUITE_P(, FilledByItsOwnLog, testing::Values("write-1", "backup-1"), [](const auto& each) {
  return std::string(each.param).substr(0, std::strlen(each.param) - 2);
});

class OneOfEachRole : public SmallDisks {
 protected:
  OneOfEachRole() : SmallDisks(OneOfEach(4)) {}

  void FillUnderWrites(const std::string& node) {
    for (size_t i = 0; i < 40; ++i) {
      Fill(node);
      TryWrite(Key(i), 3 * kValueBytes);
    }
  }
};

TEST_F(OneOfEachRole, AFullSecondMemberLeavesReadsServedAndWritesRefusedClearly) {
  Put(Key(100), "before");
  FillUnderWrites("backup-1");
  world.RunFor(10s);
  for (size_t shard = 0; shard < 4; ++shard) EXPECT_THAT(TryWrite(Key(shard), 10), HasSubstr("full"));
  EXPECT_EQ(Read(Key(100)), Values{"before"});
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status["shards"]["reads_only"], 4);
  EXPECT_EQ(status["healthy"], false);
}

class AnyFullDisk : public OneOfEachRole, public testing::WithParamInterface<const char*> {};

TEST_P(AnyFullDisk, IsFreedByDeletingRanges) {
  Limit(GetParam(), 32 * kMiB);
  WriteUntilFullForGood();
  ASSERT_TRUE(Full(GetParam()));
  for (ShardId shard = 0; shard < 4; ++shard)
    EXPECT_GT(client.Call("write-1", {"DELPREFIX", cluster.TagIn(shard)}).integer(), 0);
  EXPECT_TRUE(TakesWritesWithin(60s));
}

TEST_P(AnyFullDisk, IsFreedByExpiry) {
  Limit(GetParam(), 32 * kMiB);
  size_t written = 0;
  for (Instant taken = world.Now(); world.Now() - taken < 10s; world.RunFor(10ms)) {
    if (client.Call("write-1", {"SET", Key(written++), Noise(kValueBytes), "EX", "120"}).text == "OK")
      taken = world.Now();
  }
  ASSERT_TRUE(Full(GetParam()));
  world.RunFor(120s);
  EXPECT_EQ(Read(Key(0)), Values{std::nullopt});
  EXPECT_TRUE(TakesWritesWithin(60s));
}

INSTANTIATE_TEST_SUITE_P(, AnyFullDisk, testing::Values("merge-1", "backup-1"));

TEST_F(OneOfEachRole, ABurstThatNoHolderHasRoomForExpiresAway) {
  const auto write = [this](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i)
      ASSERT_EQ(client.Call("write-1", {"SET", Key(i), Noise(kValueBytes), "EX", "120"}).text, "OK");
  };
  write(0, 1000);
  world.RunFor(10s);
  cluster.host("merge-1").Kill();
  Limit("merge-1", 24 * kMiB);
  write(1000, 9000);
  Start("write-1");  // Each shard then offers all of its backlog at once.
  Start("merge-1");
  ASSERT_TRUE(world.RunUntil([&] { return Full("merge-1"); }, 30s));
  world.RunFor(150s);
  EXPECT_TRUE(TakesWritesWithin(30s));
  EXPECT_LT(DriveOf("merge-1").used_bytes(), 6 * kMiB);
}

TEST_F(OneOfEachRole, AFullSecondMemberLetsKeysBeReadAsTheyExpire) {
  for (int i = 100; i < 400; ++i) ASSERT_EQ(client.Insist(Expiring(Set(Key(i), "v"), 60s + i * 100ms)).error, "");
  const Instant start = world.Now();
  FillUnderWrites("backup-1");
  world.RunFor(start + 70s - world.Now());
  for (size_t i = 100; i < 400; ++i) {
    world.RunFor(100ms);
    ASSERT_EQ(client.Call("write-1", {"EXISTS", Key(i)}).integer(), 0) << i;
  }
}

TEST_F(OneOfEachRole, ASecondMemberThatCanSyncNothingLosesItsVoteAsSoonAsAnotherHasRoom) {
  for (const std::string& path : DriveOf("backup-1").Files()) {
    if (!path.starts_with("reserve/")) continue;
    ASSERT_TRUE(DriveOf("backup-1").Remove(path));
  }
  FillUnderWrites("backup-1");
  world.RunFor(70s);
  EXPECT_LT(cluster.Status().value()["shards"]["reads_only"], 4);  // Some logs have stalled.
  cluster.Add(Role::kBackup);
  EXPECT_TRUE(TakesWritesWithin(5s));
}

TEST_F(OneOfEachRole, NodesWithNoByteFreeStartAndServeReadsAfterEachPowerCut) {
  Put(Key(100), "before");
  world.RunFor(1s);
  for (int round = 0; round < 2; ++round) {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
    for (const std::string& name : cluster.Nodes()) {
      Fill(name);
      Start(name);
    }
    ASSERT_EQ(Read(Key(100)), Values{"before"});
  }
  for (const std::string& name : cluster.Nodes()) DriveOf(name).faults() = {};
  EXPECT_TRUE(TakesWritesWithin(20s));
  EXPECT_EQ(DriveOf("write-1").List("reserve").value().size(), 16U);
}

TEST_F(OneOfEachRole, AFullMergeNodeGetsItsShardsBackFromANewLeader) {
  Limit("merge-1", 12 * kMiB);
  const size_t written = WriteUntilFullForGood();
  cluster.host("merge-1").Kill();
  world.RunFor(4s);
  cluster.host("control-1").Kill();
  Start("merge-1");
  world.RunFor(2s);
  Start("control-1");
  world.RunFor(10s);

  DeleteMost(written);
  EXPECT_TRUE(TakesWritesWithin(30s));
  ExpectOnlyKept(written);
}

TEST_F(OneOfEachRole, ANodeWithoutDirectWritesDoesNotStart) {
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    DriveOf(name).faults().no_direct_writes = true;
    EXPECT_THAT(Succeeded(cluster.Start(name)).message(), HasSubstr("direct"));
  }
}

// The backup has had to drop its tops, since the hand-offs of the odd shards found no room. The even ones are idle.
class StarvedBackup : public SmallDisks {
 protected:
  StarvedBackup() : SmallDisks(OneOfEach(4)) {}

  void SetUp() override {
    SmallDisks::SetUp();
    for (size_t shard = 0; shard < 4; ++shard) Put(Key(shard), "old");
    HandOver();
    cluster.host("merge-1").StallPool(Pool::kCopy, true);
    for (size_t i = 0; i < 8 * kMiB / kValueBytes; ++i) Put(Key(5 + 2 * i), Noise(kValueBytes));
    Put(Key(1), "new");
    Limit("backup-1", DriveOf("backup-1").used_bytes() - 6 * kMiB);
    cluster.host("merge-1").StallPool(Pool::kCopy, false);
    ASSERT_TRUE(world.RunUntil([this] { return ReadFromBackup(1) == "MOVED"; }, 10s));
  }
  std::string ReadFromBackup(size_t shard) {
    const check::Operation read = reader_.Run(Get(Key(shard)), "backup-1");
    return read.error.empty() ? read.found.at(0).value_or("") : read.error;
  }
  void ExpectEveryShardToBeRead() {
    for (size_t shard = 0; shard < 4; ++shard) EXPECT_EQ(ReadFromBackup(shard), shard == 1 ? "new" : "old") << shard;
  }

 private:
  Client reader_{cluster, check::Source::kBackup};
};

TEST_F(StarvedBackup, AnswersForIdleShardsThroughoutAndForAllOnceTheHandOffsArrive) {
  world.RunFor(500ms);
  EXPECT_EQ(ReadFromBackup(0), "old");
  DriveOf("backup-1").faults() = {};
  HandOver();
  ExpectEveryShardToBeRead();
}

TEST_F(StarvedBackup, AnswersAgainOnceItHasRoomThoughNoHandOffComes) {
  cluster.host("merge-1").Kill();
  world.RunFor(3s);
  DriveOf("backup-1").faults() = {};
  world.RunFor(10s);
  ExpectEveryShardToBeRead();
}

class PatientOwners : public SmallDisks {
 protected:
  static Shape Patient() {
    Shape shape = OneOfEach(4);
    shape.writes = 2;
    shape.settings.hand_off_after = 60s;
    shape.settings.top_bytes = 64 * kMiB;
    return shape;
  }
  PatientOwners() : SmallDisks(Patient()) {}
};

TEST_F(PatientOwners, HandOverBeforeTheirLogsAndTopsFillABackup) {
  Limit("backup-1", 32 * kMiB);
  for (size_t i = 0; i < 18 * kMiB / kValueBytes; ++i, world.RunFor(10ms)) {
    ASSERT_EQ(TryWrite(Key(i % (9 * kMiB / kValueBytes)), kValueBytes), "OK") << i;
  }
}

class ManyMembers : public SmallDisks {
 protected:
  ManyMembers() : SmallDisks({.shards = 16, .writes = 4, .merges = 1, .backups = 2}) {}
};

TEST_F(ManyMembers, ThoseOfOneShardThatHaveNoRoomStopNoOtherShardOfItsOwner) {
  const std::vector<std::string> members = Names(cluster.PlacementOf(Key(0)).members);
  size_t other = 1;
  while (cluster.OwnerOf(Key(other)) != members[0] || Names(cluster.PlacementOf(Key(other)).members) == members) {
    ASSERT_LT(++other, 16U);
  }
  for (const size_t number : {0, 16}) Put(Key(number), "before");
  cluster.host("control-1").Kill();
  for (const std::string& name : {members.at(1), members.at(2)}) {
    ASSERT_TRUE(DriveOf(name).Open("ballast", OpenMode::kWrite).value()->Allocate(8 * kMiB));
    Limit(name, DriveOf(name).used_bytes() + 128 * kKiB);
  }
  world.RunFor(1s);
  // Each of the two takes the other for sound, and would leave this record to it.
  EXPECT_EQ(client.Run(Del({Key(16)})).number, 1);
  cluster.host("merge-1").Kill();
  for (size_t i = 0; i < 64; ++i) ASSERT_EQ(TryWrite(Key(other + 16 * i), kValueBytes), "OK");
  EXPECT_THAT(TryWrite(Key(0), 10), HasSubstr("full"));
  EXPECT_EQ(client.Run(Del({Key(0)})).number, 1);
}

class OneShardOfTables : public SmallDisks {
 protected:
  static Shape InTables() {
    Shape shape = OneOfEach(1);
    shape.settings.large_value_bytes = kMiB;
    return shape;
  }
  OneShardOfTables() : SmallDisks(InTables()) {}
};

TEST_F(OneShardOfTables, AFullDiskHasKeptRoomToWriteTheTableOnceMore) {
  Limit("merge-1", 16 * kMiB);
  const size_t written = WriteUntilFullForGood();
  for (size_t i = 0; i < written; i += 3) ASSERT_EQ(client.Insist(Del({Key(i)})).error, "");
  EXPECT_TRUE(TakesWritesWithin(30s));
}

class TwoMergeNodes : public SmallDisks {
 protected:
  TwoMergeNodes() : SmallDisks({.shards = 4, .writes = 2, .merges = 2, .backups = 1}) {}
};

TEST_F(TwoMergeNodes, StandingInForTheOnlyBackupFillsNeitherDisk) {
  for (const std::string& name : cluster.Nodes(Role::kMerge)) Limit(name, 12 * kMiB);
  for (size_t i = 0; i < 10 * kMiB / kValueBytes; ++i, world.RunFor(5ms)) Put(Key(i), Noise(kValueBytes));
  HandOver();
  cluster.host("backup-1").Kill();
  EXPECT_FALSE(world.RunUntil([&] { return Full("merge-1") || Full("merge-2"); }, 30s));
  EXPECT_TRUE(TakesWritesWithin(1s));
}

TEST_F(TwoMergeNodes, AStandInThatNewFilesHaveFilledGivesItsRoomBackToABackup) {
  constexpr size_t kKeys = 10 * kMiB / kValueBytes;
  for (const std::string& name : cluster.Nodes(Role::kMerge)) Limit(name, 14 * kMiB);
  for (size_t i = 0; i < kKeys; ++i, world.RunFor(5ms)) Put(Key(i), Noise(kValueBytes));
  HandOver();
  cluster.host("backup-1").Kill();
  world.RunFor(30s);
  ASSERT_LT(WriteUntilRefused(3 * kKeys, kKeys), 3 * kKeys);
  EXPECT_TRUE(Read(Key(kKeys - 1)).at(0).has_value());
  Start("backup-1");
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(TakesWritesWithin(1s));
  for (const std::string& name : cluster.Nodes(Role::kMerge)) EXPECT_FALSE(Full(name));
}

class SpareBackup : public SmallDisks {
 protected:
  SpareBackup() : SmallDisks({.shards = 1, .writes = 2, .merges = 1, .backups = 2}) {}
};

TEST_F(SpareBackup, OneThatHasNoRoomForTheNextTreeGivesUpTheLast) {
  constexpr size_t kKeys = 6 * kMiB / kValueBytes;
  for (size_t i = 0; i < kKeys; ++i, world.RunFor(5ms)) Put(Key(i), Noise(kValueBytes));
  HandOver();
  cluster.host("backup-2").Kill();
  for (size_t i = 0; i < kKeys; ++i, world.RunFor(2ms)) Put(Key(i), Noise(kValueBytes));
  HandOver();
  Limit("backup-2", 12 * kMiB);
  Start("backup-2");
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_GT(world.counter("deep.stale_trees_given_up"), 0U);
}

TEST_F(SpareBackup, AStandbyWhoseDiskTheLogFillsRecovers) {
  const std::string standby = cluster.NameOf(cluster.PlacementOf(Key(0)).members.at(1));
  Limit(standby, 4 * kMiB);
  cluster.host("merge-1").Kill();
  cluster.host("control-1").Kill();
  for (size_t i = 0; i < 8 * kMiB / kValueBytes; ++i) Put(Key(i), Noise(kValueBytes));
  EXPECT_EQ(world.counter("log.disk_full"), 0U);
  Start("control-1");
  Start("merge-1");
  // Status is healthy as soon as others have the standby's work, so the disk is watched by itself.
  ASSERT_TRUE(Full(standby));
  EXPECT_TRUE(world.RunUntil([&] { return !Full(standby); }, 2s));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Full(standby));
}

}  // namespace
}  // namespace tercet::whole::full_disk_test
