#include "shard/read/read_batcher.h"

#include <gmock/gmock.h>

#include "sim/world.h"

namespace tercet::read_batcher_test {
namespace {

using testing::ElementsAre;

// Its reader answers each key with the key itself, and finds queries of more than `most_keys` too large.
class ReadBatching : public testing::Test, ReadListener {
 protected:
  void Get(std::string_view key, Ticket ticket) { batcher.Get(key, *this, ticket); }
  bool OnFoundEarly(Ticket, std::optional<std::string_view>, LogIndex) override { return false; }
  void OnConfirmed(Ticket) override { ADD_FAILURE(); }
  void OnRead(std::span<const Ticket> tickets, const Result<Answer>& got) override {
    for (size_t i = 0; i < tickets.size(); ++i) {
      const Row& row = got.value().rows.at(i);
      answers.push_back(std::to_string(tickets[i]).append(row.withheld ? " again" : row.value.view()));
    }
  }

  void Read(Strings keys, bool keys_only = false) {
    batcher.Read({.keys = std::move(keys), .keys_only = keys_only}, [this](const Result<Answer>& got) {
      std::string& text = answers.emplace_back(got ? "" : got.error().message);
      for (size_t i = 0; got && i < got->rows.size(); ++i) text += got->rows[i].value.view();
    });
  }

  void Serve(const Query& query, AnswerCallback done) {
    query_sizes.push_back(query.keys.size());
    if (query.keys.size() > most_keys) return done(Fail(Code::kInvalid, "too large"));
    Answer answer;
    for (const std::string_view key : query.keys) answer.rows.push_back({.value = Bytes::Copy(key)});
    if (slow) return late.push_back([done = std::move(done), answer]() mutable { done(answer); });
    done(std::move(answer));
  }

  sim::World world{1};
  size_t most_keys = 100;
  bool slow = false;
  std::vector<Task> late;
  std::vector<size_t> query_sizes;
  std::vector<std::string> answers;
  Runtime& runtime = world.AddHost("node").Boot();
  const Duration timeout = 1s;
  ReadBatcher batcher{runtime, timeout,
                      [this](const Query& query, Instant, AnswerCallback done) { Serve(query, std::move(done)); }};
};

TEST_F(ReadBatching, JoinsTheReadsOfOneTurnAndGivesEachItsOwnRows) {
  Read({"a"});
  Read({"b", "a"});
  Read({"c"}, true);
  Read({"d"});
  world.RunFor(1ms);
  EXPECT_THAT(query_sizes, ElementsAre(4, 1));
  EXPECT_THAT(answers, ElementsAre("a", "ba", "d", "c"));
}

TEST_F(ReadBatching, GivesEachGetTheRowOfItsTicket) {
  for (int i = 0; i < 34; ++i) Get(std::string(1, static_cast<char>('A' + i)), i);
  world.RunFor(1ms);
  EXPECT_THAT(query_sizes, ElementsAre(32, 2));
  for (int i = 0; i < 34; ++i) EXPECT_EQ(answers.at(i), std::to_string(i) + static_cast<char>('A' + i));
}

TEST_F(ReadBatching, GetsThatAreTooLargeTogetherAreToBeAskedForAgain) {
  most_keys = 1;
  Get("a", 1);
  Get("b", 2);
  world.RunFor(1ms);
  EXPECT_THAT(answers, ElementsAre("1 again", "2 again"));
}

TEST_F(ReadBatching, BoundsAQuery) {
  for (int i = 0; i < 70; ++i) Read({"a"});
  world.RunFor(1ms);
  EXPECT_THAT(query_sizes, ElementsAre(32, 32, 6));
}

TEST_F(ReadBatching, JoinsLaterTurnsWhileACrowdIsInFlight) {
  slow = true;
  // No read waits past the next beat of 4 ms, and the machine's clock has a random origin.
  world.RunFor(4ms - runtime.Now().time_since_epoch() % 4ms);
  for (int i = 0; i < 8; ++i) Read({"a"});
  for (int i = 0; i < 3; ++i) {
    world.RunFor(100us);
    Read({"b"});
  }
  world.RunFor(100us);
  EXPECT_THAT(query_sizes, ElementsAre(8));
  late.at(0)();
  world.RunFor(100us);
  EXPECT_THAT(query_sizes, ElementsAre(8, 3));
}

TEST_F(ReadBatching, DoesNotWaitLongForACrowdThatIsStuck) {
  slow = true;
  for (int i = 0; i < 8; ++i) Read({"a"});
  world.RunFor(1ms);
  Read({"b"});
  world.RunFor(5ms);
  EXPECT_THAT(query_sizes, ElementsAre(8, 1));
}

TEST_F(ReadBatching, LoneReadsDoNotWaitForEachOther) {
  slow = true;
  for (int i = 0; i < 8; ++i, world.RunFor(100us)) Read({"a"});
  EXPECT_EQ(query_sizes.size(), 8U);
}

TEST_F(ReadBatching, RefusesOnlyTheReadThatIsTooLargeAlone) {
  most_keys = 2;
  Read({"a", "b"});
  Read({"c", "d", "e"});
  Read({"f"});
  world.RunFor(1ms);
  EXPECT_THAT(answers, ElementsAre("ab", "too large", "f"));
}

}  // namespace
}  // namespace tercet::read_batcher_test
