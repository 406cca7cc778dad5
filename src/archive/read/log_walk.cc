#include "archive/read/log_walk.h"

#include <fmt/core.h>

#include <ranges>

#include "archive/read/batch.h"
#include "base/calendar.h"
#include "log/wal/second.h"
#include "store/batch.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kMostSiftedAtOnceBytes = 32 * kMiB;
constexpr uint64_t kMostRequestBytes = 1 * kMiB;
// A listing may miss an object that is written meanwhile, and yet have the next.
constexpr int kMostWalksLacking = 3;

uint64_t EndOfPiece(const Piece& piece) { return piece.offset + piece.section.bytes; }

}  // namespace

void LogWalk::Add(const BaseInfo& base) {
  cursors_[base.shard] = {.timed_after = base.chain.timed_after,
                          .chosen = base.covered,
                          .object_time = base.log_from,
                          .given = base.covered};
}

Result<> LogWalk::Advance(const OnRecord& on_record, UnixMs goal) {
  if (cursors_.empty()) return {};
  Batch<std::vector<Piece>, std::vector<Sifted>> reads(
      place_, [this](const std::vector<Piece>& pieces) { return Sift(pieces); },
      [&](const std::vector<Piece>&, const std::vector<Sifted>& records) { return Give(records, on_record); },
      kMostSiftedAtOnceBytes);
  const auto visit = [&](const LogName&, const Result<std::vector<Piece>>& pieces) {
    if (!pieces) return true;  // A shard that needs this object names it.
    std::vector<std::vector<Piece>> requests;
    for (const Piece& piece : *pieces) {
      if (!Choose(piece)) continue;
      if (requests.empty() || piece.offset > EndOfPiece(requests.back().back()) + place_.cheap_gap_bytes() ||
          EndOfPiece(piece) > requests.back().front().offset + kMostRequestBytes) {
        requests.emplace_back();
      }
      requests.back().push_back(piece);
    }
    const auto add = [&reads](const std::vector<Piece>& request) {
      return reads.Add(request, EndOfPiece(request.back()) - request.front().offset + request.size() * sizeof(Piece));
    };
    const auto short_of_goal = [goal](const Cursor& cursor) { return cursor.second < goal; };
    return std::ranges::all_of(requests, add) && std::ranges::any_of(std::views::values(cursors_), short_of_goal);
  };
  UnixMs from = UINT64_MAX;
  for (const auto& [shard, cursor] : cursors_) from = std::min(from, cursor.object_time);
  // Another chain's objects are named by another backup's clock.
  return place_.WalkLog(from - std::min(from, kLeastSetBackMs), Repository::Order::kOldestFirst, visit)
      .and_then([&reads] { return reads.Finish(); })
      .and_then([this] { return CheckNothingIsLacking(); });
}

bool LogWalk::Choose(const Piece& piece) {
  const Section& section = piece.section;
  const auto found = cursors_.find(section.shard);
  if (found == cursors_.end() || (piece.object.time < any_chain_from_ && !chains_.contains(section.chain)))
    return false;
  Cursor& cursor = found->second;
  if (section.end.index <= cursor.chosen) return false;
  if (section.after > cursor.chosen) {
    cursor.lacking = cursor.lacking.value_or(section.previous);
    return false;
  }
  cursor.chosen = section.end.index;
  cursor.second = section.end.second;
  cursor.object_time = piece.object.time;
  cursor.lacking.reset();
  cursor.walks_lacking = 0;
  return true;
}

Result<std::vector<LogWalk::Sifted>> LogWalk::Sift(const std::vector<Piece>& pieces) const {
  const auto sections = place_.ReadRecords(pieces);
  if (!sections) return Fail(sections.error());
  std::vector<Sifted> sifted;
  Buffer expanded;
  for (const Record& stored : std::views::join(*sections)) {
    Record record = stored;
    record.ExpandInto(expanded);
    std::string& batch = sifted.emplace_back(Sifted{stored}).batch;
    std::string_view whole = record.batch();
    if (!AppendSelected(batch, whole, selection_, kSkipStamps)) return Fail(UnknownWrites());
    Buffer no_ops;
    const ShardTime time = TakeStamps(whole, [&](const NoOp& no_op) {
      const bool is_wanted = no_op.is_deadline() ? selection_.Has(no_op.key_of_deadline())
                                                 : !no_op.end.empty() || selection_.Has(no_op.key);
      if (is_wanted) AppendNoOp(no_ops, no_op);
    });
    batch.insert(0, EncodeStamps(time).append(no_ops.view()));
  }
  return sifted;
}

Result<> LogWalk::Give(const std::vector<Sifted>& records, const OnRecord& on_record) {
  for (const auto& [record, batch] : records) {
    Cursor& cursor = cursors_.at(record.shard());
    if (record.index() > cursor.timed_after) cursor.history.Note(record);
    if (cursor.history.forked()) return Fail(place_.Forked(record.shard()));
    if (record.index() <= cursor.given) continue;
    cursor.given = record.index();
    if (Result<> taken = on_record(record, batch); !taken) return taken;
  }
  return {};
}

Result<> LogWalk::CheckNothingIsLacking() {
  for (auto& [shard, cursor] : cursors_) {
    if (!cursor.lacking || ++cursor.walks_lacking < kMostWalksLacking) continue;
    const auto contents = place_.ReadContents(*cursor.lacking);
    return Fail(Code::kNotFound,
                fmt::format("the archive lacks writes of shard {} after {}{}", shard, FormatTime(cursor.object_time),
                            contents ? "" : ": " + contents.error().message));
  }
  return {};
}

}  // namespace tercet::archive
