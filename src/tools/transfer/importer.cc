#include "tools/transfer/importer.h"

#include <fmt/format.h>

#include <chrono>
#include <map>

#include "base/text.h"
#include "tools/transfer/csv.h"
#include "tools/transfer/json_lines.h"

namespace tercet::transfer {
namespace {

using Type = wire::Token::Type;

constexpr int64_t kNoSuchKey = -2;  // From PTTL.
constexpr size_t kMostNamedLines = 10;

UnixMs WallClock() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::optional<std::string> Excess(std::string_view key, uint64_t value_bytes) {
  if (key.size() > kMaxKeyBytes) return fmt::format("a key may be at most {} KiB", kMaxKeyBytes / kKiB);
  if (value_bytes > kMaxValueBytes) {
    return fmt::format("a value may be at most {} MiB", kMaxValueBytes / kMiB);
  }
  return std::nullopt;
}

// From the three tokens of a reply to TIME.
Result<UnixMs> TimeIn(wire::Reply reply) {
  const auto seconds = reply.size() == 3 ? ParseDecimal<uint64_t>(reply[1].text) : std::nullopt;
  const auto micros = seconds ? ParseDecimal<uint64_t>(reply[2].text) : std::nullopt;
  if (!seconds || !micros) return Fail(Code::kCorrupt, "the Redis server's reply to TIME is not as expected");
  return *seconds * 1000 + *micros / 1000;
}

// How many milliseconds the server's clock is surely behind this machine's.
Result<int64_t> ClockLag(Client& redis) {
  const UnixMs asked = WallClock();
  int64_t lag = 0;
  const auto compare = [&](UnixMs time) {
    lag = static_cast<int64_t>(std::min(std::max(time, asked), WallClock()) - time);
  };
  return redis.Call({"TIME"}, [&](wire::Reply reply) { return TimeIn(reply).map(compare); }).map([&] { return lag; });
}

// Reads one key of a Redis server in one step. `on_key` gets its type, the milliseconds that it has left, its size, its
// value, and the server's time, since the reply may lie unread for long.
void AskForKey(Client& redis, std::string_view key, Client::OnReply on_key) {
  const auto check = [](wire::Reply reply) -> Result<> {
    if (reply[0].type != Type::kError) return {};
    return Fail(Code::kUnavailable, "the Redis server answered: " + Printable(reply[0].text));
  };
  redis.Send(Encoded({"MULTI"}), check);
  for (const std::string_view command : {"TYPE", "PTTL", "STRLEN"}) redis.Send(Encoded({command, key}), check);
  redis.Send(Encoded({"GETRANGE", key, "0", std::to_string(kMaxValueBytes - 1)}), check);
  redis.Send(Encoded({"TIME"}), check);
  redis.Send(Encoded({"EXEC"}), [check, on_key = std::move(on_key)](wire::Reply reply) {
    return check(reply).and_then([&]() -> Result<> {
      if (reply.size() != 8) return Fail(Code::kCorrupt, "the Redis server's reply to EXEC is not as expected");
      return (reply[1].IsStatus("string") ? check(reply.subspan(4)) : Result<>()).and_then([&] {
        return on_key(reply.subspan(1));
      });
    });
  });
}

}  // namespace

Result<> Importer::Add(const Row& row, uint64_t line) {
  if (!slots_.Has(row.key)) return {};
  if (row.expires_at != 0 && row.expires_at <= WallClock()) ++expired_;
  if (progress_.Due()) {
    const std::string place = fmt::format(", which are all before line {}", writes_.first_open().value_or(line));
    notice_(fmt::format("Rows so far: {}{}.", loaded() + skipped(), line == 0 ? "" : place));
  }
  std::string command;
  command.reserve(row.key.size() + row.value.value_or("").size() + 160);
  wire::AppendHeader(command, '*', 3 + (row.value ? 2 : 0) + (row.version ? 2 : 0) + (row.expires_at != 0 ? 2 : 0));
  const auto add = [&command](std::initializer_list<std::string_view> words) {
    for (const std::string_view word : words) wire::AppendBulk(command, word);
  };
  add({"IMPORT", row.key, rule_});
  if (row.value) add({"VALUE", *row.value});
  if (row.version) add({"VERSION", std::to_string(*row.version)});
  if (row.expires_at != 0) add({"PXAT", std::to_string(row.expires_at)});
  return writes_.Add(row.key, std::move(command), line);
}

Result<> Importer::ReadFile(Input& input, const LineSink& sink, bool may_be_part) {
  std::string start;
  while (start.empty()) {
    const Result<bool> more = input.Next();
    if (!more) return Fail(more.error());
    if (!*more && (may_be_part || input.empty_export())) return {};
    if (!*more) {
      return Fail(Code::kCorrupt,
                  "the file is empty, so its export had no rows or was cut short. Give --part if it may be empty");
    }
    start = input.line().substr(0, kMaxKeyBytes);
    std::erase_if(start, [](char byte) { return byte == ' ' || byte == '\t'; });
  }
  if (start == "{" || start == "[" || start.starts_with("[{")) {
    return Fail(input.Blame(input.number(),
                            "JSON must have one object on each line and no list around them; "
                            "`jq -c '.[]'` makes that of a list, and `jq -c .` of long objects"));
  }
  input.Repeat();
  if (start.starts_with("{\"")) return ReadJsonLines(input, sink, may_be_part);
  // CSV has no end mark, so this is the only sign of a cut.
  const auto take = [&](const Row& row, uint64_t line) {
    if (input.ending().empty())
      notice_(
          fmt::format("warning: line {} has no ending. If the file was cut short, so is that row.", input.number()));
    return sink(row, line);
  };
  return ReadCsv(input, take, notice_);
}

Result<> Importer::LoadFile(Input input, uint64_t from_line, bool may_be_part) {
  uint64_t next_line = from_line;
  const auto take = [&](const Row& row, uint64_t line) -> Result<> {
    if (line < from_line) return {};
    if (const auto excess = Excess(row.key, row.value.value_or("").size())) return Fail(input.Blame(line, *excess));
    next_line = input.number() + 1;
    return Add(row, line);
  };
  Result<> read = ReadFile(input, take, may_be_part);
  Result<> done = writes_.Finish().and_then([&] { return std::move(read); });
  const bool rows_left = writes_.first_open() || !input.ended();
  if (!done && rows_left) done.error().message += HowToGoOn(writes_.first_open().value_or(next_line));
  return done;
}

std::string Importer::HowToGoOn(uint64_t line) const {
  const std::string later = writes_.DoneOutOfTurn();
  const std::string flags = fmt::format("--from-line {}{}{}", line, later.empty() ? "" : " --done ", later);
  const std::vector<uint64_t> lines = writes_.InDoubt();
  if (lines.empty()) return line == 1 && later.empty() ? "" : ". To go on after the rows that are done, add " + flags;
  return fmt::format(
      ". {} of the rows may or may not be loaded, the first at these lines: {}. To go on without them, add "
      "--from-line {} --done {}. To send them again, which undoes what clients have since written to their keys, add "
      "{}",
      lines.size(), fmt::join(std::span(lines).first(std::min(lines.size(), kMostNamedLines)), ", "), line,
      writes_.DoneOutOfTurn(true), flags);
}

Result<> Importer::LoadRedis(Client& redis, RedisWatch& watch) {
  const Result<int64_t> lag = ClockLag(redis);
  if (!lag) return Fail(lag.error());
  std::map<std::string, uint64_t> left_out;  // By type.
  uint64_t too_large = 0;
  const auto on_key = [&](std::string_view key, wire::Reply found) -> Result<> {
    const int64_t left = found[1].number;
    if (left == kNoSuchKey) return {};
    const Result<UnixMs> time = TimeIn(found.last(3));
    if (!time) return Fail(time.error());
    const Row row{.key = key, .value = found[3].text, .expires_at = left < 0 ? 0 : *time + *lag + left};
    if (!found[0].IsStatus("string")) {
      ++left_out[Printable(found[0].text)];
    } else if (const auto excess = Excess(key, found[2].number)) {
      ++too_large;
      notice_(fmt::format("'{:.100}' is left out, since {}.", Printable(key), *excess));
    } else {
      return Add(row, 0);
    }
    return {};
  };
  std::string cursor = "0";
  const auto on_page = [&](wire::Reply page) -> Result<> {
    if (page.size() < 3) return Fail(Code::kCorrupt, "the Redis server's reply to SCAN is not as expected");
    cursor = page[1].text;
    for (const wire::Token& token : page.subspan(3)) {
      if (!slots_.Has(token.text)) continue;
      AskForKey(redis, token.text,
                [&, key = std::string(token.text)](wire::Reply found) { return on_key(key, found); });
    }
    return {};
  };
  Result<> read;
  do {
    read = redis.Call({"SCAN", cursor, "COUNT", "1000"}, on_page).and_then([&] { return watch.Check(redis); });
  } while (read && cursor != "0");
  for (const auto& [type, count] : left_out) {
    notice_(fmt::format("Keys of the type {} that are left out, since Tercet has only strings: {}.", type, count));
  }
  if (read && too_large > 0) read = Fail(Code::kInvalid, fmt::format("strings that were too large: {}", too_large));
  return writes_.Finish().and_then([&] { return read; });
}

}  // namespace tercet::transfer
