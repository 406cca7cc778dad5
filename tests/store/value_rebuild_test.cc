#include "store/value_rebuild.h"

#include "store/fixture.h"

namespace tercet::store_test::value_rebuild_test {
namespace {

Model LargeValues(int count, uint64_t seed, int stride = 1) {
  sim::Random random(seed);
  Model model;
  for (int i = 0; i < count; i += stride) {
    model[fmt::format("key-{:05}", i)].value = RandomText(random, random.Between(2 * kLarge, 20 * kLarge), i % 2 == 0);
  }
  return model;
}

class Rebuilding : public testing::Test {
 protected:
  RunPtr Write(Machine& machine, const Model& model, LogIndex after = 0, LogIndex upto = 1) {
    return Must(WriteRun(*machine.store, kSmallBlocks, Encoded(model).entries(), after, upto));
  }

  // Makes the run's one value file here, after `head` bytes of it have been fetched. Returns how many more were.
  uint64_t Copy(const RunInfo& run, ValueStock stock, uint64_t head = 0) {
    const FileInfo values = run.values.at(0).file;
    const std::string content = ContentOf(*there_.store, values.id);
    const auto table = Must(Deliver(*here_.store, run.table, ContentOf(*there_.store, run.table.id)));
    if (damage_table_) here_.drive().Damage(here_.PathOf(run.table.id), run.table.bytes / 2);
    const auto rebuild = ValueRebuild::Start(ValueGuide::AllOf(run).at(values.id), *table, std::move(stock), kLarge);
    const auto file = Must(here_.store->Receive(kShard, values));
    Must(file->Append(content.substr(0, head)));
    uint64_t fetched = 0;
    while (file->received_bytes() < values.bytes) {
      const uint64_t gap_end = std::min(Must(rebuild->Step(*file, 10 * kKiB)), values.bytes);
      const uint64_t from = file->received_bytes();
      if (gap_end <= from) continue;
      Must(file->Append(content.substr(from, gap_end - from)));
      fetched += gap_end - from;
    }
    Must(file->Finish());
    EXPECT_EQ(ContentOf(*here_.store, values.id), content);
    return fetched;
  }

  static std::string BatchOf(const Model& model) {
    std::string batch;
    for (const auto& [key, cell] : model) AppendMutation(batch, {key, cell.value}, kLarge);
    return batch;
  }

  uint64_t StoredBytes(const Model& model) { return Write(there_, model)->info().values.at(0).file.bytes; }

  Machine there_{1};
  Machine here_{2};
  const Model model_ = LargeValues(200, 1);
  const RunPtr run_ = Write(there_, model_);
  bool damage_table_ = false;
};

TEST_F(Rebuilding, TakesEachValueFromAmongOlderAndNewerOnesInMemory) {
  const std::array batches{BatchOf(LargeValues(200, 2)), BatchOf(model_), BatchOf(LargeValues(200, 3))};
  EXPECT_EQ(Copy(run_->info(), {.batches = {batches.begin(), batches.end()}}), 0);
}

TEST_F(Rebuilding, WalksOnlyTheBatchesOfItsStretchOfTheLog) {
  const std::string_view no_entries = "\x7f\x7f";  // A walk that met these would end the process.
  std::vector<std::string> batches;
  for (const auto& pair : model_) batches.push_back(BatchOf({pair}));
  ValueStock stock{.batches = {no_entries}, .marks = {{3, 0}, {5, 1}, {7, 100}, {9, 200}, {11, 201}}};
  stock.batches.insert(stock.batches.end(), batches.begin(), batches.end());
  stock.batches.push_back(no_entries);
  EXPECT_EQ(Copy(Write(there_, model_, 5, 9)->info(), stock), 0);
}

TEST_F(Rebuilding, GoesOnFromTheMiddleOfAValueInMemory) {
  const std::string batch = BatchOf(model_);
  EXPECT_EQ(Copy(run_->info(), {.batches = {batch}}, 12'345), 0);
}

TEST_F(Rebuilding, GoesOnFromTheMiddleOfAValueInARun) {
  EXPECT_EQ(Copy(run_->info(), {.runs = {Write(here_, model_)}}, 12'345), 0);
}

TEST_F(Rebuilding, PassesByRunsOfLaterRecords) {
  EXPECT_EQ(Copy(run_->info(), {.runs = {Write(here_, LargeValues(200, 2), 1, 2), Write(here_, model_)}}), 0);
}

TEST_F(Rebuilding, FetchesOnlyWhatItLacksOrHasAnotherValueFor) {
  Model held = model_;
  Model lacking;
  for (int i = 0; i < 200; i += 7) {
    const auto cell = held.find(fmt::format("key-{:05}", i));
    lacking.insert(*cell);
    // The odd ones do not compress, so these keep their stored size.
    i % 2 == 0 ? void(held.erase(cell)) : void(cell->second.value->front() ^= 1);
  }
  EXPECT_EQ(Copy(run_->info(), {.runs = {Write(here_, held)}}), StoredBytes(lacking));
}

TEST_F(Rebuilding, FetchesTheValuesThatNoPointerNames) {
  Model deletions;
  Model dead;
  for (const char* key : {"key-00000", "key-00100", "key-00199"}) {
    deletions[key] = {};
    dead[key] = model_.at(key);
  }
  const RunPtr merged = Must(Merge(there_.store, {Write(there_, deletions, 1, 2), run_}));
  EXPECT_EQ(Copy(merged->info(), {.runs = {Write(here_, model_)}}), StoredBytes(dead));
}

TEST_F(Rebuilding, FetchesAValueThatIsDamagedHere) {
  const RunPtr held = Write(here_, model_);
  here_.drive().Damage(here_.PathOf(held->info().values.at(0).file.id), 3);
  EXPECT_EQ(Copy(run_->info(), {.runs = {held}}), StoredBytes({*model_.begin()}));
}

TEST_F(Rebuilding, FetchesTheRestWhenItsGuideIsDamaged) {
  damage_table_ = true;
  EXPECT_GT(Copy(run_->info(), {.runs = {Write(here_, model_)}}), 0);
}

TEST_F(Rebuilding, IsNotWorthReadingALargeTable) {
  Model model{*model_.begin()};
  for (int i = 0; i < 2000; ++i) model[fmt::format("small-{}", i)].value = "v";
  const RunInfo run = Write(there_, model)->info();
  EXPECT_FALSE(ValueGuide::AllOf(run).contains(run.values.at(0).file.id));
}

}  // namespace
}  // namespace tercet::store_test::value_rebuild_test
