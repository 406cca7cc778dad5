// Ranges that take many steps.

#include "support/steps.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "store/room.h"
#include "top/rig.h"
#include "top/scan_pace.h"

namespace tercet::test::steps_test {
namespace {

using Outcome = std::shared_ptr<std::optional<Result<Answer>>>;

// The parameter is whether scans go in reverse. Keys are numbered in the order in which a scan meets them.
class Steps : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kDeleted = 400'000;

  std::string Key(uint64_t number) const { return fmt::format("{{q}}{:07}", GetParam() ? 9'999'999 - number : number); }
  Query Page(uint32_t limit) const { return {.range = KeyRange{}, .limit = limit, .reverse = GetParam()}; }

  void FillDeep(Shard::Changes changes) {
    std::ranges::sort(changes);
    for (const auto& [key, value] : changes) deep.Add(key, value);
    std::erase_if(changes, [](const auto& change) { return !change.second; });
    shard.WriteDeep(std::move(changes));
  }

  // A live key, very many deleted ones, and another live one.
  void FillWithDeletions() {
    Shard::Changes changes{{Key(0), "first"}, {Key(kDeleted + 1), "last"}};
    for (uint64_t i = 1; i <= kDeleted; ++i) changes.emplace_back(Key(i), std::nullopt);
    FillDeep(std::move(changes));
  }

  std::unique_ptr<ReadView> Pin(const Query& query) {
    return shard.top->Pin(query, [this](const Query& asked, LogIndex, LogIndex, AnswerCallback done) {
      ++searches;
      Result<Answer> answer = deep.Ask(asked);
      uint64_t bytes = 0;
      for (const Row& row : answer.value().rows) bytes += StepBytes(row);
      most_bytes = std::max(most_bytes, bytes);
      node.runtime.After(delay, [done = std::move(done), answer = std::move(answer)]() mutable { done(answer); });
    });
  }

  static Outcome Begin(ReadView& snapshot, std::optional<StepSize> step = std::nullopt) {
    auto outcome = std::make_shared<Outcome::element_type>();
    auto done = [outcome](Result<Answer> answer) { *outcome = std::move(answer); };
    step ? snapshot.Step(*step, done) : snapshot.Read(done);
    return outcome;
  }

  Result<Answer> Await(const Outcome& outcome) {
    EXPECT_TRUE(node.world.RunUntil([&outcome] { return outcome->has_value(); }, 60s));
    return outcome->value();
  }

  std::vector<std::string> Expected(const Query& query) { return Describe(Ask(shard.At(shard.top->applied()), query)); }

  Node node{1, {.hand_off_after = 1h}};
  Shard shard{node, 0, false};
  Searchable deep;
  Duration delay = 1ms;
  int searches = 0;
  uint64_t most_bytes = 0;
};

TEST_P(Steps, OfAnySizeAgreeWithAMap) {
  sim::Random& random = node.world.random();
  const auto value = [&]() -> std::optional<std::string> {
    if (random.OneIn(3)) return std::nullopt;
    return node.Noise(random.OneIn(20) ? 3000 : random.Below(30));
  };
  Shard::Changes changes{{"", "least"}};
  for (uint64_t i = 0; i < 1500; i += 1 + random.Below(2))
    changes.emplace_back(Key(i), i / 500 == 1 ? std::nullopt : value());
  FillDeep(changes);
  const auto bound = [&] { return random.OneIn(2) ? "" : Key(random.Below(1500)); };
  for (int round = 0; round < 150; ++round) {
    for (int i = 0; i < 5; ++i) shard.Write({{Key(random.Below(1500)), value()}});
    Query query = Page(random.OneOf({1U, 30U, UINT32_MAX}));
    query.range = {bound(), bound()};
    const std::vector<std::string> expected = Expected(query);
    const auto snapshot = Pin(query);
    Answer all;
    std::optional<std::string> stop;
    do {
      const StepSize size{random.OneOf({1U, 500U, 20'000U}), random.OneIn(2)};
      Answer step = Await(Begin(*snapshot, size)).value();
      std::optional<std::string> next = TakeStop(step.rows);
      for (Row& row : step.rows) {
        ASSERT_TRUE(!stop || RangeFrom({}, *stop, GetParam()).Contains(row.key));
        ASSERT_TRUE(StepBytes(row) <= size.bytes || (size.leads && &row == step.rows.data()));
        all.rows.push_back(std::move(row));
      }
      stop = std::move(next);
      if (random.OneIn(20)) shard.Write({{Key(random.Below(1500)), value()}});
    } while (stop);
    ASSERT_EQ(Describe(all), expected);
  }
}

TEST_P(Steps, ALongAnswerIsReadInSmallPiecesAndKeptInFew) {
  Shard::Changes changes;
  for (uint64_t i = 0; i < 60'000; ++i)
    changes.emplace_back(Key(2 * i), std::string(i % 20'000 == 7 ? 2 * kMiB : 3, 'v'));
  FillDeep(changes);
  changes.clear();
  for (uint64_t i = 0; i < 30'000; ++i)
    changes.emplace_back(Key(3 * i + 1), i % 2 == 0 ? std::optional("top") : std::nullopt);
  shard.Write(changes);
  Query query = Page(UINT32_MAX);
  query.bundles = true;
  const Answer answer = Await(Begin(*Pin(query))).value();
  EXPECT_TRUE(Describe(Unbundled(answer)) == Expected(query));
  EXPECT_LT(answer.rows.size(), 100U);
  EXPECT_LT(most_bytes, 2 * kMiB + kKiB);
}

TEST_P(Steps, AReadKeepsToItsRoomAndSaysHowMuchToTryNext) {
  Shard::Changes changes;
  for (uint64_t i = 0; i < 3000; ++i) changes.emplace_back(Key(i), std::string(i == 2500 ? 5 * kMiB : 1000, 'v'));
  FillDeep(changes);
  for (const auto& [limit, tries] : {std::pair{10U, 1}, {2000U, 2}, {UINT32_MAX, 4}}) {
    Query query = Page(limit);
    query.room = 64 * kKiB;
    for (int tried = 1; query.room != 0; ++tried) {
      most_bytes = 0;
      const Answer answer = Await(Begin(*Pin(query))).value();
      ASSERT_LE(most_bytes, query.room);
      query.room = NextRoom(query.room, answer.rows);
      ASSERT_EQ(query.room == 0, tried == tries);
      EXPECT_TRUE(query.room != 0 || Describe(answer) == Expected(query));
    }
  }
}

TEST_P(Steps, ScansThatRunOutOfTimeStillPassAnyRunOfDeletions) {
  FillWithDeletions();
  delay = 1s;
  int refusals = 0;
  for (; refusals < 10; ++refusals) {
    const Outcome scan = Begin(*Pin(Page(2)));
    // Neither a write before the run nor short runs elsewhere may undo its progress.
    shard.Write({{Key(0), "first"}});
    const Result<Answer> answer = Await(scan);
    if (answer) {
      EXPECT_EQ(Describe(*answer), Expected(Page(2)));
      break;
    }
    ASSERT_EQ(answer.error().code, Code::kOverloaded);
    const int before = searches;
    node.world.RunFor(10s);
    ASSERT_EQ(searches, before);
    for (uint64_t tag = 0; tag < 10; ++tag) {
      const std::string prefix = fmt::format("{}{}.{}.", GetParam() ? 'a' : '~', refusals, tag);
      Shard::Changes changes;
      for (int i = 0; i < 300; ++i) changes.emplace_back(prefix + std::to_string(i), std::nullopt);
      shard.Write(changes);
      ASSERT_TRUE(Await(Begin(*Pin({.range = RangeOfPrefix(prefix)}))));
    }
  }
  EXPECT_THAT(refusals, testing::AllOf(testing::Gt(0), testing::Lt(4)));
}

TEST_P(Steps, ScansThatMeetOneRunOfDeletionsPassItOnce) {
  FillWithDeletions();
  std::vector<Outcome> scans;
  for (int i = 0; i < 10; ++i, shard.Write({{"a", std::nullopt}})) scans.push_back(Begin(*Pin(Page(2))));
  for (const Outcome& scan : scans) EXPECT_EQ(Describe(Await(scan).value()), Expected(Page(2)));
  EXPECT_LT(searches, 40);
}

TEST_P(Steps, ScansThatTryAgainTogetherShareTheirFirstStep) {
  FillWithDeletions();
  Query query = Page(1);
  query.range = RangePast({}, Key(0), GetParam());
  ASSERT_TRUE(Await(Begin(*Pin(query), StepSize{kStepBytes, true})));
  for (int i = 0; i < 10; ++i) Begin(*Pin(query), StepSize{kStepBytes, true});
  node.world.RunFor(1s);
  EXPECT_EQ(searches, 2);
}

TEST_P(Steps, AScanDoesNotSkipAKeyThatWasDeletedAfterItsPin) {
  FillWithDeletions();
  shard.Write({{Key(kDeleted / 2), "middle"}});
  const std::vector<std::string> before = Expected(Page(3));
  const auto earlier = Pin(Page(3));
  shard.Write({{Key(kDeleted / 2), std::nullopt}});
  EXPECT_EQ(Await(Begin(*Pin(Page(3)))).value().rows.size(), 2U);
  EXPECT_EQ(Describe(Await(Begin(*earlier)).value()), before);
}

TEST_P(Steps, AReadThatMayStopShortSaysWhereToGoOn) {
  FillWithDeletions();
  Query query = Page(10);
  query.step = {kStepBytes, true};
  Answer first = Await(Begin(*Pin(query))).value();
  query.range = RangeFrom({}, TakeStop(first.rows).value(), GetParam());
  EXPECT_THAT(Describe(first), testing::ElementsAre(Key(0) + " = 5:first"));
  EXPECT_THAT(Describe(Await(Begin(*Pin(query))).value()), testing::ElementsAre(Key(kDeleted + 1) + " = 4:last"));
}

INSTANTIATE_TEST_SUITE_P(Directions, Steps, testing::Bool());

TEST(Steps, ACountsDeepPagesThatArriveTogetherAreOpenedInSlices) {
  constexpr size_t kReads = 64;
  Node node(1);
  Shard shard(node, 0, true);
  Shard::Changes changes;
  for (int i = 0; i < 300; ++i) changes.emplace_back(std::to_string(i), "v");
  shard.WriteDeep(changes);
  std::vector<Task> arrivals;
  const DeepReader deep = [&](const Query& query, LogIndex, LogIndex, AnswerCallback done) {
    EXPECT_TRUE(query.bundles);
    arrivals.emplace_back([answer = Ask(shard.At(1), query), done = std::move(done)]() mutable { done(answer); });
  };
  size_t counted = 0;
  for (size_t i = 0; i < kReads; ++i) {
    shard.top->Pin({.range = KeyRange{}, .keys_only = true, .counts = Grouping()}, deep)
        ->Step({kStepBytes}, [&counted](const Result<Answer>& step) { counted += step->rows.front().bundled; });
  }
  ASSERT_TRUE(node.world.RunUntil([&] { return arrivals.size() == kReads; }, 1s));
  node.tops.scan_pace().OnWrites();
  for (Task& arrive : arrivals) arrive();
  EXPECT_LE(counted, 3 * changes.size());
  EXPECT_TRUE(node.world.RunUntil([&] { return counted == kReads * changes.size(); }, 1s));
}

}  // namespace
}  // namespace tercet::test::steps_test
