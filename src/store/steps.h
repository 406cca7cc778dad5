#pragma once

// A range is read in steps, each of a bounded size and amount of work. A step that leaves part of the range unread ends
// with a row that says where that part begins. So whoever stops asking stops the work, and can go on from there.

#include <span>

#include "store/paging.h"

namespace tercet {

inline constexpr uint32_t kStepBytes = 1 * kMiB;
// A scan ends after this many times `request_timeout`.
inline constexpr int kTimeoutsPerScan = 4;

// What a row counts toward a step: about the memory that it takes.
inline uint64_t StepBytes(std::string_view key, uint64_t value_bytes) { return key.size() + value_bytes + 128; }
inline uint64_t StepBytes(const Row& row) { return StepBytes(row.key, row.value.size()); }

// Where a scan stands: at a row, or at the bound of what it has not read.
struct ScanPlace {
  std::string_view key;
  bool is_row = false;

  static ScanPlace Of(const KeyRange& unread, bool reverse) { return {reverse ? unread.end : unread.start}; }

  // The bound of a range that begins here.
  std::string Bound(bool reverse) const { return is_row && reverse ? std::string(key) + '\0' : std::string(key); }

  // A row comes after a bound if it may lie in the range that begins there.
  bool Precedes(const ScanPlace& other, bool reverse) const {
    if (reverse && (unbounded() || other.unbounded())) return !other.unbounded();
    const int order = key.compare(other.key);
    if (order != 0) return (order < 0) != reverse;
    return is_row != other.is_row && is_row == reverse;
  }

 private:
  bool unbounded() const { return !is_row && key.empty(); }
};

inline Row StopAt(const ScanPlace& place, bool reverse) { return {.key = place.Bound(reverse), .stops = true}; }

// What a scan has left of `range` from `bound` on.
inline KeyRange RangeFrom(const KeyRange& range, std::string bound, bool reverse) {
  return reverse ? KeyRange{range.start, std::move(bound)} : KeyRange{std::move(bound), range.end};
}

// Removes the row that says where a step stopped, and returns its bound.
inline std::optional<std::string> TakeStop(std::vector<Row>& rows) {
  if (rows.empty() || !rows.back().stops) return std::nullopt;
  std::string bound = std::move(rows.back().key);
  rows.pop_back();
  return bound;
}

inline Error ScanTooLong() {
  return {Code::kOverloaded,
          "the scan had too much to read: try again, as the deleted keys that it passed are remembered, or set a "
          "smaller LIMIT"};
}

// Gathers the steps of a range into one answer.
class Collector {
 public:
  explicit Collector(const Query& query)
      : bundles_(query.bundles), keys_only_(query.keys_only), counts_(query.counts) {}

  // Fails if the answer has become too large. A first step that is also the `last` is not bundled.
  Result<> Add(std::vector<Row> rows, bool last);
  uint64_t count() const { return count_; }
  uint64_t bytes() const { return bytes_; }  // Toward kMaxRequestBytes.
  std::vector<Row> Take() { return std::move(rows_); }

 private:
  void Bundle(std::span<const Row> rows);

  bool bundles_;
  bool keys_only_;  // A bundle then has no values.
  std::optional<Grouping> counts_;
  std::vector<Row> rows_;
  uint64_t count_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tercet
