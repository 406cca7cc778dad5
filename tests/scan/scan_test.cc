#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "scan/limits.h"
#include "scan/messages.h"
#include "scan/rig.h"
#include "store/paging.h"

namespace tercet::test::scan_test {
namespace {

using testing::HasSubstr;

const Query kEverything{.range = KeyRange{}};

std::string KeyOf(uint64_t meter, uint64_t reg) { return fmt::format("{{m{:05}}}:{:02}", meter, reg); }

Model Load(Cluster& cluster, uint64_t meters, uint64_t registers) {
  Model model;
  for (uint64_t i = 0; i < meters * registers; ++i) {
    const std::string key = KeyOf(i / registers, i % registers);
    model[key] = cluster.DataOf(key)[key] = "0";
  }
  return model;
}

// Writes 1 to each key in turn, then 2, and so on, one write at a time. So at any moment the values fall by at most one
// along the keys, and never rise.
class Wave {
 public:
  static constexpr uint64_t kKeys = 7;

  explicit Wave(Cluster& cluster) : cluster_(cluster) {
    Load(cluster, kKeys, 1);
    Next();
  }

  uint64_t writes() const { return writes_; }

  // The number of writes after which the answer was the whole state, if there was such a moment.
  static std::optional<uint64_t> MomentOf(const Answer& answer) {
    std::vector<uint64_t> values;
    values.reserve(answer.rows.size());
    for (const Row& row : answer.rows) values.push_back(std::stoull(std::string(row.value.view())));
    if (values.size() != kKeys || !std::ranges::is_sorted(values, std::greater()) || values[0] > values.back() + 1) {
      return std::nullopt;
    }
    return std::accumulate(values.begin(), values.end(), uint64_t{0});
  }

 private:
  void Next() {
    const std::string key = KeyOf(writes_ % kKeys, 0);
    cluster_.OwnerOf(key).Write(key, std::to_string(writes_ / kKeys + 1), [this](bool committed) {
      writes_ += committed ? 1 : 0;
      Next();
    });
  }

  Cluster& cluster_;
  uint64_t writes_ = 0;
};

TEST(Scan, AgreesWithAMap) {
  for (const size_t shard_count : {1, 8, 256}) {
    Cluster cluster(shard_count, shard_count);
    Model model = Load(cluster, 300, 40);
    model[""] = cluster.DataOf("")[""] = "the first key";
    sim::Random& random = cluster.world.random();
    const auto bound = [&random] { return random.OneIn(3) ? "" : KeyOf(random.Below(320), random.Below(50)); };
    for (int i = 0; i < 60; ++i) {
      const Query query{.range = KeyRange{bound(), bound()},
                        .limit = random.OneOf({0U, 1U, 2U, 100U, 3000U, UINT32_MAX}),
                        .reverse = random.OneIn(2),
                        .keys_only = random.OneIn(3)};
      ASSERT_TRUE(Describe(cluster.Scan(query).value()) == Describe(Ask(model, query))) << shard_count << " " << i;
    }
    EXPECT_FALSE(cluster.AnyPins());
    EXPECT_EQ(cluster.world.counter("scan.conflict"), 0U);
  }
}

TEST(Scan, ReadsOnlyTheTagsInItsRange) {
  Cluster cluster(1, 1024);
  Load(cluster, 4000, 5);
  cluster.List();
  cluster.OwnerOf("{m00105x}").Write("{m00105x}", "a new meter", [](bool) {});
  cluster.world.RunFor(1ms);
  const uint64_t pinned = cluster.world.counter("scan.pieces_pinned");
  const uint64_t surveyed = cluster.world.counter("scan.surveyed");
  EXPECT_EQ(cluster.Scan({.range = KeyRange{KeyOf(100, 3), KeyOf(109, 1)}}).value().rows.size(), 2 + 8 * 5 + 1 + 1U);
  EXPECT_EQ(cluster.world.counter("scan.pieces_pinned") - pinned, 11U);
  EXPECT_EQ(cluster.world.counter("scan.surveyed"), surveyed);
}

TEST(Scan, AFewShardsTellHowFarAPageOfUntaggedKeysReaches) {
  Cluster cluster(1, 64);
  Model model;
  const auto key = [](uint64_t number) { return fmt::format("user:{:05}", number); };
  for (int i = 0; i < 5000; ++i) model[key(i)] = cluster.DataOf(key(i))[key(i)] = "v";
  sim::Random& random = cluster.world.random();
  for (int i = 0; i < 2000; ++i) {
    const uint64_t first = i == 0 ? 0 : random.Below(5000);
    const Query query{.range = KeyRange{key(first), key(first + 1000)},
                      .limit = i == 0 ? 50 : random.OneOf({1U, 50U, 700U, UINT32_MAX}),
                      .reverse = random.OneIn(2)};
    ASSERT_TRUE(Describe(cluster.Scan(query).value()) == Describe(Ask(model, query))) << i;
  }
  EXPECT_GT(cluster.world.counter("scan.sampled"), 1000U);
  EXPECT_LT(cluster.world.counter("scan.surveyed"), 50U);
}

// Short keys from few letters meet every edge: no tag, an empty one, one after other bytes, and bounds inside a tag.
TEST(Scan, AgreesWithAMapOnOddKeysThatComeAndGo) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Cluster cluster(seed, 16, 3, {.cache_bytes = seed % 3 == 0 ? 8 * kKiB : kMiB});
    sim::Random& random = cluster.world.random();
    const auto any_key = [&] {
      std::string key = seed % 2 == 0 ? "{" + std::string(1, random.OneOf({'a', 'b', '\xff'})) + "}" : "";
      for (uint64_t size = random.Below(7); size > 0; --size) key += random.OneOf({'a', '{', '}', '\0', '\xff'});
      return key;
    };
    Model model;
    for (int i = 0; i < 300; ++i) {
      const std::string key = any_key();
      const auto value = random.OneIn(4) ? std::nullopt : std::optional(std::to_string(i));
      value ? void(model[key] = *value) : void(model.erase(key));
      cluster.OwnerOf(key).Write(key, value, [](bool) {});
      cluster.world.RunFor(1ms);
      if (i < 100) continue;
      const std::string start = any_key();
      const Query query{.range = KeyRange{start, random.OneIn(2) ? any_key() : start + any_key()},
                        .limit = random.OneOf({1U, 5U, UINT32_MAX}),
                        .reverse = random.OneIn(2)};
      ASSERT_EQ(Describe(cluster.Scan(query).value()), Describe(Ask(model, query))) << seed << " " << i;
    }
  }
}

TEST(Scan, PagesThroughEverythingWithoutSearchingEveryShard) {
  for (const bool reverse : {false, true}) {
    Cluster cluster(1, 1024);
    const Model model = Load(cluster, 2000, 10);
    cluster.List();
    Query page{.range = KeyRange{}, .limit = 205, .reverse = reverse};
    std::vector<Row> rows = cluster.Scan(page).value().rows;
    const uint64_t pinned = cluster.world.counter("scan.pieces_pinned");
    for (; !rows.empty(); rows = cluster.Scan(page).value().rows) {
      ASSERT_EQ(Describe({rows}), Describe(Ask(model, page)));
      page.range = RangePast(*page.range, rows.back().key, reverse);
    }
    EXPECT_LT(cluster.world.counter("scan.pieces_pinned") - pinned, 3000U);
    EXPECT_LE(cluster.world.counter("scan.surveyed"), 2U);
  }
}

// Pages through tags of 20 rows, of one row, and of small rows that 80 MiB follow.
void PageThroughUnequalTags(Cluster& cluster) {
  Model model = Load(cluster, 10, 20);
  const auto put = [&](const std::string& key, std::string value) {
    model[key] = cluster.DataOf(key)[key] = std::move(value);
  };
  for (uint64_t meter = 10; meter < 100; ++meter) put(KeyOf(meter, 0), "alone");
  for (uint64_t reg = 0; reg < 40; ++reg) put(KeyOf(100, reg), "small");
  for (uint64_t reg = 0; reg < 40; ++reg) put(KeyOf(101, reg), std::string(2 * kMiB, 'x'));
  cluster.List();
  for (const uint64_t meter : {0, 10, 100}) {
    const Query page{.range = KeyRange{KeyOf(meter, 0)}, .limit = 40};
    EXPECT_EQ(Describe(cluster.Scan(page).value()), Describe(Ask(model, page)));
  }
}

TEST(Scan, SurveysWhenTheTagsHoldFewerRowsThanExpectedAndStepsAroundLargerOnes) {
  Cluster cluster(1, 8);
  PageThroughUnequalTags(cluster);
  EXPECT_EQ(cluster.world.counter("scan.widened"), 1U);
  EXPECT_EQ(cluster.world.counter("scan.retried"), 0U);
}

TEST(Scan, SurveysWhenTheTagsHoldFewerRowsOrLargerOnesThanExpected) {
  Cluster cluster(1, 8);
  for (FakeOwner& owner : cluster.owners) owner.takes_steps = false;  // So that a piece can be too large.
  PageThroughUnequalTags(cluster);
  EXPECT_EQ(cluster.world.counter("scan.widened"), 1U);
  EXPECT_EQ(cluster.world.counter("scan.retried"), 1U);
}

TEST(Scan, OnlyTheFirstSearchesEveryShardWhileTheyAreListed) {
  Cluster cluster(1, 1024);
  const Model model = Load(cluster, 4000, 2);
  for (FakeOwner& owner : cluster.owners) owner.listing_time = 40ms;
  const Query query{.range = KeyRange{KeyOf(100, 0), KeyOf(110, 0)}};
  int answered = 0;
  for (int i = 0; i < 30; ++i, cluster.world.RunFor(20ms)) {
    cluster.owners[i % 3].coordinator.Gather(query, [&](Result<Answer> answer) {
      EXPECT_EQ(Describe(answer.value()), Describe(Ask(model, query)));
      ++answered;
    });
  }
  EXPECT_GE(answered, 1);
  cluster.world.RunFor(200ms);
  EXPECT_EQ(answered, 30);
  EXPECT_LT(cluster.world.counter("scan.pieces_pinned"), 3 * 1024U);
}

TEST(Scan, WaitsOnlyOnceForAListingThatTakesLong) {
  Cluster cluster(1, 256);
  Load(cluster, 100, 1);
  for (FakeOwner& owner : cluster.owners) owner.listing_time = 1h;
  const Instant began = cluster.world.Now();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(cluster.Scan(kEverything).value().rows.size(), 100U);
  EXPECT_LT(cluster.world.Now() - began, Settings().request_timeout);
  EXPECT_EQ(cluster.world.counter("scan.retried"), 0U);
}

TEST(Scan, ListsAShardOfManyPages) {
  Cluster cluster(1, 1);
  const Model model = Load(cluster, 1500, 7);
  cluster.List();
  for (uint64_t meter = 0; meter < 1500; meter += 30) {
    const Query query{.range = KeyRange{KeyOf(meter, 0), KeyOf(meter + 30, 0)}};
    ASSERT_EQ(Describe(cluster.Scan(query).value()), Describe(Ask(model, query)));
  }
  EXPECT_EQ(cluster.world.counter("scan.surveyed"), 1U);
}

TEST(Scan, SurveysFewKeysOfEachShard) {
  Cluster cluster(1, 1024);
  Load(cluster, 4000, 50);
  cluster.List();
  for (FakeOwner& owner : cluster.owners) owner.surveyed_keys = 0;
  EXPECT_EQ(cluster.Scan({.range = KeyRange{}, .limit = 100}).value().rows.size(), 100U);
  size_t keys = 0;
  for (const FakeOwner& owner : cluster.owners) keys += owner.surveyed_keys;
  EXPECT_LT(keys, 5 * 1024U);
}

TEST(Scan, WritesBeyondThePageDoNotWait) {
  Cluster cluster(1, 8);
  const Wave wave(cluster);
  cluster.DataOf("a")["a"] = "1";
  EXPECT_EQ(cluster.Scan({.range = KeyRange{}, .limit = 1}).value().rows.size(), 1U);
  EXPECT_EQ(cluster.world.counter("scan.commit_put_off"), 0U);
}

TEST(Scan, HoldsNoWritesWhileAnOwnerReplaysAndNoBackupCanBeRead) {
  Cluster cluster(1, 1);
  const Wave wave(cluster);
  cluster.List();
  const uint64_t put_off = cluster.world.counter("scan.commit_put_off");
  cluster.owners[0].replays_until = cluster.owners[0].runtime.Now() + 1100ms;
  std::optional<Result<Answer>> answer;
  cluster.owners[1].coordinator.Gather(kEverything, [&answer](Result<Answer> result) { answer = std::move(result); });
  cluster.world.RunFor(1s);
  EXPECT_FALSE(answer);
  EXPECT_EQ(cluster.world.counter("scan.commit_put_off"), put_off);
  cluster.world.RunFor(200ms);
  EXPECT_TRUE(Wave::MomentOf(answer.value().value()));
}

TEST(Scan, WidensWhenSurveyedKeysAreDeleted) {
  Cluster cluster(1, 1);
  Model model = Load(cluster, 100, 1);
  cluster.owners[0].before_pin = [&] {
    for (uint64_t meter = 0; meter < 7; ++meter) {
      model.erase(KeyOf(meter, 0));
      cluster.DataOf("").erase(KeyOf(meter, 0));
    }
  };
  const Query query{.range = KeyRange{}, .limit = 10};
  const Answer answer = cluster.Scan(query).value();
  EXPECT_EQ(Describe(answer), Describe(Ask(model, query)));
  EXPECT_EQ(cluster.world.counter("scan.widened"), 1U);
}

TEST(Scan, ADeposedOwnerCannotAnswer) {
  Cluster cluster(1, 1);
  cluster.DataOf("key")["key"] = "old";
  cluster.Move(0, cluster.owners[1]);
  cluster.DataOf("key")["key"] = "new";
  cluster.world.After(100ms, [&cluster] { cluster.Publish(0); });
  EXPECT_THAT(Describe(cluster.Scan(kEverything).value()), testing::ElementsAre("key = 3:new"));
}

TEST(Scan, NamesTheCauseWhenAnOwnerStaysAway) {
  Cluster cluster(1, 8);
  Load(cluster, 10, 1);
  cluster.map.shards[5].active.reset();
  const Result<Answer> answer = cluster.Scan(kEverything);
  ASSERT_FALSE(answer);
  EXPECT_EQ(answer.error().code, Code::kUnavailable);
  EXPECT_THAT(answer.error().message, HasSubstr("shard 5 has no owner"));
}

TEST(Scan, RefusesAReplyThatIsTooLargeButServesItsPages) {
  Cluster cluster(1, 8);
  for (uint64_t meter = 0; meter < 70; ++meter)
    cluster.DataOf(KeyOf(meter, 0))[KeyOf(meter, 0)] = std::string(kMiB, 'x');
  const Result<Answer> answer = cluster.Scan(kEverything);
  ASSERT_FALSE(answer);
  EXPECT_THAT(answer.error().message, HasSubstr("AFTER"));
  EXPECT_EQ(cluster.Scan({.range = KeyRange{}, .limit = 5}).value().rows.size(), 5U);
  EXPECT_EQ(cluster.Scan({.range = KeyRange{}, .keys_only = true}).value().rows.size(), 70U);
}

TEST(Scan, ServesASmallPageThoughHugeValuesFollowIt) {
  Cluster cluster(1, 2);
  Load(cluster, 200, 20);
  const auto put = [&cluster](const std::string& key, size_t bytes) {
    cluster.DataOf(key)[key] = std::string(bytes, 'x');
  };
  for (int i = 0; i < 20; ++i) put(fmt::format("a{}", i), 1);
  for (int i = 0; i < 5; ++i) put(fmt::format("b{{t}}{}", i), 14 * kMiB);
  cluster.List();
  for (int i = 0; i < 30; ++i) {
    const Result<Answer> answer = cluster.Scan({.range = KeyRange{}, .limit = 20});
    ASSERT_TRUE(answer) << answer.error().message;
    ASSERT_EQ(answer->rows.size(), 20U);
  }
}

TEST(Scan, RefusesScansPastItsQueue) {
  Cluster cluster(1, 8);
  std::map<bool, int> outcomes;
  for (int i = 0; i < 1100; ++i) {
    cluster.owners[0].coordinator.Gather(kEverything, [&outcomes](Result<Answer> answer) { ++outcomes[!!answer]; });
  }
  cluster.world.RunFor(10s);
  EXPECT_EQ(outcomes[true], 1024);
  EXPECT_EQ(outcomes[false], 76);
}

TEST(Scan, HoldsAndPinsOutliveNoCoordinator) {
  Cluster cluster(1, 3);
  FakeOwner& owner = cluster.owners[1];
  Peers& peers = cluster.owners[0].peers;
  uint64_t ticket = 0;
  const auto may_commit = [&owner](std::string_view key, ShardId shard) {
    std::string batch;
    AppendMutation(batch, {key, "v"}, kKiB);
    return owner.participant.MayCommit(shard, batch);
  };
  peers.Call(owner.peers.self().node, scan::Cut{7, {1}, {.range = KeyRange{"a", "b"}}, false, 1s, 1h}, 1s,
             [&ticket](Result<scan::Cut::Reply> reply) { ticket = reply.value().ticket; });
  cluster.world.RunFor(20ms);
  EXPECT_TRUE(may_commit("b", 1));
  EXPECT_FALSE(may_commit("a", 1));
  cluster.world.RunFor(80ms);
  EXPECT_TRUE(may_commit("a", 1));
  EXPECT_TRUE(cluster.AnyPins());
  cluster.world.RunFor(1s);
  EXPECT_FALSE(cluster.AnyPins());

  std::optional<Code> code;
  peers.Call(owner.peers.self().node, scan::Check{7, ticket}, 1s,
             [&code](Result<scan::Check::Reply> reply) { code = reply.error().code; });
  cluster.world.RunFor(20ms);
  EXPECT_EQ(code, Code::kStale);
}

class ScanOfManyOwners : public testing::Test {
 protected:
  static constexpr size_t kOwners = 600;

  Cluster cluster{1, 1024, kOwners};
  FakeOwner& coordinator = cluster.owners[0];
};

// The slow link stands for a slow core too, as the simulator charges nothing for CPU.
TEST_F(ScanOfManyOwners, LetsTheCoordinatorsHeartbeatsThrough) {
  const Model model = Load(cluster, 100, 1);
  cluster.owners[1].peers.Watch({coordinator.peers.self().node});
  cluster.world.RunFor(1s);
  cluster.world.LimitUplink(coordinator.host, 100'000);
  const Result<Answer> answer = cluster.Scan(kEverything);
  EXPECT_EQ(cluster.world.counter("peer.suspected"), 0U);
  EXPECT_EQ(Describe(answer.value()), Describe(Ask(model, kEverything)));
}

TEST_F(ScanOfManyOwners, CutsNoOwnerWhileOneIsNotReady) {
  FakeOwner& first = *std::ranges::min_element(cluster.owners, {}, [](auto& owner) { return owner.peers.self().node; });
  first.Seal(first.shards.begin()->first);
  cluster.world.RunFor(scan::kLongestChange);
  coordinator.coordinator.Gather(kEverything, [](const Result<Answer>&) {});
  ASSERT_TRUE(cluster.world.RunUntil([&] { return cluster.world.counter("scan.retried") > 0; }, 1s));
  cluster.world.RunFor(100us);
  EXPECT_LT(cluster.world.counter("peer.dial"), kOwners / 4);
  EXPECT_FALSE(cluster.AnyPins());
}

TEST_F(ScanOfManyOwners, EndsWithinOneHoldOnALongRoundTrip) {
  cluster.world.SlowHost(coordinator.host, {.delay = 8ms});
  const Wave wave(cluster);
  EXPECT_TRUE(Wave::MomentOf(cluster.Scan(kEverything).value()));
  EXPECT_GT(cluster.world.counter("scan.commit_put_off"), 0U);
  EXPECT_EQ(cluster.world.counter("scan.conflict"), 0U);
  EXPECT_EQ(cluster.world.counter("scan.hold_expired"), 0U);
}

struct Tally {
  int answered = 0;
  int failed = 0;
};

// Scans again and again, and checks that each answer was the state at a moment during its scan.
void KeepScanning(FakeOwner& from, const Wave& wave, Tally& tally) {
  from.coordinator.Gather(kEverything, [&, began = wave.writes()](Result<Answer> answer) {
    ++(answer ? tally.answered : tally.failed);
    if (answer) {
      const auto moment = Wave::MomentOf(*answer);
      ASSERT_TRUE(moment) << testing::PrintToString(Describe(*answer));
      EXPECT_GE(*moment, began);
      EXPECT_LE(*moment, wave.writes());
    }
    KeepScanning(from, wave, tally);
  });
}

TEST(Scan, FailingScansCostLessThanThoseThatSucceedAndTheyRecover) {
  Cluster cluster(1, 64, 16);
  const Wave wave(cluster);
  cluster.List();
  Tally tally;
  // Fifty a second. Returns how many snapshots were taken, and how many writes committed.
  const auto offer_scans = [&](Duration length) {
    const uint64_t pinned = cluster.world.counter("scan.pieces_pinned");
    const uint64_t writes = wave.writes();
    for (int i = 0; i < length / 20ms; ++i, cluster.world.RunFor(20ms)) {
      cluster.owners[i % 15].coordinator.Gather(
          {.range = KeyRange{KeyOf(0, 0), KeyOf(10, 0)}},
          [&tally](const Result<Answer>& answer) { ++(answer ? tally.answered : tally.failed); });
    }
    return std::pair(cluster.world.counter("scan.pieces_pinned") - pinned, wave.writes() - writes);
  };
  const auto calm = offer_scans(8s);
  cluster.world.SlowHost(cluster.owners[15].host, {.delay = 120ms});
  const auto troubled = offer_scans(8s);
  EXPECT_GT(tally.failed, 0);
  EXPECT_LT(troubled.first, calm.first / 2);
  EXPECT_GT(troubled.second, calm.second * 3 / 4);
  cluster.world.SlowHost(cluster.owners[15].host, {});
  offer_scans(4s);
  tally = {};
  offer_scans(2s);
  EXPECT_EQ(tally.failed, 0);
  EXPECT_NEAR(tally.answered, 100, 2);
}

class ScanUnderWrites : public testing::TestWithParam<uint64_t> {};

TEST_P(ScanUnderWrites, SucceedsAndLeavesWritesMostOfTheTime) {
  constexpr Duration kTime = 20s;  // Well past the deadline of a scan that starves.
  Cluster cluster(GetParam(), 16);
  sim::Random& random = cluster.world.random();
  cluster.world.SlowHost(cluster.owners[2].host, {.delay = random.OneOf<Duration>({0ms, 1ms, 12ms})});
  const Wave wave(cluster);
  Tally tally;
  for (int i = random.OneOf({1, 6, 24}); i > 0; --i) KeepScanning(random.Pick(cluster.owners), wave, tally);
  cluster.world.RunFor(kTime);
  EXPECT_GT(tally.answered, 3 * (kTime / 1s));
  EXPECT_EQ(tally.failed, 0);
  for (const FakeOwner& owner : cluster.owners) EXPECT_LT(owner.held_for, kTime * 2 / 5);
  EXPECT_GT(wave.writes(), kTime / 300us / 3);
}

TEST_P(ScanUnderWrites, IsAtomicThroughMovesPausesAndBadLinks) {
  Cluster cluster(GetParam(), 16);
  cluster.world.SetChaos(true);
  sim::Random& random = cluster.world.random();
  const Wave wave(cluster);
  Tally tally;
  for (FakeOwner& owner : cluster.owners) KeepScanning(owner, wave, tally);
  for (int step = 0; step < 100 && !HasFailure(); ++step) {
    const auto shard = static_cast<ShardId>(random.Below(16));
    cluster.Move(shard, random.Pick(cluster.owners));
    sim::Host& victim = random.Pick(cluster.owners).host;
    victim.Pause(random.OneIn(4));
    if (random.OneIn(4)) cluster.world.ResetConnections(cluster.owners[0].host, cluster.owners[1].host);
    cluster.world.RunFor(random.Between(0ms, 120ms));
    victim.Pause(false);
    cluster.Publish(shard);
    cluster.world.RunFor(random.Between(0ms, 300ms));
  }
  EXPECT_GT(tally.answered, 0) << testing::PrintToString(cluster.world.counters());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScanUnderWrites, testing::Range<uint64_t>(0, 16));

}  // namespace
}  // namespace tercet::test::scan_test
