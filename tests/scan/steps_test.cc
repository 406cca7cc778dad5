// Scans across shards that take many steps.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scan/rig.h"

namespace tercet::test::steps_test {
namespace {

const Query kEverything{.range = KeyRange{}, .bundles = true};

Model Fill(Cluster& cluster, uint64_t tags, uint64_t each, size_t value_bytes) {
  Model model;
  for (uint64_t i = 0; i < tags * each; ++i) {
    const std::string key = fmt::format("{{{:05}}}{:05}", i / each, i % each);
    model[key] = cluster.DataOf(key)[key] = std::string(value_bytes, static_cast<char>('a' + i % 26));
  }
  return model;
}

uint64_t BytesRead(const Cluster& cluster) {
  uint64_t bytes = 0;
  for (const FakeOwner& owner : cluster.owners) bytes += owner.read_bytes;
  return bytes;
}

TEST(ScanSteps, TinyOnesAgreeWithAMapBesideAnOwnerThatTakesNone) {
  Cluster cluster(1, 8);
  sim::Random& random = cluster.world.random();
  Model model = Fill(cluster, 20, 15, 40);
  for (int i = 0; i < 300; ++i) {
    const std::string key = i == 0 ? "" : fmt::format("{}{}", random.OneOf({"a", "{00003}", "~"}), random.Below(999));
    model[key] = cluster.DataOf(key)[key] = std::string(random.OneIn(10) ? 5000 : 9, 'v');
  }
  cluster.owners[2].takes_steps = false;
  cluster.world.ForceChaos("scan.tiny_step", true);
  const auto bound = [&] { return random.OneIn(2) ? "" : std::next(model.begin(), random.Below(400))->first; };
  for (int i = 0; i < 100; ++i) {
    const Query query{.range = KeyRange{bound(), bound()},
                      .limit = random.OneOf({1U, 50U, UINT32_MAX}),
                      .reverse = random.OneIn(2),
                      .bundles = true};
    ASSERT_EQ(Describe(Unbundled(cluster.Scan(query).value())), Describe(Ask(model, query)));
  }
  cluster.world.RunFor(100ms);
  EXPECT_FALSE(cluster.AnyPins());
  EXPECT_EQ(cluster.world.counter("scan.retried"), 0U);
}

TEST(ScanSteps, AReplyOfVeryManyRowsIsAFewBuffers) {
  Cluster cluster(1, 8);
  const Model model = Fill(cluster, 300, 300, 1);
  const Answer answer = cluster.Scan(kEverything).value();
  EXPECT_LT(answer.rows.size(), 200U);
  EXPECT_TRUE(Describe(Unbundled(answer)) == Describe(Ask(model, kEverything)));
  EXPECT_EQ(cluster.world.counter("scan.survey_stopped"), 1U);
}

TEST(ScanSteps, LargeValuesAreReadOnlyForThePage) {
  Cluster cluster(1, 16);
  const Model model = Fill(cluster, 12, 2, 2 * kMiB);
  cluster.List();
  for (const bool reverse : {false, true}) {
    const uint64_t before = BytesRead(cluster);
    const Query page{.range = KeyRange{}, .limit = 2, .reverse = reverse};
    EXPECT_TRUE(Describe(cluster.Scan(page).value()) == Describe(Ask(model, page)));
    EXPECT_LT(BytesRead(cluster) - before, 5 * kMiB);
  }
}

TEST(ScanSteps, OwnersStopReadingWhenTheScanHasRunOutOfTime) {
  Cluster cluster(1, 4);
  Fill(cluster, 4, 1000, 500);
  cluster.List();
  cluster.world.ForceChaos("scan.tiny_step", true);
  for (FakeOwner& owner : cluster.owners) owner.step_time = 10ms;
  const Result<Answer> answer = cluster.Scan(kEverything);
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().code, Code::kOverloaded);
  EXPECT_THAT(answer.error().message, testing::HasSubstr("smaller LIMIT"));
  cluster.world.RunFor(50ms);
  const uint64_t read = BytesRead(cluster);
  cluster.world.RunFor(10s);
  EXPECT_EQ(BytesRead(cluster), read);
  EXPECT_FALSE(cluster.AnyPins());
}

// These owners send plain rows, as those of release 0.5.0 do.
TEST(ScanSteps, ACountThatLostItsSnapshotBeginsAgainFromZero) {
  Cluster cluster(1, 4);
  Fill(cluster, 4, 100, 1);
  cluster.List();
  cluster.world.ForceChaos("scan.tiny_step", true);
  for (FakeOwner& owner : cluster.owners) owner.step_time = 10ms;
  cluster.world.After(100ms, [&cluster] { cluster.OwnerOf("{00003}").next_step_fails = {Code::kStale, "moved past"}; });
  const Answer answer = cluster.Scan({.range = KeyRange{}, .keys_only = true, .counts = Grouping{}}).value();
  ASSERT_EQ(answer.rows.size(), 1U);
  EXPECT_EQ(answer.rows[0].bundled, 400U);
  EXPECT_EQ(answer.rows[0].size, 400U * 12);
  EXPECT_EQ(cluster.world.counter("scan.retried"), 1U);
}

TEST(ScanSteps, ACountLeavesOutAKeyThatAStampExpiresDuringItsCut) {
  Cluster cluster(1, 4);
  Fill(cluster, 4, 100, 1);
  cluster.List();
  const std::string key = "{00002}00050";
  FakeOwner& owner = cluster.OwnerOf(key);
  owner.deadlines[key] = 1000;
  owner.before_pin = [&] {
    owner.runtime.After(1us, [&] {
      owner.participant.OnCommitted(ShardOf(SlotOf(key), 4), EncodeStamps({.wall = 2000}));
      cluster.DataOf(key).erase(key);
    });
  };
  const Answer answer = cluster.Scan({.range = KeyRange{}, .keys_only = true, .counts = Grouping{}}).value();
  EXPECT_EQ(answer.rows.at(0).bundled, 399U);
}

TEST(ScanSteps, AScanThatLostItsSnapshotAndRanOutOfTimeSaysSo) {
  Cluster cluster(1, 4);
  Fill(cluster, 4, 1000, 500);
  cluster.List();
  cluster.world.ForceChaos("scan.tiny_step", true);
  for (FakeOwner& owner : cluster.owners) owner.step_time = 10ms;
  cluster.world.After(2s, [&cluster] { cluster.OwnerOf("{00000}").next_step_fails = {Code::kStale, "moved past"}; });
  const Result<Answer> answer = cluster.Scan(kEverything);
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().code, Code::kOverloaded);
  EXPECT_THAT(answer.error().message, testing::HasSubstr("moved past"));
}

TEST(ScanSteps, ALongPageIsServedBeforeTooLargeAPieceOfAnOwnerThatTakesNone) {
  Cluster cluster(1, 8);
  const Model model = Fill(cluster, 1, 50000, 1);
  for (int i = 0; i < 5; ++i) cluster.DataOf("{z}")[fmt::format("{{z}}{}", i)] = std::string(14 * kMiB, 'x');
  for (FakeOwner& owner : cluster.owners) owner.takes_steps = false;
  cluster.List();
  const Query page{.range = KeyRange{}, .limit = 45000};
  const Result<Answer> answer = cluster.Scan(page);
  ASSERT_TRUE(answer) << answer.error().message;
  EXPECT_TRUE(Describe(*answer) == Describe(Ask(model, page)));
}

TEST(ScanSteps, ScansThatRunOutOfTimeOnSlowReadsAreNotCalledAnOutage) {
  Cluster cluster(1, 4);
  Fill(cluster, 4, 10, 1);
  cluster.List();
  for (FakeOwner& owner : cluster.owners) owner.step_time = 2s;
  int overloaded = 0;
  for (int i = 0; i < 30; ++i) {
    cluster.owners[0].coordinator.Gather(kEverything, [&overloaded](const Result<Answer>& answer) {
      overloaded += !answer && answer.error().code == Code::kOverloaded ? 1 : 0;
    });
  }
  cluster.world.RunFor(10s);
  EXPECT_EQ(overloaded, 30);
}

TEST(ScanSteps, ANodeThatKnowsNoStepsGetsAllRowsAtOnce) {
  Cluster cluster(1, 1, 2);
  const Model model = Fill(cluster, 3, 1000, 1000);
  Peers& peers = cluster.owners[1].peers;
  const NodeId owner = cluster.owners[0].peers.self().node;
  Answer answer;
  peers.Call(owner, scan::Cut{7, {0}, {.range = KeyRange{}}, false, 1s, 1ms}, 1s, [&](Result<scan::Cut::Reply> cut) {
    peers.Call(owner, scan::Fetch{7, cut.value().ticket}, 1s,
               [&answer](Result<scan::Fetch::Reply> reply) { answer.rows = std::move(reply.value().rows); });
  });
  cluster.world.RunFor(500ms);
  EXPECT_TRUE(Describe(answer) == Describe(Ask(model, kEverything)));
}

}  // namespace
}  // namespace tercet::test::steps_test
