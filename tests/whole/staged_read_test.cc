// The fences of the read stage, one at a time. In a whole cluster a second fence mostly hides the loss of one.

#include <gmock/gmock.h>

#include "cluster/control_link.h"
#include "shard/read/read_stage.h"
#include "shard/read/unhurried_reads.h"
#include "store/state.h"
#include "time/cluster_clock.h"
#include "top/rig.h"

namespace tercet::whole::staged_read_test {
namespace {

// The test plays the shard, its partner and its holder.
class OneStagedRead : public testing::Test, ControlLink::Host, protected ReadStage::Shard, ReadQueue::Host {
 protected:
  // Its answer goes to `answer`.
  void Begin(Query query) {
    answer.reset();
    asked = nullptr;
    query.room = kKiB;
    stage.Add(*this, {std::move(query), stage.Deadline()}, [this](Result<Answer> got) { answer = std::move(got); });
    stage.Flush();
    node.world.RunFor(300us);
  }
  void Echo(uint64_t stamp = kStamp) {
    read_index.OnEcho(partner, {.question = UINT64_MAX, .stamp = stamp});
    node.world.RunFor(300us);
  }
  void AnswerFromDeepLevels(Row row) { std::exchange(asked, nullptr)->OnAnswer(Answer{{std::move(row)}}); }
  void AnswerInFlatBatch(const State& state) {
    std::string text;
    AppendState(text, state);
    std::exchange(asked, nullptr)->OnStates(static_cast<char>(text.size()) + text);
  }
  void Complete(Query query, Row row) {
    Begin(std::move(query));
    ASSERT_NE(asked, nullptr);
    AnswerFromDeepLevels(std::move(row));
    Echo();
    ASSERT_TRUE(answer && *answer);
  }

  static constexpr uint64_t kStamp = 7;
  const Query get{.keys = {"k"}};
  const Row live{.live = true, .value = Bytes::Copy("v"), .size = 1};
  const Process partner{NodeIdOf("partner"), Incarnation{1}};
  const Duration timeout = 1s;

  test::Node node{1};
  Peers peers{node.runtime, {{NodeIdOf("node"), Incarnation{1}}, "secret"}};
  ControlLink control{node.runtime, peers, {.controllers = {{"nowhere", 1}}}, *this};
  ClusterClock clock{node.runtime, peers, control, 1h, [] { return std::vector<NodeId>(); }, [](Duration) {}};
  Outbox outbox{node.runtime, peers};
  ReadIndex read_index{node.runtime, outbox, {}};
  ReadMemory memory{node.runtime};
  ReadQueue queue{node.runtime, clock, *this, memory};
  std::unique_ptr<Top> top = node.tops.Create(0, 1, [] {});
  deep::KeyAsker* asked = nullptr;
  std::vector<deep::KeyAsker*> all_asked;
  std::map<Instant, size_t> batches;  // How many asks left then.
  ReadStage stage{
      node.runtime, timeout, node.tops, memory, &read_index, [this](std::span<deep::KeyAsker* const> askers) {
        asked = askers.front();
        all_asked.insert(all_asked.end(), askers.begin(), askers.end());
        batches[node.world.Now()] += askers.size();
      }};
  std::optional<Result<Answer>> answer;
  bool leased = true;
  int own_questions = 0;
  int new_starts = 0;

 private:
  NodeReport Report() override { return {}; }
  std::vector<KnownEpoch> KnownEpochs() override { return {}; }
  void OnJoined(uint64_t, uint32_t, Task) override {}
  void OnMapChanged(const std::vector<ShardId>&) override {}
  std::vector<NodeId> Neighbours() override { return {}; }

  ShardId id() const override { return 0; }
  Top* TopToRead(LogIndex) override { return top.get(); }
  ReadQueue& read_queue() override { return queue; }
  std::optional<NodeId> EchoPartner() override { return partner.node; }
  bool LeaseLasts() override { return leased; }
  bool IsConfirmedBy(const ReadIndex::Echo& echo) override { return echo.stamp == kStamp; }

  void AskForConfirmation() override { ++own_questions; }
  bool Fetch(const ReadQueue::Read&, AnswerCallback) override { return ++new_starts > 0; }
  Error Excuse(std::optional<Error>) override { return {Code::kTimeout}; }
  bool AwaitsLateAttempts() const override { return true; }
  ShardTime OwnersTime(const Answer&) override { return {}; }
  void LogTime(const ShardTime&, Callback<Result<bool>>) override {}
};

TEST_F(OneStagedRead, IsAnsweredFromTheCacheOnceTheEchoHasCome) {
  Complete(get, live);
  Begin(get);
  EXPECT_EQ(asked, nullptr);
  EXPECT_FALSE(answer);
  Echo();
  EXPECT_EQ(answer.value().value().rows.at(0).value.view(), "v");
  EXPECT_EQ(own_questions, 0);
}

TEST_F(OneStagedRead, IsNotConfirmedByAnEchoWithAnotherStamp) {
  Begin(get);
  AnswerFromDeepLevels(live);
  Echo(kStamp + 1);
  EXPECT_FALSE(answer);
  EXPECT_EQ(own_questions, 1);
}

TEST_F(OneStagedRead, IsNotConfirmedWithoutALease) {
  Begin(get);
  AnswerFromDeepLevels(live);
  leased = false;
  Echo();
  EXPECT_FALSE(answer);
}

TEST_F(OneStagedRead, StartsAgainIfItsEpochEndsBeforeTheEcho) {
  Begin(get);
  AnswerFromDeepLevels(live);
  queue.Restart();
  Echo();
  EXPECT_FALSE(answer);
  EXPECT_EQ(new_starts, 1);
}

TEST_F(OneStagedRead, StartsAgainAtOnceIfItsEpochHasEndedAndTheEchoHasAnotherStamp) {
  Begin(get);
  AnswerFromDeepLevels(live);
  queue.Restart();
  Echo(kStamp + 1);
  EXPECT_FALSE(answer);
  EXPECT_EQ(new_starts, 1);
}

TEST_F(OneStagedRead, StartsAgainIfItsEpochEndsBeforeTheHolderAnswers) {
  Begin(get);
  Echo();
  queue.Restart();
  AnswerFromDeepLevels(live);
  EXPECT_FALSE(answer);
  EXPECT_EQ(new_starts, 1);
}

TEST_F(OneStagedRead, CachesNoRowOfAFlatBatchThatOnlyHadToBeOlderThanAVersion) {
  Begin({.keys = {"k"}, .keys_only = true, .newer = {5}});
  AnswerInFlatBatch(State{});
  Echo();
  ASSERT_TRUE(answer && *answer);
  Begin(get);
  EXPECT_NE(asked, nullptr);
}

TEST_F(OneStagedRead, CachesNoRowThatOnlyHadToBeOlderThanAVersion) {
  Complete({.keys = {"k"}, .keys_only = true, .newer = {5}}, {});
  Begin(get);
  EXPECT_NE(asked, nullptr);
}

TEST_F(OneStagedRead, AsksTheHolderForAValueThatTheCacheLacks) {
  Complete({.keys = {"k"}, .keys_only = true}, {.live = true, .size = 1});
  Begin(get);
  EXPECT_NE(asked, nullptr);
}

TEST_F(OneStagedRead, TakesNoRowThatWasCachedBeforeALoad) {
  top->Forget(2);
  Complete(get, live);
  top->NoteLoaded(top->floor(), 1);
  Begin(get);
  EXPECT_NE(asked, nullptr);
}

// A plain GET hands its value to the connection at once, so only OnConfirmed stands between that and the client.
class OneEarlyGet : public OneStagedRead, ReadListener {
 protected:
  // Its holder answers before the echo comes.
  void SetUp() override {
    stage.Get(*this, "k", std::nullopt, *this, 1);
    stage.Flush();
    node.world.RunFor(300us);
    ASSERT_NE(asked, nullptr);
    AnswerInFlatBatch({.form = Form::kPlain, .stored = "v"});
    ASSERT_EQ(offered, "v");
  }

  std::string offered;
  bool released = false;

 private:
  void OnRead(std::span<const Ticket>, const Result<Answer>& got) override { answer = got; }
  bool OnFoundEarly(Ticket, std::optional<std::string_view> value, LogIndex) override {
    offered = value.value_or("");
    return true;
  }
  bool HasRoomFor(Ticket /*ticket*/, size_t /*bytes*/) override { return true; }
  void OnConfirmed(Ticket) override { released = true; }
};

TEST_F(OneEarlyGet, IsReleasedOnlyByTheEcho) {
  EXPECT_FALSE(released);
  Echo();
  EXPECT_TRUE(released);
}

TEST_F(OneEarlyGet, IsNotReleasedByAnEchoWithAnotherStamp) {
  Echo(kStamp + 1);
  EXPECT_FALSE(released);
  EXPECT_EQ(own_questions, 1);
}

TEST_F(OneEarlyGet, IsNotReleasedWithoutALease) {
  leased = false;
  Echo();
  EXPECT_FALSE(released);
  EXPECT_EQ(own_questions, 1);
}

TEST_F(OneEarlyGet, IsWithdrawnIfItsEpochEndsBeforeTheEcho) {
  queue.Restart();
  Echo();
  EXPECT_FALSE(released);
  EXPECT_TRUE(answer.value().value().rows.at(0).withheld);
}

class GatheredLookups : public OneStagedRead {
 protected:
  GatheredLookups() {
    stage.SetGathering(
        {[](Instant began) { return began + kGathering; }, [this] { return unhurried.BeginFirstKeys(); }});
  }

  void LookUp(bool can_wait) {
    stage.LookUp(*this, {.keys = {"other"}, .room = kKiB}, 0, can_wait, [](const Result<Answer>&) {});
    node.world.RunFor(100us);
  }
  void AddUnhurriedRead() {
    unhurried.Add({}, {}, [this] {
      stage.Add(*this, {{.keys = {"k"}, .room = kKiB}, stage.Deadline()},
                [this](Result<Answer> got) { answer = std::move(got); });
    });
  }
  void SetUp() override { node.world.RunFor(kFlushBeat - SinceBeat(node.runtime, kFlushBeat)); }

  static constexpr Duration kGathering = 1ms;
  UnhurriedReads unhurried{node.runtime, [this] { stage.ConfirmGathered(); }};
};

TEST_F(GatheredLookups, OfSeveralTurnsLeaveTogether) {
  for (int i = 0; i < 3; ++i) LookUp(true);
  EXPECT_THAT(batches, testing::IsEmpty());
  node.world.RunFor(kGathering);
  EXPECT_THAT(batches, testing::ElementsAre(testing::Pair(testing::_, 3)));
}

TEST_F(GatheredLookups, LeaveAtOnceWithOneThatCanNotWait) {
  LookUp(true);
  LookUp(false);
  EXPECT_THAT(batches, testing::ElementsAre(testing::Pair(testing::_, 2)));
}

TEST_F(GatheredLookups, TakeAlongAReadWhoseQuestionStillWaitsForTheFlush) {
  AddUnhurriedRead();
  LookUp(true);
  node.world.RunFor(kGathering);
  EXPECT_THAT(batches, testing::ElementsAre(testing::Pair(testing::_, 2)));
  for (deep::KeyAsker* asker : all_asked) asker->OnAnswer(Answer{{live}});
  Echo();
  EXPECT_FALSE(answer);
  unhurried.Release();
  node.world.RunFor(100us);
  Echo();
  EXPECT_EQ(answer.value().value().rows.at(0).value.view(), "v");
}

TEST_F(GatheredLookups, TakeAlongNoReadThatFollowsAScan) {
  unhurried.Add(
      {}, {}, [] {}, /*scans=*/true);
  AddUnhurriedRead();
  LookUp(true);
  node.world.RunFor(kGathering);
  EXPECT_THAT(batches, testing::ElementsAre(testing::Pair(testing::_, 1)));
}

}  // namespace
}  // namespace tercet::whole::staged_read_test
