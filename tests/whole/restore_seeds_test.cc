// A standby under random faults of both sites and of its followers.

#include "whole/harness/nemesis.h"
#include "whole/harness/restore_fixture.h"

namespace tercet::whole::restore_seeds_test {
namespace {

class RestoreSeeds : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Random, RestoreSeeds, testing::Range<uint64_t>(1, 25));
constexpr uint64_t kFirstSeedWithHoles = 1110;
INSTANTIATE_TEST_SUITE_P(Holes, RestoreSeeds, testing::Range(kFirstSeedWithHoles, kFirstSeedWithHoles + 8));

TEST_P(RestoreSeeds, AStandbyEndsWithExactlyTheSourcesContentsWhateverFails) {
  sim::Random random(~GetParam());
  Shape first = Shape::Random(random);
  first.backups = std::max(first.backups, 1U);
  Shape second = Shape::Random(random);
  if (random.OneIn(2)) second.shards = first.shards;
  TwoSites sites(GetParam(), first, second);
  Cluster& target = sites.target;
  const Diary diary(sites.source, random.OneOf<size_t>({100, 3000}));
  sites.source.world().RunFor(5s);
  ASSERT_TRUE(Succeeded(sites.archive.Start(random.OneOf<Duration>({1min, 24h}), random.OneOf<Duration>({3s, 1h}))));
  sites.CopyPlace();
  const uint64_t label_id = sites.archive.Claim().value();

  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(4); });
  Nemesis at_source(sites.source, {"kill", "pause"}, {3s, 3s}, {});
  Nemesis at_target(target, faults, {500ms, 3s}, {});
  target.world().SetChaos(random.OneIn(2));
  std::array<std::optional<Tool>, 2> followers;
  const auto expect_running = [](std::optional<Tool>& follower) {
    if (follower && follower->ended()) ADD_FAILURE() << follower->output() << ErrorOf(follower->Await());
  };
  for (int i = 0; i < 24; ++i) {
    std::optional<Tool>& follower = followers.at(random.Between(0, 1));
    expect_running(follower);
    sites.copy().faults() = {};
    !follower || random.OneIn(2) ? void(follower.emplace(target).Restore(Following()))
                                 : follower->host().Pause(random.OneIn(2));
    sites.copy().faults() = random.OneOf<sim::DiskFaults>({{}, {}, {.delay = 100ms}, {.read_fails_one_in = 20}});
    target.world().RunFor(random.Between(1ms, i < 12 ? 200ms : 3000ms));
    if (GetParam() < kFirstSeedWithHoles || i % 6 != 2) continue;
    if (sites.archive.Stop()) sites.source.world().RunFor(20s);
    for (int tries = 0; !sites.archive.Order(label_id, 24h, 1h); ++tries) {  // Every backup may be down.
      ASSERT_LT(tries, 30);
      sites.source.world().RunFor(1s);
    }
  }
  sites.copy().faults() = {};
  target.world().SetChaos(false);
  at_source.Heal();
  at_target.Heal();
  ASSERT_TRUE(target.world().RunUntil([&] { return !at_target.keeps_a_node_away() && !at_target.removing(); }, 3min));
  ASSERT_TRUE(Succeeded(sites.source.AwaitHealthy()));
  if (followers[0]) followers[0]->host().Pause(false);
  followers[1].emplace(target).Restore(Following());
  ASSERT_TRUE(Succeeded(Tool(sites.source).Demote().Await()));
  target.world().RunFor(30s);
  std::ranges::for_each(followers, expect_running);
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await())) << followers[1]->output();
  EXPECT_TRUE(TwoSites::ContentsOf(target).value() == TwoSites::ContentsOf(sites.source).value());
  EXPECT_TRUE(Succeeded(sites.TargetHolds(sites.archive.Export(std::nullopt))));
  EXPECT_TRUE(Succeeded(target.AwaitHealthy(90s)));
}

}  // namespace
}  // namespace tercet::whole::restore_seeds_test
