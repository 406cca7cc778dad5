#include "deep/rig.h"
#include "store/room.h"
#include "store/steps.h"

namespace tercet::deep::read_test {
namespace {

class Reads : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 1000)));
    ASSERT_TRUE(rig_.Settle());
  }

  Result<Answer> Get(LogIndex oldest, LogIndex newest) {
    return rig_.Await(reader_, {.keys = {Rig::Key(0)}}, oldest, newest);
  }

  // Asks for each key alone, all in one turn, and returns how many got the right value.
  int GetEach(int first, int count) {
    int answered = 0;
    int right = 0;
    for (int i = first; i < first + count; ++i) {
      reader_({.keys = {Rig::Key(i)}}, rig_.committed().covered, UINT64_MAX, [&, i](const Result<Answer>& answer) {
        ++answered;
        right += answer && answer->rows.at(0).value.view() == rig_.contents().at(Rig::Key(i)) ? 1 : 0;
      });
    }
    rig_.world.RunUntil([&] { return answered == count; }, 10s);
    return right;
  }

  // With no window, which would keep a long line from reaching the holder.
  void ReadAsManyOwners() {
    reader_ = [this](Query query, LogIndex oldest, LogIndex newest, AnswerCallback done) {
      auto on_reply = [done = std::move(done)](Result<std::vector<DeepAnswer>> reply) mutable {
        if (!reply) return done(Fail(reply.error()));
        reply->at(0).error ? done(Fail(*reply->at(0).error)) : done(std::move(reply->at(0).answer));
      };
      rig_.node("w1").peers->Call(NodeIdOf("m1"), DeepQueries{{{kShard, std::move(query), oldest, newest}}},
                                  2 * rig_.settings.request_timeout, std::move(on_reply));
    };
  }

  Rig rig_;
  DeepReader reader_ = rig_.node("w1").manifest_owners->Reader(kShard);
};

TEST_F(Reads, AReplacedTreeAnswersForAMomentAndThenTheReadIsStale) {
  const std::string old = rig_.contents().at(Rig::Key(0));
  ASSERT_TRUE(rig_.HandOff(Rig::Deletions(0, 1)));
  const auto before = Get(10, 15);
  ASSERT_TRUE(before);
  EXPECT_EQ(before->position, 10U);
  EXPECT_EQ(before->rows[0].value.view(), old);
  EXPECT_FALSE(Get(10, 25)->rows[0].live);
  rig_.world.RunFor(3s);
  EXPECT_EQ(Get(10, 15).error().code, Code::kStale);
}

TEST_F(Reads, ATreeThatAScanHasReadStaysForAsLongAsAScanMayTake) {
  const Query step{.range = KeyRange{}, .step = StepSize{kKiB, true}};
  ASSERT_TRUE(rig_.Await(reader_, step, 10, 15));
  ASSERT_TRUE(rig_.HandOff(Rig::Deletions(0, 1)));
  rig_.world.RunFor(kTimeoutsPerScan * rig_.settings.request_timeout - 500ms);
  const auto later = rig_.Await(reader_, step, 10, 15);
  ASSERT_TRUE(later);
  EXPECT_EQ(later->rows.at(0).key, Rig::Key(0));
  rig_.world.RunFor(1s);
  EXPECT_EQ(rig_.Await(reader_, step, 10, 15).error().code, Code::kStale);
}

TEST_F(Reads, AScanWaitsForTheHolderThatKeptItsTree) {
  const Query step{.range = KeyRange{}, .step = StepSize{kKiB, true}};
  ASSERT_TRUE(rig_.Await(reader_, step, 10, 15));
  ASSERT_TRUE(rig_.HandOff(Rig::Deletions(0, 1)));
  rig_.world.RunFor(3s);
  rig_.host("m1").Pause(true);
  rig_.world.After(100ms, [this] { rig_.host("m1").Pause(false); });
  EXPECT_TRUE(rig_.Await(reader_, step, 10, 15));
  EXPECT_GE(rig_.world.counter("deep.reads_hedged"), 1U);
}

TEST_F(Reads, AScanKeepsItsTreeThoughTheHolderThatItReadFails) {
  const Query step{.range = KeyRange{}, .step = StepSize{kKiB, true}};
  ASSERT_TRUE(rig_.Await(reader_, step, 10, 15));
  ASSERT_TRUE(rig_.HandOff(Rig::Deletions(0, 1)));
  rig_.world.RunFor(3s);
  rig_.host("m1").Pause(true);
  const auto later = rig_.Await(reader_, step, 10, 15);
  ASSERT_TRUE(later) << later.error().message;
  EXPECT_EQ(later->rows.at(0).key, Rig::Key(0));
}

TEST_F(Reads, AHolderTriesFewLongRangesInOneTurnOfItsLoop) {
  ASSERT_TRUE(rig_.HandOff(rig_.Values(1000, 3000, 8)));
  const Query query{.range = KeyRange{}, .keys_only = true, .step = StepSize{kMiB, true}};
  ASSERT_TRUE(rig_.Await(reader_, query, rig_.committed().covered, UINT64_MAX));
  const uint64_t before = rig_.world.counter("deep.long_ranges_tried");
  size_t rows = 0;
  for (int i = 0; i < 30; ++i) {
    reader_(query, rig_.committed().covered, UINT64_MAX,
            [&rows](Result<Answer> page) { rows += page.value().rows.size(); });
  }
  ASSERT_TRUE(rig_.world.RunUntil([&] { return rig_.world.counter("deep.long_ranges_tried") > before; }, 1s));
  EXPECT_LE(rig_.world.counter("deep.long_ranges_tried") - before, 8U);
  EXPECT_TRUE(rig_.world.RunUntil([&rows] { return rows == 30 * 4000U; }, 10s));
}

TEST_F(Reads, NoHolderAnswersFromATreeThatIsTooOld) { EXPECT_EQ(Get(11, 20).error().code, Code::kUnavailable); }

TEST_F(Reads, AFrozenMergeNodeDelaysOneReadAndIsThenAvoided) {
  rig_.host("m1").Pause(true);
  const Instant start = rig_.world.Now();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(GetEach(i, 1), 1);
  EXPECT_LT(rig_.world.Now() - start, 50ms);
  EXPECT_EQ(rig_.world.counter("deep.reads_hedged"), 1U);
}

TEST_F(Reads, AReadOutlastsAChangeOfEpoch) {
  rig_.world.RunFor(2s);
  rig_.Kill("m1");
  rig_.Kill("b1");
  rig_.world.After(200ms, [this] {
    rig_.Start("b1");
    rig_.Place({"m2"}, {"b1"});
  });
  EXPECT_EQ(GetEach(0, 10), 10);
}

TEST_F(Reads, TheQueriesOfOneTurnShareMessages) {
  std::vector<size_t> sizes;
  rig_.StartPuppet("m1").peers->Serve<DeepQueries>([&](const Process&, const DeepQueries& message, auto respond) {
    sizes.push_back(message.queries.size());
    respond(Fail(Code::kUnavailable, "ask the backup"));
  });
  rig_.world.RunFor(2s);
  EXPECT_EQ(GetEach(0, 300), 300);
  EXPECT_EQ(sizes, (std::vector<size_t>{DeepQueries::kMaxQueries, 300 - DeepQueries::kMaxQueries}));
}

TEST_F(Reads, WhenEveryHolderIsSlowAReadIsNotSentToAllAgainAndAgain) {
  int asked = 0;
  for (const char* name : {"m1", "b1"}) {
    rig_.StartPuppet(name).peers->Serve<DeepQueries>([&](const Process&, const DeepQueries& message, auto respond) {
      const size_t count = message.queries.size();
      asked += static_cast<int>(count);
      rig_.world.After(600ms, [count, respond = std::move(respond)]() mutable {
        respond(std::vector<DeepAnswer>(count, {.answer = {std::vector<Row>(1)}}));
      });
    });
  }
  rig_.world.RunFor(2s);
  int answered = 0;
  for (int i = 0; i < 1000; ++i) {
    reader_({.keys = {Rig::Key(i)}}, 0, UINT64_MAX, [&](const Result<Answer>& answer) { answered += answer ? 1 : 0; });
    rig_.world.RunFor(10ms);
  }
  rig_.world.RunFor(1s);
  EXPECT_EQ(answered, 1000);
  EXPECT_LT(asked, 2000);
}

// Each holder works off one queue at a fixed speed, whether or not anybody still waits for the answers.
class SlowHolders : public Reads {
 protected:
  static constexpr int kKeysPerQuery = 4;
  static constexpr int kSeconds = 10;

  struct Server {
    Duration per_key;
    Instant free_at;
    int asked = 0;
  };

  void Start(Duration merger_per_key, Duration backup_per_key) {
    servers_["m1"].per_key = merger_per_key;
    servers_["b1"].per_key = backup_per_key;
    for (auto& entry : servers_) {
      auto serve = [this, &server = entry.second](const Process&, const DeepQueries& message, auto respond) {
        const int count = static_cast<int>(message.queries.size());
        server.asked += count;
        server.free_at = std::max(server.free_at, rig_.world.Now()) + server.per_key * count * kKeysPerQuery;
        rig_.world.After(server.free_at - rig_.world.Now(), [count, respond = std::move(respond)]() mutable {
          respond(std::vector<DeepAnswer>(count, {.answer = {std::vector<Row>(kKeysPerQuery)}}));
        });
      };
      rig_.StartPuppet(entry.first).peers->Serve<DeepQueries>(serve);
    }
    rig_.world.RunFor(2s);
  }

  // Offers 2,000 queries a second, and waits for all to end.
  void Offer() {
    Query query;
    for (int i = 0; i < kKeysPerQuery; ++i) query.keys.Add(Rig::Key(i));
    for (; offered_ < 2000 * kSeconds; rig_.world.RunFor(5ms)) {
      for (int i = 0; i < 10; ++i, ++offered_) {
        reader_(query, 0, UINT64_MAX, [this, began = rig_.world.Now()](const Result<Answer>& answer) {
          if (answer || answer.error().code == Code::kOverloaded) ++(answer ? answered_ : refused_);
          waits_.push_back(rig_.world.Now() - began);
        });
      }
    }
    ASSERT_TRUE(rig_.world.RunUntil([this] { return answered_ + refused_ == offered_; }, 3s));
    std::ranges::sort(waits_);
  }

  int asked() { return servers_["m1"].asked + servers_["b1"].asked; }
  Duration backlog() { return std::max(servers_["m1"].free_at, servers_["b1"].free_at) - rig_.world.Now(); }

  std::map<std::string, Server> servers_;
  int offered_ = 0;
  int answered_ = 0;
  int refused_ = 0;
  std::vector<Duration> waits_;
};

TEST_F(SlowHolders, TwoThatAreEnoughOnlyTogetherShareTheLoad) {
  Start(200us, 200us);  // 2,500 queries a second in all.
  Offer();
  EXPECT_EQ(refused_, 0);
  EXPECT_LT(asked(), offered_ * 5 / 4);
  EXPECT_LT(waits_.back(), 500ms);
}

TEST_F(SlowHolders, InAnOverloadTheirWorkIsNotWasted) {
  Start(500us, 500us);  // 1,000 queries a second in all.
  Offer();
  EXPECT_GT(answered_, 1000 * kSeconds);
  EXPECT_LT(asked(), answered_ * 5 / 4);
  EXPECT_LT(backlog(), 500ms);
}

TEST_F(SlowHolders, OneThatIsSlowAloneIsPassedBy) {
  Start(2ms, 20us);
  Offer();
  EXPECT_EQ(refused_, 0);
  EXPECT_LT(waits_[waits_.size() * 99 / 100], 150ms);
}

TEST_F(Reads, ColdOnesWaitForTheDiskTogetherAndBlockNoWorker) {
  for (const char* name : {"m1", "b1"}) rig_.host(name).drive().faults().uncached_one_in = 1;
  EXPECT_EQ(GetEach(0, 1000), 1000);
  EXPECT_EQ(rig_.world.counter("deep.blocking_reads"), 0U);
  EXPECT_GT(rig_.world.counter("deep.cold_pieces"), 10 * rig_.world.counter("deep.cold_batches"));
}

TEST_F(Reads, AnswersTooLargeForOneReplyAllArrive) {
  Writes writes;
  for (int i = 0; i < 20; ++i) writes[Rig::Key(i)] = std::string(4 * kMiB, static_cast<char>('a' + i));
  ASSERT_TRUE(rig_.HandOff(writes));
  EXPECT_EQ(GetEach(0, 20), 20);
  EXPECT_EQ(rig_.world.counter("peer.message_too_large"), 0U);
}

TEST_F(Reads, AFloodOfLargeAnswersDoesNotPileUpOnTheLink) {
  ASSERT_TRUE(rig_.HandOff({{Rig::Key(0), std::string(4 * kMiB, 'v')}}));
  rig_.world.SlowHost(rig_.host("m1"), {.bytes_per_second = 200 * kMiB});
  size_t most = 0;
  int ended = 0;
  for (int i = 0; i < 30; ++i) {
    reader_({.keys = {Rig::Key(0)}}, rig_.committed().covered, UINT64_MAX, [&](const Result<Answer>& answer) {
      EXPECT_TRUE(answer);
      ++ended;
    });
  }
  ASSERT_TRUE(rig_.world.RunUntil(
      [&] {
        most = std::max(most, rig_.node("m1").peers->Backlog(NodeIdOf("w1")));
        return ended == 30;
      },
      10s));
  EXPECT_LE(most, 44 * kMiB);
  EXPECT_GT(rig_.world.counter("deep.replies_refused"), 0U);
}

// Each search keeps what it has fetched until it ends, and one that has begun has asked for a piece.
TEST_F(Reads, FewOfALongLineOfColdSearchesHoldPiecesAndEveryOneEnds) {
  constexpr int kSearches = 20'000;
  ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kSearches)));
  ASSERT_TRUE(rig_.Settle());
  rig_.Kill("b1");
  ReadAsManyOwners();
  const uint64_t before = rig_.world.counter("deep.cold_pieces");
  uint64_t asked_for = 0;
  rig_.host("m1").StallPool(Pool::kRead, true);
  rig_.world.After(200ms, [&] {
    asked_for = rig_.world.counter("deep.cold_pieces") - before;
    rig_.host("m1").StallPool(Pool::kRead, false);
  });
  EXPECT_EQ(GetEach(0, kSearches), kSearches);
  EXPECT_GT(asked_for, 0U);
  EXPECT_LE(asked_for, 1024U);
  EXPECT_GT(rig_.world.counter("deep.reads_put_off"), 0U);
  EXPECT_EQ(rig_.world.counter("deep.blocking_reads"), 0U);
}

// A search of a few dozen keys keeps hundreds of kilobytes.
TEST_F(Reads, FewOfALongLineOfColdSearchesBeginAndTheRestAreDroppedWhenNobodyAwaitsThem) {
  rig_.Kill("b1");
  rig_.host("m1").StallPool(Pool::kRead, true);
  rig_.world.ForceChaos("deep.read_on_worker", true);
  Query query;
  for (int i = 0; i < 32; ++i) query.keys.Add(Rig::Key(i));
  std::map<Code, int> errors;
  for (int i = 0; i < 1000; ++i) {
    reader_(query, 0, UINT64_MAX, [&](const Result<Answer>& answer) { ++errors[answer.error().code]; });
  }
  rig_.world.RunFor(3 * rig_.settings.request_timeout);
  EXPECT_EQ(errors, (std::map<Code, int>{{Code::kOverloaded, 1000}}));
  rig_.host("m1").StallPool(Pool::kRead, false);
  rig_.world.RunFor(1s);
  EXPECT_LE(rig_.world.counter("deep.blocking_reads"), 100U);
  EXPECT_EQ(GetEach(0, 10), 10);
}

TEST_F(Reads, AHolderRefusesTheColdSearchesOfManyOwnersThatItCannotBegin) {
  ReadAsManyOwners();
  rig_.host("m1").StallPool(Pool::kRead, true);
  rig_.world.ForceChaos("deep.read_on_worker", true);
  Query query;
  for (int i = 0; i < 32; ++i) query.keys.Add(Rig::Key(i));
  int refused = 0;
  for (int i = 0; i < 1000; ++i) {
    reader_(query, 0, UINT64_MAX,
            [&](const Result<Answer>& answer) { refused += answer.error().code == Code::kOverloaded ? 1 : 0; });
  }
  rig_.world.RunFor(3 * rig_.settings.request_timeout);
  EXPECT_GE(refused, 900);
  rig_.host("m1").StallPool(Pool::kRead, false);
  rig_.world.RunFor(1s);
  EXPECT_LE(rig_.world.counter("deep.blocking_reads"), 100U);
}

TEST_F(Reads, ASlowReadIsRunOnceOnEachHolder) {
  rig_.world.ForceChaos("deep.read_on_worker", true);
  for (const char* name : {"m1", "b1"}) {
    rig_.host(name).StallPool(Pool::kRead, true);
    rig_.world.After(1s, [this, name] { rig_.host(name).StallPool(Pool::kRead, false); });
  }
  EXPECT_EQ(GetEach(0, 1), 1);
  EXPECT_EQ(rig_.world.counter("deep.blocking_reads"), 2U);
}

TEST_F(Reads, ValuesPastTheRoomAreWithheldWithTheirSizes) {
  const Query query{.keys = {Rig::Key(0), Rig::Key(1), "absent"}, .room = 150};
  const std::vector<Row> rows = rig_.Await(reader_, query, 0, UINT64_MAX).value().rows;
  EXPECT_EQ(std::ranges::count(rows, true, &Row::withheld), 1);
  EXPECT_EQ(rows[0].value.size() + rows[1].value.size(), 100U);
  EXPECT_EQ(ValueBytes(rows), 200U);
}

TEST_F(Reads, AHolderThatRefusesAWholeMessageAsOverloadedIsNotCalledAbsent) {
  for (const char* name : {"m1", "b1"}) {
    rig_.StartPuppet(name).peers->Serve<DeepQueries>(
        [](const Process&, const DeepQueries&, auto respond) { respond(Fail(Code::kOverloaded, "busy")); });
  }
  EXPECT_EQ(Get(0, UINT64_MAX).error().code, Code::kOverloaded);
}

TEST_F(Reads, ThoseThatAPartitionStopsAreNotCalledOverloadedAsItEnds) {
  rig_.node("w1").peers->Watch({NodeIdOf("m1"), NodeIdOf("b1")});
  for (const char* name : {"m1", "b1"}) rig_.world.SlowHost(rig_.host(name), {.delay = 30ms});
  std::map<Code, int> errors;
  for (const Duration cut : {1300ms, 1500ms, 1700ms, 1900ms}) {
    rig_.world.RunFor(3s);
    rig_.world.Isolate(rig_.host("w1"));
    rig_.world.After(cut, [this] { rig_.world.Isolate(rig_.host("w1"), false); });
    for (int i = 0; i < 300; ++i) {
      reader_({.keys = {Rig::Key(i)}}, 0, UINT64_MAX, [&](const Result<Answer>& answer) {
        if (!answer) ++errors[answer.error().code];
      });
      rig_.world.RunFor(3ms);
    }
  }
  rig_.world.RunFor(3s);
  EXPECT_GT(errors[Code::kUnavailable], 0);
  EXPECT_EQ(errors[Code::kOverloaded], 0);
}

}  // namespace
}  // namespace tercet::deep::read_test
