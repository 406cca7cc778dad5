#include <algorithm>
#include <numeric>

#include "base/ids.h"
#include "peer/fixture.h"
#include "runtime/schedule.h"

namespace tercet::peer::delivery_test {
namespace {

using testing::ElementsAre;

struct Unknown {
  static constexpr std::string_view kName = "test.unknown";
  using Reply = uint64_t;
  std::string text;
};

class Delivery : public PeersTest {
 protected:
  Member& a_ = Start("a");
  Member& b_ = Start("b");
};
INSTANTIATE_TEST_SUITE_P(Seeds, Delivery, Seeds());

TEST_P(Delivery, CallsGetTheReplyOrTheServersError) {
  for (const NodeId to : {b_.id, a_.id}) {
    EXPECT_EQ(Ask(a_, to), "hello");
    EXPECT_THAT(Ask(a_, to, {"fail"}), FailsWith(Code::kStale, "as asked"));
  }
}

TEST_P(Delivery, KeepsOrderWhenBothDialAtOnce) {
  std::vector<uint64_t> expected(300);
  std::iota(expected.begin(), expected.end(), 0);
  for (const uint64_t number : expected) {
    a_.peers->Send(b_.id, Note{number});
    b_.peers->Send(a_.id, Note{number});
    world_.RunFor(10us);
  }
  world_.RunFor(1s);
  EXPECT_EQ(a_.notes, expected);
  EXPECT_EQ(b_.notes, expected);
  EXPECT_EQ(b_.last_sender, a_.peers->self());
  EXPECT_EQ(world_.counter("peer.suspected"), 0);
}

TEST_P(Delivery, JoinsParts) {
  const Bytes body(Encode(Note{7, "some padding"}));
  for (Member* to : {&a_, &b_})
    a_.peers->SendParts(to->id, Lane::kLive, TypeOf<Note>(), {body.Slice(0, 3), body.Slice(3)});
  world_.RunFor(100ms);
  EXPECT_THAT(a_.notes, ElementsAre(7));
  EXPECT_THAT(b_.notes, ElementsAre(7));
}

TEST_P(Delivery, AShortTimeoutIsHonouredBesideALongOne) {
  a_.peers->Call(b_.id, Echo{"ignore"}, 1h, [](const auto&) { ADD_FAILURE(); });
  const Instant start = world_.Now();
  EXPECT_THAT(Ask(a_, b_.id, {"ignore"}, 10ms), FailsWith(Code::kTimeout, "in time"));
  EXPECT_GE(world_.Now() - start, 10ms);
  EXPECT_LE(world_.Now() - start, 15ms);
}

TEST_P(Delivery, ACallOutlastsItsTimeoutWhileItsRequestOrReplyIsOnItsWay) {
  const std::string text(4 * kMiB, 'x');
  for (const auto& [from, to] : {std::pair(a_.host, b_.host), std::pair(b_.host, a_.host)}) {
    world_.SlowLink(*from, *to, {.bytes_per_second = kMiB});
    std::vector<Result<std::string>> answers;
    for (const std::string& asked : {text, std::string("behind it"), std::string("ignore")})
      a_.peers->Call(b_.id, Echo{asked}, 500ms, [&answers](auto reply) { answers.push_back(std::move(reply)); });
    ASSERT_TRUE(world_.RunUntil([&] { return answers.size() == 3; }, 10s));
    EXPECT_TRUE(answers[0] == text);
    EXPECT_EQ(answers[1], "behind it");
    EXPECT_THAT(answers[2], FailsWith(Code::kTimeout, "in time"));
    world_.HealAll();
  }
}

TEST_P(Delivery, OtherTrafficDoesNotKeepAnUnansweredCallAlive) {
  world_.SlowLink(*b_.host, *a_.host, {.bytes_per_second = kMiB});
  const Ticker chatter(*b_.runtime, 50ms, [this] { b_.peers->Send(a_.id, Note{1, std::string(50 * kKiB, 'x')}); });
  world_.RunFor(1s);
  EXPECT_THAT(Ask(a_, b_.id, {"ignore"}, 500ms), FailsWith(Code::kTimeout, "in time"));
}

TEST_P(Delivery, ACallFailsOnceItsReplyStopsArriving) {
  world_.SlowLink(*b_.host, *a_.host, {.bytes_per_second = kMiB});
  std::optional<Result<std::string>> answer;
  a_.peers->Call(b_.id, Echo{std::string(4 * kMiB, 'x')}, 300ms, [&answer](auto reply) { answer = std::move(reply); });
  world_.RunFor(2s);
  ASSERT_FALSE(answer);
  world_.Partition(*a_.host, *b_.host);
  ASSERT_TRUE(world_.RunUntil([&] { return answer.has_value(); }, 1s));
  EXPECT_FALSE(*answer);
}

TEST_P(Delivery, ALateReplyDoesNotAnswerTheNextCall) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  world_.SlowLink(*a_.host, *b_.host, {.delay = 30ms});
  EXPECT_FALSE(Ask(a_, b_.id, {"first"}, 10ms));
  EXPECT_EQ(Ask(a_, b_.id, {"second"}), "second");
  EXPECT_EQ(world_.counter("peer.late_reply"), 1);
}

TEST_P(Delivery, AnUnknownTypeLeavesTheLinkOpen) {
  a_.peers->Send(b_.id, Unknown{});
  EXPECT_THAT(Ask(a_, b_.id, Unknown{}), FailsWith(Code::kInvalid, "does not serve"));
  EXPECT_EQ(Ask(a_, b_.id), "hello");
  EXPECT_EQ(world_.counter("peer.unknown_message"), 2);
  EXPECT_EQ(world_.counter("peer.dial"), 1);
}

TEST_P(Delivery, AMalformedBodyClosesTheLink) {
  a_.peers->SendParts(b_.id, Lane::kLive, TypeOf<Note>(), {Bytes::Copy("\xff")});
  EXPECT_TRUE(Suspects(a_, b_, true, 50ms));
  EXPECT_EQ(world_.counter("peer.malformed_message"), 1);
  EXPECT_EQ(Ask(a_, b_.id), "hello");
}

TEST_P(Delivery, RefusesToSendWhatNoPeerWouldTake) {
  EXPECT_THAT(Ask(a_, b_.id, {std::string(kMaxRequestBytes * 5 / 4, 'x')}), FailsWith(Code::kInvalid, "too large"));
}

TEST_P(Delivery, ResetsALinkWhoseBacklogPassesTheLimit) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  const Bytes body(Encode(Note{1, std::string(16 * kMiB, 'x')}));
  for (int i = 0; i < 20; ++i) a_.peers->SendParts(b_.id, Lane::kLive, TypeOf<Note>(), {body});
  EXPECT_EQ(world_.counter("peer.backlog_overflow"), 1);
  EXPECT_LT(a_.peers->Backlog(b_.id), 64 * kMiB);
}

TEST_P(Delivery, TheBacklogCountsAReplyOnTheAskersOwnLink) {
  a_.peers->Send(b_.id, Note{1});
  b_.peers->Send(a_.id, Note{1});
  world_.RunFor(100ms);
  world_.SlowLink(*b_.host, *a_.host, {.bytes_per_second = 2 * kMiB});
  a_.peers->Call(b_.id, Echo{std::string(8 * kMiB, 'x')}, 10s, [](const auto&) {});
  EXPECT_TRUE(world_.RunUntil([&] { return b_.peers->Backlog(a_.id) > 4 * kMiB; }, 6s));
}

TEST_P(Delivery, BulkDoesNotDelayLive) {
  world_.SlowLink(*a_.host, *b_.host, {.bytes_per_second = 2 * kMiB});
  a_.peers->Send(b_.id, Note{1, std::string(8 * kMiB, 'x')}, Lane::kBulk);
  world_.RunFor(100ms);
  EXPECT_GT(a_.peers->Backlog(b_.id, Lane::kBulk), 4 * kMiB);
  EXPECT_EQ(Ask(a_, b_.id, {"quick"}, 20ms), "quick");
  EXPECT_TRUE(world_.RunUntil([&] { return !b_.notes.empty(); }, 10s));
}

TEST_P(Delivery, ANodeWithNoAddressIsReachedOverItsOwnLink) {
  directory_.erase(a_.id);
  EXPECT_THAT(Ask(b_, a_.id), FailsWith(Code::kTimeout, "no address"));
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  EXPECT_EQ(Ask(b_, a_.id), "hello");
}

TEST_P(Delivery, MessagesOverAnAliasCarryItsId) {
  directory_.clear();
  const NodeId alias = a_.peers->Alias({"b", kPort});
  ASSERT_EQ(Ask(a_, alias), "hello");
  b_.peers->Send(a_.id, Note{1});
  world_.RunFor(10ms);
  EXPECT_EQ(a_.last_sender.node, alias);
  EXPECT_EQ(a_.last_sender.incarnation, b_.peers->self().incarnation);
}

TEST_P(Delivery, FollowsANodeToItsNewAddress) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  Member& moved = StartOn("elsewhere", "b");
  world_.RunFor(100ms);
  a_.peers->Send(b_.id, Note{1});
  world_.RunFor(50ms);
  EXPECT_THAT(moved.notes, ElementsAre(1));
}

TEST_P(Delivery, ANewIncarnationReplacesTheOld) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  b_.host->CutPower();
  Member& reborn = Start("b");
  ASSERT_EQ(Ask(reborn, a_.id), "hello");
  EXPECT_EQ(Ask(a_, reborn.id, {"again"}, 10ms), "again");
  EXPECT_EQ(world_.counter("peer.incarnation_replaced"), 1);
}

TEST_P(Delivery, AProcessThatWasReplacedAndWakesDoesNotDisplaceItsSuccessor) {
  b_.host->Pause(true);
  Member& successor = StartOn("elsewhere", "b");
  WatchEachOther(a_, successor);
  b_.host->Pause(false);
  b_.peers->Watch({a_.id});
  world_.RunFor(1s);
  const uint64_t replacements = world_.counter("peer.incarnation_replaced");
  for (uint64_t i = 0; i < 100; ++i) {
    a_.peers->Send(b_.id, Note{i});
    world_.RunFor(50ms);
  }
  EXPECT_EQ(successor.notes.size(), 100);
  EXPECT_EQ(world_.counter("peer.incarnation_replaced"), replacements);
}

TEST_P(Delivery, ATwinIsToldWhyItIsTurnedAway) {
  WatchEachOther(a_, b_);
  Member& twin = StartOn("elsewhere", "b");
  directory_[b_.id] = {"b", kPort};
  twin.peers->Watch({a_.id});
  world_.RunFor(1s);
  EXPECT_THAT(Ask(twin, a_.id), FailsWith(Code::kTimeout, "name is already running"));
}

TEST_P(Delivery, AnIdleLinkClosesWithoutSuspicion) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  world_.RunFor(5min);
  EXPECT_GE(world_.counter("peer.idle_link_closed"), 1);
  EXPECT_EQ(world_.counter("peer.suspected"), 0);
  EXPECT_EQ(Ask(b_, a_.id), "hello");
}

TEST_P(Delivery, AmongManyPeersALinkThatServedForOneQuestionClosesSoon) {
  for (int i = 0; i < 40; ++i) ASSERT_EQ(Ask(a_, Start("other-" + std::to_string(i)).id), "hello");
  for (int i = 0; i < 2; ++i) ASSERT_EQ(Ask(a_, b_.id), "hello");
  world_.RunFor(10s);
  EXPECT_EQ(world_.counter("peer.link_opened") - world_.counter("peer.link_closed"), 2);
  EXPECT_EQ(world_.counter("peer.suspected"), 0);
}

TEST_P(Delivery, ACallbackMayDestroyThePeers) {
  auto client = std::make_unique<Peers>(*a_.runtime, Peers::Options{{NodeIdOf("admin")}, "secret"});
  int answers = 0;
  for (int i = 0; i < 3; ++i) {
    client->Call(client->Alias({"b", kPort}), Echo{"hello"}, 1s, [&](const auto&) {
      ++answers;
      client.reset();
    });
  }
  world_.RunFor(2s);
  EXPECT_EQ(answers, 1);
}

TEST_P(Delivery, ChaosLosesRepeatsAndReorders) {
  const auto send_under = [&](const std::string& site) {
    world_.ForceChaos(site, true);
    for (uint64_t i = 0; i < 20; ++i) a_.peers->Send(b_.id, Note{i});
    world_.RunFor(1s);
    world_.ForceChaos(site, false);
    return std::exchange(b_.notes, {});
  };
  EXPECT_TRUE(send_under("peer.drop").empty());
  EXPECT_EQ(send_under("peer.repeat").size(), 40);
  EXPECT_FALSE(std::ranges::is_sorted(send_under("peer.delay")));
}

TEST_P(Delivery, EveryCallEndsOnceAndRightlyUnderFaults) {
  world_.SetChaos(true);
  world_.ForceChaos("peer.refuse_call", false);  // No call may fail but by a timeout.
  a_.peers->Watch({b_.id});
  sim::Random& random = world_.random();
  std::vector<int> endings(4000);
  for (size_t i = 0; i < endings.size(); ++i) {
    const bool from_a = random.OneIn(2);
    const auto done = [&endings, i](const Result<std::string>& reply) {
      ++endings[i];
      EXPECT_TRUE(reply ? *reply == std::to_string(i) : reply.error().code == Code::kTimeout);
    };
    (from_a ? a_ : b_)
        .peers->Call((from_a ? b_ : a_).id, Echo{std::to_string(i)}, random.Between(1ms, 500ms), done,
                     random.OneIn(4) ? Lane::kBulk : Lane::kLive);
    if (random.OneIn(100)) world_.ResetConnections(*a_.host, *b_.host);
    if (random.OneIn(300)) world_.PartitionOneWay(*a_.host, *b_.host);
    if (random.OneIn(300)) world_.PartitionOneWay(*b_.host, *a_.host);
    if (random.OneIn(100)) world_.HealAll();
    world_.RunFor(random.Between(0ms, 20ms));
  }
  world_.HealAll();
  world_.SetChaos(false);
  world_.RunFor(3s);
  EXPECT_THAT(endings, testing::Each(1));
  EXPECT_FALSE(a_.peers->Suspected(b_.id) || b_.peers->Suspected(a_.id));
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) EXPECT_EQ(Ask(b_, a_.id, {"healed"}, 50ms, lane), "healed");
}

}  // namespace
}  // namespace tercet::peer::delivery_test
