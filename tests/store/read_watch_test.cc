#include <gtest/gtest.h>

#include <memory>

#include "runtime/damage.h"
#include "store/fixture.h"
#include "store/local_store.h"

namespace tercet::store_test {
namespace {

TEST(ReadWatch, ReportsOneReadThatHangsAndNotAStreamOfShortOnes) {
  Machine machine;
  const FileId id{1, 1};
  Must(Deliver(*machine.store, InfoFor(id, "content"), "content"));
  ReadWatch& watch = LocalStore::Of(*machine.store).FindLocal(kShard, id)->folder().read_watch();
  const auto overlapping_reads = [&] {
    std::unique_ptr<ReadWatch::Reading> last;
    for (int i = 0; i < 10; ++i, machine.world.RunFor(300ms)) last = std::make_unique<ReadWatch::Reading>(watch);
  };
  overlapping_reads();
  EXPECT_EQ(machine.world.counter(std::string(kReadHangsEvent)), 0U);
  const ReadWatch::Reading hung(watch);
  overlapping_reads();
  EXPECT_GT(machine.world.counter(std::string(kReadHangsEvent)), 0U);
}

}  // namespace
}  // namespace tercet::store_test
