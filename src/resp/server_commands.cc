#include "resp/server_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>
#include <vector>

#include "base/version.h"
#include "resp/glob.h"
#include "runtime/descriptor_shares.h"

namespace tercet::resp {
namespace {

using Named = std::vector<std::pair<std::string_view, std::string>>;

std::string ToLower(std::string_view word) {
  std::string lower;
  std::ranges::transform(word, std::back_inserter(lower), Lower);
  return lower;
}

void Info(Args wanted, const Context& context, Reply& reply) {
  const Named sections = {
      {"Server", fmt::format("redis_version:{}\r\nserver_name:tercet\r\ntercet_version:{}\r\nredis_mode:cluster\r\n"
                             "uptime_in_seconds:{}\r\n",
                             kRedisVersion, ThisBuild().release, (context.runtime.Now() - context.started) / 1s)},
      {"Clients", fmt::format("connected_clients:{}\r\nmaxclients:{}\r\nrequest_bytes:{}\r\nreply_bytes:{}\r\n",
                              context.connections, DescriptorShares(context.runtime).clients, context.request_bytes,
                              context.reply_bytes)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_connections_received:{}\r\ntotal_commands_processed:{}\r\n",
                            context.connections_received, context.commands_received)},
      // Each shard has its own log, so a node has no one offset. Lettuce skips a replica that reports 0.
      {"Replication",
       fmt::format("role:{}\r\nmaster_repl_offset:1\r\n", context.options.role == Role::kWrite ? "master" : "slave")},
      {"Cluster", "cluster_enabled:1\r\n"},
  };
  const auto asked = [&](std::string_view name) {
    return std::ranges::any_of(wanted, [name](std::string_view word) { return Is(word, name); });
  };
  const bool all = wanted.empty() || asked("all") || asked("default") || asked("everything");
  std::string text;
  for (const auto& [title, body] : sections) {
    if (all || asked(ToLower(title))) text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, body);
  }
  reply.Verbatim(text);
}

void Config(Args args, const Context& context, Reply& reply) {
  if (args.size() < 3 || !Is(args[1], "get")) return reply.Error(UnknownSubcommand(args));
  // What a Redis with the same behaviour would report.
  Named settings = {
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"cluster-enabled", "yes"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxclients", std::to_string(DescriptorShares(context.runtime).clients)},
      {"proto-max-bulk-len", std::to_string(kMaxValueBytes)},
      {"save", ""},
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

// A client that has just been sent away would be sent back by this node's map.
bool HidesMap(Args args, const Client& client, const Context& context) {
  constexpr Duration kHiddenFor = 5s;
  return context.cut_off && client.is_library() && Is(args[1], "slots") && context.sent_away_at &&
         context.runtime.Now() - *context.sent_away_at < kHiddenFor;
}

}  // namespace

Reply RunServerCommand(Verb verb, Args args, const Client& client, Context& context) {
  Reply reply(client.protocol);
  if (verb == Verb::kCluster && HidesMap(args, client, context)) {
    reply.Error(context.topology.Refusal({Code::kUnavailable, "this node is cut off, so ask another for the map"}, 0));
  } else if (verb == Verb::kCluster) {
    context.topology.Describe(args, client.is_node_redis(), reply);
  } else if (verb == Verb::kCommand) {
    DescribeCommands(args, reply);
  } else if (verb == Verb::kConfig) {
    Config(args, context, reply);
  } else {
    Info(args.subspan(1), context, reply);
  }
  return reply;
}

}  // namespace tercet::resp
