#include <filesystem>
#include <memory>

#include "cli/commands.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/memory_fit.h"
#include "cli/flags/s3_flags.h"
#include "cli/flags/settings_table.h"
#include "cli/flags/values.h"
#include "cli/local/layout.h"
#include "cli/local/local_cluster.h"

namespace tercet::cli {
namespace {

constexpr uint64_t kMostNodes = 2000;
constexpr uint64_t kMostGateways = 64;

struct LocalFlags {
  std::string dir;
  LocalShape shape;
  std::vector<std::string> settings;
  Duration patience = 120s;
  std::string role;
  std::string name;
};

Flag UsersFile(std::string& into) {
  const auto take = [&into](std::string_view path) {
    auth::Sources unused;
    return UsersFileFlag(unused, "").value.take(path).map([&] { into = std::filesystem::absolute(path); });
  };
  return {"--users-file",
          {.kind = "FILE", .take = take, .verbatim = true},
          "Users and their rights, for each node and controller that starts from now on."};
}

}  // namespace

Command LocalCommand() {
  const auto flags = std::make_shared<LocalFlags>();
  LocalShape& shape = flags->shape;
  const Flag dir{"--dir", Text(flags->dir, "DIR"), "The cluster's folder.", kRequired};
  const Flag set = SetFlag(flags->settings);
  const auto nodes = [](std::optional<uint32_t>& into, uint64_t least) {
    return OptionalCount(into, least, kMostNodes, LocalShape::kDefaultNodes);
  };
  Value shards = ShardCount([&shape](uint32_t count) { shape.shards = count; });
  shards.shown_default = std::to_string(LocalShape::kDefaultShards);
  const Command up{
      .name = "up",
      .summary = "Start a new cluster, or whatever of an existing one is not running. Returns once every shard serves.",
      .flags = WithS3Flags(
          {
              dir,
              {"--port", OptionalCount(shape.port, 1, UINT16_MAX, Layout().port),
               "The first gateway's port, or else the first write node's. The other processes take the next ones."},
              {"--write", nodes(shape.write, 1), "Write nodes."},
              {"--merge", nodes(shape.merge, 1), "Merge nodes."},
              {"--backup", nodes(shape.backup, 0), "Backups."},
              {"--control", OptionalCount(shape.control, 1, 7, 1), "Controllers. 3 or more also get 3 etcd members."},
              {"--gateway", OptionalCount(shape.gateway, 0, kMostGateways, 1),
               "Gateways. With 0, clients need --set direct_clients=true."},
              {"--shards", shards, "A power of two."},
              {"--memory", NodeMemory(shape.memory),
               "The most memory that each node may use, from which it sizes its memtables and caches. 4GiB suits heavy "
               "writes. It is remembered, and holds from each node's next start. Default: the settings below hold."},
              {"--zones", OptionalCount(shape.zones, 0, kMostNodes, 0),
               "Deal each role's processes over this many zones. With 0 each is its own. Running nodes restart into "
               "theirs."},
              {"--tls", Switch(shape.tls), "Use TLS on every connection, with certificates made in DIR/tls."},
              UsersFile(shape.users_file),
              {"--timeout", Time(flags->patience, 1s, 24h), "How long to wait for the shards."},
              set,
          },
          shape.s3),
      .run = [flags] { return LocalUp(flags->dir, flags->shape, flags->settings, flags->patience); },
      .last_flag_wins = true,
      .footer = SettingsHelp(),
  };
  const Command add{
      .name = "add",
      .summary = "Start one more node or gateway, and print its name last.",
      .flags = {{"ROLE",
                 Choice<std::string>(
                     flags->role,
                     {{"write", "write"}, {"merge", "merge"}, {"backup", "backup"}, {"gateway", "gateway"}}),
                 "What it does.", kRequired},
                dir,
                set},
      .run = [flags] { return LocalAdd(flags->dir, flags->role, flags->settings); },
      .last_flag_wins = true,
      .footer = SettingsHelp(),
  };
  const Command start{
      .name = "start",
      .summary =
          "Start a stopped process again, on whatever its data folder now holds. A running gateway is replaced, and "
          "its clients stay connected.",
      .flags = {{"NAME", Text(flags->name, "TEXT"), "The process, as DIR/nodes.json names it.", kRequired}, dir, set},
      .run = [flags] { return LocalStart(flags->dir, flags->name, flags->settings); },
      .last_flag_wins = true,
      .footer = SettingsHelp(),
  };
  const Command down{
      .name = "down",
      .summary = "Stop the cluster's processes, and keep its data.",
      .flags = {dir},
      .run = [flags] { return LocalDown(flags->dir); },
  };
  return {.name = "local",
          .summary = "Run a whole cluster on this machine, each process standing for a machine of its own.",
          .children = {up, add, start, down}};
}

}  // namespace tercet::cli
