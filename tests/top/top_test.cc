#include <gmock/gmock.h>

#include <deque>

#include "top/rig.h"

namespace tercet::test::top_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Writes distinct keys with small values, no faster than the node has room for.
void Fill(Node& node, Shard& shard, uint64_t bytes) {
  for (uint64_t written = 0; written < bytes; written += kKiB) {
    ASSERT_TRUE(node.world.RunUntil([&node] { return node.tops.has_room(); }, 1s));
    Shard::Changes changes;
    for (int i = 0; i < 8; ++i) changes.emplace_back(node.Noise(8), node.Noise(120));
    shard.Write(changes);
    node.world.RunFor(1ms);
  }
}

TEST(Top, HandsOverByAgeOnce) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.Write({{"a", "1"}, {"b", std::nullopt}});
  EXPECT_FALSE(shard.AwaitOffer(1400ms));
  ASSERT_TRUE(shard.AwaitOffer(700ms));
  EXPECT_EQ(shard.top->offer()->info().tombstones, 1U);
  shard.Write({});
  shard.AcceptOffer();
  EXPECT_TRUE(shard.top->empty());
  EXPECT_FALSE(shard.AwaitOffer(1min));
  EXPECT_EQ(node.world.counter("top.merged_for_offer"), 0U);
}

TEST(Top, AScanSortsOnTheFewBackgroundThreads) {
  Node node(1, Settings{});
  Shard shard(node, 0, true);
  for (int i = 0; i < 200; ++i) shard.Write({{std::to_string(i), node.Noise(150)}});
  node.host.StallPool(Pool::kRead, true);
  EXPECT_EQ(shard.Read({.range = KeyRange{}})->rows.size(), 200U);
}

TEST(Top, HandOverSoonCoversRecordsWithNoWrites) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.Write({});
  shard.top->HandOverSoon();
  node.world.RunFor(100ms);
  ASSERT_EQ(shard.offers, 1);
  EXPECT_EQ(shard.top->offer()->info().upto, 1U);
  EXPECT_EQ(shard.top->offer()->info().entries, 0U);
}

TEST(Top, HandOverSoonWaitsBehindAnEarlierOffer) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.Write({{"a", "1"}});
  shard.top->HandOverSoon();
  ASSERT_TRUE(shard.AwaitOffer(100ms));
  shard.Write({{"a", "2"}});
  shard.top->HandOverSoon();
  node.world.RunFor(100ms);
  EXPECT_EQ(shard.top->offer()->info().upto, 1U);
  shard.AcceptOffer();
  ASSERT_TRUE(shard.AwaitOffer(100ms));
  EXPECT_EQ(shard.top->offer()->info().upto, 2U);
}

TEST(Top, AskingAgainAndAgainDoesNotPutOffTheOffer) {
  Node node(1);
  node.host.drive().faults().delay = 20ms;
  Shard shard(node, 0, true);
  for (int i = 0; i < 200; ++i) {
    shard.Write({{"key", std::to_string(i)}});
    shard.top->HandOverSoon();
    node.world.RunFor(1ms);
  }
  EXPECT_EQ(shard.offers, 1);
}

TEST(Top, OffersOnlyTheLargestShardWhenOverBudget) {
  Settings settings = TinySettings();
  settings.hand_off_after = 1h;
  Node node(1, settings);
  Shard small(node, 0, true);
  Shard large(node, 1, true);
  Fill(node, small, 60 * kKiB);
  Fill(node, large, 120 * kKiB);
  EXPECT_EQ(small.offers + large.offers, 0);
  Fill(node, large, 120 * kKiB);
  EXPECT_EQ(large.offers, 1);
  EXPECT_EQ(small.offers, 0);
}

TEST(Top, ASmallOneWithALongLogIsOffered) {
  Node node(1, {.top_bytes = 256 * kKiB, .hand_off_after = 1h});
  Shard shard(node, 0, true);
  shard.Write({{"k", "v"}});
  shard.top->SetLogBytes(200 * kKiB);
  EXPECT_FALSE(shard.AwaitOffer(1s));
  shard.top->SetLogBytes(300 * kKiB);
  EXPECT_TRUE(shard.AwaitOffer(1s));
}

TEST(Top, ManyShardsThatBeganTogetherHandOverEvenlyAndInTime) {
  Node node(1, {.hand_off_after = 30s});
  std::deque<Shard> shards;
  for (ShardId id = 0; id < 1000; ++id) shards.emplace_back(node, id, true).Write({{"k", "v"}});
  ptrdiff_t offered = 0;
  for (int tenth = 0; tenth < 10; ++tenth) {
    node.world.RunFor(3s);
    const auto before = std::exchange(offered, std::ranges::count(shards, 1, &Shard::offers));
    EXPECT_LE(offered - before, 1000 / 9 + 2);
  }
  EXPECT_EQ(offered, 1000);
}

TEST(Top, SteadyStateMergesEachWriteOnlyForItsOffer) {
  Settings settings = TinySettings();
  settings.memtable_bytes = 256 * kKiB;
  settings.top_bytes = kMiB;
  settings.hand_off_after = 1h;
  Node node(1, settings);
  std::deque<Shard> shards;
  for (ShardId id = 0; id < 8; ++id) shards.emplace_back(node, id, true);
  for (int round = 0; round < 8000; ++round) {
    Shard& shard = shards[round % shards.size()];
    ASSERT_TRUE(node.tops.has_room());
    Fill(node, shard, kKiB);
    if (shard.top->offer()) shard.top->Forget(shard.top->offer()->info().upto);
    ASSERT_LT(node.tops.bytes(), settings.top_bytes * 3 / 2);
  }
  EXPECT_GT(node.world.counter("top.merged_for_offer"), 10U);
  EXPECT_EQ(node.world.counter("top.merged_tier"), 0U);
}

// An owner and a backup of each shard get the same writes, and the backup hears of each hand-off a little later.
struct Mirrored {
  Mirrored(const Settings& settings, uint64_t backup_memory_bytes, ShardId count)
      : owning(1, settings), backing(1, {.memtable_bytes = backup_memory_bytes, .hand_off_after = 10s}) {
    for (ShardId id = 0; id < count; ++id) {
      owners.emplace_back(owning, id, true);
      backups.emplace_back(backing, id, false);
    }
  }

  // Takes 10 ms. Returns the keys that were handed over.
  uint64_t WriteToEach(size_t value_bytes) {
    uint64_t handed = 0;
    for (size_t i = 0; i < owners.size(); ++i) {
      const auto offer = owners[i].top->offer();
      std::string batch;
      AppendMutation(batch, {owning.Noise(8), std::string(value_bytes, 'v')}, kMiB);
      for (Top* top : {owners[i].top.get(), backups[i].top.get()}) {
        top->Apply(top->applied() + 1, batch);
        if (offer) top->Forget(offer->info().upto);
      }
      handed += offer ? offer->info().entries : 0;
    }
    owning.world.RunFor(10ms);
    backing.world.RunFor(10ms);
    return handed;
  }

  Node owning;
  Node backing;
  std::deque<Shard> owners;
  std::deque<Shard> backups;
};

TEST(Top, WithEnoughMemoryAWriteIsWrittenOnlyInItsOffer) {
  Mirrored both({.memtable_bytes = 8 * kMiB, .hand_off_after = 2s}, 8 * kMiB, 2);
  uint64_t handed = 0;
  for (int i = 0; i < 1000; ++i) {
    handed += both.WriteToEach(900);
    ASSERT_LT(both.backing.tops.bytes(), 600 * kKiB);
  }
  EXPECT_GT(handed, 1600U);
  EXPECT_EQ(both.owning.world.counter("top.merged_bytes"), 0U);
  EXPECT_LT(both.owning.world.counter("top.flushed_bytes"), handed * 900 / 4);  // Offers are compressed.
  EXPECT_EQ(both.backing.world.counter("top.flushed_bytes"), 0U);
}

TEST(Top, ABackupThatIsALittleShortOfMemoryFlushesLittle) {
  Mirrored both({.top_bytes = 4 * kMiB, .hand_off_after = 1h}, 5 * kMiB, 16);
  for (int i = 0; i < 1500; ++i) both.WriteToEach(900);
  const uint64_t before = both.backing.world.counter("top.flushed_bytes");
  for (int i = 0; i < 1500; ++i) both.WriteToEach(900);
  const uint64_t flushed = both.backing.world.counter("top.flushed_bytes") - before;
  EXPECT_GT(flushed, 0U);
  EXPECT_LT(flushed, 1500 * 16 * 900 / 3);
}

TEST(Top, AnOfferFromSeveralMemtablesHasTheLatestOfEachKey) {
  Node node(1, {.memtable_bytes = kMiB, .hand_off_after = 1h});
  Shard shard(node, 0, true);
  for (int i = 0; i < 3500; ++i) {
    shard.Write(
        {{std::to_string(node.world.random().Below(900)), i % 7 == 0 ? std::nullopt : std::optional(node.Noise(150))}});
  }
  ASSERT_GT(shard.top->bytes(), 2 * MemtableLimit(node.settings));
  shard.top->HandOverSoon();
  ASSERT_TRUE(shard.AwaitOffer(1s));
  shard.AcceptOffer();
  EXPECT_TRUE(shard.top->empty());
  EXPECT_EQ(node.world.counter("top.merged_bytes"), 0U);
}

TEST(Top, KeepsRunsFewWhileAHandOffIsStuck) {
  for (const bool owner : {true, false}) {
    Node node(1);
    Shard shard(node, 0, owner);
    Fill(node, shard, 8 * kMiB);
    node.world.RunFor(1s);
    EXPECT_EQ(shard.offers, owner ? 1 : 0);
    EXPECT_LE(node.store->List(0).size(), 22U);
    EXPECT_LT(node.world.counter("top.merged_bytes"), 5 * 8 * kMiB);
  }
}

TEST(Top, AnOfferLeavesOverwrittenLargeValuesBehind) {
  Node node(1, {.memtable_bytes = 4 * kMiB, .hand_off_after = 1h});
  Shard shard(node, 0, true);
  for (int round = 0; round < 4; ++round) {
    shard.Write({{"kept" + std::to_string(round), node.Noise(2 * kKiB)}, {"hot", node.Noise(kMiB)}});
    node.world.RunFor(100ms);
  }
  shard.top->HandOverSoon();
  ASSERT_TRUE(shard.AwaitOffer(1s));
  EXPECT_LT(shard.top->bytes(), kMiB + 100 * kKiB);
  shard.AcceptOffer();
}

TEST(Top, AFullDiskLosesNothingAndRoomReturns) {
  Node node(1);
  Shard shard(node, 0, true);
  node.host.drive().faults().capacity_bytes = 1;
  while (node.tops.has_room()) shard.Write({{node.Noise(8), node.Noise(100)}});
  node.world.RunFor(5s);
  EXPECT_FALSE(node.tops.has_room());
  EXPECT_GT(node.world.counter("top.flush_failed"), 0U);
  const Query all{.range = KeyRange{}};
  EXPECT_EQ(Describe(*shard.Read(all)), Describe(Ask(shard.At(shard.top->applied()), all)));

  node.host.drive().faults().capacity_bytes = kGiB;
  ASSERT_TRUE(shard.AwaitOffer(1s));
  node.world.RunFor(1ms);  // The two are told in either order.
  EXPECT_EQ(node.rooms, 1);
  shard.AcceptOffer();
}

TEST(Top, MemtablesThatReadsHoldCountTowardTheBudget) {
  Node node(1, {.memtable_bytes = kMiB});
  Shard shard(node, 0, false);
  std::vector<std::unique_ptr<ReadView>> held;
  while (node.tops.has_room()) {
    ASSERT_LT(held.size(), 11U);
    for (int i = 0; i < 100; ++i) shard.Write({{node.Noise(8), node.Noise(1000)}});
    held.push_back(shard.Pin({.range = KeyRange{}}));
    shard.top->Forget(shard.top->applied());
    node.world.RunFor(1s);
  }
  EXPECT_EQ(node.rooms, 0);
  held.clear();
  node.world.RunFor(10ms);
  EXPECT_TRUE(node.tops.has_room());
  EXPECT_EQ(node.rooms, 1);
}

TEST(Top, DestroyingItAbandonsItsMerge) {
  Node node(1);
  Shard shard(node, 0, true);
  Fill(node, shard, 100 * kKiB);
  node.world.ForceChaos("top.short_merge_step", true);
  const size_t files = node.host.drive().Files().size();
  shard.top->HandOverSoon();
  ASSERT_TRUE(
      node.world.RunUntil([&] { return node.host.drive().Files().size() > files + 1 || shard.offers > 0; }, 1s));
  shard.top.reset();
  node.world.RunFor(1s);
  EXPECT_EQ(node.tops.bytes(), 0U);
  EXPECT_THAT(node.host.drive().Files(), testing::IsEmpty());
}

TEST(Top, ReportsADamagedFile) {
  Node node(1);
  Shard shard(node, 0, false);
  Fill(node, shard, 100 * kKiB);
  EXPECT_FALSE(shard.top->damaged());
  for (const std::string& path : node.host.drive().Files()) node.host.drive().Damage(path, 100);
  EXPECT_FALSE(shard.Read({.range = KeyRange{}}));
  EXPECT_TRUE(shard.top->damaged());
}

TEST(Top, AsksTheDeepLevelsOnlyWhenItMust) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.Write({{"a", "1"}});
  EXPECT_THAT(Describe(*shard.Read({.keys = {"a", "b"}})), ElementsAre(" = 1:1", "nil"));
  EXPECT_THAT(Describe(*shard.Read({.range = KeyRange{}})), ElementsAre("a = 1:1"));
  shard.top->Forget(1);
  shard.Write({{"b", std::nullopt}, {"c", "3"}});
  EXPECT_THAT(Describe(*shard.Read({.keys = {"c", "b", "c"}})), ElementsAre(" = 1:3", "nil", " = 1:3"));
  EXPECT_EQ(shard.deep_reads, 0);
  EXPECT_THAT(Describe(*shard.Read({.keys = {"c", "a"}})), ElementsAre(" = 1:3", " = 1:1"));
  EXPECT_EQ(shard.deep_reads, 1);
}

TEST(Top, RemembersDeepRowsUntilItsFloorMoves) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.WriteDeep({{"a", "1"}});
  for (int i = 0; i < 2; ++i) EXPECT_THAT(Describe(*shard.Read({.keys = {"a", "b"}})), ElementsAre(" = 1:1", "nil"));
  EXPECT_EQ(shard.deep_reads, 1);

  shard.Write({{"a", std::nullopt}, {"b", "2"}});
  EXPECT_THAT(Describe(*shard.Read({.keys = {"a", "b"}})), ElementsAre("nil", " = 1:2"));
  shard.top->Forget(2);
  EXPECT_THAT(Describe(*shard.Read({.keys = {"a", "b"}})), ElementsAre("nil", " = 1:2"));
  EXPECT_EQ(shard.deep_reads, 2);
}

TEST(Top, RemembersARowWithoutItsValueUntilThatIsAskedFor) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.WriteDeep({{"a", "123"}});
  for (int i = 0; i < 2; ++i) {
    const std::vector<Row> rows = shard.Read({.keys = {"a", "b"}, .keys_only = true})->rows;
    EXPECT_TRUE(rows[0].live && rows[0].size == 3 && !rows[1].live);
  }
  EXPECT_EQ(shard.deep_reads, 1);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(shard.Read({.keys = {"a"}})->rows[0].value.view(), "123");
  EXPECT_EQ(shard.deep_reads, 2);
}

// A holder may answer such a lookup with an empty row, though the key is there.
TEST(Top, DoesNotRememberTheAnswerToALookupOfAVersion) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.WriteDeep({{"a", "123"}});
  ASSERT_TRUE(shard.Read({.keys = {"a"}, .keys_only = true, .newer = {9}}));
  EXPECT_TRUE(shard.Read({.keys = {"a"}, .keys_only = true})->rows[0].live);
  EXPECT_EQ(shard.deep_reads, 2);
}

TEST(Top, ALateDeepAnswerIsNotRememberedForALaterFloor) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.WriteDeep({{"a", "1"}});
  const auto early = shard.Pin({.keys = {"a"}});
  shard.WriteDeep({{"a", "2"}});
  early->Read([](const Result<Answer>& answer) { EXPECT_THAT(Describe(*answer), ElementsAre(" = 1:1")); });
  node.world.RunFor(10ms);
  EXPECT_THAT(Describe(*shard.Read({.keys = {"a"}})), ElementsAre(" = 1:2"));
}

TEST(Top, RememberedRowsStayRightAsTheyOverwriteEachOther) {
  Node node(1);
  Shard shard(node, 0, true);
  sim::Random& random = node.world.random();
  Shard::Changes changes;
  for (int i = 0; i < 100; ++i)
    changes.emplace_back(std::to_string(i), node.Noise(random.Between(0, i < 3 ? 6000 : 500)));
  shard.WriteDeep(changes);
  const Model model = shard.At(1);
  for (int i = 0; i < 3000; ++i) {
    Query query{.keys_only = random.OneIn(4)};
    for (int key = 0; key < 2; ++key) query.keys.Add(std::to_string(random.Between(0, 120)));
    ASSERT_EQ(Describe(*shard.Read(query)), Describe(Ask(model, query)));
  }
  EXPECT_GT(shard.deep_reads, 500);
  EXPECT_LT(shard.deep_reads, 2800);
}

TEST(Top, ScansPastVeryManyTombstones) {
  Node node(1, {.memtable_bytes = 4 * kMiB});
  Shard shard(node, 0, false);
  Shard::Changes changes;
  for (int i = 100000; i < 200000; ++i) changes.emplace_back(std::to_string(i), "v");
  changes.emplace_back("survivor", "v");
  shard.WriteDeep(changes);
  changes.pop_back();
  for (auto& [key, value] : changes) value.reset();
  shard.Write(changes);
  EXPECT_THAT(Describe(*shard.Read({.range = KeyRange{}, .limit = 1})), ElementsAre("survivor = 1:v"));
  EXPECT_LT(shard.deep_reads, 100);
}

TEST(Top, ARangeInWhichTheDeepLevelsHadNothingIsNotAskedAgainUntilTheyChange) {
  for (const bool reverse : {false, true}) {
    Node node(1, {});
    Shard shard(node, 0, false);
    shard.WriteDeep({{"a", "1"}, {"x", "2"}});
    const auto read = [&](const char* start, const char* end) {
      return Describe(*shard.Read({.range = KeyRange{start, end}, .limit = 1, .reverse = reverse}));
    };
    EXPECT_EQ(read(reverse ? "" : "b", reverse ? "w" : "").size(), 1U);
    shard.Write({{"m", "3"}});
    EXPECT_THAT(read("c", "n"), ElementsAre("m = 1:3"));
    EXPECT_EQ(shard.deep_reads, 1);
    EXPECT_THAT(reverse ? read("a", "c") : read("n", "y"), ElementsAre(reverse ? "a = 1:1" : "x = 1:2"));
    shard.WriteDeep({{"d", "4"}});
    EXPECT_THAT(read("c", "e"), ElementsAre("d = 1:4"));
  }
}

TEST(Top, AGapThatALaterScanFoundHidesNoKeyFromAnEarlierOne) {
  Node node(1, {});
  Shard shard(node, 0, true);
  shard.WriteDeep({{"a", "1"}});
  const Query all{.range = KeyRange{}};
  const auto early = shard.Pin(all);
  shard.Write({{"a", std::nullopt}});
  // The deletion has reached a holder, and the top's floor has yet to move.
  const auto newest = [&](const Query& asked, LogIndex, LogIndex position, AnswerCallback done) {
    done(Ask(shard.At(position), asked));
  };
  std::vector<std::vector<std::string>> answers;
  const auto keep = [&](const Result<Answer>& answer) { answers.push_back(Describe(answer.value())); };
  shard.top->Pin(all, newest)->Read(keep);
  node.world.RunFor(10ms);
  early->Read(keep);
  node.world.RunFor(10ms);
  EXPECT_THAT(answers, ElementsAre(ElementsAre(), ElementsAre("a = 1:1")));
}

TEST(Top, MemtablesThatAreForgottenBehindAHungDiskLeaveNoFlushesWaiting) {
  Node node(1);
  Shard shard(node, 0, false);
  node.host.StallPool(Pool::kFlush, true);
  for (int round = 0; round < 50; ++round) {
    shard.Write({{"key", node.Noise(50 * kKiB)}});
    node.world.RunFor(1ms);
    shard.top->Forget(shard.top->applied());
  }
  const std::string last = node.Noise(50 * kKiB);
  shard.Write({{"key", last}});
  node.host.StallPool(Pool::kFlush, false);
  uint64_t most = 0;
  node.world.RunUntil([&] { return (most = std::max(most, node.store->total_bytes())) > 75 * kKiB; }, 1s);
  EXPECT_LE(most, 75 * kKiB);
  EXPECT_EQ(shard.top->runs()->size(), 1U);
  EXPECT_TRUE(shard.Read({.keys = {"key"}}).value().rows.at(0).value.view() == last);
}

TEST(Top, SmallReadsThatWaitForTheDeepLevelsHoldOnlySoManyValues) {
  Node node(1);
  Shard shard(node, 0, true);
  shard.WriteDeep({{"cold", "v"}});
  shard.Write({{"hot", node.Noise(128 * kKiB)}});
  Query query{.room = 256 * kKiB};
  for (const char* key : {"hot", "cold"}) query.keys.Add(key);
  std::vector<AnswerCallback> waiting;
  for (int i = 0; i < 1000; ++i, node.world.RunFor(1ms)) {
    shard.top
        ->Pin(query,
              [&waiting](const Query&, LogIndex, LogIndex, AnswerCallback done) { waiting.push_back(std::move(done)); })
        ->Read([](const Result<Answer>& refused) { EXPECT_EQ(refused.error().code, Code::kOverloaded); });
  }
  EXPECT_EQ(waiting.size(), 512U);
  waiting.clear();
  EXPECT_TRUE(shard.Read(query));
}

TEST(Top, OnlyTheFinalAnswerCountsTowardTheSizeLimit) {
  Node node(1, {});
  Shard shard(node, 0, false);
  const std::string huge(kMaxValueBytes, 'x');
  shard.WriteDeep({{"n1", huge}, {"n2", huge}, {"n3", huge}, {"n4", huge}, {"n5", huge}});
  shard.Write({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"d", "4"}, {"z1", huge}, {"z2", huge}});
  EXPECT_EQ(shard.Read({.range = KeyRange{}, .limit = 5}).value().rows.size(), 5U);

  for (const Query& query : {Query{.range = KeyRange{"n3", ""}}, Query{.keys = {"n1", "n2", "n3", "z1", "z2"}}}) {
    const Result<Answer> answer = shard.Read(query);
    ASSERT_FALSE(answer);
    EXPECT_EQ(answer.error().code, Code::kInvalid);
    EXPECT_THAT(answer.error().message, HasSubstr("AFTER"));
  }
}

}  // namespace
}  // namespace tercet::test::top_test
