#include "resp/commands/cursor_table.h"

#include <algorithm>
#include <utility>

#include "base/slot.h"

namespace tercet::resp {
namespace {

// Room for 200,000 cursors at short keys.
constexpr size_t kMostBytes = 32 * kMiB;
constexpr size_t kOverhead = 128;

// From its low end, a cursor has the slot, the name, two bits for lapses and a mark. That fits a double.
constexpr uint64_t kNames = uint64_t{1} << 35;
constexpr uint64_t kLapse = kNames * kSlotCount;
// Earlier releases have other marks. So their walks start again here, and ours there.
constexpr uint64_t kMark = 4 * kLapse;
constexpr uint64_t kMostLapses = 2;

uint64_t NameOf(uint64_t cursor) { return cursor / kSlotCount % kNames; }
bool IsMarked(uint64_t cursor) { return cursor / kMark == 1; }
ShardId ShardIn(uint64_t cursor, size_t shards) { return ShardOf(IsMarked(cursor) ? cursor % kSlotCount : 0, shards); }
// How often the walk has had to start the cursor's shard again.
uint64_t LapsesOf(uint64_t cursor) { return IsMarked(cursor) ? cursor / kLapse % 4 : 0; }

}  // namespace

CursorTable::CursorTable(uint64_t seed) : next_name_(1 + seed % (kNames / 2)) {}

const CursorTable::Saved* CursorTable::Recall(uint64_t cursor) const {
  const auto found = saved_.find(NameOf(cursor));
  return found != saved_.end() && found->second.cursor == cursor ? &found->second : nullptr;
}

void CursorTable::Forget(uint64_t cursor) {
  if (const Saved* saved = Recall(cursor)) {
    bytes_ -= kOverhead + saved->place.from.size();
    saved_.erase(NameOf(cursor));
  }
}

std::optional<CursorTable::Place> CursorTable::Find(uint64_t cursor, size_t shards) const {
  if (const Saved* saved = Recall(cursor)) return saved->place;
  const ShardId shard = ShardIn(cursor, shards);
  if (LapsesOf(cursor) >= kMostLapses && started_again_.contains(shard)) return std::nullopt;
  return Place{shard};
}

uint64_t CursorTable::Save(Place place, uint64_t previous, size_t shards) {
  uint64_t lapses = LapsesOf(previous);
  if (const Saved* saved = Recall(previous)) {
    // A scan keeps only its last two cursors, enough to repeat a call, so that a fast one pushes no slow one out.
    Forget(saved->previous);
  } else if (previous != 0) {
    lapses = std::min(lapses + 1, kMostLapses);
    started_again_.insert(ShardIn(previous, shards));
  }
  if (place.shard > ShardIn(previous, shards)) lapses = 0;
  bytes_ += kOverhead + place.from.size();
  while (bytes_ > kMostBytes) Forget(saved_.begin()->second.cursor);
  const uint64_t cursor =
      kMark + lapses * kLapse + next_name_ * kSlotCount + (place.shard < shards ? FirstSlotOf(place.shard, shards) : 0);
  saved_[next_name_] = {cursor, std::move(place), previous};
  next_name_ = next_name_ % (kNames - 1) + 1;
  return cursor;
}

}  // namespace tercet::resp
