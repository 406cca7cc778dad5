#include "store/steps.h"

#include <algorithm>
#include <iterator>

#include "base/buffer.h"
#include "base/bulk.h"
#include "store/counting.h"

namespace tercet {
namespace {

// A value of this size is not worth copying, and a reply has few of them.
constexpr size_t kLeastUnbundledBytes = 16 * kKiB;
constexpr size_t kMostFramingBytes = 20;  // Of a key and a value.

}  // namespace

Result<> Collector::Add(std::vector<Row> rows, bool last) {
  if (counts_) {
    Fold(*counts_, std::move(rows), rows_);
    for (; count_ < rows_.size(); ++count_) bytes_ += ReplyBytes(rows_[count_]);
    return count_ > kMostFoldedRows ? Fail(ReplyTooLarge()) : Result<>();
  }
  count_ += rows.size();
  for (const Row& row : rows) bytes_ += ReplyBytes(row);
  if (bytes_ > kMaxRequestBytes) return Fail(ReplyTooLarge());
  if (rows_.empty() && (last || !bundles_)) {
    rows_ = std::move(rows);
  } else if (!bundles_) {
    std::ranges::move(rows, std::back_inserter(rows_));
  } else {
    for (auto next = rows.begin(); next != rows.end();) {
      const auto large =
          std::find_if(next, rows.end(), [](const Row& row) { return row.value.size() >= kLeastUnbundledBytes; });
      if (large != next) Bundle({next, large});
      next = large;
      if (next != rows.end()) rows_.push_back(std::move(*next++));
    }
  }
  return {};
}

void Collector::Bundle(std::span<const Row> rows) {
  size_t most = kFraming;
  for (const Row& row : rows) most += row.key.size() + row.value.size() + kMostFramingBytes;
  const FreshBytes text(most);
  char* end = text.span.data();
  UnixMs first_expiry = 0;
  for (const Row& row : rows) {
    KeepEarlier(first_expiry, row.expires_at);
    end = PutBulk(end, row.key);
    if (!keys_only_) end = PutBulk(end, row.value.view());
  }
  rows_.push_back({.live = true,
                   .value = text.bytes.Slice(0, end - text.span.data()),
                   .bundled = static_cast<uint32_t>(rows.size()),
                   .expires_at = first_expiry});
}

}  // namespace tercet
