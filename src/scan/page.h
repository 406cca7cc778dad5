#pragma once

#include <vector>

#include "store/query.h"

namespace tercet::scan {

// The first rows of a range, from parts that arrive in any order and share no key.
class Page {
 public:
  explicit Page(const Query& query) : limit_(query.limit), reverse_(query.reverse) {}

  // Rows that can no longer be in a reply are dropped as it goes, so that it holds at most about two replies.
  void Add(std::vector<Row> rows);
  // Whether no row of `range` can be in the reply any more.
  bool Excludes(const KeyRange& range) const;
  // Fails if the rows are too large for one reply.
  Result<std::vector<Row>> Take();

 private:
  void Trim();

  uint32_t limit_;
  bool reverse_;
  std::vector<Row> rows_;
  std::optional<std::string> last_key_;  // Of a page that has been full.
  uint64_t bytes_ = 0;
  uint64_t trimmed_bytes_ = 0;
};

}  // namespace tercet::scan
