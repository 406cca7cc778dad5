#include "store/run_label.h"

#include "store/fixture.h"

namespace tercet::store_test::run_label_test {
namespace {

TEST(RunLabel, ATableWithADamagedFooterIsNotTakenForValues) {
  Machine machine;
  machine.store->LabelRuns();
  const FileInfo table = Must(WriteRun(*machine.store, {.shard = kShard}, {}, 3, 7))->info().table;
  const auto label = [&] { return Must(ReadLabel(machine.store->Find(kShard, table.id))); };
  EXPECT_EQ(label().run.value_or(RunInfo{}).upto, 7U);
  ASSERT_TRUE(machine.drive().Damage(machine.PathOf(table.id), table.bytes - 1));
  EXPECT_TRUE(label().is_table);
  EXPECT_FALSE(label().run);
}

TEST(RunLabel, TheTombstonesOfARunDoNotPassForAllItsWrites) {
  Machine machine;
  machine.store->LabelRuns();
  const Model writes{{"a", {"1"}}, {"b", {}}};
  const Runs runs{Must(WriteRun(*machine.store, {.shard = kShard}, Encoded(writes).entries(), 3, 7))};
  const RunPtr sifted = Must(Merge(machine.store, runs, {.write = {.shard = kShard, .only_tombstones = true}}));
  EXPECT_EQ(Must(ReadAll({sifted})), (Model{{"b", {}}}));
  EXPECT_FALSE(Must(ReadLabel(machine.store->Find(kShard, sifted->info().table.id))).run);
}

}  // namespace
}  // namespace tercet::store_test::run_label_test
