#include "whole/harness/fault_run.h"

#include <fmt/format.h>

#include <array>
#include <list>

#include "tools/probe/expiring_keys.h"
#include "tools/probe/walker.h"
#include "whole/harness/canvass.h"
#include "whole/harness/disks.h"
#include "whole/harness/gateway_host.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/workload.h"

namespace tercet::whole {
namespace {

constexpr Duration kRecoveryLimit = 90s;
constexpr Duration kServiceLimit = 10s;
// Chaos drops messages on links that stay up, and after a few such losses a fetch of the log waits 16 s for its reply.
constexpr Duration kServiceLimitAfterChaos = kServiceLimit + 16s;
constexpr int kLulls = 3;
// A node refuses these and carries on, so no client sees them. The network alters no byte, so their sender is at fault.
constexpr std::array kSignsOfABug = {
    "deep.install_not_merger",    "deep.install_inputs_apart",      "deep.install_too_few_copies",
    "deep.install_file_unlisted", "deep.install_tombstones_needed", "deep.install_malformed",
    "deep.malformed_publishes",   "log.bad_record_received",        "peer.malformed_frame",
    "peer.malformed_message",     "peer.unknown_message",           "resp.protocol_error",
    "resp.link.protocol_error",   "gateway.protocol_error",         "log.lost_commits"};

// Runs with few kinds of fault dig deep into each, and runs with many find how they combine.
std::vector<std::string> DrawFaults(sim::Random& random) {
  const uint64_t one_in = random.OneOf<uint64_t>({2, 4, 8});
  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(one_in); });
  // Few other faults leave an owner serving that has been replaced, which is all that a read's confirmation is for.
  if (random.OneIn(6)) faults.insert(faults.end(), 1 + faults.size() / 2, "depose");
  if (random.OneIn(2)) faults.emplace_back("chaos");
  if (random.OneIn(4)) faults.emplace_back("lulls");
  if (!Contains(faults, std::string("lulls")) && random.OneIn(4)) faults.emplace_back("reboot");
  return faults;
}

// Every shard must take a write and a read soon, without waiting for the cluster to become healthy.
Result<> AwaitService(Cluster& cluster, Duration limit) {
  Client client(cluster);
  const Instant began = cluster.world().Now();
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    const std::string key = fmt::format("{}served:{}", cluster.TagIn(shard), cluster.NextNumber());
    for (const Request& request : {Set(key, "v"), Get(key)}) {
      const std::string error = client.Insist(request, began + limit - cluster.world().Now()).error;
      if (error.empty() && cluster.world().Now() <= began + limit) continue;
      return Fail(Code::kTimeout, fmt::format("shard {} does not serve in time ({})", shard, error));
    }
  }
  return {};
}

// Chaos may drop a quarter of all messages, and nodes behind such links are rightly called sick. So that one site is
// given up if health does not come. Even with it, every shard must serve.
Result<> AwaitCreation(Cluster& cluster) {
  if (cluster.AwaitHealthy()) return {};
  if (Result<> served = AwaitService(cluster, 5min); !served) return served;
  cluster.world().ForceChaos("peer.drop", false);
  return cluster.AwaitHealthy();
}

// probe::Walker in the simulator.
class Walks : private Seat, public probe::Walker {
 public:
  Walks(Cluster& cluster, GatewayHost* gateway)
      : Seat(cluster, gateway), Walker(static_cast<Stage&>(*this), Boot(), "") {}
  ~Walks() override { Leave(); }
};

// probe::ExpiringKeys in the simulator.
class Expiries : private Seat, public probe::ExpiringKeys {
 public:
  Expiries(Cluster& cluster, GatewayHost* gateway, const KeySpace& space)
      : Seat(cluster, gateway), ExpiringKeys(static_cast<Stage&>(*this), Boot(), space) {}
  ~Expiries() override { Leave(); }
};

struct Trouble {
  std::string failure;
  std::string details;
};

std::optional<Trouble> DemandRecovery(Cluster& cluster, Nemesis& nemesis, Workload& workload) {
  cluster.world().RunFor(500ms);
  workload.Drain();
  if (nemesis.keeps_a_node_away() && !nemesis.damaged()) {
    if (const Result<> audit = AuditWaits(cluster); !audit)
      return Trouble{"while a node is away, " + audit.error().message};
  }
  cluster.world().RunUntil([&nemesis] { return !nemesis.keeps_a_node_away(); }, kRecoveryLimit);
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
  const Result<> audit = AuditRemoval(cluster, cluster.world().random().Pick(holders), kRecoveryLimit,
                                      nemesis.struck().contains("fault.salvaged_without_loss"));
  if (!audit) return Trouble{"healthy, but " + audit.error().message};
  return std::nullopt;
}

}  // namespace

RunResult RunWithFaults(uint64_t seed, const RunOptions& options) {
  sim::Random random(~seed);
  Shape shape = Shape::Random(random);
  if (options.wide) {
    shape.writes = random.OneOf<uint32_t>({5, 6, 6, 7});
    shape.shards = random.OneOf<uint32_t>({8, 16});
  }
  // Some runs are slow and long, so that faults outlast the controller's graces and probations.
  const int stretch = random.OneIn(10) ? 8 : 1;
  const Nemesis::Pace pace{stretch * random.OneOf<Duration>({300ms, 700ms, 1500ms}), stretch * 4s};
  const bool strike_at_creation = random.OneIn(10);
  std::vector<std::string> faults = options.faults.value_or(DrawFaults(random));
  const bool through_gateways = options.through_gateways.value_or(seed % 3 == 0);
  RunResult result{.details = fmt::format("seed {}: {}{}\nfaults: {}\n", seed, shape.ToString(),
                                          through_gateways ? "; through gateways" : "", fmt::join(faults, ","))};

  Cluster cluster(seed, shape);
  cluster.world().Log(result.details);
  const bool chaos = std::erase(faults, "chaos") != 0;
  const int lulls = std::erase(faults, "lulls") != 0 ? kLulls : 0;
  const bool reboot = std::erase(faults, "reboot") != 0 && !strike_at_creation;
  cluster.world().SetChaos(chaos);
  for (const std::string& site : options.forced) cluster.world().ForceChaos(site, true);
  std::optional<Trouble> trouble;
  Duration least_deadline = probe::Connection::kPatience;  // Then a simulated client hangs up.
  if (const Result<> created = strike_at_creation ? Result<>() : AwaitCreation(cluster); !created) {
    trouble = {"not healthy after creation", created.error().message};
  } else {
    std::list<GatewayHost> hosts;
    std::vector<GatewayHost*> gateways;
    for (uint64_t left = through_gateways ? random.Between(1, 2) : 0; left > 0; --left) {
      const auto deadline = random.OneOf<Duration>({500ms, 2s, 10s});
      least_deadline = std::min(least_deadline, deadline);
      gateways.push_back(
          &hosts.emplace_back(cluster, gateway::Options{.deadline = deadline, .threads = random.Between(1, 2)}));
    }
    Workload workload(cluster, 5, 40ms, gateways);
    Walks walks(cluster, gateways.empty() ? nullptr : gateways.front());
    const Expiries expiries(cluster, gateways.empty() ? nullptr : gateways.back(), workload.requests().space());
    // So that the faults have something to lose.
    cluster.world().SetChaos(chaos && strike_at_creation);
    const Result<> written = strike_at_creation ? Result<>() : workload.AwaitWrites();
    cluster.world().SetChaos(chaos);
    std::optional<Canvass> canvass(cluster);
    Nemesis nemesis(cluster, faults, pace, workload.hosts());
    if (reboot) nemesis.BeginReboot();
    const Duration spell = stretch * options.length / (lulls + 1);
    cluster.world().RunFor(spell);
    const Duration service_limit = chaos ? kServiceLimitAfterChaos : kServiceLimit;
    Result<> served;
    for (int lull = 0; lull < lulls && served; ++lull) {
      if (!nemesis.took_a_disk()) {
        cluster.world().SetChaos(false);
        nemesis.Lull();
        served = AwaitService(cluster, service_limit);
        nemesis.Resume();
        cluster.world().SetChaos(chaos);
      }
      if (through_gateways) random.Pick(gateways)->Restart();
      cluster.world().RunFor(spell);
    }
    cluster.world().SetChaos(false);
    nemesis.Heal();
    const Result<> waited = nemesis.reboots() && !nemesis.damaged() ? AuditWaits(cluster) : Result<>();
    nemesis.EndReboot();
    if (served && !nemesis.took_a_disk()) served = AwaitService(cluster, service_limit);
    // No gateway can find a cluster whose every address has changed at once, so the operator tells it.
    for (GatewayHost* gateway : gateways) {
      if (nemesis.struck().contains("fault.relocate") && gateway->IsStranded()) gateway->Restart();
    }
    canvass.reset();
    trouble = DemandRecovery(cluster, nemesis, workload);
    if (!trouble) walks.Finish();
    if (!waited) trouble = {"while a backup is away, " + waited.error().message};
    if (!served) trouble = {"with no fault in force, " + served.error().message};
    if (!written) trouble = {"before any fault, " + written.error().message};
    if (!nemesis.unprovoked_halt().empty()) trouble = {nemesis.unprovoked_halt()};
    if (!walks.verdict()) trouble = {"wrong answer: " + walks.verdict().error().message};
    result.counters = nemesis.struck();
    result.counters["client.whole_walks"] = walks.whole_walks();
    result.counters["client.acknowledged_writes"] = workload.acknowledged_writes();
  }

  const check::Verdict verdict = cluster.Check(least_deadline);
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
