#include <memory>

#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"
#include "cli/local/launch.h"
#include "cli/local/layout.h"
#include "tools/probe/probe.h"

namespace tercet::cli {
namespace {

constexpr size_t kRandomNameLength = 12;
// The read-back fetches all keys in one reply.
constexpr uint64_t kMaxMeters = 1024;

struct ProbeFlags {
  probe::Options options;
  ClusterFlags cluster;
  WayIn way;
  std::optional<uint32_t> shards;
  bool no_read_back = false;
};

Result<> RunProbe(const ProbeFlags& flags) {
  const std::string& dir = flags.cluster.dir;
  const auto way = flags.way.Resolved(dir);
  if (!way) return Fail(way.error());
  probe::Options options = flags.options;
  if (options.name.find_first_of("{}:") != std::string::npos) {
    return Fail(Code::kUsage, "--name becomes part of each key, so it can't hold '{', '}' or ':'");
  }
  const auto cluster = flags.cluster.Resolved();
  if (!cluster) return Fail(cluster.error());
  if (options.name.empty()) options.name = RandomToken().substr(0, kRandomNameLength);
  if (!dir.empty()) options.shards = Layout::Load(dir).value_or(Layout{.shards = options.shards}).shards;
  options.shards = flags.shards.value_or(options.shards);
  options.seeds = [&] { return (way->gateway() ? way : flags.way.Resolved(dir)).value_or(*way).connect; };
  options.through_gateway = way->gateway();
  options.tls = cluster->tls;
  options.read_back = !flags.no_read_back;
  return probe::Run(options);
}

}  // namespace

Command ProbeCommand() {
  const auto flags = std::make_shared<ProbeFlags>();
  probe::Options& options = flags->options;
  return {
      .name = "probe",
      .summary = "Record contended requests for 'tercet check', and measure the longest pause of any shard.",
      .flags = WithTlsFlags(
          {
              {"--history", Text(options.history_path, "FILE"), "Where to record. It is replaced.", kRequired},
              {"--connect", EndpointList(flags->way.connect),
               "A gateway, or write nodes and backups. Not needed with --dir."},
              flags->way.ThroughFlag(),
              {"--dir", Text(flags->cluster.dir, "DIR"), "A local cluster's folder."},
              UserFlag(options.user),
              {"--password-file", SecretFile(options.password), "The clients' password."},
              {"--name", Text(options.name, "TEXT"),
               "Names the keys. Give probes on several machines the same new name, and check their files together. "
               "Default: random."},
              {"--meters", Count(options.keys.meters, 1, kMaxMeters), "Meters, each with a dozen keys."},
              {"--rate", Number(options.rate, 0, 1e6), "Recorded requests a second. Each takes about 400 bytes."},
              {"--wide-scan-thinning", Count(options.keys.wide_scan_thinning, 1, 1'000'000),
               "Make scans across shards this many times rarer than one read in 16. Each asks every owner."},
              {"--duration", Time(options.duration, 1s, 24h), "How long to run. SIGTERM or SIGINT ends it sooner."},
              {"--shards", ShardCount([&into = flags->shards](uint32_t count) { into = count; }),
               "The cluster's shards: each gets a canary. Not needed with --dir."},
              {"--canary-every", Time(options.canary_every, 1ms, 1min), "How often each canary writes and reads."},
              {"--no-read-back", Switch(flags->no_read_back), "Don't read every key from every copy at the end."},
              {"--json", Switch(options.json), "Print the totals as JSON, one line each second and one at the end."},
          },
          flags->cluster.tls, "--tls", "toward the cluster"),
      .run = [flags] { return RunProbe(*flags); },
      .last_flag_wins = true,
      .footer = "It writes keys that start with probe:NAME: and probe-canary:, and leaves them there.",
  };
}

}  // namespace tercet::cli
