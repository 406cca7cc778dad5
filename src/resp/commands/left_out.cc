#include "resp/commands/left_out.h"

#include <array>
#include <ranges>

#include "resp/protocol/text.h"

namespace tercet::resp {
namespace {

struct Family {
  std::string_view why;
  std::string_view names;
};

constexpr auto kFamilies = std::to_array<Family>({
    {"hashes, as every value is a string. Give each field a key under one {tag}, and read them with PREFIX",
     "hdel hexists hexpire hexpireat hexpiretime hget hgetall hgetdel hgetex hincrby hincrbyfloat hkeys hlen hmget "
     "hmset hpersist hpexpire hpexpireat hpexpiretime hpttl hrandfield hscan hset hsetex hsetnx hstrlen httl hvals"},
    {"lists, as every value is a string. Number the keys under one {tag}, and use RANGE and DELRANGE",
     "blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush lpushx lrange lrem lset "
     "ltrim rpop rpoplpush rpush rpushx sort sort_ro"},
    {"sets, as every value is a string. Give each member a key under one {tag}, and use PREFIX with NOVALUES",
     "sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember smove spop srandmember "
     "srem sscan sunion sunionstore"},
    {"sorted sets, as every value is a string. Keys are sorted, so put the score in the key and use RANGE",
     "bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard zinterstore zlexcount "
     "zmpop zmscore zpopmax zpopmin zrandmember zrange zrangebylex zrangebyscore zrangestore zrank zrem "
     "zremrangebylex zremrangebyrank zremrangebyscore zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore "
     "zunion zunionstore"},
    {"streams, as every value is a string. Put the time in keys under one {tag}, and use RANGE and DELRANGE. For "
     "changes to keys, send XREAD to `tercet feed`",
     "xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup xrevrange xsetid xtrim"},
    {"bitmaps, HyperLogLogs and geospatial indexes, as every value is a plain string",
     "bitcount bitfield bitfield_ro bitop bitpos getbit setbit pfadd pfcount pfmerge geoadd geodist geohash geopos "
     "georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore"},
    {"scripts. Use WATCH and MULTI, or SET with IFEQ; DELIFEQ releases a lock",
     "eval eval_ro evalsha evalsha_ro fcall fcall_ro function script"},
    {"publishing and subscribing",
     "psubscribe publish pubsub punsubscribe spublish ssubscribe subscribe sunsubscribe unsubscribe"},
});

}  // namespace

std::optional<std::string_view> WhyLeftOut(std::string_view name) {
  for (const Family& family : kFamilies) {
    for (const auto known : std::views::split(family.names, ' ')) {
      if (Is(name, {known.begin(), known.end()})) return family.why;
    }
  }
  return std::nullopt;
}

}  // namespace tercet::resp
