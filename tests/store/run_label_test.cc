#include "store/run_label.h"

#include "store/fixture.h"

namespace tercet::store_test {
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

}  // namespace
}  // namespace tercet::store_test
