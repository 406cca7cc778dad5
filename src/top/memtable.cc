#include "top/memtable.h"

#include <algorithm>

#include "store/key.h"
#include "store/range_check.h"

namespace tercet {
namespace {

// Small batches wait for a read or for this much, so that the cache misses of their indexing overlap.
constexpr uint64_t kIndexStepBytes = 16 * kKiB;
static_assert(ChunkPool::kChunkBytes <= EntryIndex::kMostExtentBytes);

// A scan filters the unsorted writes itself while they are few. Sorting them in costs a pass over the whole table, so
// the allowance grows with the table.
constexpr uint64_t kLeastUnsortedBytes = 16 * kKiB;
constexpr uint64_t kUnsortedShare = 64;
// Many scans filter the same few writes, though. They are sorted in once that has cost about as much as the pass.
constexpr uint64_t kLeastFilteredBytes = 256 * kKiB;
constexpr uint64_t kFiltersPerSort = 4;

// A mark follows the last one by this share of all that is before it, within bounds.
constexpr uint64_t kMarkShare = 16;
constexpr uint64_t kLeastMarkGapBytes = 4 * kKiB;
constexpr uint64_t kMostMarkGapBytes = 128 * kKiB;

}  // namespace

Memtable::Memtable(std::shared_ptr<ChunkPool> pool, const Memtable* previous)
    : arena_(std::make_shared<Arena>(std::move(pool))),
      index_(extents_, previous != nullptr ? &previous->index_ : nullptr) {}

Memtable::~Memtable() {
  while (!claims_.empty()) claims_.front().Settle();
  arena_->Disown();
}

void Memtable::Append(std::string_view batch) {
  const size_t bytes = batch.size();
  const bool large = bytes >= kLeastIndexedAtOnce;
  while (batch.size() > arena_->room()) {
    const std::string_view first(batch.data(), FirstEntry(batch).end());
    Copy(first);
    batch.remove_prefix(first.size());
  }
  if (!batch.empty()) Copy(batch);
  if (large || appended_bytes_ - indexed_.bytes >= kIndexStepBytes) Index(bytes);
}

char* Memtable::Extend(size_t bytes) {
  const bool in_same_chunk = bytes <= arena_->room();
  char* const place = arena_->Allocate(bytes);
  appended_bytes_ += bytes;
  if (in_same_chunk && extents_.back().data() + extents_.back().size() == place) {
    extents_.back() = {extents_.back().data(), extents_.back().size() + bytes};
  } else {
    extents_.emplace_back(place, bytes);
  }
  return place;
}

uint64_t Memtable::Stride() const {
  return std::clamp(appended_bytes_ / kMarkShare, kLeastMarkGapBytes, kMostMarkGapBytes);
}

template <class Consumer>
void Memtable::Advance(Cursor& cursor, Consumer consume, uint64_t end_bytes) const {
  while (cursor.bytes < std::min(appended_bytes_, end_bytes)) {
    if (cursor.offset == extents_[cursor.extent].size()) {
      ++cursor.extent;
      cursor.offset = 0;
    }
    const std::string_view entries = extents_[cursor.extent].substr(cursor.offset, end_bytes - cursor.bytes);
    cursor.offset += entries.size();
    cursor.bytes += entries.size();
    consume(entries);
  }
}

void Memtable::AddMark(LogIndex index) {
  marks_.emplace_back(index, Cursor{extents_.size() - 1, extents_.back().size(), appended_bytes_});
  next_mark_bytes_ = appended_bytes_ + Stride() / 2;  // A window ends a little short of its stride.
}

Memtable::Tail Memtable::TailAfter(LogIndex index) const {
  const auto past = std::ranges::upper_bound(marks_, index, {}, [](const auto& mark) { return mark.first; });
  auto [after, cursor] = past == marks_.begin() ? std::pair<LogIndex, Cursor>() : past[-1];
  Tail tail{.after = after, .bytes = appended_bytes_ - cursor.bytes};
  Advance(cursor, [&tail](std::string_view entries) { tail.batches.push_back(entries); });
  return tail;
}

void Memtable::AddTo(ValueStock& stock) const {
  for (const auto& [index, cursor] : marks_) stock.marks.push_back({index, stock.batches.size() + cursor.extent});
  stock.batches.insert(stock.batches.end(), extents_.begin(), extents_.end());
  stock.memory.push_back(arena_);
}

void Memtable::Index(uint64_t warm_bytes) {
  uint64_t cold_bytes = appended_bytes_ - indexed_.bytes - warm_bytes;
  Advance(indexed_, [&](std::string_view entries) {
    // Each entry says where the next begins, so without this the cache misses would come one after another.
    PrefetchBytes(entries.data(), std::min({entries.size(), cold_bytes, ChunkPool::kChunkBytes}));
    cold_bytes -= std::min(entries.size(), cold_bytes);
    index_.Add(indexed_.extent, entries);
  });
}

std::optional<Entry> Memtable::Find(std::string_view key, uint64_t hash) {
  PrepareToRead();
  return index_.Find(key, hash);
}

MemtableSlice Memtable::Slice(const KeyRange& range) { return Claim(*this, range).Take(); }

void Memtable::SortIfWorthwhile() {
  const uint64_t unsorted = appended_bytes_ - sorted_end_.bytes;
  filtered_bytes_ += unsorted;
  if (unsorted > std::max(kLeastUnsortedBytes, appended_bytes_ / kUnsortedShare) ||
      filtered_bytes_ > std::max(kLeastFilteredBytes, kFiltersPerSort * appended_bytes_)) {
    Sorted();
  }
}

Memtable::Claim::Claim(Memtable& memtable, const KeyRange& range)
    : memtable_(memtable),
      range_(range),
      group_(EntryIndex::GroupOf(range)),
      end_bytes_(memtable.appended_bytes_),
      end_place_(memtable.index_.EndPlace()),
      slice_{memtable.arena_} {
  memtable.claims_.push_back(*this);
  // A large group is scanned like any other range, and can share a sort only if that is known now.
  if (!memtable.large_groups_.empty() && TryAsGroup()) {
    unlink();
    return;
  }
  if (!group_) memtable.SortIfWorthwhile();
  slice_.older = memtable.sorted_;
  unsorted_ = memtable.sorted_end_;
}

MemtableSlice Memtable::Claim::Take() && {
  if (is_linked()) Settle();
  return std::move(slice_);
}

bool Memtable::Claim::TryAsGroup() {
  if (!group_) return false;
  const std::string_view group = *std::exchange(group_, std::nullopt);
  if (memtable_.large_groups_.contains(group)) return false;
  memtable_.PrepareToRead();
  auto entries = memtable_.index_.FindGroup(group, end_place_, memtable_.claims_.front().end_place_);
  if (!entries) {
    memtable_.large_groups_.emplace(group);
    return false;
  }
  std::erase_if(*entries, [this](const Entry& entry) { return !range_.Contains(entry.key); });
  std::ranges::sort(*entries, [](const Entry& a, const Entry& b) { return CompareKeys(a.key, b.key) < 0; });
  slice_.recent = std::move(*entries);
  slice_.older = nullptr;
  return true;
}

void Memtable::Claim::Settle() {
  const bool done = TryAsGroup();
  unlink();
  if (done) return;
  const RangeCheck check(range_);
  std::vector<Entry> found;
  const auto filter = [&](std::string_view entries) {
    VisitBatch(entries, kSkipStamps, [&](const Entry& entry) {
      PrefetchAhead(entry.end(), entry.end() - entry.key.data());
      if (check.Contains(entry.key)) found.push_back(entry);
    });
  };
  memtable_.Advance(unsorted_, filter, end_bytes_);
  slice_.recent = SortKeepingLast(found);
}

std::shared_ptr<SortedEntries> Memtable::Sorted() {
  filtered_bytes_ = 0;
  std::vector<std::string_view> batches;
  Advance(sorted_end_, [&batches](std::string_view entries) { batches.push_back(entries); });
  if (!sorted_ || !batches.empty()) sorted_ = std::make_shared<SortedEntries>(arena_, sorted_, std::move(batches));
  return sorted_;
}

}  // namespace tercet
