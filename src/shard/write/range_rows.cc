#include "shard/write/range_rows.h"

#include <algorithm>
#include <iterator>

#include "store/paging.h"
#include "store/run.h"
#include "top/sorted_entries.h"

namespace tercet {

void RangeRows::OnAnswer(std::vector<Row> rows) {
  found_ = std::move(rows);
  if (found_.size() >= asked_) EndAt(found_.back().key);
}

void RangeRows::EndAt(const std::string& last) {
  whole_ = false;
  if (range_.Contains(last)) range_ = RangeThrough(range_, last, false);
}

void RangeRows::Overlay(std::string_view entries) {
  Overlay(SortBatch(entries, [this](const Entry& entry) { return range_.Contains(entry.key); }));
}

// It keeps enough to have what was asked for, though all that was found be deleted.
void RangeRows::Overlay(std::span<const Entry> sorted) {
  for (const Entry& entry : EntriesIn(sorted, range_)) {
    if (!range_.Contains(entry.key)) return;
    written_[std::string(entry.key)] = RowOf(entry.state, true).value();
    if (written_.size() <= 2 * size_t{asked_}) continue;
    written_.erase(--written_.end());
    EndAt(written_.rbegin()->first);
  }
}

std::vector<Row> RangeRows::Known() const {
  std::vector<Row> rows;
  rows.reserve(found_.size() + written_.size());
  std::ranges::copy_if(found_, std::back_inserter(rows),
                       [this](const Row& row) { return range_.Contains(row.key) && !written_.contains(row.key); });
  const auto unwritten = std::ssize(rows);
  for (const auto& [key, row] : written_) {
    if (range_.Contains(key)) rows.emplace_back(row).key = key;
  }
  std::ranges::inplace_merge(rows, rows.begin() + unwritten, {}, &Row::key);
  return rows;
}

}  // namespace tercet
