#include "feed/timeline.h"

#include <gtest/gtest.h>

namespace tercet::feed {
namespace {

using archive::BaseInfo;
using archive::Chain;

constexpr UnixMs At(UnixMs second) { return (1000 + second) * kSecondMs; }

// Each chain has one base, at its first second.
Timeline TimelineOf(const std::vector<Chain>& chains) {
  std::vector<std::string> paths(chains.size());
  for (size_t i = 0; i < chains.size(); ++i) paths[i] = std::to_string(i);
  const auto read = [&](const std::string& path) {
    const Chain& chain = chains[std::stoul(path)];
    return Result<BaseInfo>(BaseInfo{.chain = chain, .from = chain.first});
  };
  return Timeline::Read(paths, read).value();
}

// A letter for each second: whole, hole, gap, expired, or left for the next era.
std::string Letters(const Timeline& timeline, ClockEra era, UnixMs seconds) {
  std::string letters;
  for (UnixMs second = 0; second < seconds; ++second) {
    const auto verdict = timeline.At({era, At(second)});
    letters += !verdict            ? 'x'
               : verdict->next_era ? '>'
                                   : std::string_view("whg")[static_cast<size_t>(verdict->coverage)];
  }
  return letters;
}

constexpr Chain kFirst{.id = 11, .timed_after = 100, .first = At(1)};

TEST(Timeline, AHoleEndsInAGap) {
  const Chain next{.id = 13, .timed_after = 200, .first = At(8), .previous = 11, .previous_last = At(4)};
  EXPECT_EQ(Letters(TimelineOf({kFirst, next}), 0, 10), "xwwwhhhgww");
}

TEST(Timeline, ARivalThatWasGivenUpIsReadFromTheChainThatWentOn) {
  const Chain rival{.id = 13, .timed_after = 120, .first = At(3)};
  const Chain next{
      .id = 15, .timed_after = 300, .first = At(9), .previous = 11, .previous_last = At(6), .previous_end = 250};
  const Timeline timeline = TimelineOf({kFirst, rival, next});
  EXPECT_EQ(Letters(timeline, 0, 10), "xwgwwwhhgw");
  EXPECT_TRUE(timeline.Continues({.chain = 11, .end = {.index = 121}}, 13));
  EXPECT_FALSE(timeline.Continues({.chain = 11, .end = {.index = 250}}, 15));
  EXPECT_FALSE(timeline.Repeats(At(4)));
}

TEST(Timeline, ASalvagedLogIsNotContinuedByTheOldOne) {
  Chain next{.id = 13, .timed_after = 90, .first = At(8), .previous = 11, .previous_last = At(4)};
  next.salvaged = Epoch{1};
  const Timeline timeline = TimelineOf({kFirst, next});
  EXPECT_EQ(timeline.latest().id, 13);
  EXPECT_FALSE(timeline.Continues({.chain = 11, .end = {.index = 150}}, 13));
}

TEST(Timeline, ErasFollowTheLogThoughTheirNumbersFall) {
  Chain first = kFirst;
  first.era = 1;
  const Chain next{.id = 13, .timed_after = 200, .first = At(3), .previous = 11, .previous_last = At(6)};
  const Timeline timeline = TimelineOf({first, next});
  EXPECT_EQ(Letters(timeline, 1, 8), "xwwwww>>");
  EXPECT_EQ(timeline.At({1, At(6)}).value().next_era, (RestorePoint{0, At(3)}));
  EXPECT_EQ(Letters(timeline, 0, 5), "hhgww");
  EXPECT_FALSE(timeline.Repeats(At(2)));
  EXPECT_TRUE(timeline.Repeats(At(3)));
  EXPECT_TRUE(timeline.Repeats(At(30)));  // A late object may have taken the first chain there.
}

TEST(Timeline, AShardThatWasDownForAnEraIsAwaitedUntilItHasALaterOne) {
  EXPECT_TRUE(TimelineOf({kFirst}).At({1, At(5)}).value().unborn);
  const Chain next{.id = 13, .timed_after = 200, .first = At(3), .previous = 11, .previous_last = At(6), .era = 2};
  EXPECT_EQ(Letters(TimelineOf({kFirst, next}), 1, 2), ">>");
}

}  // namespace
}  // namespace tercet::feed
