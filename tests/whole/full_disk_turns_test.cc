#include "whole/harness/script.h"

namespace tercet::whole::full_disk_turns_test {
namespace {

constexpr size_t kShards = 512;
constexpr size_t kKeysPerShard = 5;
constexpr size_t kValueBytes = 8 * kKiB;
constexpr Duration kHandOffAfter = 5s;

class FullDiskOfManyShards : public Script {
 protected:
  static Shape OneOfEach() {
    Shape shape{.shards = kShards, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.hand_off_after = kHandOffAfter;
    shape.settings.top_bytes = shape.settings.memtable_bytes = shape.settings.debt_limit_bytes = 256 * kMiB;
    return shape;
  }
  explicit FullDiskOfManyShards(const Shape& shape = OneOfEach()) : Script(shape) {}

  std::string Key(size_t number) const { return cluster.TagIn(number % kShards) + std::to_string(number); }
  NodeReport ReportOf(const std::string& node) { return cluster.node(node)->Report(); }
};

TEST_F(FullDiskOfManyShards, GetsSpaceBackAsSoonAsOneOfFew) {
  for (size_t i = 0; i < kKeysPerShard * kShards; ++i) Put(Key(i), Noise(kValueBytes));
  world.RunFor(10 * kHandOffAfter);
  ASSERT_EQ(ReportOf("write-1").load.debt_bytes, 0U);
  sim::Drive& drive = cluster.host("merge-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes() + 2 * kMiB;
  world.RunFor(3s);
  ASSERT_TRUE(ReportOf("merge-1").load.disk_full);
  const uint64_t before = ReportOf("merge-1").deep.deep_bytes;

  constexpr size_t kDeleted = 384;
  for (size_t i = 0; i < kDeleted; ++i) ASSERT_EQ(client.Insist(Del({Key(i)})).error, "");
  // One period until the hand-offs, two of idleness, and some time for the merges and the removal of their inputs.
  world.RunFor(3 * kHandOffAfter + 10s);
  EXPECT_EQ(ReportOf("write-1").load.debt_bytes, 0U);
  EXPECT_LE(ReportOf("merge-1").deep.deep_bytes, before - kDeleted * kValueBytes * 9 / 10);
}

class FullBackupOfManyShards : public FullDiskOfManyShards {
 protected:
  static Shape Eager() {
    Shape shape = OneOfEach();
    shape.settings.hand_off_after = 1s;
    shape.settings.top_bytes = 256 * kKiB;
    return shape;
  }
  FullBackupOfManyShards() : FullDiskOfManyShards(Eager()) {}
};

TEST_F(FullBackupOfManyShards, MergesGetInWhenDeletionsHaveTakenTheLastRoom) {
  constexpr size_t kKeys = 6 * kShards;
  const auto kept = [](size_t number) { return number / kShards % 4 == 0; };
  cluster.host("backup-1").Kill();
  cluster.host("backup-1").drive().faults().capacity_bytes = 16 * kMiB;
  cluster.Add(Role::kWrite);
  world.RunFor(20s);
  for (size_t i = 0; i < kKeys; ++i) Put(Key(i), Noise(kValueBytes));
  Start("backup-1");
  ASSERT_TRUE(world.RunUntil([this] { return ReportOf("backup-1").load.disk_full; }, 20s));
  world.RunFor(3s);

  for (size_t i = 0; i < kKeys; ++i) {
    if (kept(i)) continue;
    ASSERT_EQ(client.Insist(Del({Key(i)})).error, "");
  }
  world.RunFor(30s);
  ASSERT_FALSE(ReportOf("backup-1").load.disk_full);
  EXPECT_EQ(ReportOf("write-1").load.debt_bytes, 0U);
  for (size_t i = 0; i < kKeys; i += 7) ASSERT_EQ(Read(Key(i)).at(0).has_value(), kept(i)) << i;
}

}  // namespace
}  // namespace tercet::whole::full_disk_turns_test
