#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "base/prefetch.h"
#include "base/units.h"
#include "gateway/quarantine/mark.h"

namespace tercet::gateway {

// The marks of all fences, in one hash table with linear probing that any thread of any process may use. A cell names
// its owner, so it is free again as soon as that is gone, and nothing is ever cleared.
class MarkTable {
 public:
  using Cell = std::atomic<uint32_t>;  // Zero if it was never used.
  static constexpr int kOwnerBits = 12;
  static constexpr size_t kCellsInAFile = 16 * kMiB / sizeof(Cell);

  struct Owner {
    uint32_t id = 0;    // Never zero.
    uint64_t salt = 0;  // It differs from that of every earlier owner of the id.
  };
  enum class Added : uint8_t { kNew, kKnown, kNoRoom };

  // Requires: `count` is a power of two.
  MarkTable(std::shared_ptr<Cell[]> cells, size_t count) : cells_(std::move(cells)), mask_(count - 1) {}
  explicit MarkTable(size_t count = kMiB / sizeof(Cell)) : MarkTable(std::make_unique<Cell[]>(count), count) {}

  // In a full table, it errs toward true for one mark in 16,000.
  bool Has(Owner owner, Mark mark) const {
    const auto [first, wanted] = Locate(owner, mark);
    for (size_t step = 0; step < kLongestProbe; ++step) {
      if (const uint32_t seen = At(first + step); seen == wanted || seen == 0) return seen == wanted;
    }
    return false;
  }

  // `lives` takes an owner's id.
  template <class Lives>
  Added Add(Owner owner, Mark mark, Lives lives) {
    const auto [first, wanted] = Locate(owner, mark);
    for (size_t step = 0; step < kLongestProbe; ++step) {
      uint32_t seen = At(first + step);
      if (seen == wanted) return Added::kKnown;
      const bool free = seen == 0 || !lives(seen >> kPrintBits);
      if (free && At(first + step).compare_exchange_strong(seen, wanted)) return Added::kNew;
    }
    return Added::kNoRoom;
  }
  void Prefetch(Owner owner, Mark mark) const { PrefetchLine(&At(Locate(owner, mark).first)); }

 private:
  static constexpr int kPrintBits = 32 - kOwnerBits;
  static constexpr size_t kLongestProbe = 64;

  Cell& At(size_t place) const { return cells_[static_cast<std::ptrdiff_t>(place & mask_)]; }
  static std::pair<size_t, uint32_t> Locate(Owner owner, Mark mark) {
    const uint64_t hash = Hash(RawBytes(mark.identity()), owner.salt);
    return {hash, owner.id << kPrintBits | static_cast<uint32_t>(hash >> (64 - kPrintBits))};
  }

  std::shared_ptr<Cell[]> cells_;
  size_t mask_;
};

}  // namespace tercet::gateway
