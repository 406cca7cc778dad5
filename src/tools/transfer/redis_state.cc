#include "tools/transfer/redis_state.h"

#include <fmt/core.h>

#include <map>
#include <sstream>
#include <utility>

#include "base/text.h"

namespace tercet::transfer {
namespace {

using InfoFields = std::map<std::string, std::string>;

Result<InfoFields> AskInfo(Client& redis) {
  InfoFields fields;
  const auto take = [&fields](wire::Reply info) {
    std::istringstream lines{std::string(info[0].text)};
    for (std::string line; lines >> line;) {
      if (const size_t colon = line.find(':'); colon != std::string::npos)
        fields[line.substr(0, colon)] = Printable(line.substr(colon + 1));
    }
    return Result<>();
  };
  return redis.Call({"INFO"}, take).map([&fields] { return std::move(fields); });
}

bool IsReplica(InfoFields& info) { return info["role"] == "slave" || info["role"] == "replica"; }

}  // namespace

Result<> RedisWatch::Check(Client& redis) {
  return AskInfo(redis).and_then([this](InfoFields info) -> Result<> {
    if (info["loading"] == "1" || info["async_loading"] == "1")
      return Fail(Code::kUnavailable, "the Redis server is loading its data: import it when that has ended");
    const std::string history = IsReplica(info) ? info["master_replid"] : "";
    if (std::exchange(history_, history).value_or(history) != history) {
      return Fail(Code::kUnavailable,
                  "the Redis server's primary has changed or restarted during the import, so its keys may have been "
                  "replaced. See that it has the right ones, and import it again");
    }
    if (may_be_stale_ || !IsReplica(info) || info["master_link_status"] == "up") return {};
    return Fail(Code::kUnavailable,
                fmt::format("the Redis server is a replica whose link to its primary at {}:{} is down, so its keys may "
                            "be old or missing. Import the primary, or give --redis-stale if that is gone for good",
                            info["master_host"], info["master_port"]));
  });
}

Result<> MentionGaps(Client& redis, uint32_t database, const Notice& notice) {
  return AskInfo(redis).map([&](InfoFields info) {
    if (info["cluster_enabled"] == "1")
      notice(
          "warning: the server is one node of a cluster, and has only some of its keys. Import each of its primaries.");
    // It calls the link up for a minute after a cut.
    if (IsReplica(info)) {
      notice(fmt::format("warning: the server is a replica of {}:{}, and may lack that one's last writes.",
                         info["master_host"], info["master_port"]));
    }
    for (const auto& [name, value] : info) {
      const auto other = name.starts_with("db") ? ParseDecimal<uint32_t>(name.substr(2)) : std::nullopt;
      if (other && *other != database)
        notice(fmt::format("Database {0} has keys too. They are loaded only with --redis-db {0}.", *other));
    }
  });
}

}  // namespace tercet::transfer
