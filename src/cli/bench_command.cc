#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/values.h"
#include "cli/local/layout.h"
#include "posix/proc.h"
#include "posix/whole_file.h"
#include "tools/bench/bench.h"
#include "tools/bench/load/dataset.h"

namespace tercet::cli {
namespace {

using bench::BlockForm;
using bench::Mix;
using bench::Surge;

enum class Peer : uint8_t { kNone, kValkey, kKvrocks, kAsync, kFirstRelease };

// About 200 MB of state, and 400 MB of the other mixes.
constexpr uint32_t kStateMeters = 20'000;
constexpr uint32_t kBulkyMeters = 500;
constexpr uint32_t kClients = 24;
// A smaller window would make it a closed loop, and hide an overload from the servers.
constexpr uint32_t kOpenLoopDepth = 1'000'000;
constexpr Duration kLocalStaleness = 2s;
constexpr Duration kUnset = -1s;

struct BenchFlags {
  bench::Options options;
  ClusterFlags cluster;
  WayIn way;
  std::vector<std::string> pids;
  std::vector<std::string> merge;
  Peer peer = Peer::kNone;
  std::optional<uint32_t> seed;
  std::optional<uint32_t> depth;
  Duration duration = 10s;
  Duration warmup{};
  bool no_preload = false;
  bool no_read_back = false;
  bool verify_only = false;
  bool json = false;
};

Value SharesValue(bench::Shares& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    std::vector<std::string> items;
    if (auto split = TextList(items, "").take(text); !split) return split;
    into = {};
    for (const std::string& item : items) {
      const size_t equals = item.find('=');
      const auto* name = std::ranges::find(bench::kOpNames, item.substr(0, equals));
      if (name == bench::kOpNames.end()) {
        return Fail(Code::kInvalid, fmt::format("'{}' is not one of {}", item, fmt::join(bench::kOpNames, ", ")));
      }
      const auto weight = equals == std::string::npos ? Result<double>(1) : ParseNumber(item.substr(equals + 1));
      if (!weight) return Fail(weight.error());
      into[name - bench::kOpNames.begin()] = *weight;
    }
    if (std::reduce(into.begin(), into.end()) == 0) return Fail(Code::kInvalid, "every weight is zero");
    return {};
  };
  return {"OP[=WEIGHT],...", take, bench::DescribeShares(into)};
}

Value PartValue(bench::DataShape& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    const size_t slash = std::min(text.find('/'), text.size());
    const uint64_t part = ParseCount(text.substr(0, slash)).value_or(0);
    const uint64_t parts = ParseCount(text.substr(std::min(slash + 1, text.size()))).value_or(0);
    if (part < 1 || part > parts || parts > bench::kMaxMeters) {
      return Fail(Code::kInvalid, fmt::format("'{}' is not I/N with I from 1 to N, such as 2/8", text));
    }
    into.part = part - 1;
    into.parts = parts;
    return {};
  };
  return {"I/N", take, "1/1"};
}

Value BatchValue(bench::BatchSize& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    const size_t dash = text.find('-');
    const uint64_t least = ParseCount(text.substr(0, dash)).value_or(0);
    const uint64_t most = ParseCount(text.substr(dash + 1)).value_or(0);
    if (least < 1 || least > most || most > bench::kMaxKeysPerMeter) {
      return Fail(Code::kInvalid, fmt::format("'{}' is not a number from 1 to {}, or a range such as 4-8", text,
                                              bench::kMaxKeysPerMeter));
    }
    into = {static_cast<uint32_t>(least), static_cast<uint32_t>(most)};
    return {};
  };
  return {"N[-N]", take, fmt::format("{}-{}", into.least, into.most)};
}

Value LifetimesValue(std::vector<Duration>& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    std::vector<std::string> items;
    if (auto split = TextList(items, "").take(text); !split) return split;
    if (items.empty()) return Fail(Code::kInvalid, "give at least one time");
    into.assign(items.size(), {});
    for (size_t i = 0; i < items.size(); ++i) {
      if (auto parsed = Time(into[i], 1s, 3650 * 24h).take(items[i]); !parsed) return parsed;
    }
    return {};
  };
  return {"TIME,...", take, FormatDuration(into.front())};
}

// Gives the share of an operation that can't be sent to another, `times` over.
void Substitute(bench::Shares& shares, bench::Op from, bench::Op to, double times) {
  shares[static_cast<size_t>(to)] += times * std::exchange(shares[static_cast<size_t>(from)], 0);
}

// The time of a flag whose default depends on others.
Value DerivedTime(Duration& into) {
  Value value = Time(into, 0s, 24h);
  value.shown_default.clear();
  into = kUnset;
  return value;
}

Result<> CompleteOptions(BenchFlags& flags) {
  bench::Options& options = flags.options;
  if (flags.verify_only && (options.state_path.empty() || flags.no_read_back)) {
    return Fail(Code::kUsage, "--verify-only reads back what an earlier run wrote; give that run's --state FILE");
  }
  if (options.data.block_keys >= options.data.keys_per_meter) {
    return Fail(Code::kUsage, "--block-keys must be less than --keys-per-meter");
  }
  const auto cluster = flags.cluster.Resolved();
  if (!cluster) return Fail(cluster.error());
  options.tls = cluster->tls;
  options.preload = !flags.no_preload;
  options.load = !flags.verify_only;
  options.read_back = !flags.no_read_back;
  options.data.seed = options.traffic_seed = flags.seed.value_or(std::random_device()());
  if (options.data.meters == 0) options.data.meters = options.data.mix == Mix::kState ? kStateMeters : kBulkyMeters;
  options.depth = flags.depth.value_or(options.rate > 0 ? kOpenLoopDepth : options.depth);

  options.warmup_seconds = std::chrono::ceil<std::chrono::seconds>(flags.warmup).count();
  options.seconds = std::chrono::ceil<std::chrono::seconds>(flags.duration).count();
  if (options.surge_start == kUnset) options.surge_start = 1s * (options.warmup_seconds + options.seconds / 4);
  if (options.surge_length == kUnset) options.surge_length = 1s * ((options.seconds + 1) / 2);

  const bool other_store = flags.peer != Peer::kNone && flags.peer != Peer::kFirstRelease;
  if (other_store) Substitute(options.shares, bench::Op::kIfNewer, bench::Op::kSet, 1);
  if (other_store || (options.data.parts_by_slot && options.shares == bench::kRolloutShares)) {
    Substitute(options.shares, bench::Op::kRange, bench::Op::kScan, bench::kGroupMeters);
  }
  options.scan_with_mget = options.scan_with_mget || other_store;
  options.del_keeps_version = flags.peer != Peer::kFirstRelease;
  if (flags.peer == Peer::kValkey) options.barrier = bench::Barrier::kWaitAof;
  if (flags.peer == Peer::kKvrocks) options.barrier = bench::Barrier::kWait;
  if (options.backup_staleness == kUnset) {
    options.backup_staleness = options.local_reads || flags.peer == Peer::kAsync ? kLocalStaleness : 0s;
  }
  return {};
}

Result<bench::Probes> FindServers(BenchFlags& flags) {
  std::vector<bench::Probes::Process> named;
  for (const std::string& item : flags.pids) {
    const size_t equals = item.find('=');
    const auto pid = ParseCount(item.substr(equals + 1));
    if (!pid || *pid > INT32_MAX || !ReadDiskBytesWritten(static_cast<int>(*pid))) {
      return Fail(Code::kInvalid, fmt::format("--pids: '{}' is not a process of this user on this machine", item));
    }
    named.push_back({static_cast<int>(*pid), equals == std::string::npos ? "server" : item.substr(0, equals)});
  }
  bench::Probes probes;
  const std::string dir = flags.cluster.dir;
  probes.processes = [named, dir] {
    auto processes = named;
    for (const Member& member : dir.empty() ? std::vector<Member>() : Layout::Load(dir).value_or(Layout()).members) {
      if (member.child.Exists()) processes.push_back({member.child.pid, member.role});
    }
    return processes;
  };
  const auto way = flags.way.Resolved(dir);
  if (!way) return Fail(way.error());
  flags.options.seeds = way->connect;
  flags.options.through_gateway = way->gateway();
  if (way->gateway() && flags.options.expected_backups > 0) {
    return Fail(Code::kUsage,
                "--expect-backups needs --through nodes, since a gateway chooses which node answers a read");
  }
  if (dir.empty() && flags.cluster.controllers.empty()) return probes;
  return flags.cluster.Resolved().and_then(AdminSession::Open).map([&](AdminSession opened) {
    probes.debts = [session = std::make_shared<AdminSession>(std::move(opened))] {
      std::map<std::string, uint64_t> debts;
      const auto status = session->Status().value_or(nlohmann::ordered_json::object());
      for (const auto& [name, value] : status.items()) {
        if (name.ends_with("debt_bytes") && value.is_number_unsigned()) debts[name] = value;
      }
      return debts;
    };
    return probes;
  });
}

Result<bench::Report> MergeReports(const std::vector<std::string>& paths) {
  std::optional<bench::Report> merged;
  for (const std::string& path : paths) {
    const auto text = ReadWholeFile(path, 4 * kGiB);
    if (!text) return Fail(text.error());
    const auto part = bench::ReportFromJson(*text);
    if (!part) return Fail(Code::kInvalid, fmt::format("{}: {}", path, part.error().message));
    if (!merged) {
      merged = *part;
    } else if (auto added = merged->Merge(*part); !added) {
      return Fail(Code::kInvalid, fmt::format("{}: {}", path, added.error().message));
    }
  }
  return *merged;
}

Result<bench::Report> Generate(BenchFlags flags) {
  return CompleteOptions(flags).and_then([&] { return FindServers(flags); }).and_then([&](const bench::Probes& probes) {
    return bench::Run(flags.options, probes, flags.json ? stderr : stdout);
  });
}

Result<> RunBench(const BenchFlags& flags) {
  return (flags.merge.empty() ? Generate(flags) : MergeReports(flags.merge)).and_then([&](const bench::Report& report) {
    fmt::print(flags.json ? stderr : stdout, "{}", bench::Summary(report));
    if (flags.json) fmt::print("{}", bench::ToJson(report));
    return report.Verdict();
  });
}

}  // namespace

Command BenchCommand() {
  const auto flags = std::make_shared<BenchFlags>();
  bench::Options& options = flags->options;
  options.threads = kClients;
  return {
      .name = "bench",
      .summary = "Drive meter traffic through a cluster, check every answer, and report rates and latencies.",
      .flags = flags->cluster.With({
          {"--connect", EndpointList(flags->way.connect), "A gateway, or nodes. Not needed with --dir."},
          flags->way.ThroughFlag(),
          UserFlag(options.user),
          {"--password-file", SecretFile(options.password), "The clients' password."},
          {"--peer",
           Choice(flags->peer, {{"valkey", Peer::kValkey},
                                {"kvrocks", Peer::kKvrocks},
                                {"async", Peer::kAsync},
                                {"tercet-0.1", Peer::kFirstRelease}}),
           "Drive another store: with WAITAOF, WAIT or no barrier after each pipeline, SET for IFNEWER and MGET for "
           "scans. Or release 0.1, whose DEL forgets a version."},
          {"--pids", TextList(flags->pids, "[ROLE=]PID"), "Server processes to measure. Not needed with --dir."},

          {"--mix",
           Choice(options.data.mix, {{"state", Mix::kState}, {"history", Mix::kHistory}, {"large", Mix::kLarge}}),
           "Sizes of values."},
          {"--meters", Count(options.data.meters, 1, bench::kMaxMeters),
           "Meters, of all parts together. Default: 20000 for the state mix, else 500."},
          {"--keys-per-meter", Count(options.data.keys_per_meter, 1, bench::kMaxKeysPerMeter), "Keys of each meter."},
          {"--block-keys", Count(options.data.block_keys, 1, bench::kMaxKeysPerMeter),
           "Those of them that hold blocks, in the history mix. Default: 23 of 50."},
          {"--block-form",
           Choice(options.data.block_form,
                  {{"text", BlockForm::kText}, {"binary", BlockForm::kBinary}, {"json", BlockForm::kJson}}),
           "What blocks hold: text that compresses to half, or load profiles in one of two forms."},
          {"--seed",
           {"N", OptionalCount(flags->seed, 0, UINT32_MAX, 0).take},
           "Fixes values and traffic. Default: random."},
          {"--no-preload", Switch(flags->no_preload), "Don't write every key first."},
          {"--no-read-back", Switch(flags->no_read_back), "Don't read every key from every copy at the end."},
          {"--sample-share", Number(options.sample_share, 0.0001, 1),
           "Share of the meters that are read back, and that are first searched for data that no bench wrote."},
          {"--state", Text(options.state_path, "FILE"),
           "Save what each key holds. If FILE exists, go on from it, with its meters and mix and no preload."},
          {"--expect-backups", Count(options.expected_backups, 0, 64),
           "Fail unless each key is read back from this many backups. Needs --through nodes."},
          {"--verify-only", Switch(flags->verify_only), "Only read back what --state says."},

          {"--ops", SharesValue(options.shares), fmt::format("Shares of {}.", fmt::join(bench::kOpNames, ", "))},
          {"--batch", BatchValue(options.batch), "Keys in each mset, multi or mget."},
          {"--expire-after", Time(options.expire_after, 1min, 3650 * 24h),
           "Give each SET this time to live. It must outlast the run, since a missing key counts as wrong."},
          {"--lifetimes", LifetimesValue(options.lifetimes),
           "An append adds a block under a new key, with one of these times to live. The op 'blocks' reads a meter's."},
          {"--late-share", Number(options.late_share, 0, 1), "Share of ifnewer messages that are up to a minute late."},
          {"--repeat-share", Number(options.repeat_share, 0, 1),
           "Share of ifnewer messages that repeat an earlier one."},
          {"--clock-skew", Time(options.data.clock_skew, 0s, 24h),
           "The most by which an ordinary meter's clock is off."},
          {"--ahead-share", Number(options.data.ahead_share, 0, 1), "Share of meters whose clocks are years ahead."},
          {"--large-share", Number(options.large_share, 0, 1), "Share of the history mix's writes that are blocks."},
          {"--blocks-in-turn", Switch(options.blocks_in_turn), "Overwrite a meter's oldest block, not a random one."},
          {"--busy-share", Number(options.busy_share, 0, 1),
           "Share of requests that go to one tenth of the meters. The rest fall evenly on all."},
          {"--backup-share", Number(options.backup_share, 0, 1), "Share of reads that go to backups."},
          {"--local-reads", Switch(options.local_reads), "Read backups after READONLY LOCAL."},
          {"--backup-staleness", DerivedTime(options.backup_staleness),
           "How old a backup's answer may be. Default: 2s with --local-reads or --peer async, else 0."},
          {"--scan-with-mget", Switch(options.scan_with_mget), "Read a meter with MGET, not PREFIX."},

          {"--rate", Number(options.rate, 0, 1e9),
           "Open loop: writes a second, of all parts, with reads on top; or reads, if --ops has no write. 0: closed "
           "loop."},
          {"--connections", Count(options.connections, 1, 1'000'000), "Connections, shared among the write nodes."},
          {"--depth", OptionalCount(flags->depth, 1, 1'000'000, options.depth),
           "Requests in flight on each connection; 1M in an open loop."},
          {"--sets-apart", Switch(options.sets_apart),
           "Give SET and MSET connections of their own, so that no other write holds up their replies."},
          {"--reads-among-writes", Switch(options.reads_among_writes), "Send reads on the connections of writes."},
          {"--threads", Count(options.threads, 1, 1024), "Clients, each a thread that talks to every node."},
          {"--tick", Time(options.tick, 10us, 50ms), "How often an open loop sends what has come due."},
          {"--timeout", Time(options.timeout, 100ms, 1h), "When to give up on a request."},
          {"--duration", Time(flags->duration, 0s, 24h), "Length of the measured load, in whole seconds."},
          {"--warmup", Time(flags->warmup, 0s, 24h), "Load before that, left out of the totals."},

          {"--surge",
           Choice(options.surge,
                  {{"none", Surge::kNone}, {"scattered", Surge::kScattered}, {"contiguous", Surge::kContiguous}}),
           "Add a surge with small values, on hot meters that lie so."},
          {"--surge-factor", Number(options.surge_factor, 1, 1000), "Requests in the surge, against those outside it."},
          {"--surge-start", DerivedTime(options.surge_start), "From the start of the load. Default: after a quarter."},
          {"--surge-length", DerivedTime(options.surge_length), "Default: half of --duration."},
          {"--surge-move", Time(options.surge_move, 1ms, 24h), "How often other meters become the hot ones."},
          {"--hot-share", Number(options.hot_share, 0, 1), "Share of meters that are hot."},

          {"--part", PartValue(options.data), "Take one share of the meters and the rate, on one of N machines."},
          {"--parts-by-slot", Switch(options.data.parts_by_slot),
           "Give each part the meters of one range of slots, so that it talks to few nodes."},
          {"--start-at", Count(options.start_at, 1, UINT32_MAX), "Unix time at which the load starts on every part."},
          {"--merge", TextList(flags->merge, "FILE"), "Send nothing: add up the --json results of the parts."},
          {"--json", Switch(flags->json), "Print the result and its timeline as JSON, and all else on stderr."},
      }),
      .run = [flags] { return RunBench(*flags); },
      .last_flag_wins = true,
      .footer =
          "It overwrites and deletes keys named {m00000000}:reg:00 and up. It exits with 1 if any answer is wrong.",
  };
}

}  // namespace tercet::cli
