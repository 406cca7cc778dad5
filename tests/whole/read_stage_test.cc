// Small reads of many shards share their messages, and still give what each shard's own path would.

#include "whole/harness/script.h"

namespace tercet::whole::read_stage_test {
namespace {

constexpr int kKeys = 200;

Shape WithManyShards() {
  Shape shape{.shards = 64, .writes = 1, .merges = 1, .backups = 2};
  shape.settings.cache_bytes = 16 * kMiB;
  return shape;
}

class ReadsAcrossShards : public Script {
 protected:
  ReadsAcrossShards() : Script(WithManyShards()) {}

  static std::string Key(int number) { return "{m" + std::to_string(number) + "}:0"; }
  static std::string Value(int number) { return "value " + std::to_string(number); }

  // All in one pipeline. An array's items are joined by spaces.
  std::vector<std::string> Send(const std::vector<Command>& commands) {
    std::vector<std::string> replies;
    for (const Command& command : commands) {
      link_.Send(command, [&replies](const probe::Reply& reply) {
        std::string& text = replies.emplace_back(reply.items.empty() ? reply.ToString() : "");
        for (const probe::Reply& item : reply.items) text += (text.empty() ? "" : " ") + item.ToString();
      });
    }
    EXPECT_TRUE(world.RunUntil([&] { return replies.size() == commands.size(); }, 10s));
    return replies;
  }
  std::string Call(const Command& command) { return Send({command}).at(0); }

  void FillDeepLevels() {
    std::vector<Command> writes;
    writes.reserve(kKeys);
    for (int i = 0; i < kKeys; ++i) writes.push_back({"SET", Key(i), Value(i)});
    ASSERT_EQ(Send(writes), std::vector<std::string>(kKeys, "OK"));
    HandOver();
  }
  void ExpectAllKeys() {
    std::vector<Command> reads;
    std::vector<std::string> values;
    for (int i = 0; i < kKeys; ++i) {
      reads.push_back({"GET", Key(i)});
      values.push_back(Value(i));
    }
    EXPECT_EQ(Send(reads), values);
  }
  uint64_t batches() const { return world.counter("deep.key_batches"); }

 private:
  Connection link_{client.stage(), world.AddHost("pipeline").Boot(), "write-1", check::Source::kOwner};
};

TEST_F(ReadsAcrossShards, APipelineOfColdGetsTakesAFewMessages) {
  FillDeepLevels();
  ExpectAllKeys();
  EXPECT_GE(batches(), 1U);
  EXPECT_LE(batches(), 4U);
}

TEST_F(ReadsAcrossShards, ABatchAtAFrozenHolderIsAnsweredByAnother) {
  FillDeepLevels();
  cluster.host("merge-1").Pause(true);
  const Instant start = world.Now();
  ExpectAllKeys();
  EXPECT_LT(world.Now() - start, 100ms);
  EXPECT_GE(world.counter("deep.reads_hedged"), 1U);
}

TEST_F(ReadsAcrossShards, KeysThatNeedTheDiskComeInTheSameReply) {
  FillDeepLevels();
  world.ForceChaos("deep.read_on_worker", true);
  ExpectAllKeys();
  EXPECT_LE(batches(), 4U);
  EXPECT_GE(world.counter("deep.blocking_reads"), 1U);
}

TEST_F(ReadsAcrossShards, AnMgetJoinsTheTopTheCacheAndTheDeepLevels) {
  const std::string long_key = "{k}" + std::string(300, 'x');
  ASSERT_EQ(Call({"MSET", "{k}cached", "1", "{k}deep", "2", "{k}gone", "3", "{k}new", "4", long_key, "5"}), "OK");
  HandOver();
  ASSERT_EQ(Call({"GET", "{k}cached"}), "1");
  ASSERT_EQ(Send({{"DEL", "{k}gone"}, {"SET", "{k}new", "6"}}).back(), "OK");
  EXPECT_EQ(Call({"MGET", "{k}new", "{k}deep", "{k}absent", "{k}cached", "{k}gone", long_key, "{k}deep"}),
            "6 2 (nil) 1 (nil) 5 2");
  EXPECT_EQ(Call({"GET", long_key}), "5");
}

TEST_F(ReadsAcrossShards, ARowThatWasCachedWithoutItsValueIsReadAgain) {
  FillDeepLevels();
  ASSERT_EQ(Call({"EXISTS", Key(0)}), ":1");
  EXPECT_EQ(Call({"GET", Key(0)}), Value(0));
}

TEST_F(ReadsAcrossShards, ALargeRowIsCached) {
  const std::string value = Noise(6 * kKiB);
  ASSERT_EQ(Call({"SET", "k", value}), "OK");
  HandOver();
  ASSERT_EQ(Read("k"), Values{value});
  const uint64_t before = batches();
  ASSERT_GT(before, 0U);
  EXPECT_EQ(Read("k"), Values{value});
  EXPECT_EQ(batches(), before);
}

TEST_F(ReadsAcrossShards, AHandOffKeepsTheCachedRowsThatItDidNotTouch) {
  ASSERT_EQ(Call({"MSET", "{k}kept", "1", "{k}changed", "2", "{k}deleted", "3"}), "OK");
  HandOver();
  ASSERT_EQ(Call({"MGET", "{k}kept", "{k}changed", "{k}deleted", "{k}added"}), "1 2 3 (nil)");
  ASSERT_EQ(Send({{"DEL", "{k}deleted"}, {"MSET", "{k}changed", "4", "{k}added", "5"}}).back(), "OK");
  HandOver();
  const uint64_t before = batches();
  EXPECT_EQ(Call({"GET", "{k}kept"}), "1");
  EXPECT_EQ(batches(), before);
  EXPECT_EQ(Call({"MGET", "{k}changed", "{k}deleted", "{k}added"}), "4 (nil) 5");
  EXPECT_GT(batches(), before);
}

TEST_F(ReadsAcrossShards, ARowThatChangedTwoHandOffsAgoIsNotKept) {
  for (const char* value : {"old", "new"}) {
    ASSERT_EQ(Call({"SET", "{k}a", value}), "OK");
    HandOver();
    if (value == std::string("old")) Call({"GET", "{k}a"});
  }
  ASSERT_EQ(Call({"SET", "{k}b", "other"}), "OK");
  HandOver();
  EXPECT_EQ(Call({"GET", "{k}a"}), "new");
}

TEST_F(ReadsAcrossShards, ACachedRowEndsWithARangeDeletion) {
  ASSERT_EQ(Call({"MSET", "{k}a1", "1", "{k}b", "2"}), "OK");
  HandOver();
  ASSERT_EQ(Call({"MGET", "{k}a1", "{k}b"}), "1 2");
  ASSERT_EQ(Call({"DELPREFIX", "{k}a"}), ":1");
  HandOver();
  EXPECT_EQ(Call({"MGET", "{k}a1", "{k}b"}), "(nil) 2");
}

// The shard has not logged that time yet, so only the owner's clock shows it.
TEST_F(ReadsAcrossShards, ADeepRowIsGoneJustPastItsDeadline) {
  for (const auto& [read, before, after] :
       {std::tuple(Command{"GET", "{k}a"}, "1", "(nil)"), std::tuple(Command{"MGET", "{k}a", "{k}b"}, "1 2", "(nil) 2"),
        std::tuple(Command{"PREFIX", "{k}"}, "{k}a 1 {k}b 2", "{k}b 2")}) {
    ASSERT_EQ(Send({{"SET", "{k}b", "2"}, {"SET", "{k}a", "1", "PX", "7300"}}).back(), "OK");
    const Instant deadline = world.Now() + 7300ms;
    HandOver();
    ASSERT_EQ(Call(read), before);
    world.RunFor(deadline - world.Now() + 2ms);
    EXPECT_EQ(Call(read), after);
  }
}

TEST_F(ReadsAcrossShards, APipelineOfLargeGetsLearnsTheirSizesFirst) {
  const std::string value(100 * kKiB, 'v');
  ASSERT_EQ(Call({"SET", "k", value}), "OK");
  HandOver();
  world.ForceChaos("deep.ask_by_query", true);
  EXPECT_TRUE(Call({"GET", "k"}) == value);
  EXPECT_EQ(world.counter("resp.read_lacked_room"), 0U);
  EXPECT_TRUE(Send(std::vector<Command>(32, {"GET", "k"})) == std::vector<std::string>(32, value));
  EXPECT_GE(world.counter("resp.read_lacked_room"), 16U);
}

TEST_F(ReadsAcrossShards, OnlyTheReadThatIsTooLargeAloneIsRefused) {
  ASSERT_EQ(Call({"MSET", "{k}small", "1", "{k}large", std::string(3 * kMiB, 'v')}), "OK");
  HandOver();
  Command too_large(1 + 32, "{k}large");
  too_large.front() = "MGET";
  EXPECT_THAT(Send({{"GET", "{k}small"}, too_large, {"MGET", "{k}small", "{k}none"}, {"STRLEN", "{k}large"}}),
              testing::ElementsAre("1", testing::HasSubstr("64 MiB"), "1 (nil)", ":3145728"));
}

TEST_F(ReadsAcrossShards, AMetersRowsInTheTopAreLaidOverItsBundle) {
  ASSERT_EQ(Call({"MSET", "{k}b", "1", "{k}d", "2", "{k}f", "3", "{k}h", "4"}), "OK");
  HandOver();
  ASSERT_EQ(Send({{"DEL", "{k}b"}, {"MSET", "{k}a", "5", "{k}f", "6", "{k}z", "7"}}).back(), "OK");
  EXPECT_EQ(Call({"PREFIX", "{k}"}), "{k}a 5 {k}d 2 {k}f 6 {k}h 4 {k}z 7");
  EXPECT_EQ(Call({"PREFIX", "{k}", "REV"}), "{k}z 7 {k}h 4 {k}f 6 {k}d 2 {k}a 5");
  EXPECT_EQ(world.counter("top.scan_bundled"), 2U);
  EXPECT_EQ(Call({"PREFIX", "{k}", "LIMIT", "4"}), "{k}a 5 {k}d 2 {k}f 6 {k}h 4");
  EXPECT_EQ(Call({"PREFIX", "{k}", "LIMIT", "2", "AFTER", "{k}a"}), "{k}d 2 {k}f 6");
}

TEST_F(ReadsAcrossShards, ABundleThatIsAShortPageDoesNotEndTheRead) {
  constexpr size_t kRows = 300;
  Command fill{"MSET"};
  for (size_t i = 0; i < kRows; ++i) fill.insert(fill.end(), {"{k}" + std::to_string(i), "v"});
  ASSERT_EQ(Call(fill), "OK");
  HandOver();
  ASSERT_EQ(Call({"SET", "other", "v"}), "OK");  // Pages are short while writes come.
  EXPECT_EQ(std::ranges::count(Call({"PREFIX", "{k}"}), 'v'), kRows);
}

TEST_F(ReadsAcrossShards, PagesOfScanTravelAsBundlesAndShowEachKeyOnce) {
  const auto key = [](int number) { return "{k}" + std::to_string(1000 + number); };
  std::set<std::string> live;
  Command fill{"MSET"};
  for (int i = 0; i < 600; i += 2) fill.insert(fill.end(), {*live.insert(key(i)).first, "v"});
  ASSERT_EQ(Call(fill), "OK");
  HandOver();
  // Some stretches have more keys in the top than beneath it, and others fewer.
  std::vector<Command> changes;
  for (int i = 0; i < 700; i += i / 100 % 2 == 0 ? 1 : 35) {
    changes.push_back(i % 14 == 0 ? Command{"DEL", key(i)} : Command{"SET", key(i), "w"});
    i % 14 == 0 ? void(live.erase(key(i))) : void(live.insert(key(i)));
  }
  Send(changes);
  for (const char* count : {"1", "7", "100", "5000"}) {
    std::vector<std::string> listed;
    std::string cursor = "0";
    do {
      const probe::Reply page = client.Call("write-1", {"SCAN", cursor, "COUNT", count});
      cursor = page.items.at(0).text;
      for (const probe::Reply& item : page.items.at(1).items) listed.push_back(item.text);
    } while (cursor != "0");
    EXPECT_THAT(listed, testing::ElementsAreArray(live)) << count;
  }
  EXPECT_GT(world.counter("top.scan_bundled"), 100U);
}

TEST_F(ReadsAcrossShards, AMeterWithALargeValueIsOnlyPartlyBundled) {
  const std::string large = Noise(20 * kKiB);
  ASSERT_EQ(Call({"MSET", "{k}a", "1", "{k}b", large, "{k}c", "2"}), "OK");
  HandOver();
  const probe::Reply reply = client.Call("write-1", {"PREFIX", "{k}"});
  std::vector<std::string> texts;
  texts.reserve(reply.items.size());
  for (const probe::Reply& item : reply.items) texts.push_back(item.text);
  EXPECT_EQ(texts, (std::vector<std::string>{"{k}a", "1", "{k}b", large, "{k}c", "2"}));
}

class ReadsBesideMoves : public Script {
 protected:
  ReadsBesideMoves() : Script({.shards = 16, .writes = 3, .merges = 1, .backups = 2}) {}

  uint64_t QuestionsToRead(const std::vector<std::string>& keys) {
    const uint64_t before = world.counter("log.confirmed_by_shard");
    for (const std::string& key : keys) EXPECT_EQ(client.Call(cluster.OwnerOf(key), {"GET", key}).ToString(), "v");
    return world.counter("log.confirmed_by_shard") - before;
  }
};

// The echo does not say which of the partner's epochs has changed, so it may have been the read's own.
TEST_F(ReadsBesideMoves, AreConfirmedByTheirOwnShardOnceThePartnersStampHasChanged) {
  std::map<std::string, Epoch> epochs;
  for (ShardId shard = 0; shard < 16; ++shard) {
    const std::string key = cluster.TagIn(shard);
    Put(key, "v");
    epochs[key] = cluster.PlacementOf(key).epoch;
  }
  HandOver();
  cluster.Add(Role::kWrite);
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  std::vector<std::string> unmoved;
  for (const auto& [key, epoch] : epochs) {
    if (cluster.PlacementOf(key).epoch == epoch) unmoved.push_back(key);
  }
  ASSERT_FALSE(unmoved.empty());
  EXPECT_GT(QuestionsToRead(unmoved), 0U);
  EXPECT_EQ(QuestionsToRead(unmoved), 0U);
}

}  // namespace
}  // namespace tercet::whole::read_stage_test
