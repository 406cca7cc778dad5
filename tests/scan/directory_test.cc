#include "scan/directory.h"

#include <fmt/core.h>

#include <numeric>

#include "scan/rig.h"

namespace tercet::test::directory_test {
namespace {

class TagDirectory : public testing::Test, ScanSource {
 protected:
  static constexpr size_t kTags = 3000;  // Of each shard.
  static constexpr uint64_t kBytesOfAShard = kTags * 10;

  TagDirectory() {
    for (ShardId shard = 0; shard < 4; ++shard) {
      for (size_t tag = 0; tag < kTags; ++tag) data_[shard][KeyOf(shard, tag)] = "v";
    }
  }

  static std::string KeyOf(ShardId shard, size_t tag) { return fmt::format("{{{:04}-{}}}", tag, shard); }

  void List(const std::vector<ShardId>& shards) {
    directory.Find(RangeOfPrefix("{"), shards);
    world.RunFor(100us);
  }
  // Whether each key of the shards is found, and by its tag.
  bool FindsAll(const std::vector<ShardId>& shards) {
    for (size_t tag = 0; tag < kTags; ++tag) {
      const scan::Directory::Found found = directory.Find(RangeOfPrefix(fmt::format("{{{:04}", tag)), shards);
      if (!found.by_tag || found.pieces.size() != shards.size()) return false;
    }
    return true;
  }

  sim::World world{1};
  sim::Host& host = world.AddHost("owner");
  Runtime& runtime = host.Boot();
  scan::Directory directory{runtime, *this, 5 * kBytesOfAShard / 2, 1s};
  scan::Directory roomy{runtime, *this, kMiB, 1s};
  int later_pages = 0;  // Each is asked for once the one before it is stored.

 private:
  void Read(ShardId shard, Query query, AnswerCallback done) override {
    later_pages += query.range->start.empty() ? 0 : 1;
    done(Ask(data_[shard], query));
  }
  void Pin(ShardId, LogIndex, Query, SnapshotCallback) override { FAIL(); }

  std::map<ShardId, Model> data_;
};

TEST_F(TagDirectory, EachTurnOfTheLoopStoresOneFullPage) {
  std::vector<ShardId> shards(64);
  std::iota(shards.begin(), shards.end(), 0);
  roomy.Find(RangeOfPrefix("{"), shards);
  std::function<void()> turn = [&] {
    EXPECT_LE(std::exchange(later_pages, 0), 1);
    if (world.counter("scan.shard_listed") < shards.size()) runtime.After({}, turn);
  };
  turn();
  world.RunFor(1s);
  EXPECT_EQ(world.counter("scan.shard_listed"), shards.size());
}

TEST_F(TagDirectory, AShardThatLeavesMakesRoomAtOnce) {
  for (ShardId guest = 1; guest < 4; ++guest) {
    List({0, guest});
    EXPECT_TRUE(FindsAll({0, guest}));
    directory.Forget(guest);
  }
  EXPECT_EQ(world.counter("scan.directory_full"), 0);
}

TEST_F(TagDirectory, AListingYieldsToAFullLoopAndStillEnds) {
  host.ChargeForCpu({.per_event = 1ms});
  Lifetime working;
  std::function<void()> work = [&] { runtime.After({}, working.Bind([&] { work(); })); };
  work();
  world.RunFor(1s);
  List({0});
  world.RunFor(100ms);
  EXPECT_EQ(world.counter("scan.shard_listed"), 0);
  world.RunFor(1s);
  EXPECT_EQ(world.counter("scan.shard_listed"), 1);
  working.Reset();
  world.RunFor(1s);
  List({0, 1});
  world.RunFor(20ms);
  EXPECT_TRUE(FindsAll({0, 1}));
}

TEST_F(TagDirectory, AShardThatDidNotFitIsListedOnceThereIsRoom) {
  List({0, 1, 2});
  ASSERT_FALSE(FindsAll({2}));
  directory.Forget(0);
  List({1, 2});
  EXPECT_TRUE(FindsAll({1, 2}));
}

TEST_F(TagDirectory, TheStemsOfAShardThatLeftAreInNoScansWay) {
  List({0, 1});
  directory.Forget(1);
  // With the stems of both shards, this range has too many to be read by tag.
  const KeyRange range{KeyOf(0, 0), KeyOf(0, 200)};
  EXPECT_EQ(directory.Find(range, std::vector<ShardId>{0}).pieces.size(), 200);
  world.RunFor(1s);
  EXPECT_EQ(directory.Find(range, std::vector<ShardId>{0}).pieces.size(), 200);
  EXPECT_TRUE(FindsAll({0}));
}

// A search passes only so many stems that are not of its shards.
TEST_F(TagDirectory, TheStemsOfAShardThatLeftAreSwept) {
  constexpr ShardId kEmpty = 4;
  List({0, kEmpty});
  directory.Forget(0);
  const std::vector<ShardId> shards{kEmpty};
  ASSERT_FALSE(directory.Find(RangeOfPrefix("{"), shards).by_tag);
  world.RunFor(1s);
  EXPECT_TRUE(directory.Find(RangeOfPrefix("{"), shards).by_tag);
}

// Half of the room is taken, so the prints that spare writes a search don't all fit.
TEST_F(TagDirectory, WritesAreFoundWhateverBecomesOfTheirPrints) {
  List({0});
  for (int round = 0; round < 2; ++round) {
    for (size_t tag = 0; tag < kTags; ++tag) {
      std::string batch;
      AppendMutation(batch, {KeyOf(1, tag), "v"}, kKiB);
      directory.OnWritten(0, batch);
    }
  }
  for (size_t tag = 0; tag < kTags; ++tag)
    ASSERT_EQ(directory.Find(RangeOfPrefix(fmt::format("{{{:04}", tag)), std::vector<ShardId>{0}).pieces.size(), 2);
  EXPECT_EQ(world.counter("scan.directory_full"), 0);
}

TEST_F(TagDirectory, ASweepSparesTheKeysOfAShardThatHasReturned) {
  for (Duration away = 0ms; away < 8ms; away += 700us) {
    List({0, 1});
    std::string batch;
    AppendMutation(batch, {"{gone by its return}", "v"}, kKiB);
    directory.OnWritten(1, batch);
    directory.Forget(0);
    directory.Forget(1);
    world.RunFor(away);
    List({1});
    world.RunFor(1s);
    EXPECT_TRUE(FindsAll({1}));
  }
}

}  // namespace
}  // namespace tercet::test::directory_test
