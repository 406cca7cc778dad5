#pragma once

#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/prefetch.h"

namespace tercet::scan {

// A set of strings of a fixed capacity, whose look-ups take one cache miss that can be prefetched.
//
// One half of a 128-bit hash says where to look, and the other is stored. So a string is taken for another only if it
// matches one of the few that its look-up passes: about once in 10^18 new strings. The set can't grow, since the first
// halves are gone.
class PrintSet {
 public:
  struct Print {
    uint64_t place = 0;
    uint64_t mark = 0;  // Never zero, which is an empty cell.
  };

  static Print PrintOf(std::string_view text, uint64_t seed) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(text.data(), text.size(), seed);
    return {hash.low64, hash.high64 | 1};
  }
  static uint64_t BytesFor(size_t capacity) { return CellsFor(capacity) * sizeof(uint64_t); }

  explicit PrintSet(size_t capacity = 0) : cells_(CellsFor(capacity)), room_(capacity), capacity_(capacity) {}

  size_t capacity() const { return capacity_; }
  bool full() const { return room_ == 0; }

  void Prefetch(const Print& print) const { PrefetchLine(&cells_[PlaceOf(print)]); }
  bool Contains(const Print& print) const { return cells_[Probe(print)] == print.mark; }
  // Does nothing if it is full.
  void Add(const Print& print) {
    if (!full() && std::exchange(cells_[Probe(print)], print.mark) == 0) --room_;
  }

 private:
  static size_t CellsFor(size_t capacity) { return capacity + capacity / 5 + 1; }

  size_t PlaceOf(const Print& print) const { return ((print.place >> 32) * cells_.size()) >> 32; }
  size_t Probe(const Print& print) const {
    size_t at = PlaceOf(print);
    while (cells_[at] != 0 && cells_[at] != print.mark) at = at + 1 < cells_.size() ? at + 1 : 0;
    return at;
  }

  std::vector<uint64_t> cells_;
  size_t room_;
  size_t capacity_;
};

}  // namespace tercet::scan
