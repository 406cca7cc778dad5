#pragma once

// Finding a key in memory is a chain of cache misses. So keys take each step in groups, and their waits overlap.

#include <boost/container/static_vector.hpp>
#include <span>

#include "store/batch.h"
#include "store/query.h"

namespace tercet {

class Top;

inline constexpr size_t kKeysAtOnce = 32;
// A value up to this size is taken at once. A larger one is left to Search, which may want a worker.
inline constexpr size_t kMostEagerStateBytes = 4 * kKiB;

// One key of a group. The others may belong to other shards.
struct Sought {
  std::string_view key;
  Top* top = nullptr;
  // Set once the top is known to lack it: the era under which the row cache may have it. With neither this nor an
  // entry, only a search that may block can tell.
  uint64_t era = 0;
  Entry entry;  // It lasts until a memtable or the row cache is next used.

  bool found() const { return !entry.state.empty(); }
};

template <class T>
using KeyGroup = boost::container::static_vector<T, kKeysAtOnce>;

// Finds the newest entry of each key in the memtables of its top.
void SeekInMemtables(std::span<Sought> group);

// Makes the rows of a group from what was found.
class RowTaker {
 public:
  // `room` is for values, and is used up.
  explicit RowTaker(uint64_t& room) : room_(room) {}

  // Returns false, and leaves the new row alone, if its value is compressed or too large.
  bool Take(std::string_view state, bool with_value, Row& row);
  // Until this call, the values lie where they were found.
  void CopyValues();

 private:
  uint64_t& room_;
  KeyGroup<Bytes*> values_;
  size_t bytes_ = 0;
};

}  // namespace tercet
