#include <gmock/gmock.h>

#include "store/fixture.h"
#include "support/entries.h"

namespace tercet::store_test::expiry_test {
namespace {

class ExpiringValues : public testing::Test {
 protected:
  RunPtr Write(const std::vector<Mutation>& mutations) {
    std::string batch;
    for (const Mutation& mutation : mutations) AppendMutation(batch, mutation, kLarge);
    return Write(batch);
  }
  RunPtr Write(std::string_view batch) {
    ++upto_;
    return Must(WriteRun(*machine_.store, kSmallBlocks, EntriesOf(batch), upto_ - 1, upto_));
  }
  RunPtr MergeAt(const ShardTime& time, Runs inputs, bool includes_oldest) {
    RunMerge::Options options{kSmallBlocks, includes_oldest};
    options.write.time = time;
    return Must(Merge(machine_.store, std::move(inputs), options));
  }
  static Row RowIn(const Runs& runs, std::string_view key) {
    return Must(Search({}, runs, {{key}}, false, Io::kBlocking)).rows.at(0);
  }

  Machine machine_;
  sim::Random random_{1};
  LogIndex upto_ = 0;
};

TEST_F(ExpiringValues, HaveTheBytesThatTheManualGives) {
  using namespace std::string_literals;
  std::string batch = EncodeStamps({.wall = 129, .forgotten = 5});
  AppendMutation(batch, {.key = "k", .value = "v", .version = 7, .expires_at = 300}, kLarge);
  EXPECT_EQ(batch, "\1\0\x81\1"s + "\2\0\5"s + "\1\5k\x15\7\xac\2v");
}

TEST_F(ExpiringValues, OfDifferentLifetimesGoToFilesThatEachExpireWhole) {
  const std::string value = RandomText(random_, 30'000, false);
  const auto write = [&](const std::vector<UnixMs>& lives) {
    std::string batch;
    for (size_t i = 0; i < 120; ++i) {
      const UnixMs life = lives[i % lives.size()];
      const std::string key = fmt::format("{}:{:03}", upto_, i);
      AppendMutation(batch, {.key = key, .value = value, .expires_at = life == 0 ? 0 : life + i}, kLarge);
    }
    return Write(batch);
  };
  const auto deadlines_of = [](const RunPtr& run) {
    std::multiset<UnixMs> deadlines;
    for (const ValueFileUse& use : run->info().values) deadlines.insert(use.expires_by / 1000);
    return deadlines;
  };
  const Runs runs{write({16'000, 0, 1000, 4000}), write({16'000, 0, 1000, 4000})};
  EXPECT_THAT(deadlines_of(runs[0]), testing::ElementsAre(0, 1, 4, 16));
  EXPECT_THAT(deadlines_of(write({3000, 4000, 5000})), testing::ElementsAre(5));
  EXPECT_THAT(deadlines_of(write({0, 1000, 3000, 9000, 27'000, 81'000})), testing::ElementsAre(0, 3, 27, 81));

  const RunPtr joined = Must(Merge(machine_.store, {runs[1], runs[0]}, {kSmallBlocks, false, ValueFilesOf(runs)}));
  EXPECT_THAT(deadlines_of(joined), testing::ElementsAre(0, 1, 4, 16));
  EXPECT_EQ(Must(ReadAll({joined})), Must(ReadAll(runs)));
}

TEST_F(ExpiringValues, ArePartedByTheLocalClockBeforeAnyTimeIsLogged) {
  WriteOptions options = kSmallBlocks;
  options.local_wall = 1'800'000'000'000;
  const std::string value = RandomText(random_, 300'000, false);
  std::string batch;
  AppendMutation(batch, {.key = "a", .value = value, .expires_at = options.local_wall + 24h / 1ms}, kLarge);
  AppendMutation(batch, {.key = "b", .value = value, .expires_at = options.local_wall + 96h / 1ms}, kLarge);
  EXPECT_EQ(Must(WriteRun(*machine_.store, options, EntriesOf(batch), 0, 1))->info().values.size(), 2);
}

TEST_F(ExpiringValues, NoMergeUncoversAnOlderValue) {
  const RunPtr older = Write({{"k", "old"}, {"z", "old"}, {"zz", "old"}});
  for (const std::string& value : {std::string("new"), RandomText(random_, kLarge, false)}) {
    const RunPtr newer = Write({Mutation{.key = "k", .value = value, .expires_at = 100}});
    EXPECT_EQ(RowIn({MergeAt({.wall = 99}, {newer}, false), older}, "k").value.view(), value);
    EXPECT_FALSE(RowIn({MergeAt({.wall = 100}, {newer}, false), older}, "k").live);
    EXPECT_EQ(MergeAt({.wall = 100}, {newer, older}, true)->info().entries, 2);
  }
}

TEST_F(ExpiringValues, LeaveTheirVersionsUntilThoseAreForgotten) {
  RunPtr run = Write({Mutation{.key = "k", .value = "v", .version = 7, .expires_at = 100}});
  run = MergeAt({.measured = 5000, .wall = 5000, .forgotten = 99}, {run}, true);
  EXPECT_FALSE(RowIn({run}, "k").live);
  EXPECT_EQ(RowIn({run}, "k").version, 7);
  EXPECT_EQ(run->info().remembers_expired_by, 100);
  EXPECT_EQ(MergeAt({.forgotten = 100}, {run}, true)->info().entries, 0);
}

TEST_F(ExpiringValues, DoNotCountTowardARangesLimit) {
  const RunPtr run =
      Write({{.key = "a", .value = "1", .expires_at = 100}, {.key = "b", .value = "2", .expires_at = 101}});
  const Found found = Must(Search({}, {run}, {.range = KeyRange{}, .limit = 1, .wall = 100}, false, Io::kBlocking));
  EXPECT_THAT(found.rows, testing::ElementsAre(testing::Field(&Row::key, "b")));
}

TEST_F(ExpiringValues, AValueFileThatHasExpiredWholeGoesAndNoneIsWritten) {
  const std::string large = RandomText(random_, 10 * kLarge, false);
  const RunPtr mixed = Write({{.key = "a", .value = large}, {.key = "b", .value = large, .expires_at = 500}});
  const RunPtr brief =
      Write({{.key = "c", .value = large, .expires_at = 200}, {.key = "d", .value = large, .expires_at = 100}});
  EXPECT_EQ(mixed->info().values.at(0).expires_by, 0);
  EXPECT_EQ(brief->info().values.at(0).expires_by, 200);
  EXPECT_EQ(ValueFilesOf({MergeAt({.wall = 200}, {brief, mixed}, true)}), ValueFilesOf({mixed}));
}

TEST_F(ExpiringValues, ARunKnowsHowMuchHasExpiredThoughLivesTakeTurns) {
  std::string batch;
  for (UnixMs i = 0; i < 40'000; ++i) {
    AppendMutation(
        batch, {.key = fmt::format("{:08}", i), .value = RandomText(random_, 50, false), .expires_at = i % 4}, kLarge);
  }
  const RunInfo info = Write(batch)->info();
  for (UnixMs now = 0; now < 4; ++now) EXPECT_NEAR(1.0 * info.ExpiredBytes(now) / info.LiveBytes(), now / 4.0, 0.07);
}

}  // namespace
}  // namespace tercet::store_test::expiry_test
