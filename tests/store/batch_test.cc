#include "store/fixture.h"
#include "support/entries.h"

namespace tercet::store_test::batch_test {
namespace {

TEST(Batch, RoundTripsEveryKindOfMutation) {
  sim::Random random(1);
  for (const size_t size : {size_t{0}, size_t{1}, size_t{127}, kLarge - 1, kLarge, size_t{20000}, kMaxValueBytes}) {
    for (const bool compressible : {false, true}) {
      for (const std::optional<uint64_t> version : {std::optional<uint64_t>(), {0}, {128}, {UINT64_MAX}}) {
        const std::string value = RandomText(random, size, compressible);
        std::string batch;
        AppendMutation(batch, {"key", value, version}, kLarge);
        EXPECT_EQ(batch.size() < size, compressible && size >= kLarge);
        AppendMutation(batch, {"", std::nullopt}, kLarge);

        const std::vector<Entry> entries = EntriesOf(batch);
        ASSERT_EQ(entries.size(), 2);
        const Entry& set = entries[0];
        const Row row = Must(RowOf(set.state, false));
        EXPECT_EQ(set.key, "key");
        EXPECT_TRUE(row.live && row.value.view() == value);
        EXPECT_EQ(row.version, version);
        EXPECT_EQ(Must(RowOf(set.state, true)).size, size);
        EXPECT_TRUE(IsTombstone(entries[1].state));
      }
    }
  }
}

TEST(Batch, KeepsNumbersOfEveryWidth) {
  for (int bits = 1; bits < 64; ++bits) {
    for (const uint64_t number : {(uint64_t{1} << bits) - 1, uint64_t{1} << bits}) {
      std::string batch;
      AppendMutation(batch, {.key = "k", .value = "v", .version = number, .expires_at = number}, kLarge);
      AppendMutation(batch, {.key = "k", .version = 0, .forget_at = number}, kLarge);
      const std::vector<Entry> entries = EntriesOf(batch);
      ASSERT_EQ(entries.size(), 2);
      const State set = Must(ParseState(entries[0].state));
      EXPECT_TRUE(set.version == number && set.expires_at == number && set.stored == "v");
      EXPECT_EQ(Must(ParseState(entries[1].state)).forget_at, number);
    }
  }
}

TEST(Batch, HasTheBytesThatTheManualGives) {
  using namespace std::string_literals;
  // The first two entries are as release 0.1.0 wrote them.
  const std::string entries = "\1\3a\5\7v"s + "\0\1\0"s + "\1\4b\x0c\7\xac\2"s;
  std::string batch = EncodeStamps({.measured = 129});
  AppendMutation(batch, {"a", "v", 7}, kLarge);
  AppendMutation(batch, {""}, kLarge);
  AppendMutation(batch, {"b", std::nullopt, 7, 300}, kLarge);
  EXPECT_EQ(batch, "\0\0\x81\1"s + entries);

  std::string_view rest = batch;
  EXPECT_EQ(TakeStamps(rest), ShardTime{.measured = 129});
  EXPECT_EQ(TakeStamps(rest), ShardTime());
  EXPECT_EQ(rest, entries);
  std::string seen;
  VisitBatch(
      batch, [&](const ShardTime& time) { seen += std::to_string(time.measured); },
      [&](const Entry& entry) { (seen += ',') += entry.key; });
  EXPECT_EQ(seen, "129,a,,b");
}

TEST(Batch, OnlyAWalkThatAsksForNoOpsSeesThem) {
  using namespace std::string_literals;
  Buffer batch;
  AppendNoOp(batch, {"k"});
  AppendNoOp(batch, {"a", "bc"});
  EXPECT_EQ(batch.view(), "\3\0\1\0k"s + "\3\0\1\2abc"s);
  EXPECT_FALSE(TryVisitBatch(batch.view().substr(0, batch.size() - 1), kSkipStamps, [](const Entry&) {}));
  AppendMutation(batch, {"e", "v"}, kLarge);

  std::string seen;
  VisitBatch(
      batch.view(), [&](const ShardTime&) { seen += '?'; }, [&](const Entry& entry) { seen += entry.key; });
  std::string_view rest = batch.view();
  TakeStamps(rest, [&](const NoOp& no_op) { (((seen += ',') += no_op.key) += '-') += no_op.end; });
  EXPECT_EQ(seen, "e,k-,a-bc");
  EXPECT_EQ(FirstEntry(rest).key, "e");
}

TEST(Batch, AWalkNeverPassesOverAnItemOfAnUnknownKind) {
  std::string batch;
  AppendMutation(batch, {"a", "v"}, kLarge);
  batch.append("\x7f\0\1", 3);
  AppendMutation(batch, {"b", "v"}, kLarge);
  EXPECT_FALSE(TryVisitBatch(batch, kSkipStamps, [](const Entry&) {}));
  EXPECT_DEATH(EntriesOf(batch), "batch_is_understood");
}

TEST(Batch, LeavesACutEntryInPlace) {
  std::string batch;
  AppendMutation(batch, {"key", std::string(150, 'v'), 7}, kLarge);
  for (size_t size = 0; size < batch.size(); ++size) {
    std::string_view cut(batch.data(), size);
    EXPECT_FALSE(VisitFirst(cut, kSkipStamps, [](const Entry&) {}));
    EXPECT_EQ(cut.size(), size);
  }
}

TEST(Batch, RefusesStatesThatNoClientCanMake) {
  std::string pointer;
  AppendState(pointer, {.form = Form::kPointer, .size = 10, .pointer = {.bytes = 10}});
  std::string overblown;
  AppendState(overblown, {.form = Form::kCompressed, .size = kMaxValueBytes, .stored = "abc"});
  for (const std::string& state : {std::string(), std::string("\x09later"), std::string("\x05"), pointer, overblown}) {
    EXPECT_EQ(CodeOf(RowOf(state, false)), Code::kCorrupt);
  }
  Machine machine;
  const Entry entry{"key", pointer};
  EXPECT_EQ(CodeOf(WriteRun(*machine.store, kSmallBlocks, {&entry, 1}, 0, 1)), Code::kCorrupt);
}

}  // namespace
}  // namespace tercet::store_test::batch_test
