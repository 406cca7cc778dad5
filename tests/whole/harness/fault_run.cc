#include "whole/harness/fault_run.h"

#include <fmt/format.h>

#include <array>

#include "probe/walker.h"
#include "whole/harness/disks.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/workload.h"

namespace tercet::whole {
namespace {

constexpr Duration kRecoveryLimit = 90s;
// A node refuses these and carries on, so no client sees them. The network alters no byte, so their sender is at fault.
constexpr std::array kSignsOfABug = {
    "deep.install_not_merger",    "deep.install_inputs_apart",      "deep.install_too_few_copies",
    "deep.install_file_unlisted", "deep.install_tombstones_needed", "deep.install_malformed",
    "deep.malformed_publishes",   "log.bad_record_received",        "peer.malformed_frame",
    "peer.malformed_message",     "peer.unknown_message",           "resp.protocol_error"};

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

// probe::Walker in the simulator.
class Walks : private Seat, public probe::Walker {
 public:
  explicit Walks(Cluster& cluster) : Seat(cluster), Walker(static_cast<Stage&>(*this), host().Boot(), "") {}
  ~Walks() override { host().Kill(); }
};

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
  if (const Result<> audit = nemesis.damaged() ? Result<>() : AuditStatus(cluster); !audit) {
    return Trouble{"healthy, but " + audit.error().message};
  }
  workload.Resume();
  const Result<> written = workload.AwaitWrites();
  workload.Drain();
  if (!written) return Trouble{"healthy, but " + written.error().message};
  if (const Result<> read = ReadBack(cluster, workload.requests().tags()); !read) {
    return Trouble{"healthy, but " + read.error().message};
  }
  if (cluster.shape().zones < 2 || cluster.shape().settings.least_zones < 2 || nemesis.damaged()) return std::nullopt;
  const std::vector<std::string> holders = cluster.Nodes(cluster.world().random().OneOf({Role::kMerge, Role::kBackup}));
  if (holders.empty()) return std::nullopt;
  const Result<> audit = AuditRemoval(cluster, cluster.world().random().Pick(holders), kRecoveryLimit);
  if (!audit) return Trouble{"healthy, but " + audit.error().message};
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
    Workload workload(cluster);
    Walks walks(cluster);
    // So that the faults have something to lose.
    cluster.world().SetChaos(chaos && strike_at_creation);
    const Result<> written = strike_at_creation ? Result<>() : workload.AwaitWrites();
    cluster.world().SetChaos(chaos);
    Nemesis nemesis(cluster, faults, pace, workload.hosts());
    cluster.world().RunFor(stretch * options.length);
    cluster.world().SetChaos(false);
    nemesis.Heal();
    trouble = DemandRecovery(cluster, nemesis, workload);
    if (!trouble) walks.Finish();
    if (!written) trouble = {"before any fault, " + written.error().message};
    if (!nemesis.unprovoked_halt().empty()) trouble = {nemesis.unprovoked_halt()};
    if (!walks.verdict()) trouble = {"wrong answer: " + walks.verdict().error().message};
    result.counters = nemesis.struck();
    result.counters["client.whole_walks"] = walks.whole_walks();
    result.counters["client.acknowledged_writes"] = workload.acknowledged_writes();
  }

  const check::Verdict verdict = cluster.Check();
  if (trouble) result.failure = trouble->failure;
  for (const char* counter : kSignsOfABug) {
    if (cluster.world().counter(counter) != 0) result.failure = fmt::format("only a bug counts {}", counter);
  }
  if (!verdict.ok()) result.failure = Summarize(verdict);
  if (!verdict.violations.empty()) result.failure = "wrong answer: " + verdict.violations.front().summary;
  result.details += (trouble ? trouble->details + "\n" : "") + Describe(verdict);
  result.counters.merge(cluster.world().counters());
  result.trace_hash = cluster.world().trace_hash();
  return result;
}

}  // namespace tercet::whole
