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

}  // namespace
}  // namespace tercet::archive::chain_writer_test
