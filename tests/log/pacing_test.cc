#include "log/rig.h"

// Work on old log must leave room for live writes: in each turn of the loop, and in each sync.

namespace tercet::pacing_test {
namespace {

class LogPacing : public LogTest {
 protected:
  void WriteMany(size_t count, size_t bytes, ShardId shard = 0) {
    Leader* leader = node('a').log(shard).serving();
    for (size_t i = 0; i < count; ++i) leader->AppendWrites(std::string(bytes, 'x'));
  }

  // From now on, `most_backlog_bytes` is the most that has waited for one of the node's syncs.
  void WatchBacklog(char name) {
    watch_.emplace(node(name).runtime, 100us, [this, name] {
      most_backlog_bytes = std::max(most_backlog_bytes, node(name).logs.store().wal().backlog_bytes());
    });
  }

  uint64_t Counted(char name, std::string_view event) {
    const Counters& counters = node(name).runtime.counters();
    const auto found = counters.find(event);
    return found == counters.end() ? 0 : found->second;
  }

  uint64_t most_backlog_bytes = 0;

 private:
  std::optional<Ticker> watch_;
};

TEST_F(LogPacing, AReplayTakesASliceOfEachTurn) {
  const Placement first = Change("abc", {});
  WriteMany(500, 8 * kKiB);
  Settle();
  Change("dbc", first);
  world.RunFor(2s);
  EXPECT_EQ(node('d').shown.size(), 500U);
  EXPECT_LE(node('d').most_shown_at_once * 8 * kKiB, 64 * kKiB);
}

TEST_F(LogPacing, ABackfillPutsOnePieceInEachSync) {
  const Placement first = Change("abc", {});
  WriteMany(1000, 8 * kKiB);
  Settle();
  host('d').drive().faults().delay = 20ms;
  WatchBacklog('d');
  Change("abd", first);
  world.RunFor(2s);
  EXPECT_TRUE(node('a').log().serving()->copied());
  EXPECT_LT(most_backlog_bytes, kMiB + 64 * kKiB);
}

TEST_F(LogPacing, SparseSegmentsAreEmptiedInPieces) {
  Change("abc", {});
  Change("abc", {}, 1);
  for (int i = 0; i < 60; ++i) {
    WriteMany(1, 24 * kKiB);
    WriteMany(1, 256 * kKiB, 1);
    world.RunFor(20ms);
  }
  Settle();
  host('b').drive().faults().delay = 1ms;
  WatchBacklog('b');
  Leader* leader = node('a').log(1).serving();
  leader->AppendInstall({leader->commit(), {}});
  world.RunFor(3s);
  EXPECT_GE(Counted('b', "log.records_moved"), 50U);
  EXPECT_LT(most_backlog_bytes, 300 * kKiB);
}

TEST_F(LogPacing, ALongLogIsSearchedForTheRecordsOfSparseSegmentsInSeveralTurns) {
  for (ShardId shard = 0; shard < 2; ++shard) Change("abc", {}, shard);
  for (int i = 0; i < 60; ++i) {
    WriteMany(1, 256 * kKiB, 1);
    WriteMany(1, kKiB);
    world.RunFor(20ms);
  }
  WriteMany(40'000, 1);
  Settle();
  Leader* leader = node('a').log(1).serving();
  leader->AppendInstall({leader->commit(), {}});
  world.RunFor(3s);
  EXPECT_GT(Counted('b', "log.search_paused"), 0U);
  EXPECT_GE(Counted('b', "log.records_moved"), 50U);
}

TEST_F(LogPacing, TheLastRecordsOfManyShardsAreFetchedTogether) {
  const Placement placement = Change("abc", {});
  WriteMany(3, 100);
  Settle();
  const LogIndex last = node('a').log().serving()->commit();
  const ClusterMap no_map;
  Peers no_peers(node('b').runtime, {node('b').peers.self(), "secret"});
  Fetcher fetcher(node('b').runtime, no_peers, node('b').logs.store(), no_map);
  std::vector<Fetcher::Place> places;
  const auto fetch = [&] {
    fetcher.Fetch(0, {placement.epoch, last - 2, last}, {}, Fetcher::Purpose::kReplay,
                  [&](const auto&, Fetcher::Place place) { places.push_back(std::move(place)); });
  };
  fetch();
  world.RunFor(1s);
  for (int i = 1; i < 150; ++i) fetch();
  world.RunFor(1s);
  EXPECT_EQ(places.size(), 150U);
}

TEST_F(LogPacing, ReportsBetweenRoundsTellOnlyOfShardsThatChanged) {
  Change("abc", {});
  const Placement second = Change("abc", {}, 1);
  Logs& logs = node('a').logs;
  EXPECT_EQ(logs.TakeNews(false).size(), 2U);
  EXPECT_TRUE(logs.TakeNews(false).empty());
  Change("abd", second, 1);
  const std::vector<ShardReport> news = logs.TakeNews(false);
  ASSERT_EQ(news.size(), 1U);
  EXPECT_EQ(news.front().shard, 1U);
  EXPECT_EQ(logs.TakeNews(true).size(), 2U);
}

TEST_F(LogPacing, AnOwnerThatStaysLeavesNoTailToFetch) {
  const Placement first = Change("abc", {});
  node('a').last_words = "last";
  Change("abc", first);
  for (const char name : {'b', 'c'}) {
    EXPECT_EQ(node(name).shown, Texts{"last"});
    EXPECT_EQ(Counted(name, "log.tail_fetched"), 0U);
  }
}

TEST_F(LogPacing, SpareSegmentsAreNotAllRemovedAtOnce) {
  Change("abc", {});
  for (int i = 0; i < 280; ++i) {
    WriteMany(1, 256 * kKiB);
    world.RunFor(20ms);
  }
  Leader* leader = node('a').log().serving();
  leader->AppendInstall({leader->commit(), {}});
  const sim::Drive& drive = host('b').drive();
  const size_t before = drive.Files().size();
  ASSERT_TRUE(world.RunUntil([&] { return drive.Files().size() < before - 10; }, 5s));
  world.RunFor(500ms);
  EXPECT_GT(drive.Files().size(), 20U);
  world.RunFor(1s);
  const auto holds_no_marks = [](const std::string& path) {
    return !path.starts_with("node/marks") && !path.starts_with("node/end");
  };
  EXPECT_LT(std::ranges::count_if(drive.Files(), holds_no_marks), 10) << testing::PrintToString(drive.Files());
}

// Three of these are fetched at a time.
constexpr Extent kLongLog{.first = 1, .last = 100'000};

TEST(Fetcher, ReplaysOfLowShardsGoFirstAndEachHoldsItsPlace) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("a").Boot();
  Peers peers(runtime, {Process{NodeIdOf("a"), Incarnation{1}, MachineIdOf("a")}, "secret"});
  LogStore store(runtime, Settings{}, [](ShardId, bool) {});
  const ClusterMap map;
  Fetcher fetcher(runtime, peers, store, map);
  std::vector<ShardId> served;
  std::deque<Fetcher::Place> places;
  for (const ShardId shard : {9, 8, 7, 6, 4, 5}) {
    fetcher.Fetch(shard, kLongLog, {}, Fetcher::Purpose::kReplay, [&, shard](const auto&, Fetcher::Place place) {
      served.push_back(shard);
      places.push_back(std::move(place));
    });
  }
  world.RunFor(1s);
  EXPECT_EQ(served, (std::vector<ShardId>{9, 8, 7}));
  places.clear();
  world.RunFor(1s);
  EXPECT_EQ(served, (std::vector<ShardId>{9, 8, 7, 4, 5, 6}));
}

TEST(Fetcher, ShardsWhoseLogNobodyHasDoNotKeepHigherOnesFromReplaying) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("a").Boot();
  Peers peers(runtime, {Process{NodeIdOf("a"), Incarnation{1}, MachineIdOf("a")}, "secret"});
  LogStore store(runtime, Settings{}, [](ShardId, bool) {});
  const ClusterMap map;
  Fetcher fetcher(runtime, peers, store, map);
  std::map<ShardId, size_t> turns;
  std::deque<std::pair<ShardId, Fetcher::Place>> running;
  const auto fetch = [&](ShardId shard) {
    fetcher.Fetch(shard, kLongLog, {}, Fetcher::Purpose::kReplay, [&, shard](const auto&, Fetcher::Place place) {
      ++turns[shard];
      running.emplace_back(shard, std::move(place));
    });
  };
  constexpr ShardId kShards = 9;
  for (ShardId shard = 0; shard < kShards; ++shard) fetch(shard);
  // Each holds its place for as long as a silent source takes, gets nothing, and asks again.
  for (ShardId step = 0; step < 3 * kShards; ++step) {
    world.RunFor(200ms);
    const ShardId ended = running.front().first;
    running.pop_front();
    fetch(ended);
  }
  for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_GE(turns[shard], 3U) << shard;
}

}  // namespace
}  // namespace tercet::pacing_test
