#include "log/wal/record.h"

#include <gtest/gtest.h>

#include "log/wal/record_maker.h"

namespace tercet::record_test {
namespace {

TEST(Record, PackedWritesAreSmallerAndReadTheSame) {
  const std::string batch(5000, 'x');
  const Record packed = RecordMaker().Make(batch, true, 3, {1, 2}, 7);
  EXPECT_LT(packed.bytes().size(), batch.size() / 2);
  const Record parsed = Record::Parse(packed.bytes()).value();
  EXPECT_EQ(parsed.kind(), RecordKind::kWrites);
  EXPECT_EQ(parsed.batch(), batch);
}

TEST(Record, WritesThatDoNotShrinkStayAsTheyAre) {
  const Record record = RecordMaker().Make("abcdefgh", true, 3, {1, 2}, 7);
  EXPECT_EQ(record.body().view(), "abcdefgh");
}

TEST(Record, ThoseOfOneMakerOutliveItAndEachExpandsAlone) {
  const auto batch_of = [](size_t i) { return std::to_string(i) + std::string(i * i % 9000, static_cast<char>(i)); };
  std::vector<Record> records;
  for (RecordMaker maker; records.size() < 500;) {
    const size_t i = records.size();
    records.push_back(maker.Make(batch_of(i), i % 3 != 0, 3, {1, 2}, i));
  }
  Buffer scratch;
  for (const Record& record : records) {
    EXPECT_EQ(record.batch(), batch_of(record.index()));
    Record parsed = Record::Parse(record.bytes()).value();
    parsed.ExpandInto(scratch);
    EXPECT_EQ(parsed.batch(), batch_of(record.index()));
  }
}

TEST(Record, FollowsOnlyTheOneBeforeItInItsBlock) {
  RecordMaker maker;
  const auto end_of = [](const Record& record) { return record.bytes().data() + record.bytes().size(); };
  const Record first = maker.Make(std::string(900, 'a'), true, 3, {1, 2}, 7);
  const Record second = maker.Make("plain", false, 4, {1, 2}, 7);
  EXPECT_TRUE(second.Follows(end_of(first)));
  EXPECT_FALSE(first.Follows(first.bytes().data()));
  EXPECT_FALSE(second.Follows(end_of(second)));
}

}  // namespace
}  // namespace tercet::record_test
