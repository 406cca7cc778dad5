// Expiry under random steps of clocks and stops of the cluster, judged by the true time.

#include "time/cluster_clock.h"
#include "whole/harness/expiry_script.h"

namespace tercet::whole::time_seeds_test {
namespace {

constexpr Duration kSlack = ClusterClock::kError;
constexpr uint64_t kFaults = 6;
constexpr uint64_t kFirstStop = 4;  // From this one on, they stop the whole cluster.

Shape ShapeOf(uint64_t seed) {
  sim::Random random(seed);
  return {.shards = 4,
          .writes = random.OneOf({2U, 3U}),
          .merges = random.OneOf({1U, 2U}),
          .backups = random.OneOf({1U, 2U})};
}

class TimeSeeds : public testing::WithParamInterface<uint64_t>, public Expiry {
 protected:
  TimeSeeds() : Expiry(ShapeOf(GetParam())) {}

  void RunThroughAFault() {
    Strike(random_.Below(kFaults));
    Probe(3s);
    DisturbOneNode();
    Probe(5s);
    if (random_.OneIn(3)) Strike(random_.Between(kFirstStop, kFaults - 1));
    Probe(random_.OneOf<Duration>({0s, 3s}));
    PutRight();
  }

  // Each stays within what a cluster can tell: one that starts whole has clocks that are right, or off by over a day.
  void Strike(uint64_t kind) {
    std::vector<std::string> nodes = cluster.Nodes();
    for (std::string& node : nodes) std::swap(node, nodes[random_.Below(nodes.size())]);
    const std::span all(nodes);
    const auto fewest = all.first((all.size() - 1) / 2);
    const auto error = random_.OneOf<Duration>({4s, 90s, 2h, kYear}) * random_.OneOf({-1, 1});
    story_ += fmt::format("fault {} by {} s; ", kind, error / 1s);
    switch (kind) {
      case 0:
        return Step(fewest, error);
      case 1:
        return Step(all, error);
      case 2:
        return Step(all.subspan(fewest.size()), error);
      case 3:
        return Reboot(all.subspan(1), 1s, all.subspan(1), error);
      case kFirstStop:
        return Reboot(all, random_.OneOf<Duration>({1s, 20s, 1h, 2 * kDay}), fewest, error);
      default:
        return Reboot(all, 10s, all, random_.OneOf({-kYear, kYear}));
    }
  }

  void DisturbOneNode() {
    const std::vector<std::string> nodes = cluster.Nodes();
    const std::string& node = random_.Pick(nodes);
    const uint64_t kind = random_.Below(4);
    story_ += fmt::format("disturbance {} of {}; ", kind, node);
    if (kind == 0) Start(node);
    cluster.host(node).Pause(kind == 1);
    world.Isolate(cluster.host(node), kind == 2);
    Probe(2s);
    cluster.host(node).Pause(false);
    world.HealAll();
  }

  // The operator confirms only clocks that are right.
  void PutRight() {
    Step(cluster.Nodes(), 0s);
    Probe(random_.OneOf<Duration>({0s, kUntilClocksAreRead}));
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy())) << story_;
    ConfirmTime(cluster);
    world.RunFor(kUntilClocksAreRead);
    for (Key& key : keys_) EXPECT_TRUE(Check(key)) << key.name << " is refused after " << story_;
    EXPECT_TRUE(Write()) << story_;
  }

  void Probe(Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end && !HasFailure(); world.RunFor(200ms)) {
      if (random_.OneIn(3)) Write();
      for (int reads = 0; reads < 3 && !keys_.empty(); ++reads) Check(keys_[random_.Below(keys_.size())]);
    }
  }

 private:
  struct Key {
    std::string name;
    Duration soonest_end;
    Duration latest_end;
    bool seen_expired = false;
  };

  Duration TrueTime() const { return world.TrueTime() + skipped_; }

  void Step(std::span<const std::string> nodes, Duration error) {
    for (const std::string& node : nodes) cluster.host(node).SetWallClockError(skipped_ + error);
  }

  void Reboot(std::span<const std::string> nodes, Duration length, std::span<const std::string> wrong, Duration error) {
    for (const std::string& node : nodes) cluster.host(node).CutPower();
    world.RunFor(1s);
    skipped_ += length - 1s;
    Step(cluster.Nodes(), 0s);
    Step(wrong, error);
    for (const std::string& node : nodes) {
      Start(node);
      world.RunFor(random_.OneOf<Duration>({0s, 0s, 1500ms}));
    }
  }

  // After a stop, no node may yet know the owner.
  std::string Tell(const std::string& line) {
    for (const std::string& node : cluster.Nodes(Role::kWrite)) {
      if (cluster.host(node).paused()) continue;
      const Reply reply = Client(cluster).Call(node, Words(line));
      if (reply.type == Reply::Type::kNil) return "nil";
      if (reply.ToString().find("MOVED") == std::string::npos) return reply.ToString();
    }
    return "";
  }

  // These two return false if the request got an error.
  bool Write() {
    const std::string name = fmt::format("k{}", cluster.NextNumber());
    const auto life = random_.OneOf<Duration>({2s, 10s, 1min, 3h, 30 * kDay});
    const Duration sent = TrueTime();
    if (Tell(fmt::format("SET {} v EX {}", name, life / 1s)) != "OK") return false;
    keys_.push_back({name, sent + life - kSlack, TrueTime() + life + life / 1000 + kSlack});
    return true;
  }

  bool Check(Key& key) {
    const Duration sent = TrueTime();
    const std::string reply = Tell("GET " + key.name);
    if (reply == "v") {
      EXPECT_FALSE(key.seen_expired) << key.name << " is back after " << story_;
      EXPECT_LE((sent - key.latest_end) / 1ms, 0) << key.name << " is overdue after " << story_;
    } else if (reply == "nil") {
      key.seen_expired = true;
      EXPECT_LE((key.soonest_end - TrueTime()) / 1ms, 0) << key.name << " is gone early after " << story_;
    }
    return reply == "v" || reply == "nil";
  }

  sim::Random random_{~GetParam()};
  Duration skipped_{};  // Long stops are not simulated, but added to every clock.
  std::vector<Key> keys_;
  std::string story_;
};

TEST_P(TimeSeeds, EveryKeyLivesAsLongAsWasAskedOrIsRefused) {
  Probe(6s);
  for (int faults = 0; faults < 4 && !HasFailure(); ++faults) RunThroughAFault();
}

INSTANTIATE_TEST_SUITE_P(Random, TimeSeeds, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace tercet::whole::time_seeds_test
