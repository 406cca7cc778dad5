#include "whole/harness/fault_run.h"

#include <fmt/format.h>

#include "whole/harness/nemesis.h"
#include "whole/harness/workload.h"

namespace tercet::whole {
namespace {

constexpr Duration kRecoveryLimit = 90s;

// Runs with few kinds of fault dig deep into each, and runs with many find how they combine.
std::vector<std::string> DrawFaults(sim::Random& random) {
  const uint64_t one_in = random.OneOf<uint64_t>({2, 4, 8});
  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(one_in); });
  if (random.OneIn(2)) faults.emplace_back("chaos");
  return faults;
}

// Chaos drops messages, so it is a fault, and progress is demanded only once it has ended.
Result<> AwaitCreation(Cluster& cluster) {
  if (cluster.AwaitHealthy()) return {};
  cluster.world().SetChaos(false);
  return cluster.AwaitHealthy();
}

struct Trouble {
  std::string failure;
  std::string details;
};

std::optional<Trouble> DemandRecovery(Cluster& cluster, Nemesis& nemesis, Workload& workload) {
  cluster.world().RunFor(500ms);
  workload.Drain();
  if (!cluster.world().RunUntil([&nemesis] { return !nemesis.removing(); }, kRecoveryLimit)) {
    const Result<> healthy = cluster.AwaitHealthy(0s);
    return Trouble{"a removal never ends: " + nemesis.removal_progress(), healthy ? "" : healthy.error().message};
  }
  if (const Result<> healthy = cluster.AwaitHealthy(kRecoveryLimit); !healthy) {
    return Trouble{"not healthy after the faults ended", healthy.error().message};
  }
  if (const Result<> read = ReadBack(cluster, workload.requests().tags()); !read) {
    return Trouble{"healthy, but " + read.error().message};
  }
  return std::nullopt;
}

}  // namespace

RunResult RunWithFaults(uint64_t seed, const RunOptions& options) {
  sim::Random random(~seed);
  const Shape shape = Shape::Random(random);
  // Some runs are slow and long, so that faults outlast the controller's graces and probations.
  const int stretch = random.OneIn(10) ? 8 : 1;
  const Nemesis::Pace pace{stretch * random.OneOf<Duration>({300ms, 700ms, 1500ms}), stretch * 4s};
  const bool strike_at_creation = random.OneIn(10);
  std::vector<std::string> faults = options.faults.value_or(DrawFaults(random));
  RunResult result{.details = fmt::format("seed {}: {}\nfaults: {}\n", seed, shape.ToString(), fmt::join(faults, ","))};

  Cluster cluster(seed, shape);
  cluster.world().Log(result.details);
  const bool chaos = std::erase(faults, "chaos") != 0;
  cluster.world().SetChaos(chaos);
  std::optional<Trouble> trouble;
  if (const Result<> created = strike_at_creation ? Result<>() : AwaitCreation(cluster); !created) {
    trouble = {"not healthy after creation", created.error().message};
  } else {
    cluster.world().SetChaos(chaos);
    Workload workload(cluster);
    Nemesis nemesis(cluster, faults, pace, workload.hosts());
    cluster.world().RunFor(stretch * options.length);
    cluster.world().SetChaos(false);
    nemesis.Heal();
    trouble = DemandRecovery(cluster, nemesis, workload);
    if (!nemesis.unprovoked_halt().empty()) trouble = {nemesis.unprovoked_halt()};
    result.counters = nemesis.struck();
    result.counters["client.acknowledged_writes"] = workload.acknowledged_writes();
  }

  const check::Verdict verdict = cluster.Check();
  if (trouble) result.failure = trouble->failure;
  if (!verdict.ok()) result.failure = "wrong answer: " + verdict.violations.front().summary;
  result.details += (trouble ? trouble->details + "\n" : "") + Describe(verdict);
  result.counters.merge(cluster.world().counters());
  if (verdict.undecided_keys != 0) result.counters["check.undecided_keys"] = verdict.undecided_keys;
  result.trace_hash = cluster.world().trace_hash();
  return result;
}

}  // namespace tercet::whole
