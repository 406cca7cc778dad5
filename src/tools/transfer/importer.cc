#include "tools/transfer/importer.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>

#include "base/unsent_writes.h"
#include "tools/transfer/csv.h"
#include "tools/transfer/json_lines.h"
#include "tools/transfer/redis_walk.h"
#include "tools/transfer/undo.h"

namespace tercet::transfer {
namespace {

constexpr size_t kMostNamedLines = 10;
constexpr size_t kRowsPerCheckpoint = 1024;

std::atomic<bool> interrupted = false;

// The first signal also ends a wait for input. A second ends the process.
void CatchInterruption() {
  struct sigaction action {};
  action.sa_handler = [](int /*number*/) { interrupted = true; };
  action.sa_flags = SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM}) {
    if (struct sigaction was{}; sigaction(number, nullptr, &was) == 0 && was.sa_handler != SIG_IGN)
      sigaction(number, &action, nullptr);
  }
}

Result<> UnlessInterrupted(Result<> outcome) {
  return interrupted ? Fail(Code::kUnavailable, "the import was interrupted") : std::move(outcome);
}

}  // namespace

Result<> Importer::Add(const Row& row, uint64_t line) {
  const bool has_expired = row.expires_at != 0 && row.expires_at <= TimeOfDayNow();
  if (has_expired) ++expired_;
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
  add({"IMPORT", row.key, has_expired && !may_delete_ ? "MISSING" : std::string_view(rule_)});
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
  may_delete_ = false;
  // CSV has no end mark, so this is the only sign of a cut.
  const auto take = [&](const Row& row, uint64_t line) {
    if (input.ending().empty())
      notice_(
          fmt::format("warning: line {} has no ending. If the file was cut short, so is that row.", input.number()));
    return sink(row, line);
  };
  return ReadCsv(input, take, notice_);
}

// A cluster has many addresses, so only its id names it.
Result<Target> Importer::FindTarget() {
  // Rows that are sent to a connection which never opens would count as in doubt.
  if (Result<> ready = cluster_.Await(); !ready) return Fail(ready.error());
  const Result<uint64_t> id = ClusterIdOf(cluster_);
  if (!id && id.error().code == Code::kUnavailable && !ErrorHasClause(id.error().message, "answered: NOPERM"))
    return Fail(id.error());
  return Target{id.value_or(0), slots_};
}

Result<> Importer::LoadFile(Input input, const Start& start, bool may_be_part) {
  const Result<Target> target = writes_.PassOver(start.done).and_then([this] { return FindTarget(); });
  if (!target) return Fail(target.error());
  CatchInterruption();
  input.PassOverLinesBefore(start.line);
  std::optional<CheckpointFile> saved;
  uint64_t next_line = start.line;
  uint64_t rows = 0;
  const auto take = [&](const Row& row, uint64_t line) -> Result<> {
    if (!saved) {
      const ImportSource source =
          input.identity() ? ImportSource::OfFile(*input.identity()) : ImportSource::OfPipe(row.key);
      Result<CheckpointFile> opened = CheckpointFile::Open(source, *target, start, notice_);
      if (!opened) return Fail(opened.error());
      saved = std::move(*opened);
    }
    if (line < start.line || interrupted) return UnlessInterrupted({});
    if (const auto excess = Excess(row.key, row.value.value_or("").size())) return Fail(input.Blame(line, *excess));
    next_line = input.number() + 1;
    if (!slots_.Has(row.key)) return {};
    if (rows++ % kRowsPerCheckpoint == 0)
      saved->Save(CheckpointAt(line, start, writes_.MaybeSentWithin(kRowsPerCheckpoint)), false);
    return Add(row, line);
  };
  Result<> read = UnlessInterrupted(ReadFile(input, take, may_be_part));
  if (!saved) return read;
  // That is found only after its last row. The next export may have other lines, so none is advised.
  const bool cut_short = !read && read.error().code == Code::kCorrupt;
  Result<> done = writes_.Finish().and_then([&] { return std::move(read); });
  const Checkpoint checkpoint = CheckpointAt(next_line, start, writes_.DoneOutOfTurn(true));
  if (done || (start == Start() && untouched())) {
    saved->Remove();
  } else if (rows > 0 || !saved->inherited()) {
    saved->Save(checkpoint, true);
  }
  if (done || checkpoint.without_doubts == Start()) return done;
  done.error().message += cut_short && !writes_.first_open()
                              ? saved->HowToBeginAgain()
                              : fmt::format(". {}{}", NameDoubts(), checkpoint.HowToGoOn());
  return done;
}

Checkpoint Importer::CheckpointAt(uint64_t next_line, const Start& start, std::string maybe_sent) const {
  const uint64_t line = writes_.first_open().value_or(next_line);
  Checkpoint checkpoint{{line, std::move(maybe_sent)}, {line, writes_.DoneOutOfTurn()}};
  // Neither this command nor an earlier one must pass for a choice. Zeros at the end change nothing.
  if (checkpoint.has_doubts() && line == start.line && start.done.starts_with(checkpoint.with_doubts.done))
    checkpoint.with_doubts.done = start.done + '0';
  return checkpoint;
}

std::string Importer::NameDoubts() const {
  const std::vector<uint64_t> lines = writes_.InDoubt();
  if (lines.empty()) return "";
  return fmt::format("{} of the rows may or may not be loaded, the first at these lines: {}. ", lines.size(),
                     fmt::join(std::span(lines).first(std::min(lines.size(), kMostNamedLines)), ", "));
}

Result<> Importer::LoadRedis(Client& redis, uint32_t database, RedisWatch& watch) {
  Result<CheckpointFile> saved = FindTarget().and_then([&](const Target& target) {
    return CheckpointFile::Open(ImportSource::OfRedis(redis.remote(), database), target, {}, notice_);
  });
  if (!saved) return Fail(saved.error());
  bool begun = false;
  const auto take = [&](const Row& row) {
    if (!std::exchange(begun, true)) saved->Save({}, true);
    return Add(row, 0);
  };
  Result<> read = ReadRedis(redis, watch, slots_, take, notice_);
  Result<> done = writes_.WithDoubts(writes_.Finish()).and_then([&] { return read; });
  if (done || untouched()) saved->Remove();
  if (!done) done.error().message += saved->HowToBeginAgain();
  return done;
}

}  // namespace tercet::transfer
