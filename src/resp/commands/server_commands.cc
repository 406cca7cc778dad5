#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/glob.h"
#include "base/version.h"
#include "resp/commands/key_estimate.h"
#include "resp/commands/keyless.h"
#include "runtime/descriptor_shares.h"

namespace tercet::resp {
namespace {

using Named = std::vector<std::pair<std::string_view, std::string>>;

std::string ToLower(std::string_view word) {
  std::string lower;
  std::ranges::transform(word, std::back_inserter(lower), Lower);
  return lower;
}

std::string CommandLines(const CommandStats& stats) {
  struct Sum {
    uint64_t calls = 0;
    uint64_t timed = 0;
    uint64_t microseconds = 0;
  };
  std::map<std::string_view, Sum> sums;
  for (const CommandFigures& figures : stats.Read()) {
    Sum& sum = sums[figures.command];
    sum.calls += figures.calls;
    sum.timed += std::reduce(figures.timed.begin(), figures.timed.end());
    sum.microseconds += figures.microseconds;
  }
  std::string lines;
  for (const auto& [name, sum] : sums) {
    lines += fmt::format("cmdstat_{}:calls={},usec={},usec_per_call={:.2f}\r\n", name, sum.calls, sum.microseconds,
                         static_cast<double>(sum.microseconds) / static_cast<double>(std::max<uint64_t>(sum.timed, 1)));
  }
  return lines;
}

void Info(const Request& request, Reply& reply) {
  const Args args = request.args;
  const Host& host = request.host;
  const Figures figures = host.figures();
  InfoSections sections = {
      {"Server",
       fmt::format("redis_version:{}\r\nserver_name:tercet\r\ntercet_version:{}\r\nredis_mode:{}\r\n"
                   "uptime_in_seconds:{}\r\n",
                   kRedisVersion, ThisBuild().release, host.mode(), (host.runtime().Now() - figures.started) / 1s)},
      {"Clients", fmt::format("connected_clients:{}\r\nmaxclients:{}\r\n{}", figures.connections,
                              DescriptorShares(host.runtime()).clients, figures.held)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_connections_received:{}\r\ntotal_commands_processed:{}\r\n",
                            figures.connections_received, figures.commands_received)},
      // Each shard has its own log, so a node has no one offset. Lettuce skips a replica that reports 0.
      {"Replication", fmt::format("role:{}\r\nmaster_repl_offset:1\r\n", host.is_primary() ? "master" : "slave")},
      {"Cluster", fmt::format("cluster_enabled:{:d}\r\n", host.is_cluster())},
  };
  std::ranges::move(host.own_sections(), std::back_inserter(sections));
  if (WantsEverySection(args) || NamesSection(args, "commandstats")) {
    sections.emplace_back("Commandstats", CommandLines(host.activity().stats));
  }
  const bool all = args.size() == 1 || WantsEverySection(args) || NamesSection(args, "default");
  std::string text;
  for (const auto& [title, body] : sections) {
    if (all || NamesSection(args, ToLower(title)))
      text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, body);
  }
  reply.Verbatim(text);
}

constexpr size_t kMostPatterns = 256;
constexpr std::string_view kSlowerThan = "slowlog-log-slower-than";
constexpr std::string_view kMostSlow = "slowlog-max-len";

void SetConfig(Args pairs, SlowLog& log, Reply& reply) {
  std::optional<int64_t> slower_than;
  std::optional<int64_t> capacity;
  for (size_t i = 0; i < pairs.size(); i += 2) {
    const std::optional<int64_t> value = ParseInteger(pairs[i + 1]);
    const auto refuse = [&](std::string_view why) {
      reply.Error(
          fmt::format("ERR CONFIG SET failed (possibly related to argument '{}') - {}", Excerpt(pairs[i]), why));
    };
    if (Is(pairs[i], kSlowerThan)) {
      if (!value || *value < -1) return refuse("expected microseconds, or -1 to log nothing");
      slower_than = value;
    } else if (Is(pairs[i], kMostSlow)) {
      if (!value || *value < 0 || *value > SlowLog::kLongest)
        return refuse(fmt::format("expected 0 to {}", SlowLog::kLongest));
      capacity = value;
    } else {
      return refuse(fmt::format("it changes only {} and {}; see `tercet config set`", kSlowerThan, kMostSlow));
    }
  }
  if (slower_than) log.slower_than_us = *slower_than;
  if (capacity) log.set_capacity(*capacity);
  reply.Ok();
}

void Config(const Request& request, Reply& reply) {
  const Args args = request.args;
  SlowLog& log = request.host.activity().slow_log;
  if (args.size() > 2 && args.size() % 2 == 0 && Is(args[1], "set")) return SetConfig(args.subspan(2), log, reply);
  if (args.size() < 3 || !Is(args[1], "get")) return reply.Error(UnknownSubcommand(args));
  if (args.size() > 2 + kMostPatterns) return reply.Error("ERR CONFIG GET takes at most 256 patterns");
  // What a Redis with the same behaviour would report.
  Named settings = {
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"cluster-enabled", request.host.is_cluster() ? "yes" : "no"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxclients", std::to_string(DescriptorShares(request.host.runtime()).clients)},
      {"maxmemory", "0"},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(kMaxValueBytes)},
      {"save", ""},
      {kSlowerThan, std::to_string(log.slower_than_us)},
      {kMostSlow, std::to_string(log.capacity())},
      {"timeout", "0"},
  };
  std::erase_if(settings, [&](const auto& setting) {
    return std::ranges::none_of(args.subspan(2), [&](std::string_view pattern) {
      return GlobMatches(ToLower(Excerpt(pattern)), setting.first);
    });
  });
  reply.Map(settings.size());
  for (const auto& [name, value] : settings) {
    reply.Bulk(name);
    reply.Bulk(value);
  }
}

void Cluster(const Request& request, Reply& reply) { request.host.DescribeCluster(request.args, reply); }

void Describe(const Request& request, Reply& reply) { DescribeCommands(request.args, reply); }

void Time(const Request& request, Reply& reply) {
  const Duration now = request.host.runtime().WallClock();
  reply.Array(2);
  reply.Bulk(std::to_string(now / 1s));
  reply.Bulk(std::to_string(now % 1s / 1us));
}

// The offset is that of INFO. A backup follows several owners, so it names none, and CLUSTER SHARDS tells the rest.
void TellRole(const Request& request, Reply& reply) {
  if (request.host.is_primary()) {
    reply.Array(3);
    reply.Bulk("master");
    reply.Integer(1);
    return reply.Array(0);
  }
  reply.Array(5);
  reply.Bulk("slave");
  reply.Bulk("");
  reply.Integer(0);
  reply.Bulk("connected");
  reply.Integer(1);
}

// clang-format off
constexpr auto kServerRows = std::to_array<Command>({
    {.name = "cluster", .arity = -2, .group = Group::kServer, .answer = Cluster,
     .summary = "SLOTS, SHARDS, NODES, INFO, MYID or KEYSLOT."},
    {.name = "command", .arity = -1, .group = Group::kServer, .answer = Describe,
     .summary = "Describes commands: COUNT, LIST, INFO, DOCS or GETKEYS."},
    {.name = "config", .arity = -2, .group = Group::kServer, .answer = Config,
     .summary = "GET, for the Redis settings that tools ask about, or SET, for those of the slow log."},
    {.name = "info", .arity = -1, .group = Group::kServer, .verb = Verb::kInfo, .answer = Info,
     .summary = "Describes the process that is asked."},
    {.name = "time", .arity = 1, .group = Group::kServer, .answer = Time, .in_multi = true,
     .summary = "Returns the clock of the process that is asked, in seconds and microseconds."},
    {.name = "role", .arity = 1, .group = Group::kServer, .answer = TellRole,
     .summary = "Says whether the process that is asked takes writes."},
});
// clang-format on

}  // namespace

std::span<const Command> ServerCommands() { return kServerRows; }

}  // namespace tercet::resp
