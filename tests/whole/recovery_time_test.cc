// The goals of docs/benchmarks.md, by the simulator's clock, and the errors that clients may get meanwhile.

#include <ranges>

#include "base/slot.h"
#include "whole/harness/pause_meter.h"
#include "whole/harness/script.h"

namespace tercet::whole::recovery_time_test {
namespace {

constexpr Duration kBystanderGoal = 50ms;
constexpr Duration kExtraForReads = 100ms;

using Case = std::tuple<std::string, std::string>;

class Timed : public testing::TestWithParam<Case> {
 protected:
  explicit Timed(const Shape& shape = {.shards = 8, .writes = 3}) : cluster(1, shape) {}

  void SetUp() override {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    meter_.emplace(cluster);
    workload_.emplace(cluster, 3, 100ms);
    world.RunFor(1500ms + world.random().Between(0s, 1s));
    ASSERT_NE(meter_->AllServedSince(), Duration());
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      owners_.push_back(cluster.OwnerOf(cluster.TagIn(shard)));
    }
    struck_at_ = cluster.history().size();
  }

  void Strike(const std::string& name, const std::string& fault) {
    sim::Host& host = cluster.host(name);
    if (fault == "killed") host.Kill();
    if (fault == "frozen") host.Pause(true);
    if (fault == "powerless") host.CutPower();
    if (fault == "cut_off") {
      world.Isolate(host);
      cluster.etcd().Isolate(name, true);
    }
  }

  void ExpectPauses(const std::vector<std::string>& victims, Duration of_their_shards, Duration of_others) {
    for (const Canaries::Pauses& pauses : meter_->LongestPauses()) {
      const std::string& owner = owners_.at(ShardOf(pauses.slot, cluster.shape().shards));
      const Duration goal = Contains(victims, owner) ? of_their_shards : of_others;
      EXPECT_LE(pauses.writes / 1ms, goal / 1ms) << "writes to a shard of " << owner;
      EXPECT_LE(pauses.reads / 1ms, (goal + kExtraForReads) / 1ms) << "reads of a shard of " << owner;
    }
  }

  // NOTSENT is no reply: the client could not connect.
  void ExpectOnlyErrors(std::set<std::string> allowed) {
    workload_->Drain();
    allowed.insert({"", "MOVED", "NOTSENT"});
    for (const check::Operation& operation : cluster.history() | std::views::drop(struck_at_)) {
      ASSERT_TRUE(allowed.contains(operation.error)) << check::FormatOperation(operation);
    }
  }

  void Recover(const std::vector<std::string>& victims) {
    meter_.reset();
    world.HealAll();
    for (const std::string& name : victims) {
      cluster.etcd().Isolate(name, false);
      cluster.host(name).Pause(false);
      ASSERT_TRUE(cluster.host(name).running() || Succeeded(cluster.Start(name)));
    }
    EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, *workload_));
  }

  Cluster cluster;
  sim::World& world = cluster.world();

 private:
  std::optional<PauseMeter> meter_;
  std::optional<Workload> workload_;
  std::vector<std::string> owners_;
  size_t struck_at_ = 0;
};

std::string NameOfCase(const testing::TestParamInfo<Case>& info) {
  std::string name = std::get<0>(info.param) + "_" + std::get<1>(info.param);
  std::erase(name, '-');
  return name;
}

class OneFault : public Timed {};

// The time covers the moves of votes and of a merger's files.
TEST_P(OneFault, PausesNoShardForLongerThanItsGoal) {
  const auto& [name, fault] = GetParam();
  Strike(name, fault);
  world.RunFor(5s);
  ExpectPauses({name}, fault == "killed" ? 250ms : 1s, kBystanderGoal);
  // Only a client that was talking to the node can be left without a reply.
  const bool has_clients = name.starts_with("write") || name.starts_with("backup");
  ExpectOnlyErrors(has_clients ? std::set<std::string>{"UNCERTAIN"} : std::set<std::string>{});
  Recover({name});
}

INSTANTIATE_TEST_SUITE_P(, OneFault,
                         testing::Combine(testing::Values("write-1", "merge-1", "backup-1", "control-1"),
                                          testing::Values("killed", "frozen", "cut_off")),
                         NameOfCase);

class OneChange : public Timed {};

TEST_P(OneChange, PausesNoShardForLongerThanItsGoal) {
  const auto& [role, change] = GetParam();
  if (change == "added") {
    cluster.Add(role == "write" ? Role::kWrite : role == "merge" ? Role::kMerge : Role::kBackup);
  } else {
    ASSERT_TRUE(Succeeded(cluster.Remove(role + "-1", 10s)));
  }
  world.RunFor(4s);
  ExpectPauses({}, {}, kBystanderGoal);
  ExpectOnlyErrors({});
  Recover({});
}

INSTANTIATE_TEST_SUITE_P(, OneChange,
                         testing::Combine(testing::Values("write", "merge", "backup"),
                                          testing::Values("added", "removed")),
                         NameOfCase);

class LostZone : public Timed {
 protected:
  LostZone() : Timed({.shards = 8, .writes = 3, .merges = 3, .backups = 3, .controllers = 3, .zones = 3}) {}
};

// One of the zones has the leading controller, whose lease must run out first.
TEST_P(LostZone, PausesNoShardForFiveSeconds) {
  const auto& [zone, fault] = GetParam();
  const std::vector<std::string> victims = cluster.InZone(zone);
  for (const std::string& name : victims) Strike(name, fault);
  world.RunFor(7s);
  ExpectPauses(victims, 5s, 5s);
  ExpectOnlyErrors({"UNCERTAIN", "CLUSTERDOWN"});
  Recover(victims);
}

INSTANTIATE_TEST_SUITE_P(, LostZone,
                         testing::Combine(testing::Values("zone-1", "zone-2", "zone-3"),
                                          testing::Values("powerless", "cut_off")),
                         NameOfCase);

}  // namespace
}  // namespace tercet::whole::recovery_time_test
