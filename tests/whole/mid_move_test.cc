// A crash at each step of each kind of move. The world stops at the very event that begins the step.

#include <fmt/format.h>

#include "whole/harness/script.h"

namespace tercet::whole::mid_move_test {
namespace {

enum class Change : uint8_t { kJoin, kDrain };
enum class Step : uint8_t { kProposed, kOpened, kActivated, kCopying };
enum class Victim : uint8_t { kGiver, kTaker, kController };
using Case = std::tuple<Role, Change, Step, Victim>;

Shape ShapeFor(Role role, Change change) {
  Shape shape;
  shape.settings.copy_bytes_per_second = 256 * kKiB;
  // With one copy, the other backup has none of the leaver's files.
  if (role == Role::kBackup && change == Change::kDrain) shape.settings.backup_copies = 1;
  // With two, the other write node is already in every log.
  if (role == Role::kWrite && change == Change::kDrain) shape.writes = 3;
  return shape;
}

class MidMove : public Script, public testing::WithParamInterface<Case> {
 protected:
  MidMove() : Script(ShapeFor(std::get<Role>(GetParam()), std::get<Change>(GetParam()))) {}

  bool RunUntilCounted(std::string_view counter) {
    const uint64_t before = world.counter(counter);
    return world.RunUntil([&] { return world.counter(counter) > before; }, 20s);
  }

  bool RunUntil(Step step, Role role, const std::string& taker) {
    if (step == Step::kProposed) return RunUntilCounted("control.proposed");
    if (step == Step::kOpened) return RunUntilCounted("log.epoch_opened");
    if (step == Step::kActivated) return RunUntilCounted("control.activated");
    if (role == Role::kWrite) return RunUntilCounted("log.backfilled");
    const uint64_t before = cluster.node(taker)->Report().deep.copied_bytes;
    const auto partly_copied = [&] {
      const DeepLoad load = cluster.node(taker)->Report().deep;
      return load.copied_bytes > before && load.missing_bytes > 0;
    };
    return world.RunUntil(partly_copied, 20s);
  }
};

TEST_P(MidMove, APowerCutLosesNothingAndTheMoveEnds) {
  const auto [role, change, step, victim] = GetParam();
  // The workload's keys may miss the shard that moves.
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), Noise(16 * kKiB));
  Workload workload(cluster);
  world.RunFor(3s);

  const std::string giver = cluster.Nodes(role).front();
  const std::string taker = change == Change::kJoin ? cluster.Add(role) : cluster.Nodes(role).back();
  if (change == Change::kDrain) cluster.admin().Remove(giver, [](const auto& /*removal*/) {});
  ASSERT_TRUE(RunUntil(step, role, taker));
  ASSERT_GT(cluster.node(giver)->Report().shards_kept, 0);

  const std::string name = victim == Victim::kGiver ? giver : victim == Victim::kTaker ? taker : "control-1";
  cluster.host(name).CutPower();
  world.RunFor(1s);
  Start(name);

  if (change == Change::kDrain) {
    ASSERT_TRUE(Succeeded(cluster.Remove(giver)));
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
  EXPECT_GT(cluster.node(taker)->Report().shards_kept, 0);
}

// With kGiver, the old nodes lose the controller a moment before a new one does.
class MidMoveWithNoController : public MidMove {};

TEST_P(MidMoveWithNoController, EveryShardServesAndOthersRedirect) {
  const auto [role, change, step, victim] = GetParam();
  Workload workload(cluster);
  world.RunFor(3s);
  const std::string taker = change == Change::kJoin ? cluster.Add(role) : "";
  if (change == Change::kDrain) cluster.admin().Remove(cluster.Nodes(role).front(), [](const auto& /*removal*/) {});
  ASSERT_TRUE(RunUntil(step, role, taker));
  if (victim == Victim::kGiver) {
    for (const std::string& name : cluster.Nodes()) {
      if (name != taker) Cut(name, "control-1");
    }
    world.RunFor(200ms);
  }
  cluster.host("control-1").CutPower();
  world.HealAll();
  world.RunFor(8s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    for (const std::string& node : cluster.Nodes(Role::kWrite)) {
      if (cluster.node(node)->map().shards.empty()) continue;
      const std::string key = cluster.TagIn(shard);
      EXPECT_EQ(client.Insist(Set(key, "v"), 1s, node).error, node == cluster.OwnerOf(key) ? "" : "MOVED")
          << shard << " at " << node;
    }
  }
  world.RunFor(5s);
  Start("control-1");
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

std::string NameOf(const testing::TestParamInfo<Case>& info) {
  const auto word = [](auto value, std::vector<const char*> words) { return words.at(static_cast<size_t>(value)); };
  const auto [role, change, step, victim] = info.param;
  return fmt::format("{}{}_{}_{}", word(role, {"Write", "Merge", "Backup"}), word(change, {"Joins", "Drains"}),
                     word(step, {"Proposed", "Opened", "Activated", "Copying"}),
                     word(victim, {"Giver", "Taker", "Controller"}));
}

INSTANTIATE_TEST_SUITE_P(Each, MidMove,
                         testing::Combine(testing::Values(Role::kWrite, Role::kMerge, Role::kBackup),
                                          testing::Values(Change::kJoin, Change::kDrain),
                                          testing::Values(Step::kProposed, Step::kOpened, Step::kActivated,
                                                          Step::kCopying),
                                          testing::Values(Victim::kGiver, Victim::kTaker, Victim::kController)),
                         NameOf);
INSTANTIATE_TEST_SUITE_P(Each, MidMoveWithNoController,
                         testing::Combine(testing::Values(Role::kWrite, Role::kBackup),
                                          testing::Values(Change::kJoin, Change::kDrain),
                                          testing::Values(Step::kOpened, Step::kActivated),
                                          testing::Values(Victim::kGiver, Victim::kController)),
                         NameOf);

}  // namespace
}  // namespace tercet::whole::mid_move_test
