#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "store/batch.h"
#include "store/query.h"

namespace tercet {

// Sorts by key. Of entries with one key, only the last stays.
std::vector<Entry> SortKeepingLast(const std::vector<Entry>& entries);

// The same for those of a batch that are `wanted`.
template <class Wanted>
std::vector<Entry> SortBatch(std::string_view batch, Wanted wanted) {
  std::vector<Entry> entries;
  VisitBatch(batch, kSkipStamps, [&](const Entry& entry) {
    if (wanted(entry)) entries.push_back(entry);
  });
  return entries.empty() ? entries : SortKeepingLast(entries);
}

std::span<const Entry> EntriesIn(std::span<const Entry> sorted, const KeyRange& range);

// Joins lists that are each sorted and distinct. Of entries with one key, that of the earliest list stays.
std::vector<Entry> MergeKeepingFirst(const std::vector<std::span<const Entry>>& lists);

// A memtable's content at one moment, sorted and distinct. It is sorted once, by the first worker that needs it, and
// then serves any number of scans and the flush. Thread-safe.
class SortedEntries {
 public:
  // `batches` follow all that is in `earlier`, which may be null. `memory` keeps them alive.
  SortedEntries(std::shared_ptr<const void> memory, std::shared_ptr<SortedEntries> earlier,
                std::vector<std::string_view> batches)
      : memory_(std::move(memory)), earlier_(std::move(earlier)), batches_(std::move(batches)) {}

  bool ready() const { return ready_.load(std::memory_order_acquire); }
  // Blocks unless ready().
  std::span<const Entry> Get();
  uint64_t bytes() const { return ready() ? entries_.capacity() * sizeof(Entry) : 0; }

 private:
  void Sort();

  std::shared_ptr<const void> memory_;
  std::shared_ptr<SortedEntries> earlier_;
  std::vector<std::string_view> batches_;
  std::vector<Entry> entries_;
  std::mutex sorting_;
  std::atomic<bool> ready_ = false;
};

}  // namespace tercet
