// DELPREFIX and DELRANGE.

#include <fmt/core.h>

#include <list>

#include "shard/write/range_rows.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::range_deletion_test {
namespace {

using testing::StartsWith;

class RangeDeletion : public GatewayScript {
 protected:
  void Fill(int count, const std::string& tag = "{q}") {
    for (int next = 0; next < count;) {
      Command mset = {"MSET"};
      for (; next < count && mset.size() < 1000; ++next)
        mset.insert(mset.end(), {fmt::format("{}{:05}", tag, next), "v"});
      ASSERT_EQ(app.Call(mset), "OK");
    }
  }
};

TEST_F(RangeDeletion, TakesItsPlaceInAPipelineAndRemembersVersions) {
  ASSERT_EQ(app.Call({"SET", "{q}cold", "v", "IFNEWER", "5"}), "OK");
  HandOver();
  app.Send({"SET", "{q}uncommitted", "v", "IFNEWER", "6"});
  app.Send({"DELPREFIX", "{q}"});
  app.Send({"SET", "{q}later", "v"});
  for (const char* reply : {"OK", ":2", "OK"}) EXPECT_EQ(app.Next(), reply);
  HandOver();
  EXPECT_EQ(app.Call({"PREFIX", "{q}", "NOVALUES"}), "[{q}later]");
  EXPECT_EQ(app.Call({"GETVERSION", "{q}cold"}), "5");
  EXPECT_EQ(app.Call({"SET", "{q}uncommitted", "v", "IFNEWER", "6"}), "(nil)");
}

TEST(RangeRows, KeepOnlyTheFirstKeysOfALargeWrite) {
  RangeRows rows({.range = KeyRange{"a", "z"}, .limit = 10});
  std::string batch;
  for (int i = 999; i >= 0; --i) AppendMutation(batch, {.key = fmt::format("k{:03}", i), .value = "v"}, kMiB);
  rows.Overlay(batch);
  rows.OnAnswer({Row{.key = "y"}});
  const std::vector<Row> known = rows.Known();
  ASSERT_EQ(known.size(), 20U);
  EXPECT_EQ(known.back().key, "k019");
  EXPECT_FALSE(rows.whole());
}

TEST_F(RangeDeletion, TakesTheFirstKeysOfAWriteThatHasMoreThanItsLookupKeeps) {
  Fill(5, "{q}z");
  HandOver();
  Command mset = {"MSET"};
  for (int i = 999; i >= 0; --i) mset.insert(mset.end(), {fmt::format("{{q}}{:03}", i), "v"});
  app.Send(mset);
  app.Send({"DELPREFIX", "{q}", "LIMIT", "10"});
  app.Send({"DELRANGE", "{q}011", "{q}zz"});
  for (const char* reply : {"OK", ":10", ":994"}) EXPECT_EQ(app.Next(), reply);
  EXPECT_EQ(app.Call({"PREFIX", "{q}", "NOVALUES"}), "[{q}010]");
}

TEST_F(RangeDeletion, CountsNoKeyThatHasExpiredUnseenThoughTheOwnerIsNew) {
  Fill(1000);
  for (int i = 0; i < 990; ++i) app.Send({"SET", fmt::format("{{q}}{:05}", i), "v", "IFNEWER", "7", "PX", "300"});
  for (int i = 0; i < 990; ++i) ASSERT_EQ(app.Next(), "OK");
  cluster.host(cluster.OwnerOf("q")).Kill();
  world.RunFor(310ms);
  EXPECT_EQ(app.Call({"DELPREFIX", "{q}", "LIMIT", "9"}), ":9");
  EXPECT_EQ(app.Call({"PREFIX", "{q}", "NOVALUES"}), "[{q}00999]");
  EXPECT_EQ(app.Call({"GETVERSION", "{q}00000"}), "7");
}

TEST_F(RangeDeletion, KeepsToItsBoundsAndItsLimit) {
  Fill(6);
  EXPECT_EQ(app.Call({"DELRANGE", "{q}00001", "{q}00003"}), ":2");
  EXPECT_EQ(app.Call({"DELRANGE", "{q}9", "{q}0"}), ":0");
  EXPECT_EQ(app.Call({"DELPREFIX", "{q}", "LIMIT", "0"}), ":0");
  EXPECT_EQ(app.Call({"DELPREFIX", "{q}", "limit", "2"}), ":2");
  for (const Command& wide : std::vector<Command>{{"DELPREFIX", ""},
                                                  {"DELPREFIX", "{q"},
                                                  {"DELPREFIX", "{}{q}"},
                                                  {"DELRANGE", "{q}", ""},
                                                  {"DELRANGE", "{q}", "{r}"}}) {
    EXPECT_THAT(app.Call(wide), StartsWith("-CROSSSLOT"));
  }
  for (const char* limit : {"-1", "x", "", "65537"}) {
    EXPECT_THAT(app.Call({"DELPREFIX", "{q}", "LIMIT", limit}), StartsWith("-ERR LIMIT"));
  }
  EXPECT_THAT(app.Call({"DELPREFIX", "{q}", "REV"}), StartsWith("-ERR syntax"));
  app.Call({"MULTI"});
  EXPECT_THAT(app.Call({"DELPREFIX", "{q}"}), testing::HasSubstr("not supported inside MULTI"));
  app.Call({"DISCARD"});
  EXPECT_EQ(app.Call({"PREFIX", "{q}", "NOVALUES"}), "[{q}00004, {q}00005]");
}

TEST_F(RangeDeletion, TooManyKeysAreAnErrorThatDeletesNothing) {
  Fill(65'537);
  EXPECT_THAT(app.Call({"DELPREFIX", "{q}"}), StartsWith("-ERR the range has more than 65536 keys"));
  EXPECT_EQ(std::ranges::count(app.Call({"PREFIX", "{q}", "NOVALUES"}), ','), 65'536);
  EXPECT_EQ(std::ranges::count(app.Call({"PREFIX", "", "NOVALUES"}), ','), 65'536);
  EXPECT_EQ(app.Call({"DELPREFIX", "{q}", "LIMIT", "1"}), ":1");
  EXPECT_EQ(app.Call({"DELPREFIX", "{q}"}), ":65536");
}

TEST_F(RangeDeletion, AShortCountMeansThatTheRangeIsEmptyThoughOthersDeleteToo) {
  Fill(800);
  HandOver();
  std::list<PlainClient> workers;
  for (int i = 0; i < 8; ++i) workers.emplace_back(cluster, gateway).Send({"DELPREFIX", "{q}", "LIMIT", "100"});
  for (PlainClient& worker : workers) EXPECT_EQ(worker.Next(), ":100");
  EXPECT_EQ(app.Call({"PREFIX", "{q}"}), "[]");
}

TEST_F(RangeDeletion, LongOnesOfManyTagsTakeTurns) {
  constexpr int kTags = 40;
  for (int tag = 0; tag < kTags; ++tag) Fill(300, fmt::format("{{{}}}", tag));
  HandOver();
  for (int tag = 0; tag < kTags; ++tag) app.Send({"DELPREFIX", fmt::format("{{{}}}", tag)});
  for (int tag = 0; tag < kTags; ++tag) EXPECT_EQ(app.Next(), ":300");
  EXPECT_GT(world.counter("write.long_lookup_put_off"), 0);
}

TEST_F(RangeDeletion, EachOfAPipelineSeesThoseBeforeIt) {
  Fill(700);
  HandOver();
  for (int i = 0; i < 101; ++i) app.Send({"DELPREFIX", "{q}", "LIMIT", "7"});
  for (int i = 0; i < 101; ++i) EXPECT_EQ(app.Next(), i < 100 ? ":7" : ":0");
}

}  // namespace
}  // namespace tercet::whole::range_deletion_test
