#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/glob.h"
#include "base/slot.h"
#include "resp/commands/cursor_table.h"
#include "resp/harness.h"

namespace tercet::resp::scans_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Scans : public testing::Test, public Harness {
 protected:
  std::string Call(std::string_view line) { return client.Call(line); }

  std::multiset<std::string> Fill(int count) {
    std::multiset<std::string> keys;
    for (int i = 0; i < count; ++i) backend.Put(*keys.insert(fmt::format("key{}", i)), "v");
    return keys;
  }

  std::multiset<std::string> ScanAll(std::string_view options, std::string cursor = "0") {
    std::multiset<std::string> keys;
    do {
      const Received page = client.Ask(fmt::format("SCAN {} {}", cursor, options));
      cursor = page.items.at(0).text;
      EXPECT_LT(std::stoull(cursor), uint64_t{1} << 53);
      for (const Received& key : page.items.at(1).items) keys.insert(key.text);
    } while (cursor != "0");
    return keys;
  }

  TestClient& client = Connect();
};

TEST_F(Scans, PageInBothDirections) {
  for (const char* key : {"{m}:1", "{m}:2", "{m}:3", "{m};", "{n}:1"}) backend.Put(key, "v");
  EXPECT_EQ(Call("PREFIX {m}:"), "[{m}:1 v {m}:2 v {m}:3 v]");
  EXPECT_EQ(Call("PREFIX {m}: AFTER {m}:1 LIMIT 1"), "[{m}:2 v]");
  EXPECT_EQ(Call("PREFIX {m}: rev limit 1 after {m}:3"), "[{m}:2 v]");
  EXPECT_EQ(Call("PREFIX {m}: AFTER a LIMIT 1"), "[{m}:1 v]");
  EXPECT_EQ(Call("PREFIX {m}: AFTER ~ REV LIMIT 1"), "[{m}:3 v]");
  EXPECT_EQ(Call("RANGE {m}:2 {m}:3"), "[{m}:2 v]");
  EXPECT_EQ(Call("RANGE {m}; '' REV"), "[{n}:1 v {m}; v]");
  for (const char* empty : {"RANGE b a", "PREFIX {m} LIMIT 0", "PREFIX '' REV AFTER ''", "PREFIX {m} AFTER ~"}) {
    EXPECT_EQ(Call(empty), "[]") << empty;
  }
}

TEST_F(Scans, APrefixMayEndInTheHighestByte) {
  for (const char* key : {"a\xff", "a\xff\xff", "b", "\xff\xff"}) backend.Put(key, "v");
  EXPECT_EQ(Call("PREFIX a\xff"), "[a\xff v a\xff\xff v]");
  EXPECT_EQ(Call("PREFIX \xff"), "[\xff\xff v]");
}

TEST_F(Scans, OnlyASharedPrefixThroughAWholeTagStaysInOneShard) {
  client.Pipeline({"PREFIX x{m}", "RANGE {m}a {m}b", "PREFIX {m", "PREFIX {}{m}", "RANGE a{m} b{m}", "RANGE {m}a ''"});
  EXPECT_THAT(backend.calls, ElementsAre("read", "read", "gather", "gather", "gather", "gather"));
}

TEST_F(Scans, MistakesAreNamed) {
  EXPECT_THAT(Call("PREFIX a LIMIT -1"), HasSubstr("LIMIT"));
  EXPECT_THAT(Call("RANGE a b AFTER"), HasSubstr("'AFTER'"));
  EXPECT_THAT(Call("SCAN 0 NOVALUES"), HasSubstr("'NOVALUES'"));
  EXPECT_EQ(Call("SCAN x"), "-ERR invalid cursor");
  EXPECT_EQ(Call("SCAN 0 COUNT 0"), "-ERR syntax error");
}

TEST(BackupScans, NeedReadOnlyToGather) {
  Harness harness({.role = Role::kBackup});
  EXPECT_THAT(harness.Connect().Pipeline({"PREFIX a", "READONLY", "PREFIX a"}),
              ElementsAre(StartsWith("-MOVED"), "+OK", "[]"));
}

TEST_F(Scans, ScanListsEveryShardOnceAndDbsizeCountsThisNodes) {
  std::multiset<std::string> keys = Fill(300);
  SetOwner(0, "write-2");
  SetOwner(2, "write-2");
  for (const char* options : {"", "COUNT 1", "COUNT 100000", "TYPE string"}) EXPECT_EQ(ScanAll(options), keys);
  std::erase_if(keys, [](const std::string& key) { return ShardOf(SlotOf(key), 4) % 2 == 0; });
  EXPECT_EQ(Call("DBSIZE"), fmt::format(":{}", keys.size()));
}

TEST_F(Scans, WalksGoOnWhereAReadStoppedShort) {
  const std::multiset<std::string> keys = Fill(100);
  backend.step_entries = 3;
  EXPECT_LE(client.Ask("SCAN 0 COUNT 1000").items.at(1).items.size(), 3U);
  for (const char* options : {"COUNT 1", "COUNT 3", "COUNT 1000"}) EXPECT_EQ(ScanAll(options), keys);
  EXPECT_EQ(Call("DBSIZE"), ":100");
}

TEST_F(Scans, ThoseThatWaitedBehindAFailedOneDoNotWaitAgain) {
  backend.Put("k", "v");
  backend.hold_reads = true;
  for (const char* line : {"PREFIX a", "RANGE a b", "GET k", "PREFIX b", "DBSIZE"}) client.Send(line);
  world.RunFor(6s);
  backend.read_error = Error{Code::kUnavailable, "shard 3 has no owner"};
  backend.AnswerHeldRead(0);
  backend.read_error.reset();
  backend.hold_reads = false;
  const auto down = StartsWith("-CLUSTERDOWN");
  EXPECT_THAT(client.Next(5), ElementsAre(down, down, "v", down, ":1"));
  EXPECT_EQ(Call("PREFIX k"), "[k v]");
}

TEST_F(Scans, ClientsThatAskForTheSizeTogetherShareACountThatSeesTheirWrites) {
  Fill(100);
  backend.hold_reads = true;
  client.Send("DBSIZE");
  world.RunFor(10ms);
  backend.hold_reads = false;
  backend.AnswerHeldRead(0);
  backend.hold_reads = true;
  world.RunFor(10ms);
  backend.Put("b", "in the shard that has been counted");
  std::vector<TestClient*> others;
  while (others.size() < 20) others.emplace_back(&Connect())->Send("DBSIZE");
  world.RunFor(100ms);
  ASSERT_EQ(backend.held_reads.size(), 1U);
  backend.hold_reads = false;
  backend.calls.clear();
  backend.AnswerHeldRead(0);
  EXPECT_EQ(client.Next().text, ":100");
  for (TestClient* other : others) EXPECT_EQ(other->Next().text, ":101");
  EXPECT_EQ(backend.calls.size(), 2U + 4U);
}

TEST_F(Scans, AShardThatLeavesDuringACountIsNotInIt) {
  std::multiset<std::string> keys = Fill(100);
  backend.hold_reads = true;
  client.Send("DBSIZE");
  world.RunFor(10ms);
  backend.AnswerHeldRead(0);
  world.RunFor(10ms);
  SetOwner(0, "write-2");
  backend.hold_reads = false;
  backend.AnswerHeldRead(0);
  std::erase_if(keys, [](const std::string& key) { return ShardOf(SlotOf(key), 4) == 0; });
  EXPECT_EQ(client.Next().text, fmt::format(":{}", keys.size()));
}

TEST_F(Scans, AShardThatArrivesDuringACountIsInIt) {
  Fill(100);
  SetOwner(0, "write-2");
  backend.hold_reads = true;
  client.Send("DBSIZE");
  world.RunFor(10ms);
  SetOwner(0, "write-1");
  backend.hold_reads = false;
  backend.AnswerHeldRead(0);
  EXPECT_EQ(client.Next().text, ":100");
}

TEST_F(Scans, ScanFilters) {
  Fill(300);
  EXPECT_THAT(ScanAll("MATCH key[12]7 COUNT 3"), ElementsAre("key17", "key27"));
  EXPECT_THAT(ScanAll("MATCH *99"), ElementsAre("key199", "key299", "key99"));
  EXPECT_THAT(ScanAll("MATCH key1 COUNT 1"), ElementsAre("key1"));
  EXPECT_EQ(Call("SCAN 0 TYPE hash"), "[0 []]");
}

TEST_F(Scans, APageGoesOnPastKeysThatDoNotMatch) {
  Fill(3000);
  const Received page = client.Ask("SCAN 0 MATCH *99 COUNT 10");
  EXPECT_EQ(page.items.at(1).items.size(), 10U);
  EXPECT_LT(backend.calls.size(), 10U);
  EXPECT_NE(client.Ask("SCAN 0 MATCH *x COUNT 10").items.at(0).text, "0");
}

TEST_F(Scans, ACursorThatNamesNoShardStartsAtTheBeginning) {
  const std::multiset<std::string> keys = Fill(40);
  for (const uint64_t cursor : {UINT64_MAX, (uint64_t{1} << 52) + 4, (uint64_t{1} << 53) + 1, uint64_t{3}}) {
    EXPECT_EQ(ScanAll("", std::to_string(cursor)), keys) << cursor;
  }
}

TEST_F(Scans, ThousandsOfWalksTakeTurnsAndAllEnd) {
  for (const char* key : {"{m}1", "{m}2", "{m}3"}) backend.Put(key, "v");
  Lines cursors(6000, "0");
  for (int page = 0; page < 2; ++page) {
    for (const std::string& cursor : cursors) client.Send(fmt::format("SCAN {} MATCH {{m}}* COUNT 2", cursor));
    const Lines replies = client.Next(cursors.size());
    for (size_t i = 0; i < cursors.size(); ++i) cursors[i] = replies[i].substr(1, replies[i].find(' ') - 1);
  }
  EXPECT_EQ(std::ranges::count(cursors, "0"), 6000);
}

TEST(Cursors, AWalkThatKeepsChangingItsServerIsRefusedAndDoesNotGoRoundForEver) {
  std::array<CursorTable, 2> tables{CursorTable(1000), CursorTable(2000)};
  uint64_t cursor = 0;
  const auto page = [&](size_t table, ShardId reached) {
    if (!tables.at(table).Find(cursor, 4)) return false;
    cursor = tables.at(table).Save({reached, "k"}, cursor, 4);
    return true;
  };
  // It goes on while it reaches further shards. Meeting the same server twice gets it no further.
  for (ShardId shard = 0; shard < 4; ++shard) ASSERT_TRUE(page(shard % 2, shard));
  for (const size_t table : {0, 0, 1, 1}) ASSERT_TRUE(page(table, 3));
  EXPECT_FALSE(page(0, 3));
}

TEST(Cursors, AWalkOutlastsAnyNumberOfReloads) {
  uint64_t cursor = 0;
  for (uint64_t process = 0; process < 10; ++process) {
    CursorTable table(1000 * process);
    ASSERT_TRUE(table.Find(cursor, 4));
    cursor = table.Save({0, "k"}, cursor, 4);
  }
}

TEST(Cursors, AWalkSkipsNoSlotWhenTheNumberOfShardsChanges) {
  const uint64_t cursor = CursorTable(1000).Save({5, "k"}, 0, 16);
  EXPECT_EQ(CursorTable(2000).Find(cursor, 8).value().shard, 2);
  EXPECT_EQ(CursorTable(2000).Find(cursor, 64).value().shard, 20);
  const uint64_t of_last_release = (uint64_t{1} << 52) + (uint64_t{1} << 50) + 5;
  EXPECT_EQ(CursorTable(2000).Find(of_last_release, 8).value().shard, 0);
}

TEST_F(Scans, AForgottenCursorRepeatsKeysAndSkipsNone) {
  std::multiset<std::string> keys = Fill(40);
  const std::string cursor = client.Ask("SCAN 0 COUNT 2").items.at(0).text;
  EXPECT_EQ(ScanAll("", cursor).size(), keys.size() - 2);
  const std::string longest = "{m}" + std::string(kMaxKeyBytes - 3, 'k');
  backend.Put(*keys.insert(longest), "v");
  client.Pipeline(Lines(8000, "SCAN 0 MATCH {m}* COUNT 1"));
  EXPECT_EQ(ScanAll("", cursor), keys);
}

TEST_F(Scans, ScanFollowsAShardThatLeavesAndNeverRedirects) {
  backend.Put("b", "in the first shard");
  backend.Put("a", "in the last shard");
  backend.hold_reads = true;
  client.Send("SCAN 0");
  world.RunFor(10ms);
  SetOwner(0, "write-2");
  backend.read_error = Error{Code::kMoved};
  backend.AnswerHeldRead(0);
  backend.read_error.reset();
  backend.hold_reads = false;
  EXPECT_EQ(client.Next().text, "[0 [b a]]");
  EXPECT_THAT(backend.calls.at(1), HasSubstr("through_owner"));
  EXPECT_EQ(Call("DBSIZE"), ":1");
  backend.read_error = Error{Code::kMoved};
  EXPECT_THAT(Call("SCAN 0"), StartsWith("-CLUSTERDOWN"));
}

// As when etcd was lost, and the nodes that know the shard are down.
TEST_F(Scans, ScanDoesNotPassOverAShardWithNoPlacement) {
  backend.Put("b", "in the first shard");
  map.shards[0].active.reset();
  EXPECT_EQ(Call("SCAN 0"), "[0 [b]]");
  ASSERT_FALSE(backend.calls.empty());
  EXPECT_THAT(backend.calls.front(), HasSubstr("through_owner"));
  backend.read_error = Error{Code::kUnavailable, "it has no owner"};
  EXPECT_THAT(Call("SCAN 0"), StartsWith("-CLUSTERDOWN"));
}

TEST_F(Scans, AWalkThatAnOlderReleaseBeganStartsAgain) {
  backend.Put("b", "in the first shard");
  EXPECT_THAT(ScanAll("", std::to_string(12345 * kSlotCount + 3)), ElementsAre("b"));
}

TEST_F(Scans, APatternWithAWholeTagReadsOneShard) {
  for (const char* key : {"{m}:1", "{m}:2", "{n}:1"}) backend.Put(key, "v");
  EXPECT_EQ(Call("SCAN 0 MATCH {m}:*"), "[0 [{m}:1 {m}:2]]");
  EXPECT_EQ(backend.calls.size(), 1U);
  EXPECT_THAT(ScanAll("MATCH {[mn]}:1"), ElementsAre("{m}:1", "{n}:1"));
}

TEST_F(Scans, ScanFromAndCountFromSayWhereToGoOn) {
  for (const char* key : {"{b}1", "{b}2", "{b}3", "a"}) backend.Put(key, "v");
  EXPECT_EQ(Call("SCANFROM 0 {b}2"), "[nil nil [{b}2 {b}3 a]]");
  EXPECT_EQ(Call("SCANFROM 1 '' MATCH b*"), "[nil nil []]");
  EXPECT_EQ(client.Ask("SCANFROM 0 '' COUNT 2").items.at(1).text, std::string("{b}2") + '\0');
  EXPECT_EQ(Call("COUNTFROM 0 {b}2"), "[nil nil [:2 :0]]");
  backend.step_entries = 2;
  EXPECT_EQ(Call("COUNTFROM 0 ''"), "[:0 {b}2 [:1 :0]]");
  EXPECT_THAT(Call("COUNTFROM x ''"), HasSubstr("number of a shard"));
}

TEST(Glob, MatchesAsRedisDoes) {
  for (const char* pattern : {"*", "h?llo", "h*l*o*", "h[ae]llo", "h[^a]llo", "h[f-a]llo", "h\\ello", "hell[o"}) {
    EXPECT_TRUE(GlobMatches(pattern, "hello")) << pattern;
  }
  for (const char* pattern : {"", "hell", "hello?", "h[^e]llo", "h\\*", "*x*", "hello\\", "h[]llo"}) {
    EXPECT_FALSE(GlobMatches(pattern, "hello")) << pattern;
  }
}

TEST(Glob, ManyStarsDoNotBlowUp) {
  std::string pattern;
  for (int i = 0; i < 200; ++i) pattern += "a*";
  EXPECT_FALSE(GlobMatches(pattern + "b", std::string(4096, 'a')));
}

}  // namespace
}  // namespace tercet::resp::scans_test
