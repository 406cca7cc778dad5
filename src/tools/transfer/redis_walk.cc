#include "tools/transfer/redis_walk.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/text.h"

namespace tercet::transfer {
namespace {

constexpr int64_t kNoTimeForAbsentKey = -2;  // From PTTL.
constexpr uint64_t kMostKeysOfPage = 1000;
// What a key's commands and replies take in the server, beside its name and its value.
constexpr uint64_t kBytesBesideKey = 256;
constexpr int kMostReadingsOfKey = 10;

// From a reply to TIME.
std::optional<UnixMs> TimeIn(wire::Reply reply) {
  const auto seconds = reply.size() == 3 ? ParseDecimal<uint64_t>(reply[1].text) : std::nullopt;
  const auto micros = seconds ? ParseDecimal<uint64_t>(reply[2].text) : std::nullopt;
  return seconds && micros ? std::optional(*seconds * 1000 + *micros / 1000) : std::nullopt;
}

// Each page is read in two passes: first the types and sizes, and then the values.
class RedisWalk {
 public:
  RedisWalk(Client& redis, RedisWatch& watch, Slots slots, const RowSink& sink, const Notice& notice)
      : redis_(redis), watch_(watch), slots_(slots), sink_(sink), notice_(notice) {}

  Result<> Run() {
    Result<> read = CompareClocks();
    for (bool first = true; read && (first || cursor_ != "0"); first = false)
      read = ReadPage().and_then([this] { return watch_.Check(redis_); });
    for (const auto& [type, count] : left_out_)
      notice_(fmt::format("Keys of the type {} that are left out, since Tercet has only strings: {}.", type, count));
    if (read && too_large_ > 0) return Fail(Code::kInvalid, fmt::format("strings that were too large: {}", too_large_));
    return read;
  }

 private:
  using Type = wire::Token::Type;

  struct Key {
    std::string name;
    bool done = false;
    uint64_t size = 0;
    std::optional<std::string> value;
    int64_t ms_left = 0;
  };

  Result<> CompareClocks() {
    const UnixMs asked = TimeOfDayNow();
    return redis_.Call({"TIME"}, [&](wire::Reply reply) -> Result<> {
      const std::optional<UnixMs> time = TimeIn(reply);
      if (!time) return Fail(redis_.Unexpected("TIME"));
      clock_lag_ = static_cast<int64_t>(std::min(std::max(*time, asked), TimeOfDayNow()) - *time);
      return {};
    });
  }

  Result<> ReadPage() {
    std::vector<Key> keys;
    const auto on_page = [&](wire::Reply page) -> Result<> {
      if (page.size() < 3 || page[2].type != Type::kArray) return Fail(redis_.Unexpected("SCAN"));
      cursor_ = page[1].text;
      for (const wire::Token& token : page.subspan(3)) {
        if (slots_.Has(token.text)) keys.push_back({std::string(token.text)});
      }
      return {};
    };
    const uint64_t count = std::min(watch_.window_bytes() / kMaxKeyBytes, kMostKeysOfPage);
    Result<> read = redis_.Call({"SCAN", cursor_, "COUNT", std::to_string(count)}, on_page);
    for (int readings = 0; read && !keys.empty(); ++readings) {
      if (readings == kMostReadingsOfKey) {
        return Fail(Code::kUnavailable, fmt::format("'{:.100}' keeps changing; stop the Redis server's writers",
                                                    Printable(keys.front().name)));
      }
      read = AskAll(keys, &RedisWalk::AskSize).and_then([&] { return AskAll(keys, &RedisWalk::AskValue); });
      std::erase_if(keys, [](const Key& key) { return key.done; });
    }
    return read;
  }

  // A key that is larger than the window is asked for alone.
  Result<> AskAll(std::vector<Key>& keys, void (RedisWalk::*ask)(Key&)) {
    uint64_t unread = 0;
    for (Key& key : keys) {
      if (key.done) continue;
      const uint64_t bytes = key.size + 2 * key.name.size() + kBytesBesideKey;
      Result<> room = watch_.CheckRoomFor(key.size);
      if (!room || unread + bytes > watch_.window_bytes()) {
        if (Result<> read = redis_.Await().and_then([&room] { return room; }); !read) return read;
        unread = 0;
      }
      unread += bytes;
      (this->*ask)(key);
    }
    return redis_.Await();
  }

  // `take` gets only a reply of that type, or a nil in place of a string. The command's key may have ceased to be one.
  void Ask(std::initializer_list<std::string_view> words, Type type, Client::OnReply take) {
    redis_.Send(Encoded(words), [this, command = *words.begin(), type, take = std::move(take)](wire::Reply reply) {
      const Type given = reply[0].type;
      if (given == type || (type == Type::kBulk && given == Type::kNil)) return take(reply);
      if (given != Type::kError) return Result<>(Fail(redis_.Unexpected(command)));
      return reply[0].text.starts_with("WRONGTYPE") ? Result<>() : Fail(redis_.Answered(reply[0].text));
    });
  }

  void AskSize(Key& key) {
    key = {std::move(key.name)};
    Ask({"TYPE", key.name}, Type::kStatus, [this, &key](wire::Reply type) {
      key.done = !type[0].IsStatus("string");
      if (key.done && !type[0].IsStatus("none")) ++left_out_[Printable(type[0].text)];
      return Result<>();
    });
    Ask({"STRLEN", key.name}, Type::kInteger, [this, &key](wire::Reply size) {
      key.size = static_cast<uint64_t>(size[0].number);
      key.done = key.done || LeavesOut(key);
      return Result<>();
    });
  }

  // The deadline goes by the server's time, since the reply may lie unread for long.
  void AskValue(Key& key) {
    Ask({"GET", key.name}, Type::kBulk, [&key](wire::Reply value) {
      if (value[0].type != Type::kNil) key.value = value[0].text;
      return Result<>();
    });
    Ask({"PTTL", key.name}, Type::kInteger, [&key](wire::Reply left) {
      key.ms_left = left[0].number;
      return Result<>();
    });
    Ask({"TIME"}, Type::kArray, [this, &key](wire::Reply reply) -> Result<> {
      const std::optional<UnixMs> time = TimeIn(reply);
      if (!time) return Fail(redis_.Unexpected("TIME"));
      const std::optional<std::string> value = std::exchange(key.value, {});
      // It has changed or expired between the commands, and the next reading will say which.
      if (!value || value->size() > kMaxValueBytes || key.ms_left == kNoTimeForAbsentKey) return {};
      key.done = true;
      const UnixMs deadline = key.ms_left < 0 ? 0 : *time + clock_lag_ + key.ms_left;
      return sink_({.key = key.name, .value = *value, .expires_at = deadline});
    });
  }

  bool LeavesOut(const Key& key) {
    const std::optional<std::string> excess = Excess(key.name, key.size);
    if (!excess) return false;
    ++too_large_;
    notice_(fmt::format("'{:.100}' is left out, since {}.", Printable(key.name), *excess));
    return true;
  }

  Client& redis_;
  RedisWatch& watch_;
  const Slots slots_;
  const RowSink& sink_;
  const Notice& notice_;
  int64_t clock_lag_ = 0;  // How many milliseconds the server's clock is surely behind this machine's.
  std::string cursor_ = "0";
  std::map<std::string, uint64_t> left_out_;  // By type.
  uint64_t too_large_ = 0;
};

}  // namespace

Result<> ReadRedis(Client& redis, RedisWatch& watch, Slots slots, const RowSink& sink, const Notice& notice) {
  return RedisWalk(redis, watch, slots, sink, notice).Run();
}

}  // namespace tercet::transfer
