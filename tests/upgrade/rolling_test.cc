// Rolling upgrades to a build with added fields, and back, under load.

#include "upgrade/next_release.h"
#include "whole/harness/busy_machine.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/pause_meter.h"
#include "whole/harness/script.h"

namespace tercet::whole::rolling_test {
namespace {

using testing::HasSubstr;

const Program kThis;
const Program kNext{next::StartNode, next::StartController};

class Rolling : public testing::TestWithParam<uint64_t> {
 protected:
  // In any order, so that old and new meet in every role.
  std::vector<std::string> Shuffled() {
    std::vector<std::string> names = cluster_.Nodes();
    names.insert(names.end(), cluster_.controllers().begin(), cluster_.controllers().end());
    for (size_t i = names.size(); i > 1; --i) std::swap(names[i - 1], names[world_.random().Next() % i]);
    return names;
  }

  // As the runbook has it.
  void Restart(const std::string& name, const Program& program) {
    if (!Contains(cluster_.controllers(), name)) {
      cluster_.Stop(name);
      ASSERT_TRUE(world_.RunUntil([&] { return !cluster_.host(name).running(); }, 10s));
    }
    cluster_.programs[name] = program;
    ASSERT_TRUE(Succeeded(cluster_.Start(name)));
    ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
    std::erase_if(never_stored_, [this](std::string_view text) { return Stored(text); });
  }
  void Roll(const Program& program) {
    for (const std::string& name : Shuffled()) ASSERT_NO_FATAL_FAILURE(Restart(name, program));
  }

  bool Stored(std::string_view text) {
    const auto has = [text](const std::string& bytes) { return bytes.find(text) != std::string::npos; };
    for (const std::string& name : cluster_.Nodes()) {
      if (std::ranges::any_of(cluster_.host(name).drive().Save().files | std::views::values, has)) return true;
    }
    return std::ranges::any_of(cluster_.etcd().Snapshot().keys, [&](const auto& key) { return has(key.second.bytes); });
  }

  int version() { return cluster_.Status().value().at("version").get<int>(); }

  std::vector<std::string_view> never_stored_{"added to Opening", "added to SavedManifest", "added to NodeRecord"};
  const Version current_ = ThisBuild().versions.newest;
  Cluster cluster_{GetParam(), GetParam() % 2 == 0
                                   ? Shape{.shards = 8, .writes = 3, .merges = 3, .backups = 3, .controllers = 3}
                                   : Shape{.shards = 8}};
  sim::World& world_ = cluster_.world();
};

TEST_P(Rolling, ForthAndBackAndForthGivesOnlyRedirectsOnABusyMachine) {
  ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
  Workload workload(cluster_);
  const BusyMachine busy(cluster_);
  ASSERT_NO_FATAL_FAILURE(Roll(kNext));
  // An old controller may have led until now, and only a restart makes the new one write a node's record.
  ASSERT_NO_FATAL_FAILURE(Restart("write-1", kNext));
  EXPECT_THAT(never_stored_, testing::IsEmpty());
  EXPECT_EQ(version(), current_);
  ASSERT_NO_FATAL_FAILURE(Roll(kThis));
  ASSERT_NO_FATAL_FAILURE(Roll(kNext));
  ASSERT_TRUE(Succeeded(cluster_.Upgrade()));
  world_.RunFor(2s);
  EXPECT_EQ(version(), current_ + 1);

  // NOTSENT is no reply: the client could not connect to the node that was down.
  for (const check::Operation& operation : cluster_.history()) {
    ASSERT_THAT(operation.error, testing::AnyOf("", "MOVED", "NOTSENT")) << check::FormatOperation(operation);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster_, workload));

  cluster_.programs["merge-1"] = kThis;
  EXPECT_THAT(cluster_.Start("merge-1").error().message, HasSubstr("no way back"));
}

// Each node in turn dies or is cut off, with ever more of the others upgraded, and returns as the new release.
TEST_P(Rolling, AFaultInTheMiddlePausesNoShardForOverASecond) {
  ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
  const PauseMeter meter(cluster_);
  Workload workload(cluster_, 3, 100ms);
  for (const std::string& name : Shuffled()) {
    sim::Host& host = cluster_.host(name);
    if (!Contains(cluster_.controllers(), name)) {
      world_.random().OneIn(2) ? host.Kill() : world_.Isolate(host);
      world_.RunFor(1500ms);
      world_.HealAll();
    }
    cluster_.programs[name] = kNext;
    ASSERT_TRUE(Succeeded(cluster_.Start(name)));
    ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
    for (const Canaries::Pauses& pauses : meter.LongestPauses()) {
      ASSERT_LE(std::max(pauses.writes, pauses.reads) / 1ms, 1000) << "after " << name;
    }
  }
  for (const check::Operation& operation : cluster_.history()) {
    ASSERT_THAT(operation.error, testing::AnyOf("", "MOVED", "NOTSENT", "UNCERTAIN"))
        << check::FormatOperation(operation);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster_, workload));
}

TEST_P(Rolling, EveryAnswerIsRightUnderFaults) {
  ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
  Workload workload(cluster_);
  ASSERT_TRUE(Succeeded(workload.AwaitWrites()));
  Nemesis nemesis(cluster_,
                  {"kill", "power", "mid-io", "pause", "isolate", "cut-link", "reset", "slow-disk", "wipe", "etcd-down",
                   "etcd-lossy", "etcd-old"},
                  {700ms, 3s}, workload.hosts());
  for (const Program* program : {&kNext, &kThis, &kNext}) {
    for (const std::string& name : Shuffled()) {
      // One that is down gets the program when its supervisor starts it.
      cluster_.programs[name] = *program;
      if (cluster_.host(name).running()) std::ignore = cluster_.Start(name);
      world_.RunFor(1s);
    }
  }
  std::ignore = cluster_.Upgrade();
  nemesis.Heal();
  EXPECT_EQ(nemesis.unprovoked_halt(), "");
  ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
  ASSERT_TRUE(Succeeded(cluster_.Upgrade()));
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster_, workload));
  EXPECT_EQ(version(), current_ + 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, Rolling, testing::Range<uint64_t>(1, 9), testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet::whole::rolling_test
