#include "cli/local/local_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <filesystem>
#include <thread>
#include <utility>

#include "base/admin_key.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/memory_fit.h"
#include "cli/flags/s3_flags.h"
#include "cli/flags/settings_table.h"
#include "cli/flags/suggest.h"
#include "cli/local/certificates.h"
#include "cli/local/etcd.h"
#include "cli/local/launch.h"
#include "cli/local/readiness.h"
#include "cli/local/reconfigure.h"
#include "control/controller.h"
#include "posix/data_folder.h"
#include "posix/fd.h"
#include "posix/host.h"
#include "posix/whole_file.h"
#include "resp/connection/known_gateways.h"

namespace tercet::cli {
namespace {

namespace fs = std::filesystem;

Result<posix::Fd> Lock(const std::string& dir) {
  posix::Fd folder(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || flock(folder.get(), LOCK_EX) != 0) return posix::SystemFailure("can't open the cluster's folder", dir);
  return folder;
}

// Runs `change` on an existing cluster, under its lock, and returns the layout as `change` left it.
Result<Layout> Change(const std::string& dir, const std::function<Result<>(Layout&)>& change) {
  const auto lock = Lock(dir);
  auto layout = Layout::Load(dir);
  if (!layout) return layout;
  if (!lock) return Fail(lock.error());
  return change(*layout).map([&] { return std::move(*layout); });
}

// A later value of a setting replaces the earlier one.
void Remember(std::vector<std::string>& kept, const std::vector<std::string>& settings) {
  for (const std::string& setting : settings) {
    const std::string name = setting.substr(0, setting.find('=') + 1);
    std::erase_if(kept, [&](const std::string& old) { return old.starts_with(name); });
    kept.push_back(setting);
  }
}

Result<Layout> Plan(const std::string& dir, const LocalShape& shape) {
  Layout layout{.dir = fs::canonical(dir), .shards = shape.shards.value_or(LocalShape::kDefaultShards)};
  layout.port = shape.port.value_or(layout.port);
  layout.tls = shape.tls;
  const uint32_t write = shape.write.value_or(LocalShape::kDefaultNodes);
  const uint32_t merge = shape.merge.value_or(LocalShape::kDefaultNodes);
  const uint32_t backup = shape.backup.value_or(LocalShape::kDefaultNodes);
  const uint32_t control = shape.control.value_or(1);
  if (write + backup < 2) {
    return Fail(Code::kUsage, "each write goes to two machines, so --write and --backup must add up to 2 or more");
  }
  layout.first_nodes = write + merge + backup;
  layout.is_new = true;
  const std::pair<std::string_view, uint32_t> roles[] = {{kGateway, shape.gateway.value_or(1)},
                                                         {"write", write},
                                                         {"merge", merge},
                                                         {"backup", backup},
                                                         {kControl, control},
                                                         {kEtcd, control >= 3 ? 3 : 1}};
  for (const auto& [role, count] : roles) {
    for (uint32_t i = 0; i < count; ++i) {
      if (auto added = layout.Add(role); !added) return Fail(added.error());
    }
  }
  for (const Member& member : layout.members) {
    if (std::error_code unreadable; fs::exists(layout.DataPath(member), unreadable)) {
      return Fail(Code::kInvalid, fmt::format("{} exists, but is not part of a local cluster; give another --dir",
                                              layout.DataPath(member)));
    }
  }
  return layout;
}

Result<> CheckShape(Layout& layout, const LocalShape& shape) {
  if (shape.port.value_or(layout.port) != layout.port || shape.shards.value_or(layout.shards) != layout.shards) {
    return Fail(Code::kInvalid, fmt::format("the cluster in {} has port {} and {} shards for good; leave out --port "
                                            "and --shards, or give another --dir",
                                            layout.dir, layout.port, layout.shards));
  }
  if (shape.tls && !layout.tls) {
    return Fail(Code::kInvalid,
                fmt::format("the cluster in {} was made without --tls; give another --dir", layout.dir));
  }
  const std::pair<std::string_view, std::optional<uint32_t>> roles[] = {{"write", shape.write},
                                                                        {"merge", shape.merge},
                                                                        {"backup", shape.backup},
                                                                        {kControl, shape.control},
                                                                        {kGateway, shape.gateway}};
  for (const auto& [role, asked] : roles) {
    const size_t present = layout.WithRole(role).size();
    if (asked.value_or(present) == present) continue;
    fmt::print(stderr,
               "--{} only shapes a new cluster, and this one has {}. Use 'tercet local add' or 'tercet remove'.\n",
               role, present);
  }
  return {};
}

Result<> EnsureSecret(const Layout& layout) {
  if (std::error_code unreadable; fs::exists(layout.SecretPath(), unreadable)) return {};
  // The secret comes last, so that a command which is cut short leaves no cluster without a key.
  const AdminKeyFiles made = NewAdminKey();
  return ReplaceFile(AdminKeyBeside(layout.SecretPath()), made.key, 0600)
      .and_then([&] { return ReplaceFile(layout.AdminsPath(), made.admins, 0600); })
      .and_then([&] { return ReplaceFile(layout.SecretPath(), RandomToken() + "\n", 0600); });
}

// Running nodes are checked too, since a figure that is remembered must not fail them at their next start.
Result<> CheckMemory(const Layout& layout) {
  if (layout.memory == 0) return {};
  const MemoryFacts facts = FindMemoryFacts(layout.memory);
  for (const Member& member : layout.members) {
    if (!member.is_node()) continue;
    Settings settings;
    for (const auto& assignments : {layout.settings, member.settings}) {
      for (const std::string& assignment : assignments) {
        if (auto applied = ApplySetting(settings, assignment); !applied) return applied;
      }
    }
    const Role role = member.role == "write" ? Role::kWrite : member.role == "merge" ? Role::kMerge : Role::kBackup;
    if (const auto fit = FitToMemory(settings, role, facts); !fit)
      return Fail(fit.error().code, fmt::format("{}: {}", member.name, fit.error().message));
  }
  return {};
}

// Starts and records nothing unless the ports are free, and the nodes fit their memory.
Result<> Start(Layout& layout, const std::vector<Member*>& stopped) {
  if (auto fits = CheckMemory(layout); !fits) return fits;
  // Whatever starts in a copy would join the original, if any of that runs.
  for (const Member& member : layout.members) {
    if (auto free = layout.is_copy ? CheckPorts(member) : Result<>(); !free) return free;
  }
  std::vector<Member*> etcd;
  for (Member* member : stopped) {
    if (auto free = CheckPorts(*member); !free) return free;
    if (auto issued = layout.tls ? EnsureCertificate(layout, *member) : Result<>(); !issued) return issued;
    if (member->role == kEtcd) etcd.push_back(member);
  }
  auto result = (etcd.empty() ? Result<>() : CheckEtcdInstalled(layout)).and_then([&] { return EnsureSecret(layout); });
  if (!result) return result;
  layout.is_copy = false;
  result = StartEtcd(layout, etcd);
  for (const bool nodes : {false, true}) {
    for (Member* member : stopped) {
      if (result && member->role != kEtcd && member->is_node() == nodes) result = LaunchTercet(layout, *member);
    }
  }
  const auto saved = layout.Save();
  return result ? saved : result;
}

Result<> Stop(const std::vector<const Member*>& members) {
  for (const Member* member : members) {
    member->child.Kill();
    for (const Child& earlier : member->replaced) earlier.Kill();
  }
  for (const Member* member : members) {
    if (member->child.Running() || std::ranges::any_of(member->replaced, &Child::Running)) {
      return Fail(Code::kIo,
                  fmt::format("can't stop {} (pid {}); is it another user's?", member->name, member->child.pid));
    }
  }
  return {};
}

void Terminate(const Member& member) {
  for (const Child& earlier : member.replaced) earlier.Terminate();
  member.child.Terminate();
}

// If a node were killed before it has saved a gateway's stop, a copy of the cluster would take that for a crash.
// Gateways that were started by hand may never stop, so the wait is short.
void AwaitStopsSaved(const Layout& layout) {
  const auto lists_gateway = [&layout](const Member& member) {
    return member.is_node() && member.child.Running() &&
           !resp::link::KnownGateways::Read(*posix::OpenSharedFolder(layout.DataPath(member))).running.empty();
  };
  for (int tries = 0; tries < 100 && std::ranges::any_of(layout.members, lists_gateway); ++tries)
    std::this_thread::sleep_for(10ms);
}

Result<> AwaitStarted(const Layout& layout, const Member& member) {
  return AwaitListening(layout, member).and_then([&] {
    AwaitJoined(layout, member);
    return CheckAlive(layout, member);
  });
}

// If the new process fails, the old one goes on, and stays the member.
Result<> ReplaceGateway(Layout& layout, Member& member) {
  Member next = member;
  std::erase_if(next.replaced, [](const Child& earlier) { return !earlier.Running(); });
  next.replaced.push_back(member.child);
  auto serves = LaunchTercet(layout, next).and_then([&] { return AwaitListening(layout, next); });
  if (!serves) {
    return Fail(Code::kIo, fmt::format("{} goes on in its old process. The new process of {}", member.name,
                                       serves.error().message));
  }
  member = std::move(next);
  return layout.Save();
}

Result<> CheckTakesSettings(std::string_view role, const std::vector<std::string>& settings) {
  if (role != kGateway || settings.empty()) return {};
  return Fail(Code::kUsage, "a gateway has no settings, so leave out --set");
}

// Restarts each running node that has another zone in `dealt`. A zone is recorded only with the start that takes it up.
Result<> MoveIntoZones(Layout& layout, const Layout& dealt, Duration patience) {
  for (size_t i = 0; i < layout.members.size(); ++i) {
    Member& member = layout.members[i];
    if (member.zone == dealt.members[i].zone) continue;
    if (auto serving = layout.is_new ? Result<>() : AwaitServing(layout, patience); !serving) return serving;
    member.zone = dealt.members[i].zone;
    fmt::print("Restarting {} in {}.\n", member.name, member.zone.empty() ? "a zone of its own" : member.zone);
    member.child.Terminate();
    if (auto started = Stop({&member}).and_then([&] { return Start(layout, {&member}); }); !started) return started;
  }
  layout.zones = dealt.zones;
  return layout.Save();
}

Result<Layout> StartMissing(const std::string& dir, const LocalShape& shape, const std::vector<std::string>& settings,
                            Duration patience) {
  std::error_code error;
  fs::create_directories(dir, error);
  if (error) return Fail(Code::kIo, fmt::format("can't make the folder {}: {}", dir, error.message()));
  const auto lock = Lock(dir);
  if (!lock) return Fail(lock.error());
  auto layout = Layout::Load(dir);
  if (!layout && layout.error().code == Code::kNotFound) layout = Plan(dir, shape);
  if (!layout) return layout;
  if (auto same = CheckShape(*layout, shape); !same) return Fail(same.error());
  if (auto sound = CheckS3Flags(shape.s3); !sound) return Fail(sound.error());
  if (!shape.s3.endpoint.empty()) layout->backup_flags = S3Arguments(shape.s3);
  const bool new_users =
      !shape.users_file.empty() && std::exchange(layout->users_file, shape.users_file) != shape.users_file;
  if (new_users && std::ranges::any_of(layout->members, [](const Member& member) { return member.child.Running(); })) {
    return Fail(
        Code::kInvalid,
        fmt::format("running processes would not take the users file; run 'tercet local down --dir {}' first", dir));
  }

  Layout dealt = *layout;
  if (shape.zones.value_or(layout->zones) != layout->zones) dealt.Deal(*shape.zones);
  std::vector<Member*> stopped;
  for (Member& member : layout->members) {
    const bool running = member.child.Running();
    if (!running) stopped.push_back(&member);
    if (!running || !member.is_node()) member.zone = dealt.Find(member.name)->zone;
  }
  const auto old_settings = layout->settings;
  Remember(layout->settings, settings);
  const bool new_memory = shape.memory && std::exchange(layout->memory, *shape.memory) != *shape.memory;
  if (stopped.size() < layout->members.size() &&
      (new_memory || !std::ranges::is_permutation(old_settings, layout->settings))) {
    fmt::print(stderr, "Processes that are running keep their own settings until they restart.\n");
  }
  return Start(*layout, stopped)
      .and_then([&] { return Reconfigure(*layout, settings, patience); })
      .and_then([&] { return MoveIntoZones(*layout, dealt, patience); })
      .map([&] { return std::move(*layout); });
}

// The folder notes that it was done, so that no later start creates a cluster, whatever has been lost by then.
Result<> CreateOnce(const Layout& layout, Duration patience) {
  if (!layout.is_new) return {};
  const auto note = [](Layout& saved) {
    // The cluster has it now, and a node that goes back to release 0.3.0 would refuse the flag.
    std::erase_if(saved.settings, [](const std::string& setting) { return setting.starts_with("direct_clients="); });
    return std::exchange(saved.is_new, false) ? saved.Save() : Result<>();
  };
  return OrderCreation(layout, patience).and_then([&] { return Change(layout.dir, note); }).map([](const Layout&) {});
}

}  // namespace

Result<> LocalUp(const std::string& dir, const LocalShape& shape, const std::vector<std::string>& settings,
                 Duration patience) {
  auto layout = StartMissing(dir, shape, settings, patience);
  if (!layout) return Fail(layout.error());
  return CreateOnce(*layout, patience).and_then([&] { return AwaitServing(*layout, patience); }).map([&] {
    const auto writers = layout->WithRole("write");
    fmt::print("The cluster serves, with {} write, {} merge and {} backup nodes.\n", writers.size(),
               layout->WithRole("merge").size(), layout->WithRole("backup").size());
    if (const auto storage = posix::VolatileStorageOf(dir)) {
      fmt::print("Its folder is on {}, so a power cut would lose all data. Its nodes run with --allow-volatile-data.\n",
                 *storage);
    }
    const std::string tls = layout->tls ? " --tls --cacert " + layout->CertPath(kAuthority) : "";
    if (const auto ways = layout->AddressesOf({layout->WithRole(kGateway).empty() ? "write" : kGateway});
        !ways.empty()) {
      fmt::print("  Connect: redis-cli {}-h {} -p {}{}\n", layout->WithRole(kGateway).empty() ? "-c " : "",
                 ways[0].host, ways[0].port, tls);
    }
    fmt::print("  Watch:   tercet status --dir {0} --watch, or {1}/\n  Stop:    tercet local down --dir {0}\n", dir,
               layout->Url(layout->Controllers().front()));
  });
}

Result<> LocalAdd(const std::string& dir, const std::string& role, const std::vector<std::string>& settings) {
  const auto layout = Change(dir, [&](Layout& cluster) {
    return CheckTakesSettings(role, settings).and_then([&] { return cluster.Add(role); }).and_then([&] {
      Remember(cluster.members.back().settings, settings);
      return Start(cluster, {&cluster.members.back()});
    });
  });
  if (!layout) return Fail(layout.error());
  const Member& member = layout->members.back();
  return AwaitStarted(*layout, member).map([&] {
    fmt::print("Started a {}{} at {}:\n{}\n", role, member.is_node() ? " node" : "", ToString(member.address()),
               member.name);
  });
}

Result<> LocalStart(const std::string& dir, const std::string& name, const std::vector<std::string>& settings) {
  bool was_running = false;
  auto layout = Change(dir, [&](Layout& cluster) -> Result<> {
    Member* member = cluster.Find(name);
    if (member == nullptr) {
      std::vector<std::string> names;
      names.reserve(cluster.members.size());
      for (const Member& each : cluster.members) names.push_back(each.name);
      return Fail(Code::kInvalid, fmt::format("{}/nodes.json lists no '{}'{}", dir, name, Suggest(name, names)));
    }
    if (auto fitting = CheckTakesSettings(member->role, settings); !fitting) return fitting;
    was_running = member->child.Running();
    if (was_running && member->role == kGateway) return ReplaceGateway(cluster, *member);
    if (was_running && !settings.empty())
      return Fail(Code::kInvalid, name + " is running; stop it to change a setting");
    if (was_running) return {};
    Remember(member->settings, settings);
    return Start(cluster, {member});
  });
  if (!layout) return Fail(layout.error());
  const Result<> started = was_running ? Result<>() : AwaitStarted(*layout, *layout->Find(name));
  const bool is_gateway = layout->Find(name)->role == kGateway;
  const char* running = is_gateway ? "has a new process, which takes its clients over" : "is already running";
  return started.map([&] { fmt::print("{} {}.\n", name, was_running ? running : "has started"); });
}

// Every process is built to survive SIGKILL, and a hand-over is pointless when all stop. Controllers go first, so
// that they record no failover. Only gateways are told first, since after a crash they refuse writes for a while.
Result<> LocalDown(const std::string& dir) {
  const auto layout = Change(dir, [](Layout& cluster) {
    for (const Member* gateway : cluster.WithRole(kGateway)) Terminate(*gateway);
    AwaitStopsSaved(cluster);
    std::vector<const Member*> members;
    members.reserve(cluster.members.size());
    for (const Member& member : cluster.members) members.push_back(&member);
    std::ranges::stable_partition(members, [](const Member* member) { return !member->is_node(); });
    return Stop(members);
  });
  return layout.map(
      [](const Layout& cluster) { fmt::print("The cluster is stopped. Its data stays in {}.\n", cluster.dir); });
}

Result<> LocalForget(const std::string& dir, const std::string& name) {
  const auto layout = Change(dir, [&](Layout& cluster) -> Result<> {
    const Member* member = cluster.Find(name);
    if (member == nullptr) return {};  // It was started by hand.
    if (member->role == kGateway) Terminate(*member);
    return Stop({member}).and_then([&] {
      fmt::print("Its folder {} is no longer needed.\n", cluster.DataPath(*member));
      cluster.retired.push_back(member->name);
      std::erase_if(cluster.members, [&](const Member& each) { return each.name == cluster.retired.back(); });
      return cluster.Save();
    });
  });
  return layout.map([&](const Layout&) { fmt::print("{} is removed.\n", name); });
}

}  // namespace tercet::cli
