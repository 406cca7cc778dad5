#include "scan/page.h"

#include <algorithm>

#include "store/paging.h"

namespace tercet::scan {

void Page::Add(std::vector<Row> rows) {
  for (Row& row : rows) {
    bytes_ += ReplyBytes(row);
    rows_.push_back(std::move(row));
  }
  if (rows_.size() / 2 > limit_ || bytes_ - trimmed_bytes_ > kMaxRequestBytes) Trim();
}

// The row that passes the size limit stays, so that Take sees the excess unless earlier rows push it out.
void Page::Trim() {
  std::ranges::sort(rows_, [this](const Row& a, const Row& b) { return Precedes(a.key, b.key, reverse_); });
  size_t kept = 0;
  bytes_ = 0;
  while (kept < std::min<size_t>(rows_.size(), limit_) && bytes_ <= kMaxRequestBytes)
    bytes_ += ReplyBytes(rows_[kept++]);
  rows_.resize(kept);
  trimmed_bytes_ = bytes_;
  if (kept > 0 && (kept == limit_ || bytes_ > kMaxRequestBytes)) last_key_ = rows_.back().key;
}

bool Page::Excludes(const KeyRange& range) const {
  if (!last_key_) return false;
  return reverse_ ? !range.end.empty() && range.end <= *last_key_ : *last_key_ < range.start;
}

Result<std::vector<Row>> Page::Take() {
  Trim();
  if (bytes_ > kMaxRequestBytes) return Fail(ReplyTooLarge());
  return std::move(rows_);
}

}  // namespace tercet::scan
