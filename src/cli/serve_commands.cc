// The commands that run a server process: `node` and `control`.

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "base/secrets.h"
#include "base/spelling.h"
#include "cli/commands.h"
#include "cli/flags/exposure.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/machine_nodes.h"
#include "cli/flags/memory_fit.h"
#include "cli/flags/s3_flags.h"
#include "cli/flags/server_flags.h"
#include "cli/flags/settings_table.h"
#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"
#include "control/controller.h"
#include "control/etcd/etcd.h"
#include "control/state/cluster_memory.h"
#include "node/node.h"
#include "posix/data_folder.h"
#include "posix/heap.h"
#include "posix/host.h"
#include "posix/places/places.h"
#include "posix/posix_runtime.h"
#include "posix/terminate_signal.h"

namespace tercet::cli {
namespace {

struct NodeFlags {
  NodeOptions node;
  PosixRuntime::Options runtime;
  S3Options s3;
  std::string advertise;
  std::optional<uint64_t> memory;
  MachineNodes machine_nodes;
  bool allow_volatile_data = false;
};

struct ControlFlags {
  ControllerOptions controller;
  PosixRuntime::Options runtime;
  std::vector<std::string> etcd;
  std::string advertise;
  std::string expected_nodes;
  bool insecure = false;
};

Result<> CheckCredentials(const NodeOptions& node) {
  return CheckPasswordsDiffer(node.password, node.read_only_password)
      .and_then([&] { return RequireBeyondLoopback(node.listen, node.secret, "--secret-file"); })
      .and_then([&] {
        return node.role == Role::kMerge ? Result<>() : RequireLogin(node.listen, node.password, node.sources);
      });
}

Result<> CheckStorage(const NodeFlags& flags) {
  for (const auto& [kind, path] :
       {std::pair(posix::kDataFolder, flags.runtime.data_folder), {posix::kWalFolder, flags.runtime.wal_folder}}) {
    if (path.empty() || flags.allow_volatile_data) continue;
    if (const auto storage = posix::VolatileStorageOf(path)) {
      return Fail(Code::kInvalid, fmt::format("the {} {} is on {}, so a power cut would lose acknowledged writes; "
                                              "put it on a disk, or give --allow-volatile-data for a trial",
                                              kind.name, path, *storage));
    }
  }
  return {};
}

Result<> FindHost(NodeOptions& node) {
  const auto kernel = posix::KernelId();
  if (!kernel && node.machine.empty()) {
    return Fail(Code::kInvalid, kernel.error().message + "; give --machine NAME, the same for all nodes of one host");
  }
  node.host_name = posix::HostName();
  node.kernel = kernel.value_or(0);
  return {};
}

// Returns whether the node has left only to be started again.
Result<bool> RunNodeOnce(NodeFlags flags, const MemoryFit& fit) {
  const auto created = RuntimeAt(flags.node.listen, flags.runtime);
  if (!created) return Fail(created.error());
  PosixRuntime& runtime = **created;
  if (!fit.note.empty()) runtime.Log(fit.is_warning ? Severity::kWarning : Severity::kInfo, fit.note);
  runtime.ShrinkLimits(fit.per_mille_of_limits);
  std::unique_ptr<Node> node;
  const auto leave = [&] { node->Leave([&runtime] { runtime.Stop(); }); };
  // Asked twice, it does not wait for the hand-over.
  runtime.OnTerminate([&] { posix::TimesAskedToTerminate() > 1 ? runtime.Stop() : leave(); });
  if (posix::TimesAskedToTerminate() > 0) return false;
  flags.node.start_again = leave;
  return Node::Start(runtime, std::move(flags.node)).and_then([&](std::unique_ptr<Node> started) {
    node = std::move(started);
    return runtime.Run().map([] { return posix::TimesAskedToTerminate() == 0; });
  });
}

Result<> RunNode(NodeFlags flags) {
  if (auto safe = CheckCredentials(flags.node); !safe) return safe;
  if (auto durable = CheckStorage(flags); !durable) return durable;
  if (auto sound = CheckS3Flags(flags.s3); !sound) return sound;
  if (auto found = FindHost(flags.node); !found) return found;
  const auto fit = SharersOfMemory(flags.machine_nodes, flags.node.role, flags.memory).and_then([&](uint64_t sharers) {
    return FitToMemory(flags.node.settings, flags.node.role, FindMemoryFacts(flags.memory, sharers));
  });
  if (!fit) return Fail(fit.error());
  if (fit->tight_heap) posix::TightenHeap();
  const auto advertise = AdvertisedAddress(flags.node.listen, flags.advertise, flags.node.controllers);
  if (!advertise) return Fail(advertise.error());
  flags.node.advertise = *advertise;
  GuardPort(flags.node.listen, flags.node.sources);
  flags.node.tls = flags.runtime.tls.has_value();
  flags.runtime.merge_threads = flags.node.settings.merge_threads;
  flags.runtime.reserve_threads = true;
  flags.runtime.open_place = [s3 = flags.s3](const std::string& place) { return posix::OpenPlace(place, s3); };

  // A long recovery or a slow worker must not hold the exit past the promised 5 s. A node may end at any moment.
  posix::LimitLifeAfterSignal(Node::kLongestLeave + 500ms);
  // In the same process, since the program and the files that its flags name may have been replaced or used up.
  while (true) {
    const Result<bool> again = RunNodeOnce(flags, *fit);
    if (!again.value_or(false)) return again.map([](bool) {});
  }
}

// See ControllerOptions::exposure.
std::string ExposureOf(const ControlFlags& flags, const std::vector<control::HttpClient::Server>& etcd) {
  constexpr size_t kLeastSecretBytes = 16;
  std::vector<std::string> gaps;
  if (!IsLoopback(flags.controller.listen.host)) {
    if (!flags.runtime.tls) gaps.emplace_back("it has no TLS (--tls-cert-file)");
    if (Tidy(SecretsIn(flags.controller.secret).front()).size() < kLeastSecretBytes)
      gaps.emplace_back("its secret is short enough to guess");
    if (!flags.controller.sources.admins) gaps.emplace_back("any node's secret would allow orders (--admins-file)");
  }
  if (std::ranges::any_of(etcd, [](const auto& member) { return !member.tls && !IsLoopback(member.address.host); })) {
    gaps.emplace_back("etcd is reached in the clear, so anyone could write to it");
  }
  const auto remote_tls = [](const auto& member) { return member.tls && !IsLoopback(member.address.host); };
  if (std::ranges::any_of(etcd, remote_tls) && flags.runtime.etcd_tls.value_or(TlsOptions()).cert_file.empty())
    gaps.emplace_back("etcd takes a certificate that nodes have too, or none (--etcd-cert-file)");
  if (gaps.empty() || flags.insecure) return "";
  return fmt::format(
      "a new cluster would be open to its network: {}. Follow \"Deploy\" in the runbook, or restart the "
      "controllers with --insecure",
      fmt::join(gaps, "; "));
}

// The units of a cluster that exists may still have --expected-nodes, and its controllers must outlast the upgrade.
Result<> DeclineStandingOrder(Runtime& runtime) {
  constexpr std::string_view kGone =
      "--expected-nodes is gone, as it could create a second, empty cluster: take it out";
  if (!control::LoadClusterMemory(runtime.disk())) {
    return Fail(Code::kUsage, fmt::format("{}. For a new cluster, run `tercet create --nodes N` once", kGone));
  }
  runtime.Log(Severity::kWarning, kGone);
  return {};
}

Result<> RunController(ControlFlags flags) {
  const Address listen = flags.controller.listen;
  if (auto safe = RequireBeyondLoopback(listen, flags.controller.secret, "--secret-file"); !safe) return safe;
  const auto etcd = ParseEtcdUrls(flags.etcd);
  if (!etcd) return Fail(etcd.error());
  GuardPort(listen, flags.controller.sources);
  flags.controller.exposure = ExposureOf(flags, *etcd);
  flags.controller.lacks_admins = !IsLoopback(listen.host) && !flags.controller.sources.admins && !flags.insecure;
  const bool etcd_in_the_clear = !std::ranges::all_of(*etcd, &control::HttpClient::Server::tls);
  if (flags.runtime.etcd_tls && etcd_in_the_clear) {
    return Fail(Code::kUsage, "the --etcd-*-file flags would go unused: start every URL of --etcd with https://");
  }
  if (!flags.advertise.empty()) {
    const auto advertise = AdvertisedAddress(listen, flags.advertise, {});
    if (!advertise) return Fail(advertise.error());
    flags.controller.advertise = *advertise;
  }
  PosixRuntime::Options runtime_options = flags.runtime;
  runtime_options.turn_gap = 500us;
  const auto created = RuntimeAt(listen, std::move(runtime_options));
  if (!created) return Fail(created.error());
  PosixRuntime& runtime = **created;
  if (auto declined = flags.expected_nodes.empty() ? Result<>() : DeclineStandingOrder(runtime); !declined)
    return declined;
  auto registry = ConnectEtcd(runtime, flags.etcd);
  if (!registry) return Fail(registry.error());
  if (flags.runtime.tls && etcd_in_the_clear)
    runtime.Log(Severity::kWarning, "the cluster uses TLS, but etcd is reached in the clear: give --etcd https URLs");
  const auto controller = Controller::Start(runtime, std::move(*registry), std::move(flags.controller));
  if (!controller) return Fail(controller.error());
  runtime.OnTerminate([&] { (*controller)->Leave([&runtime] { runtime.Stop(); }); });
  return runtime.Run();
}

}  // namespace

Command NodeCommand() {
  const auto flags = std::make_shared<NodeFlags>();
  NodeOptions& node = flags->node;
  using enum Role;
  return {
      .name = "node",
      .summary = "Run one write node, merge node or backup. Starting it adds it to the cluster.",
      .flags = WithServerFlags(
          WithS3Flags(
              {
                  {"--role", Choice(node.role, {{"write", kWrite}, {"merge", kMerge}, {"backup", kBackup}}, false),
                   "What the node does.", kRequired},
                  {"--data", Text(flags->runtime.data_folder, "DIR"), "Its data folder, made if missing.", kRequired},
                  {"--wal-dir", Text(flags->runtime.wal_folder, "DIR"),
                   "A folder for its log of writes, best on a device of its own. Default: in the data folder."},
                  {"--listen", Endpoint(node.listen), "Its one port, for clients, peers and HTTP.", kRequired},
                  {"--control", EndpointList(node.controllers), "The controllers.", kRequired},
                  {"--memory", NodeMemory(flags->memory),
                   "The most memory that it may use, from which it sizes its memtables and caches. 4GiB suits heavy "
                   "writes. Default: its control group's limit, if it is alone there. Else the settings below hold."},
                  {"--machine-nodes", MachineNodeList(flags->machine_nodes),
                   "All the nodes that run on this machine, such as write=3,backup=1. They then divide --memory "
                   "evenly."},
                  {"--name", Text(node.name, "NAME"),
                   "Names an empty data folder, which then keeps that name. Default: the role and the address."},
                  {"--machine", Text(node.machine, "NAME"),
                   "Copies go on distinct machines. Default: nodes that share a kernel or a host name are on one."},
                  {"--zone", Text(node.zone, "NAME"),
                   "Its rack or hall, whose machines may fail together. Copies go in distinct zones. Default: its "
                   "machine "
                   "alone."},
                  {"--allow-volatile-data", Switch(flags->allow_volatile_data),
                   "Accept a data folder that a power cut would empty, such as one on tmpfs. For trials."},
                  {"--advertise", Text(flags->advertise, "HOST[:PORT]"), "Where others reach it, if not at --listen."},
                  SecretFileFlag(node.secret, node.sources),
                  AdminsFileFlag(node.sources),
                  UsersFileFlag(node.sources),
                  {"--password-file", SecretFile(node.password),
                   "A password that allows everything. Beyond loopback, write nodes and backups need it or "
                   "--users-file."},
                  ReadOnlyPasswordFlag(node.read_only_password),
                  SetFlag(node.settings),
              },
              flags->s3),
          flags->runtime),
      .run = [flags] { return RunNode(*flags); },
      .takes_config = true,
      .last_flag_wins = true,
      .footer = SettingsHelp(),
  };
}

Command ControlCommand() {
  const auto flags = std::make_shared<ControlFlags>();
  ControllerOptions& controller = flags->controller;
  return {
      .name = "control",
      .summary = "Run one controller, which places shards on nodes.",
      .flags = WithTlsFlags(
          WithServerFlags(
              {
                  {"--etcd", TextList(flags->etcd, "URL"), "The etcd members, such as https://10.0.0.5:2379.",
                   kRequired},
                  {"--listen", Endpoint(controller.listen), "Its one port, for nodes, admin commands and HTTP.",
                   kRequired},
                  {"--advertise", Text(flags->advertise, "HOST[:PORT]"), "Where others reach it, if not at --listen."},
                  {"--data", Text(flags->runtime.data_folder, "DIR"),
                   "Where it remembers its cluster, so that it never creates another if etcd is emptied.", kRequired},
                  {"--shards", ShardCount([&controller](uint32_t count) { controller.shards = count; }),
                   "Shards of a new cluster: a power of two, fixed for good."},
                  {"--expected-nodes", Text(flags->expected_nodes, "N"), ""},
                  {"--insecure", Switch(flags->insecure),
                   "Beyond loopback, allow `upgrade` with no admins, and `create` with no TLS, no admins, a short "
                   "secret "
                   "or an open etcd."},
                  SecretFileFlag(controller.secret, controller.sources),
                  AdminsFileFlag(controller.sources),
                  UsersFileFlag(controller.sources,
                                "Those of its users who have +status may see status. It may change at any time."),
                  SetFlag(controller.settings),
              },
              flags->runtime),
          flags->runtime.etcd_tls, "--etcd", "toward https URLs"),
      .run = [flags] { return RunController(*flags); },
      .takes_config = true,
      .last_flag_wins = true,
      .footer = SettingsHelp(),
  };
}

}  // namespace tercet::cli
