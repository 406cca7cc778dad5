#include "tools/check/history.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <set>
#include <thread>

namespace tercet::check::history_test {
namespace {

using testing::HasSubstr;

class HistoryFile : public testing::Test {
 protected:
  HistoryFile() { std::filesystem::create_directory(folder_); }
  ~HistoryFile() override { std::filesystem::remove_all(folder_); }

  std::string Path(const std::string& name) const { return folder_ / name; }

  std::string ErrorOfReading(const std::string& content) const {
    std::ofstream(Path("bad")) << content;
    const auto history = ReadHistory({Path("bad")});
    return history ? "" : history.error().message;
  }

 private:
  std::filesystem::path folder_ = testing::TempDir() + "tercet-history-" + std::to_string(getpid());
};

TEST(History, EveryFieldAndEveryByteSurvives) {
  std::string bytes;
  for (int byte = 0; byte < 256; ++byte) bytes += static_cast<char>(byte);
  const History operations = {
      {.kind = Kind::kScan,
       .source = Source::kLocal,
       .connection = 3,
       .sequence = 4,
       .start_ns = -1,
       .end_ns = INT64_MAX,
       .local_since_ns = -2,
       .keys = {bytes},
       .range = {"\xff", "", 5, true},
       .found = {"\"\\\n"}},
      {.kind = Kind::kWrite, .outcome = Outcome::kRefused, .keys = {"a", ""}, .values = {"", {}}, .error = "MOVED"},
      {.kind = Kind::kSetIfEqual, .keys = {"a"}, .values = {"b"}, .expected = "c", .applied = true},
      {.kind = Kind::kSetIfNewer, .outcome = Outcome::kUncertain, .version = UINT64_MAX},
      {.kind = Kind::kIncrement, .amount = INT64_MIN, .number = -7},
  };
  for (const Operation& operation : operations) EXPECT_EQ(ParseOperation(FormatOperation(operation)), operation);
}

TEST(History, LongValuesAreShortenedAndStayDistinct) {
  const std::string value(10000, 'x');
  EXPECT_LT(FormatOperation({.values = {value}}).size(), 150);
  EXPECT_NE(Abbreviate(value), Abbreviate(value + "x"));
  EXPECT_EQ(Abbreviate(Abbreviate(value)), Abbreviate(value));
}

TEST(History, PrefixBecomesBounds) {
  EXPECT_EQ(Range::Prefix("ab").to, "ac");
  EXPECT_EQ(Range::Prefix("a\xff").to, "b");
  EXPECT_EQ(Range::Prefix("\xff").to, "");
}

TEST_F(HistoryFile, ThreadsShareARecorderAndFilesMergeWithTheirConnectionsApart) {
  for (const char* name : {"a", "b"}) {
    const auto recorder = Recorder::Create(Path(name));
    ASSERT_TRUE(recorder);
    const auto record = [&recorder](uint64_t connection) {
      for (uint64_t i = 0; i < 1000; ++i) (*recorder)->Record({.connection = connection, .sequence = i});
    };
    std::thread other(record, 1);
    record(2);
    other.join();
    ASSERT_TRUE((*recorder)->Finish());
  }
  const auto history = ReadHistory({Path("a"), Path("b")});
  ASSERT_TRUE(history);
  std::set<std::pair<uint64_t, uint64_t>> places;
  for (const Operation& operation : *history) places.emplace(operation.connection, operation.sequence);
  EXPECT_EQ(places.size(), 4000);
}

TEST_F(HistoryFile, BadFilesGetTheCauseAndTheLine) {
  const std::string head = "{\"tercet_history\":1}\n";
  EXPECT_THAT(ErrorOfReading("{\"tercet_history\":2}\n"), HasSubstr("known version"));
  EXPECT_THAT(ErrorOfReading(head + R"({"op":"re)"), HasSubstr("bad:2:"));
  EXPECT_THAT(ErrorOfReading(head + R"({"op":"read"})"), HasSubstr("\"outcome\" is missing"));
  EXPECT_THAT(ErrorOfReading(head + R"({"op":"pop","outcome":"ok","start":0,"end":1})"), HasSubstr("\"pop\""));
  EXPECT_THAT(ReadHistory({Path("none")}).error().message, HasSubstr("No such file"));
  EXPECT_FALSE(Recorder::Create(Path("no/folder")));
}

}  // namespace
}  // namespace tercet::check::history_test
