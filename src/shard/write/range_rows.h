#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "store/batch.h"
#include "store/query.h"

namespace tercet {

// The first keys of a range at the end of the log, for a write that depends on them. They are looked up while other
// writes go on, and those writes are then laid over the answer. So nothing waits for the lookup, and no writer can make
// it start again, except by deleting keys among those that it has found.
class RangeRows {
 public:
  // `query` is that of the lookup.
  explicit RangeRows(const Query& query) : range_(*query.range), asked_(query.limit) {}

  void OnAnswer(std::vector<Row> rows);
  // Call it in order for every batch that had not committed when the lookup began. Batches may be given again,
  // from any of them on.
  void Overlay(std::string_view entries);
  // The same for a batch that has been sorted, as one must be that many lookups wait for.
  void Overlay(std::span<const Entry> sorted);
  // Whether the rows reach the end of the range.
  bool whole() const { return whole_; }
  // The rows as far as they are known, in order. Some may not be live.
  std::vector<Row> Known() const;

 private:
  void EndAt(const std::string& last);

  KeyRange range_;
  uint32_t asked_;
  bool whole_ = true;
  std::vector<Row> found_;
  std::map<std::string, Row> written_;
};

}  // namespace tercet
