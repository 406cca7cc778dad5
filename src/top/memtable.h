#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"
#include "store/value_stock.h"
#include "top/arena.h"
#include "top/entry_index.h"
#include "top/sorted_entries.h"

namespace tercet {

// What a memtable held in a range at one moment. Later writes do not change it, and any thread may read it.
struct MemtableSlice {
  std::shared_ptr<const void> memory;
  std::vector<Entry> recent;             // Sorted, distinct and in the range.
  std::shared_ptr<SortedEntries> older;  // May be null. Not limited to the range.
};

// The latest writes of one shard. They are copied and indexed by their hashes, and later sorted on a worker.
// Use it on the loop only.
class Memtable {
 public:
  class Claim;

  // A batch of this size is indexed as it is appended, while it is in the processor's cache.
  static constexpr size_t kLeastIndexedAtOnce = 2 * kKiB;

  // `previous` is the shard's last memtable, if any, which tells how many keys to expect.
  Memtable(std::shared_ptr<ChunkPool> pool, const Memtable* previous);
  Memtable(const Memtable&) = delete;
  ~Memtable();

  void Append(std::string_view batch);
  // Brings what that needs towards the processor, one pointer further with each step from 0.
  void PrefetchForAppend(int step) const {
    if (step == 0) PrefetchLine(arena_.get());
    if (step == 0 && !extents_.empty()) PrefetchLine(&extents_.back());
    index_.PrefetchEnd(step);
  }
  // Some free bytes, in which the caller may put whole entries. It must tell of them before it uses anything else here.
  std::span<char> Window() const { return {arena_->next(), std::min(arena_->room(), Stride())}; }
  void TakeFromWindow(size_t bytes) { Extend(bytes); }
  // Notes that what it holds so far is the log up to `index`. Few marks are kept.
  void Mark(LogIndex index) {
    if (appended_bytes_ >= next_mark_bytes_) AddMark(index);
  }
  // What follows the last mark at or before `index`. The views last as long as memory().
  struct Tail {
    LogIndex after = 0;  // Zero if there is no such mark.
    std::vector<std::string_view> batches;
    uint64_t bytes = 0;
  };
  Tail TailAfter(LogIndex index) const;
  void AddTo(ValueStock& stock) const;
  // `hash` is Hash(key). The entry stays valid for as long as memory() is held.
  std::optional<Entry> Find(std::string_view key, uint64_t hash);
  MemtableSlice Slice(const KeyRange& range);
  // All that was appended so far.
  std::shared_ptr<SortedEntries> Sorted();

  std::shared_ptr<const void> memory() const { return arena_; }
  uint64_t bytes() const { return arena_->bytes() + index_.bytes() + (sorted_ ? sorted_->bytes() : 0); }
  size_t keys() const { return index_.keys(); }  // Of those that are indexed.
  // Whether to begin another, however few its bytes: the sort takes 64 for each key, which no budget counts.
  bool crowded() const { return index_.keys() >= kMostKeys; }

  // Indexes what it holds. Find and Slice do this themselves.
  void PrepareToRead() {
    if (indexed_.bytes != appended_bytes_) Index(0);
  }
  const EntryIndex& index() const { return index_; }

 private:
  static constexpr size_t kMostKeys = 250'000;

  // How far a consumer has come through the extents.
  struct Cursor {
    size_t extent = 0;
    size_t offset = 0;
    uint64_t bytes = 0;
  };

  void AddMark(LogIndex index);
  // The bytes from one mark to the next.
  uint64_t Stride() const;
  // Adds room for entries to the extents.
  char* Extend(size_t bytes);
  void Copy(std::string_view entries) { entries.copy(Extend(entries.size()), entries.size()); }
  // Passes on whole entries from `cursor` to the end, or until it has come `end_bytes` far.
  template <class Consumer>
  void Advance(Cursor& cursor, Consumer consume, uint64_t end_bytes = UINT64_MAX) const;
  // For a scan that would filter the unsorted writes.
  void SortIfWorthwhile();
  // The last `warm_bytes` have just been written.
  void Index(uint64_t warm_bytes);

  std::shared_ptr<Arena> arena_;
  std::vector<std::string_view> extents_;  // Each is whole entries. Together they are all batches, in order.
  uint64_t appended_bytes_ = 0;
  uint64_t next_mark_bytes_ = 1;

  EntryIndex index_;
  Cursor indexed_;
  std::shared_ptr<SortedEntries> sorted_;
  Cursor sorted_end_;
  uint64_t filtered_bytes_ = 0;  // By scans, since then.
  std::vector<std::pair<LogIndex, Cursor>> marks_;
  using ClaimHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  boost::intrusive::list<Claim, boost::intrusive::base_hook<ClaimHook>, boost::intrusive::constant_time_size<false>>
      claims_;                                       // Those that have no slice yet, oldest first.
  std::set<std::string, std::less<>> large_groups_;  // Those that a scan has found too large for the index.
};

// The right to a slice of what a memtable holds now. The work is left until it is taken, because a scan across shards
// claims hundreds at once while writes wait. It may outlive the memtable, but not the range. Use it on the loop only.
class Memtable::Claim : public ClaimHook {
 public:
  Claim(Memtable& memtable, const KeyRange& range);
  Claim(const Claim&) = delete;

  MemtableSlice Take() &&;

 private:
  friend Memtable;

  bool TryAsGroup();
  void Settle();

  Memtable& memtable_;
  const KeyRange& range_;
  std::optional<std::string_view> group_;
  const uint64_t end_bytes_;
  const uint32_t end_place_;
  Cursor unsorted_;
  MemtableSlice slice_;
};

}  // namespace tercet
