#include "archive/ship/chain_writer.h"

#include <gtest/gtest.h>

namespace tercet::archive::chain_writer_test {
namespace {

// Records are fetched from any peer, and one on an old image may have another history.
TEST(ChainWriter, RefusesARecordWhoseEpochFalls) {
  ChainWriter writer(0, Chain{}, 1);
  const auto next_in = [&writer](uint64_t epoch) {
    return Record::Finish(Record::Draft(), 0, RecordKind::kWrites, {epoch, 1}, writer.next());
  };
  ASSERT_TRUE(writer.Take(next_in(2)));
  EXPECT_FALSE(writer.Take(next_in(1)));
  EXPECT_TRUE(writer.Take(next_in(2)));
}

// Otherwise a step back into the seconds of that object would leave no trace in the bases.
TEST(ChainWriter, CountsAnObjectOfTheLastChainThatWasOnItsWayAtTheBreak) {
  ChainWriter writer(0, {.id = 13, .previous = 11, .previous_last = 100'000, .previous_end = 50}, 1);
  writer.OnArchived({.chain = 9, .end = {.index = 95, .second = 300'000}}, {});
  writer.OnArchived({.chain = 11, .end = {.index = 90, .second = 200'000}}, {});
  EXPECT_EQ(writer.archived().index, 0);
  writer.OnArchived({.chain = 13, .end = {.index = 99, .second = 150'000}}, {});
  const Chain chain = writer.Complete({}, 0).value().chain;
  EXPECT_EQ(chain.previous_end, 90);
  EXPECT_EQ(chain.previous_last, 200'000);
  EXPECT_EQ(chain.fell_from, 200'000);
}

}  // namespace
}  // namespace tercet::archive::chain_writer_test
