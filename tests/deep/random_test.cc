// Seeded faults and placements. Every committed file must be on two disks at all times, every answer must be right,
// and once the faults end the shard must settle with nothing left over.

#include <algorithm>
#include <array>
#include <cstdlib>

#include "deep/rig.h"

namespace tercet::deep::random_test {
namespace {

constexpr int kSteps = 120;
constexpr std::array kHolders = {"m1", "m2", "b1", "b2", "b3"};
constexpr std::array kOwners = {"w1", "w2"};

class Storm {
 public:
  explicit Storm(uint64_t seed) : rig_(seed) {
    rig_.settings.copy_bytes_per_second = random_.OneOf({256 * kKiB, kGiB});
    rig_.settings.merge_bytes_per_second = random_.OneOf({0 * kKiB, 512 * kKiB});
    rig_.settings.hand_off_after = random_.OneOf({1s, 30s});
    rig_.settings.scrub_every = 10s;
    rig_.world.SetChaos(true);
    rig_.world.ForceChaos("deep.refuse_read", false);  // Every read must be answered.
    rig_.Start("w2");
    for (const char* name : kHolders) rig_.Start(name);
    PlaceAtRandom();
  }

  void Run() {
    for (int step = 0; step < kSteps; ++step) {
      if (!rig_.offering()) Write();
      if (random_.OneIn(3)) Disturb();
      if (random_.OneIn(6)) Heal();
      rig_.world.RunFor(random_.Between(0ms, random_.OneOf<Duration>({5ms, 50ms, 2s})));
      ASSERT_GE(rig_.FewestCopies(), 2U) << "step " << step;
      if (rig_.offering() || !random_.OneIn(4)) continue;
      if (const auto contents = rig_.ReadAll()) {
        ASSERT_TRUE(*contents == rig_.contents()) << "step " << step;
      }
    }
    Heal();
    PlaceAtRandom();
    ASSERT_TRUE(rig_.Settle(5min));
    const auto contents = rig_.ReadAll();
    ASSERT_TRUE(contents) << contents.error().message;
    EXPECT_TRUE(*contents == rig_.contents());
  }

  uint64_t trace_hash() const { return rig_.world.trace_hash(); }

 private:
  void Write() {
    const auto first = static_cast<int>(random_.Below(300));
    const auto count = static_cast<int>(random_.Between(1, 80));
    rig_.Offer(random_.OneIn(4) ? Rig::Deletions(first, count) : rig_.Values(first, count, random_.OneOf({50, 2000})));
  }

  void PlaceAtRandom() {
    std::vector<std::string> mergers{"m1", "m2"};
    std::vector<std::string> backups{"b1", "b2", "b3"};
    if (random_.OneIn(3)) std::ranges::reverse(mergers);
    std::ranges::rotate(backups, backups.begin() + static_cast<ptrdiff_t>(random_.Below(3)));
    backups.resize(random_.Below(3));
    mergers.resize(backups.empty() ? 2 : 1);
    if (rig_.map.shards[kShard].active && random_.OneIn(2)) rig_.Seal();
    rig_.Place(mergers, backups, random_.Pick(kOwners));
  }

  void Disturb() {
    const std::string name = random_.Pick(kHolders);
    sim::Host& other = rig_.host(random_.OneIn(2) ? random_.Pick(kOwners) : random_.Pick(kHolders));
    switch (random_.Below(7)) {
      case 0:
        rig_.host(name).CutPower();
        [[fallthrough]];
      case 1:
        rig_.Start(name);
        [[fallthrough]];
      case 2:
        return PlaceAtRandom();
      case 3:
        return rig_.host(name).Pause(true);
      case 4:
        return rig_.world.PartitionOneWay(rig_.host(name), other);
      case 5:
        return rig_.world.ResetConnections(rig_.host(name), other);
      default:
        return rig_.HoldCommits(true);
    }
  }

  void Heal() {
    rig_.world.HealAll();
    rig_.HoldCommits(false);
    for (const char* name : kHolders) rig_.host(name).Pause(false);
  }

  Rig rig_;
  sim::Random& random_ = rig_.world.random();
};

// TERCET_SEEDS asks for more.
TEST(Storm, LosesNothingAndLeavesNothing) {
  const char* wanted = std::getenv("TERCET_SEEDS");
  const uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 30;
  for (uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Storm(seed).Run();
  }
}

TEST(Storm, ASeedReplaysExactly) {
  Storm first(7);
  first.Run();
  Storm second(7);
  second.Run();
  EXPECT_EQ(first.trace_hash(), second.trace_hash());
}

}  // namespace
}  // namespace tercet::deep::random_test
