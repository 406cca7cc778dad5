#include <gmock/gmock.h>

#include "store/block_cache.h"
#include "store/fixture.h"
#include "store/misses.h"

namespace tercet::store_test::run_test {
namespace {

using testing::IsEmpty;

TEST(WriteRun, RefusesUnsortedKeysAndLeavesNoFile) {
  Machine machine;
  const Encoded encoded(Meters(0, 6000));
  std::vector<Entry> entries(encoded.entries().begin(), encoded.entries().end());
  entries.push_back(entries.back());
  EXPECT_EQ(CodeOf(WriteRun(*machine.store, kSmallBlocks, entries, 0, 1)), Code::kInvalid);
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
  EXPECT_EQ(machine.store->total_bytes(), 0);
}

TEST(WriteRun, LeavesNoFileWhenTheDiskFails) {
  for (const sim::DiskFaults& faults :
       {sim::DiskFaults{.capacity_bytes = 3000}, {.sync_fails_one_in = 1}, {.write_fails_one_in = 1}}) {
    Machine machine;
    machine.drive().faults() = faults;
    EXPECT_FALSE(TryWrite(*machine.store, Meters(0, 50)));
    EXPECT_THAT(machine.drive().Files(), IsEmpty());
    EXPECT_THAT(machine.store->Shards(), IsEmpty());
  }
}

TEST(WriteRun, CompressesOnlyWhenAsked) {
  Machine machine;
  Model model;
  for (int i = 0; i < 1000; ++i) model[std::to_string(i)] = {std::string(100, 'v')};
  EXPECT_GT(Must(TryWrite(*machine.store, model, {kShard, kLarge, false}))->info().table.bytes, 100'000);
  EXPECT_LT(Must(TryWrite(*machine.store, model, {kShard, kLarge, true}))->info().table.bytes, 20'000);
}

TEST(RunMerge, SharesValueFilesAndCountsTheirLiveBytes) {
  Machine machine;
  sim::Random random(1);
  const auto value = [&](size_t size) { return Cell{RandomText(random, size, false)}; };
  const Model model{{"a", value(1000)}, {"b", value(2000)}, {"c", value(4000)}};
  const RunPtr old = Must(TryWrite(*machine.store, model));
  const RunPtr replaced = Must(TryWrite(*machine.store, {{"a", value(500)}}));
  const RunPtr young = Must(TryWrite(*machine.store, {{"a", {}}, {"b", {}}}));
  const FileInfo file = old->info().values.at(0).file;
  EXPECT_EQ(old->info().values, (std::vector<ValueFileUse>{{file, 7000}}));

  const RunPtr shared = Must(Merge(machine.store, {young, replaced, old}, {kSmallBlocks, true}));
  EXPECT_EQ(shared->info().values, (std::vector<ValueFileUse>{{file, 4000}}));

  const RunPtr moved = Must(Merge(machine.store, {shared}, {kSmallBlocks, true, {file.id}}));
  ASSERT_EQ(moved->info().values.size(), 1);
  EXPECT_EQ(moved->info().values[0].file.bytes, 4000);
  EXPECT_EQ(moved->info().values[0].live_bytes, 4000);
  EXPECT_EQ(Must(ReadAll({moved})), (Model{{"c", model.at("c")}}));
}

TEST(RunMerge, MasksHideEntriesAndAddNone) {
  Machine machine;
  const auto write = [&](const Model& model, LogIndex after, LogIndex upto) {
    return Must(WriteRun(*machine.store, kSmallBlocks, Encoded(model).entries(), after, upto));
  };
  const RunPtr old = write({{"a", {"1"}}, {"b", {"1"}}, {"c", {"1"}}, {"d", {}}}, 3, 5);
  const Runs runs{write({{"b", {}}, {"e", {"3"}}}, 7, 9), write({{"a", {"2"}}}, 5, 7), old};
  const RunPtr thinned = Must(Merge(machine.store, runs, {.write = kSmallBlocks, .masks = 2}));
  EXPECT_EQ(Must(ReadAll({thinned})), (Model{{"c", {"1"}}, {"d", {}}}));
  EXPECT_EQ(std::pair(thinned->info().after, thinned->info().upto), std::pair(old->info().after, old->info().upto));
}

TEST(RunMerge, HidesAndRemovesAnUnfinishedOutput) {
  Machine machine;
  const Runs inputs{Must(TryWrite(*machine.store, Meters(0, 9000))), Must(TryWrite(*machine.store, Meters(1, 9000)))};
  const auto listed = machine.store->List(kShard);
  const auto files = machine.drive().Files();
  auto merge = RunMerge::Start(machine.store, inputs, {kSmallBlocks, false, ValueFilesOf(inputs)});
  EXPECT_EQ(Must(merge->Step(2 * kMiB)), nullptr);
  EXPECT_GT(machine.drive().Files().size(), files.size());
  EXPECT_EQ(machine.store->List(kShard), listed);
  EXPECT_EQ(machine.cache->bytes(), 0);
  merge.reset();
  machine.Settle();
  EXPECT_EQ(machine.drive().Files(), files);
}

TEST(Search, KeysOnlyAndPlainMergesNeverReadAValueFile) {
  Machine machine;
  const RunInfo info = Must(TryWrite(*machine.store, Meters(0, 8)))->info();
  machine.Restart();
  const RunPtr run = Must(Run::Open(*machine.store, kShard, info));
  Must(machine.drive().Remove(machine.PathOf(info.values.at(0).file.id)));
  const Found found = Must(Search({}, {run}, {.range = KeyRange(), .keys_only = true}, true, Io::kBlocking));
  EXPECT_EQ(found.rows.at(3).size, 2 * kLarge);
  EXPECT_TRUE(Merge(machine.store, {run}));
  EXPECT_FALSE(run->damaged());
  EXPECT_EQ(CodeOf(ReadAll({run})), Code::kCorrupt);
  EXPECT_TRUE(run->damaged());
}

TEST(Search, FiltersSpareTheDiskForAbsentKeysAndMeters) {
  Machine machine;
  const Runs runs{Must(TryWrite(*machine.store, Meters(0, 2000, 2), {kShard, kLarge}))};
  for (int meter = 1; meter < 4000; meter += 200) {
    Must(Search({}, runs, {{fmt::format("{{m{:08}}}", meter)}}, false, Io::kBlocking));
  }
  machine.drive().faults().uncached_one_in = 1;
  int needed_disk = 0;
  for (int meter = 1; meter < 4000; meter += 2) {
    const std::string tag = fmt::format("{{m{:08}", meter);
    for (const Query& query : {Query{{tag + "}:reg:00"}}, Query{.range = KeyRange{tag + "}", tag + "~"}},
                               Query{.range = KeyRange{tag + "}:a", tag + "}:z"}, .reverse = true}}) {
      needed_disk += Search({}, runs, query, false, Io::kMemoryOnly) ? 0 : 1;
    }
  }
  EXPECT_LT(needed_disk, 60);  // 1% of the queries.
}

TEST(Search, AScanThatFindsItsMeterReadsNoFilterOfTheOldestRun) {
  Machine machine(1, FileStore::Kind::kDurable, 64 * kMiB);
  const Runs runs{Must(TryWrite(*machine.store, Meters(0, 2000, 2), {kShard, kLarge}))};
  machine.drive().faults().uncached_one_in = 1;
  const auto rounds_for = [&](const std::string& tag) {
    const Query query{.range = KeyRange{tag + "}", tag + "~"}, .keys_only = true};
    Misses misses;
    int rounds = 0;
    for (; rounds < 10 && !Search({}, runs, query, false, {.misses = &misses}); ++rounds)
      Misses::Fetch(machine.drive(), {&misses, 1});
    return rounds;
  };
  EXPECT_EQ(rounds_for("{m00000002"), 4) << "the footer, the root, an index and a block";
  EXPECT_EQ(rounds_for("{m00000003"), 0);
  EXPECT_EQ(rounds_for("{m00000201"), 1) << "the filter, now that a meter was absent";
  EXPECT_EQ(rounds_for("{m00000401"), 0);
}

TEST(Search, InMemoryOpensNoFileAndBoundsItsWork) {
  Machine machine(1, FileStore::Kind::kDurable, 64 * kMiB);
  machine.drive().faults().uncached_one_in = 0;
  const RunInfo info = Must(TryWrite(*machine.store, Meters(0, 2000)))->info();
  machine.Restart();
  const Runs runs{Must(Run::Open(*machine.store, kShard, info))};
  const Query one{{"{m00000007}:reg:00"}};
  EXPECT_EQ(CodeOf(Search({}, runs, one, false, Io::kMemoryOnly)), Code::kWouldBlock);
  Must(ReadAll(runs));
  EXPECT_TRUE(Search({}, runs, one, false, Io::kMemoryOnly));
  EXPECT_EQ(CodeOf(Search({}, runs, {.range = KeyRange()}, false, Io::kMemoryOnly)), Code::kWouldBlock);
  EXPECT_FALSE(runs[0]->damaged());
}

TEST(Search, NotesAllTheMissesOfEachLevelInOneRound) {
  Machine machine(1, FileStore::Kind::kDurable, 64 * kMiB);
  const Model model = Meters(0, 2000);
  const RunInfo info = Must(TryWrite(*machine.store, model))->info();
  machine.Restart();
  machine.drive().faults().uncached_one_in = 1;
  const Runs runs{Must(Run::Open(*machine.store, kShard, info))};
  Query query;
  for (int meter = 0; meter < 2000; meter += 100)
    query.keys.Add(fmt::format("{{m{:08}}}:reg:0{}", meter, meter / 100 % 5));

  Misses misses;
  int rounds = 0;
  Result<Found> found;
  for (; !(found = Search({}, runs, query, false, {.misses = &misses})); ++rounds) {
    ASSERT_GT(misses.pending(), 0U) << found.error().message;
    Misses::Fetch(machine.drive(), {&misses, 1});
  }
  EXPECT_EQ(rounds, 5) << "the footer, the root, indexes, blocks and values, but no filter of the last run";
  for (size_t i = 0; i < query.keys.size(); ++i) {
    const Row& row = found->rows[i];
    EXPECT_EQ(row.live ? std::optional<std::string>(row.value.view()) : std::nullopt,
              model.at(std::string(query.keys[i])).value);
  }
}

TEST(Search, StopsEarlyAmongVeryManyTombstones) {
  Machine machine;
  Model model{{"z", {"live"}}};
  for (int i = 0; i < 10000; ++i) model[std::to_string(i)] = {};
  const Runs runs{Must(TryWrite(*machine.store, model))};
  const Found kept = Must(Search({}, runs, {.range = KeyRange(), .limit = 1}, true, Io::kBlocking));
  EXPECT_TRUE(kept.cut_short);
  EXPECT_EQ(kept.rows.back().key, std::next(model.begin(), std::ssize(kept.rows) - 1)->first);
  const Found skipped = Must(Search({}, runs, {.range = KeyRange(), .limit = 1}, false, Io::kBlocking));
  EXPECT_FALSE(skipped.cut_short);
  EXPECT_EQ(skipped.rows.at(0).key, "z");
}

TEST(Search, RefusesAnAnswerPastTheLimit) {
  Machine machine;
  Model model;
  for (const char* key : {"a", "b", "c", "d", "e"}) model[key] = {std::string(kMaxValueBytes, 'v')};
  const Runs runs{Must(TryWrite(*machine.store, model))};
  const auto all = Search({}, runs, {.range = KeyRange()}, false, Io::kBlocking);
  ASSERT_EQ(CodeOf(all), Code::kInvalid);
  EXPECT_THAT(all.error().message, testing::HasSubstr("AFTER"));
  EXPECT_TRUE(Search({}, runs, {.range = KeyRange(), .keys_only = true}, false, Io::kBlocking));
  EXPECT_TRUE(Search({}, runs, {{"a", "b", "c", "d"}}, false, Io::kBlocking));
}

TEST(BlockCache, KeepsGuidesAndHotDataThroughAStreamOfData) {
  BlockCache cache(kMiB);
  const Bytes block(std::string(3900, 'b'));
  for (uint64_t i = 0; i < 50; ++i) cache.Insert({1, i}, BlockCache::Class::kGuide, block);
  for (uint64_t i = 0; i < 20000; ++i) {
    cache.Insert({2, i}, BlockCache::Class::kData, block);
    ASSERT_TRUE(cache.Find({2, 0}));
    ASSERT_LE(cache.bytes(), kMiB);
  }
  for (uint64_t i = 0; i < 50; ++i) EXPECT_TRUE(cache.Find({1, i}));
  EXPECT_FALSE(cache.Find({2, 1}));
}

TEST(BlockCache, LendsAllButAQuarterOfItsBudgetAndTakesItBack) {
  BlockCache cache(kMiB);
  auto fill = [&cache, file = uint64_t{0}]() mutable {
    ++file;
    for (uint64_t i = 0; i < 600; ++i) cache.Insert({file, i}, BlockCache::Class::kData, Bytes(std::string(3900, 'b')));
    return static_cast<double>(cache.bytes()) / kMiB;
  };
  fill();
  cache.Lend(kMiB / 2);
  EXPECT_LE(cache.bytes(), kMiB / 2);
  EXPECT_NEAR(fill(), 0.5, 0.01);
  cache.Lend(kGiB);
  EXPECT_NEAR(fill(), 0.25, 0.01);
  cache.Lend(0);
  EXPECT_NEAR(fill(), 1, 0.01);
}

TEST(BlockCache, ChargesABlockWhatTheAllocatorGivesIt) {
  BlockCache cache(kMiB);
  cache.Insert({1, 0}, BlockCache::Class::kData, Bytes(std::string(4100, 'b')));
  EXPECT_GT(cache.bytes(), 5 * kKiB);
}

TEST(BlockCache, TakesFewOffersOnceFullButSoonTakesARepeatedOne) {
  BlockCache cache(kMiB);
  const Bytes block(std::string(4000, 'x'));
  for (uint64_t i = 0; i < 600; ++i) cache.Offer({1, i}, block);
  EXPECT_TRUE(cache.Find({1, 100}));
  for (int i = 0; i < 8; ++i) cache.Offer({2, 0}, block);
  EXPECT_TRUE(cache.Find({2, 0}));
  EXPECT_LE(cache.bytes(), kMiB);
}

TEST(BlockCache, LetsDataReplaceGuidesThatAreNoLongerUsed) {
  BlockCache cache(kMiB);
  const Bytes block(std::string(3900, 'b'));
  for (uint64_t i = 0; i < 1000; ++i) cache.Insert({1, i}, BlockCache::Class::kGuide, block);
  for (uint64_t i = 0; i < 20000; ++i) cache.Insert({2, i}, BlockCache::Class::kData, block);
  EXPECT_TRUE(cache.Find({2, 20000 - 150}));
}

}  // namespace
}  // namespace tercet::store_test::run_test
