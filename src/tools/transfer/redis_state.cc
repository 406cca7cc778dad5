#include "tools/transfer/redis_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <utility>

#include "base/text.h"

namespace tercet::transfer {
namespace {

using InfoFields = std::map<std::string, std::string>;

constexpr uint64_t kLeastWindowBytes = 64 * kKiB;
constexpr uint64_t kMostWindowBytes = 8 * kMiB;
// For the connection's buffers, and the figures that a server allocates at the first use of each command.
constexpr uint64_t kRoomForConnection = 512 * kKiB;
// A reply takes up to a quarter more than its size, and the server's other clients need room too.
constexpr uint64_t kRoomPerByte = 2;
constexpr std::string_view kStopEvictions =
    "Stop its writers, give it `CONFIG SET maxmemory-policy noeviction` or more memory, and import it again";

Result<InfoFields> AskInfo(Client& redis) {
  InfoFields fields;
  const auto take = [&](wire::Reply info) -> Result<> {
    std::istringstream lines{std::string(info[0].text)};
    for (std::string line; lines >> line;) {
      if (const size_t colon = line.find(':'); colon != std::string::npos)
        fields[line.substr(0, colon)] = Printable(line.substr(colon + 1));
    }
    if (!fields.contains("role")) return Fail(redis.Unexpected("INFO"));
    return {};
  };
  return redis.Call({"INFO"}, take).map([&fields] { return std::move(fields); });
}

bool IsReplica(InfoFields& info) { return info["role"] == "slave" || info["role"] == "replica"; }

// A policy named `volatile-` takes only keys that have an expiry. A replica evicts none by default, and if it is set
// to, its primary still has them.
bool MayEvict(InfoFields& info) {
  if (info["maxmemory"].empty() || (IsReplica(info) && info["master_link_status"] == "up")) return false;
  const std::string& policy = info["maxmemory_policy"];
  if (policy == "noeviction" || info["maxmemory"] == "0") return false;
  return !policy.starts_with("volatile-") || std::ranges::any_of(info, [](const auto& field) {
    return field.second.starts_with("keys=") && field.second.find(",expires=0,") == std::string::npos;
  });
}

// None, if the server does not tell.
uint64_t RoomOf(InfoFields& info) {
  const auto limit = ParseDecimal<uint64_t>(info["maxmemory"]);
  const auto used = ParseDecimal<uint64_t>(info["used_memory"]);
  if (limit == 0) return UINT64_MAX;
  if (!limit || !used) return 0;
  const uint64_t allowed = *limit + ParseDecimal<uint64_t>(info["mem_not_counted_for_evict"]).value_or(0);
  return allowed - std::min(allowed, *used);
}

}  // namespace

uint64_t RedisWatch::window_bytes() const {
  return std::clamp(room_ / (2 * kRoomPerByte), kLeastWindowBytes, kMostWindowBytes);
}

Result<> RedisWatch::CheckRoomFor(uint64_t bytes) const {
  if (!evicts_ || room_ >= kRoomForConnection + kRoomPerByte * bytes) return {};
  return Fail(Code::kUnavailable, fmt::format("the Redis server is not known to have more than {} KiB free under its "
                                              "maxmemory, so reading it could make it evict keys. {}",
                                              room_ / kKiB, kStopEvictions));
}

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
    const std::string& evicted = info["evicted_keys"];
    if (std::exchange(evicted_keys_, evicted).value_or(evicted) != evicted) {
      return Fail(Code::kUnavailable, fmt::format("the Redis server has evicted keys during the import, which may now "
                                                  "be in neither store. {}",
                                                  kStopEvictions));
    }
    evicts_ = MayEvict(info);
    room_ = RoomOf(info);
    if (may_be_stale_ || !IsReplica(info) || info["master_link_status"] == "up") return CheckRoomFor(0);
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
