#include "feed/stream_reader.h"

#include <fmt/core.h>

#include "base/calendar.h"
#include "base/glob.h"
#include "log/wal/second.h"

namespace tercet::feed {
namespace {

// A turn looks through about this many times as much as it may send.
constexpr size_t kEffortPerByte = 32;
constexpr size_t kLeastEffort = 512 * kKiB;
// What finding a second, and one shard's part of it, count for.
constexpr size_t kEffortOfASecond = 256 * kKiB;
constexpr size_t kEffortOfAShard = 1 * kKiB;
constexpr size_t kFetchedAtAMiss = 24 * kMiB;
// A new reader that starts by older bases than the archive has gets a needless gap.
constexpr Duration kBasesAgeForANewReader = 10s;

}  // namespace

StreamReader::StreamReader(const Source& source, Xread::Stream& stream, const resp::Permit& permit,
                           uint64_t most_entries, size_t most_bytes)
    : source_(source),
      stream_(stream),
      at_(stream.cursor.at),
      shards_(source.ShardsOf(stream.slots)),
      prefix_(GlobPrefix(stream.pattern)),
      permit_(permit),
      sees_all_(permit.MayReadAll()),
      most_entries_(most_entries),
      most_bytes_(most_bytes),
      entries_(source.mark()) {}

Result<> StreamReader::Read() {
  if (stream_.start != Xread::Start::kCursor) {
    const auto begun = Begin(stream_.start == Xread::Start::kTime ? std::optional(at_.point) : std::nullopt);
    if (!begun) return Fail(begun.error());
    stream_.cursor = *begun;
    stream_.start = Xread::Start::kCursor;
  }
  return ReadSeconds().map_error([this](const Error& error) { return Explained(error); });
}

bool StreamReader::full() const {
  return entries_.count() >= most_entries_ || entries_.bytes() >= most_bytes_ ||
         effort_ >= std::max(most_bytes_ * kEffortPerByte, kLeastEffort);
}

Result<RestorePoint> StreamReader::Oldest(Duration age) const {
  return source_.TimelinesOf(shards_, age).map([](const Timelines& timelines) {
    return std::ranges::max(timelines, {}, &Timeline::oldest)->oldest();
  });
}

Result<Cursor> StreamReader::Begin(const std::optional<RestorePoint>& time) const {
  const Result<Timelines> timelines = source_.TimelinesOf(shards_, kBasesAgeForANewReader);
  if (!timelines) return Fail(timelines.error());
  Cursor cursor{{time.value_or(RestorePoint())}};
  RestorePoint& point = cursor.at.point;
  if (time && time->era == 0) {
    for (const auto& timeline : *timelines) {
      point.era = std::max(point.era, timeline->EraOf(point.second));
      cursor.owed_gap |= timeline->Repeats(point.second);
    }
  }
  if (!time || cursor.owed_gap) {
    const Result<RestorePoint> present = source_.Present();
    if (!present) return Fail(present.error());
    point = time ? std::min(point, *present) : *present;
    for (const auto& timeline : *timelines) {
      if (!timeline->At(point)) point = timeline->oldest();
    }
  }
  for (const auto& timeline : *timelines)
    cursor.at.ChangeChain(0, timeline->At(point).value_or(Timeline::Verdict()).before);
  return cursor;
}

// What is missing may have expired.
Error StreamReader::Explained(const Error& error) const {
  if (error.code != Code::kNotFound) return error;
  const Result<RestorePoint> oldest = Oldest(1s);
  if (!oldest) return oldest.error();
  if (at_.point >= *oldest) return error;
  return {
      Code::kInvalid,
      fmt::format("that id is older than the archive, whose oldest is {}-0 ({}): give that id for all the changes "
                  "that are kept, or $ for new ones. For all keys, run `tercet export --at TIME`, and give that time "
                  "in milliseconds",
                  Id::TimeOf(*oldest), FormatTime(oldest->second))};
}

Result<> StreamReader::ReadSeconds() {
  bool& owed_gap = stream_.cursor.owed_gap;
  while (!full()) {
    if (at_.position == Id::kResolved) {
      at_.point.second += kSecondMs;
      at_.position = 0;
    }
    Shared<Second> found = FindSecond(source_, at_.point, shards_, Source::kAnyAge);
    // The reader may come from a process that knows of later chains than this one.
    if (found && *found && !owed_gap && !LeadsInto(**found)) found = FindSecond(source_, at_.point, shards_, 1s);
    if (!found) return Fail(found.error());
    if (*found == nullptr) break;
    const Second& second = **found;
    if (second.next == UINT64_MAX) {
      stream_.cursor = {{second.next_era.value()}, true};
      effort_ += kEffortOfASecond;
      continue;
    }
    const bool lost = std::exchange(owed_gap, false) || !LeadsInto(second);
    at_.in_hole = second.has_hole;
    if (lost) AddGap(second, shards_, at_.position + 1);
    if (Result<> read = ReadSecond(second); !read) return read;
  }
  return {};
}

uint64_t StreamReader::ChainsAt(const Second& second, uint64_t position) const {
  Id id;
  for (ShardId shard = shards_.first; const Second::Shard& each : second.shards)
    id.ChangeChain(0, position < GapOf(shard++) ? each.before : each.after);
  return id.chains;
}

bool StreamReader::LeadsInto(const Second& second) const {
  return at_.chains == ChainsAt(second, at_.position) && (!at_.in_hole || second.has_hole || second.has_gap);
}

Result<> StreamReader::ReadSecond(const Second& second) {
  const auto coverage = [&](ShardId shard) { return second.shards[shard - shards_.first].coverage; };
  const auto reached = at_.shard(source_.shard_count());
  for (ShardId shard = std::max(shards_.first, reached); shard <= shards_.last && !full(); ++shard) {
    if (at_.position >= GapOf(shard)) continue;
    if (coverage(shard) == Coverage::kGap) {
      const ShardId from = shard;
      while (shard < shards_.last && coverage(shard + 1) == Coverage::kGap) ++shard;
      AddGap(second, {from, shard}, GapOf(shard));
    } else if (coverage(shard) == Coverage::kWhole) {
      if (Result<> read = ReadShard(second, shard); !read) return read;
    }
  }
  if (full()) return {};
  const bool ended = std::exchange(at_.position, Id::kResolved) == Id::kResolved;
  // Another site may be taking the writes.
  stream_.cursor.demoted = second.demoted;
  if (!second.has_hole && !second.demoted && !ended) entries_.AddResolved(at_);
  at_.point.second = second.next - kSecondMs;
  effort_ += kEffortOfASecond + second.shards.size() * kEffortOfAShard;
  return {};
}

Result<> StreamReader::ReadShard(const Second& second, ShardId shard) {
  const std::span<const Second::Shard> rest = std::span(second.shards).subspan(shard - shards_.first);
  uint64_t position = StartOf(shard);
  UnixMs time = 0;
  for (const archive::Piece& piece : rest.front().pieces) {
    if (!source_.Holds(piece)) {
      Source::Batch batch(source_, kFetchedAtAMiss);
      AddPieces(rest, batch);
      batch.Fetch();
    }
    const auto records = source_.Records(piece);
    if (!records) return Fail(records.error());
    for (const auto& [record, changes] : **records) {
      if (record.index() > rest.front().timed_after) time = std::max(time, SecondOf(record).value_or(0));
      if (time != at_.point.second || changes == 0) continue;
      if (position + changes >= GapOf(shard)) {  // Over a million changes in one shard's second may have no ids left.
        AddGap(second, {shard, shard}, GapOf(shard));
        return {};
      }
      if (position + changes > at_.position) {
        if (Result<> read = ReadRecord(record, position); !read || full()) return read;
      }
      position += changes;
    }
  }
  return {};
}

// Its changes have the positions from just above `position`.
Result<> StreamReader::ReadRecord(Record record, uint64_t position) {
  record.ExpandInto(scratch_);
  Result<> added;
  VisitBatch(record.batch(), kSkipStamps, [&](const Entry& change) {
    if (++position <= at_.position || !added || full()) return;
    at_.position = position;
    if (Wants(change.key)) added = entries_.AddChange(at_, change);
  });
  effort_ += record.batch().size();
  return added;
}

bool StreamReader::Wants(std::string_view key) {
  return key.starts_with(prefix_) && (stream_.pattern.empty() || GlobMatches(stream_.pattern, key, effort_)) &&
         stream_.slots.Has(key) && (sees_all_ || permit_.MayRead(key));
}

void StreamReader::AddGap(const Second& second, ShardRange shards, uint64_t position) {
  at_.position = position;
  at_.chains = ChainsAt(second, position);
  const size_t count = source_.shard_count();
  entries_.AddGap(at_, {std::max(stream_.slots.first, static_cast<Slot>(FirstSlotOf(shards.first, count))),
                        std::min(stream_.slots.last, static_cast<Slot>(FirstSlotOf(shards.last + 1, count) - 1))});
}

}  // namespace tercet::feed
