#pragma once

#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/prefetch.h"

namespace tercet::scan {

// A set of strings, each kept as a 128-bit hash, whose look-ups can be prefetched. It only grows.
class PrintSet {
 public:
  struct Print {
    uint64_t low = 0;
    uint64_t high = 0;  // Never zero, except in an empty cell.

    friend bool operator==(const Print&, const Print&) = default;
  };

  static Print PrintOf(std::string_view text, uint64_t seed) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(text.data(), text.size(), seed);
    return {hash.low64, hash.high64 | 1};
  }

  void Prefetch(const Print& print) const { PrefetchLine(&cells_[print.low & (cells_.size() - 1)]); }
  bool Contains(const Print& print) const { return cells_[Probe(print)] == print; }

  size_t size() const { return size_; }

  // Requires: it is not here yet.
  void Add(const Print& print) {
    if (++size_ * 4 > cells_.size() * 3) {
      for (const Print& old : std::exchange(cells_, std::vector<Print>(2 * cells_.size()))) {
        if (old.high != 0) cells_[Probe(old)] = old;
      }
    }
    cells_[Probe(print)] = print;
  }

 private:
  size_t Probe(const Print& print) const {
    const size_t mask = cells_.size() - 1;
    size_t at = print.low & mask;
    while (cells_[at].high != 0 && cells_[at] != print) at = (at + 1) & mask;
    return at;
  }

  std::vector<Print> cells_ = std::vector<Print>(1);
  size_t size_ = 0;
};

}  // namespace tercet::scan
