#include "store/stem_list.h"

#include "store/fixture.h"
#include "store/run_label.h"
#include "store/steps.h"

namespace tercet::store_test::stem_list_test {
namespace {

using Stems = std::set<std::string, std::less<>>;

// Reads `range` in steps of a few rows.
Stems StemsIn(const Runs& runs, KeyRange range, uint32_t limit = 7, size_t* steps = nullptr) {
  Stems stems;
  for (;;) {
    const Query query{.range = range, .limit = limit, .keys_only = true, .one_per_tag = true, .step = {{kMiB, true}}};
    std::vector<Row> rows = Must(Search({}, runs, query, false, Io::kBlocking)).rows;
    const std::optional<std::string> stop = TakeStop(rows);
    if (steps != nullptr) ++*steps;
    for (const Row& row : rows) {
      EXPECT_TRUE(row.live && range.Contains(row.key));
      stems.emplace(StemOf(row.key));
    }
    if (!stop && rows.size() < limit) return stems;
    range.start = stop ? *stop : rows.back().key + '\0';
  }
}

TEST(StemList, ShowsEveryLiveKeysStemInAnyRangeBesideRunsThatHaveNone) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Machine machine(seed);
    sim::Random& random = machine.world.random();
    const auto any_key = [&random] {
      std::string key;
      for (size_t left = random.Below(9); left > 0; --left) key += random.OneOf({'a', '{', '|', '}', '~'});
      return key;
    };
    Runs runs;
    Model all;
    for (int run = 0; run < 3; ++run) {
      if (run == 1) machine.store->ListStems();
      Model model;
      for (int i = 0; i < 2000; ++i) model[any_key()] = random.OneIn(2) ? Cell{"v"} : Cell{};
      runs.insert(runs.begin() + static_cast<ptrdiff_t>(seed % 2 * run), Must(TryWrite(*machine.store, model)));
      for (const auto& [key, cell] : model) seed % 2 == 0 ? void(all[key] = cell) : void(all.emplace(key, cell));
    }
    for (int i = 0; i < 20; ++i) {
      const KeyRange range = i == 0 ? KeyRange{} : KeyRange{any_key(), any_key()};
      const Stems stems = StemsIn(runs, range);
      for (const auto& [key, cell] : all)
        ASSERT_TRUE(!cell.value || !range.Contains(key) || stems.contains(StemOf(key))) << key;
    }
  }
}

TEST(StemList, SparesTheReadingOfKeysAndLeavesTheTableAsItWasOtherwise) {
  Machine machine;
  machine.store->LabelRuns();
  machine.store->ListStems();
  Model model;
  for (int i = 0; i < 100'000; ++i) model[fmt::format("{{m{:05}}}:{}", i / 50, i % 50)] = {"v"};
  const RunPtr run = Must(WriteRun(*machine.store, {.shard = kShard}, Encoded(model).entries(), 3, 7));
  size_t steps = 0;
  EXPECT_EQ(StemsIn({run}, {}, UINT32_MAX, &steps).size(), 2000);
  EXPECT_EQ(steps, 1);
  EXPECT_EQ(Must(ReadAll({run})), model);
  EXPECT_EQ(Must(ReadLabel(machine.store->Find(kShard, run->info().table.id))).run.value().upto, 7);
}

TEST(StemList, AnErasedKeysTagIsNotInTheMergedTable) {
  Machine machine;
  machine.store->ListStems();
  const auto write = [&](const Model& model, LogIndex upto) {
    return Must(WriteRun(*machine.store, {.shard = kShard}, Encoded(model).entries(), upto - 1, upto));
  };
  const Runs runs{write({{"{erased}", {}}}, 2), write({{"a{kept}", {"v"}}, {"{erased}", {"v"}}}, 1)};
  const RunPtr merged = Must(Merge(machine.store, runs, {.write = {.shard = kShard}, .drop_tombstones = true}));
  EXPECT_EQ(StemsIn({merged}, {}), Stems{"a{kept}"});
  EXPECT_EQ(ContentOf(*machine.store, merged->info().table.id).find("erased"), std::string::npos);
}

}  // namespace
}  // namespace tercet::store_test::stem_list_test
