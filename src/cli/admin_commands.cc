// The commands that ask the leading controller: `create`, `status`, `remove`, `verify`, `salvage` and `upgrade`.

#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/text.h"
#include "cli/admin/public_status.h"
#include "cli/admin/status_view.h"
#include "cli/admin/status_wait.h"
#include "cli/admin/verify.h"
#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "cli/flags/values.h"
#include "cli/local/layout.h"
#include "cli/local/local_cluster.h"

namespace tercet::cli {
namespace {

using control::AdminRequest;

constexpr Duration kWatchEvery = 1s;
// A salvage with no lease to wait for is done by then.
constexpr Duration kShowSalvageAfter = 2s;
constexpr Duration kShowSalvageEvery = 30s;

struct AdminFlags {
  ClusterFlags cluster;
  bool json = false;
  bool watch = false;
  bool wait = false;
  Duration timeout = 10min;
  bool all = false;
  bool cancel = false;
  uint32_t nodes = 0;
  std::string name;
  std::string user;
  std::string password_file;
  control::SalvageOptions salvage;
};

Result<> ShowStatus(AdminSession& session, const AdminFlags& flags) {
  if (flags.wait && flags.watch) return Fail(Code::kUsage, "give --wait or --watch, not both");
  // The settings file of a controller's machine may name the nodes' password file, which need not be there.
  std::string password;
  if (!flags.user.empty()) {
    if (flags.password_file.empty()) return Fail(Code::kUsage, "--user needs a --password-file");
    if (auto read = SecretFile(password).take(flags.password_file); !read) return read;
  }
  const auto as_user = [&] {
    return flags.cluster.Resolved().and_then(
        [&](const auto& cluster) { return FetchPublicStatus(cluster, flags.user, password); });
  };
  const auto ask = [&] { return flags.user.empty() ? session.Status() : as_user(); };
  const auto render = [&](const nlohmann::ordered_json& status) -> Result<std::string> {
    if (flags.json) return status.dump(flags.watch ? -1 : 2) + "\n";
    return RenderStatus(status, flags.all);
  };
  const auto print = [](const std::string& text) { fmt::print("{}", text); };
  if (flags.wait) return AwaitHealthy(ask, flags.timeout).and_then(render).map(print);
  if (!flags.watch) return ask().and_then(render).map(print);
  const std::string_view clear_screen = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
  while (true) {
    const auto text = ask().and_then(render);
    const std::string screen = fmt::format("{}{}", flags.json ? "" : clear_screen, text.value_or(""));
    if (std::fputs(screen.c_str(), stdout) < 0 || std::fflush(stdout) != 0) return {};  // The reader has gone.
    if (!text) fmt::print(stderr, "tercet: {}\n", text.error().message);
    std::this_thread::sleep_for(kWatchEvery);
  }
}

Result<> Remove(AdminSession& session, const AdminFlags& flags) {
  if (flags.cancel) return session.Insist(control::KeepNode{flags.name}).map(PrintLine);
  auto layout = flags.cluster.dir.empty() ? Layout() : Layout::Load(flags.cluster.dir).value_or(Layout());
  const Member* member = layout.Find(flags.name);
  if (member != nullptr && member->role == kGateway) return LocalForget(layout.dir, flags.name);
  const auto removed =
      session.Follow(AdminRequest{.verb = AdminRequest::Verb::kRemove, .name = flags.name, .command = session.NewId()});
  if (!removed) return Fail(removed.error());
  PrintLine(*removed);
  if (!flags.cluster.dir.empty()) return LocalForget(flags.cluster.dir, flags.name);
  fmt::print("{} is removed, and can be switched off.\n", flags.name);
  return {};
}

Result<> Verify(const AdminFlags& flags) {
  auto access = flags.cluster.Resolved();
  if (access) access->admin_key.clear();  // It dials nodes, which must get no proof that a controller would take.
  return access.and_then(AdminSession::Open).and_then([&](AdminSession session) {
    return VerifyHolders(session, flags.name);
  });
}

Result<> Salvage(AdminSession& session, const AdminFlags& flags) {
  if (flags.salvage.switched_off && !flags.salvage.accept_loss)
    return Fail(Code::kUsage, "--switched-off goes with --accept-loss, since no other salvage waits for a lease");
  const auto show = [show_at = std::chrono::steady_clock::now() + kShowSalvageAfter](const std::string& wait) mutable {
    if (std::chrono::steady_clock::now() < show_at) return;
    show_at += kShowSalvageEvery;
    PrintLine(wait);
  };
  return session.Salvage(flags.salvage, show).and_then([&](const AdminClient::Salvaged& salvaged) -> Result<> {
    fmt::print("{}\n", salvaged.report);
    if (salvaged.all_freed || flags.salvage.dry_run) return {};
    return Fail(Code::kUnavailable, "some shards still do not serve");
  });
}

// The leader knows only of the controllers that nodes name.
Result<> CheckControllersAgree(AdminSession& session, const std::vector<Address>& controllers) {
  std::map<Version, std::string> by_version;
  for (const Address& address : controllers) {
    if (const auto build = session.BuildOf(address))
      by_version[build->versions.newest] = fmt::format("{} ({})", ToString(address), build->release);
  }
  if (by_version.size() < 2) return {};
  return Fail(Code::kInvalid,
              fmt::format("the cluster stays at its version, since the controller at {} speaks no later one. "
                          "Start it on the new program, or stop it",
                          by_version.begin()->second));
}

Result<> Upgrade(AdminSession& session, const AdminFlags& flags) {
  const auto check = [&session](const auto& cluster) { return CheckControllersAgree(session, cluster.controllers); };
  if (auto agreed = flags.cluster.Resolved().and_then(check); !agreed) return agreed;
  return session.Insist(AdminRequest{AdminRequest::Verb::kUpgrade}).map([](const std::string& outcome) {
    fmt::print("{}\n", outcome);
  });
}

Result<> Create(AdminSession& session, const AdminFlags& flags) {
  return session.Create(flags.nodes).map([](const std::string& outcome) { fmt::print("{}\n", outcome); });
}

auto InSession(std::shared_ptr<AdminFlags> flags, Result<> (*run)(AdminSession&, const AdminFlags&)) {
  return [flags = std::move(flags), run] {
    return flags->cluster.Open().and_then([&](AdminSession session) { return run(session, *flags); });
  };
}

}  // namespace

Command CreateCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "create",
      .summary = "Create a new, empty cluster of the nodes that are running.",
      .flags = flags->cluster.With({{"--nodes", Count(flags->nodes, 1, 100'000),
                                     "Wait for this many nodes. Default: until none has arrived for 2 s."}}),
      .run = InSession(flags, Create),
      .takes_config = true,
      .footer = "Run it once, when you deploy. It changes nothing if etcd, the controller or a node knows a cluster.",
  };
}

Command StatusCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "status",
      .summary = "Show nodes, shards, debt and copies under way.",
      .flags = flags->cluster.With({
          {"--json", Switch(flags->json), "Print everything, as JSON."},
          {"--watch", Switch(flags->watch), "Repeat every second. With --json, one line each time."},
          {"--wait", Switch(flags->wait), "Wait until the cluster is healthy, so that a node may be stopped."},
          {"--timeout", Time(flags->timeout, 0s, 365 * 24h), "With --wait: exit with 1 after this long, and say why."},
          {"--all", Switch(flags->all), "List every node, not only those that stand out in a large cluster."},
          {"--user", Text(flags->user, "NAME"), "Ask as this user, who needs +status, and not with the secret."},
          {"--password-file", Text(flags->password_file, "FILE"), "That user's password."},
      }),
      .run = InSession(flags, ShowStatus),
      .takes_config = true,
  };
}

Command RemoveCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "remove",
      .summary = "Drain a node, or forget a dead one. Returns once it can be switched off.",
      .flags = flags->cluster.With({
          {"NAME", Text(flags->name, "TEXT"), "The node, as status names it.", kRequired},
          {"--cancel", Switch(flags->cancel), "Call its drain off. It stays, and gets its share back."},
      }),
      .run = InSession(flags, Remove),
      .takes_config = true,
      .footer = "It refuses if a promise would break. With --dir it also stops the process and takes it off the list.",
  };
}

Command VerifyCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "verify",
      .summary = "Read every log and deep file from its disk now, and repair the bad ones.",
      .flags = flags->cluster.With(
          {{"--without", Text(flags->name, "NAME"), "Leave out this node or machine, whose disk is to be replaced."}}),
      .run = [flags] { return Verify(*flags); },
      .takes_config = true,
      .footer = "It exits with 0 once every node has a sound copy of all that it should hold.",
  };
}

Command SalvageCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "salvage",
      .summary = "Let stuck shards go on without the nodes that are gone, if they lose nothing by it.",
      .flags = flags->cluster.With({
          {"--dry-run", Switch(flags->salvage.dry_run), "Say what each shard would lose, and change nothing."},
          {"--accept-loss", Switch(flags->salvage.accept_loss),
           "Also free the shards that may lose acknowledged writes."},
          {"--switched-off", Switch(flags->salvage.switched_off),
           "Every node that is down is switched off, so do not wait up to 17 minutes for its lease to run out."},
      }),
      .run = InSession(flags, Salvage),
      .takes_config = true,
      .footer =
          "First start every node that can still be started. It exits with 1 if shards stay stuck, and lists them.",
  };
}

Command UpgradeCommand() {
  const auto flags = std::make_shared<AdminFlags>();
  return {
      .name = "upgrade",
      .summary = "Raise the cluster's version to the newest that every node and controller speaks.",
      .flags = flags->cluster.With({}),
      .run = InSession(flags, Upgrade),
      .takes_config = true,
      .footer = "Run it once every process runs the new program. There is no way back to the old one after it.",
  };
}

}  // namespace tercet::cli
