#include "tools/transfer/importer.h"

#include <fmt/format.h>

#include "tools/transfer/csv.h"
#include "tools/transfer/json_lines.h"
#include "tools/transfer/redis_walk.h"

namespace tercet::transfer {
namespace {

constexpr size_t kMostNamedLines = 10;

}  // namespace

Result<> Importer::Add(const Row& row, uint64_t line) {
  if (!slots_.Has(row.key)) return {};
  if (row.expires_at != 0 && row.expires_at <= TimeOfDayNow()) ++expired_;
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
  const Result<> read = ReadRedis(redis, watch, slots_, [this](const Row& row) { return Add(row, 0); }, notice_);
  return writes_.WithDoubts(writes_.Finish()).and_then([&] { return read; });
}

}  // namespace tercet::transfer
