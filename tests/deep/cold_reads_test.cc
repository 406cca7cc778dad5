#include "deep/cold_reads.h"

#include <gtest/gtest.h>

#include "sim/world.h"
#include "store/local_run.h"

namespace tercet::deep {
namespace {

// Each search keeps what it has fetched until it ends, which for a few dozen keys is hundreds of kilobytes.
TEST(ColdReads, FewOfALongQueueOfSearchesHoldPieces) {
  constexpr size_t kSearches = 20'000;
  sim::World world(1);
  Runtime& runtime = world.AddHost("holder").Boot();
  const auto store = FileStore::Open(runtime, "deep", FileStore::Kind::kDurable, MakeBlockCache(kMiB)).value();
  std::string batch;
  AppendMutation(batch, {"key", "value"}, kKiB);
  std::string_view entries = batch;
  const Entry entry = TakeEntry(entries).value();
  const auto run = WriteRun(*store, {}, {&entry, 1}, 0, 1).value();
  const LocalFile& file = LocalRun::Of(*run).table().file();

  ColdReads cold(runtime);
  size_t holding = 0;
  size_t most_holding = 0;
  size_t ended = 0;
  for (size_t i = 0; i < kSearches; ++i) {
    Misses misses;
    ASSERT_TRUE(misses.Note(file, 0, 1, 0));
    auto attempt = [&, rounds = 0U](Io io) mutable {
      if (++rounds == 1) most_holding = std::max(most_holding, ++holding);
      return rounds == 3 || !io.misses->Note(file, rounds, 1, 0);
    };
    cold.Resume(std::move(misses), std::move(attempt), [&] {
      --holding;
      ++ended;
    });
  }
  ASSERT_TRUE(world.RunUntil([&] { return ended == kSearches; }, 60s));
  EXPECT_EQ(cold.waiting(), 0U);
  EXPECT_LE(most_holding, 1024U);
}

}  // namespace
}  // namespace tercet::deep
