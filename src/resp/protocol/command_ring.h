#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "resp/protocol/bounds.h"

namespace tercet::resp {

// The places of one connection's commands [head, tail), by their numbers. It stays as large as the deepest pipeline has
// made it only while all the rings that share `total_bytes` are within `kept_bytes`.
template <class Item>
class CommandRing {
 public:
  CommandRing(size_t& total_bytes, size_t kept_bytes) : total_bytes_(total_bytes), kept_bytes_(kept_bytes) {}

  Item& operator[](uint64_t number) { return items_[number & (items_.size() - 1)]; }
  const Item& operator[](uint64_t number) const { return items_[number & (items_.size() - 1)]; }

  // These three may move the items.

  // For the one at `tail`.
  void MakeRoom(uint64_t head, uint64_t tail) {
    if (tail - head == items_.size()) Fit(head, tail);
  }
  // Gives room back if most of it is unused, and returns whether it did.
  bool Shrink(uint64_t head, uint64_t tail) {
    if (items_.size() <= std::max(kSmallest, 4 * (tail - head))) return false;
    Fit(head, tail);
    return true;
  }
  // The same, if it is one of those that have too much together.
  bool ShrinkIfCrowded(uint64_t head, uint64_t tail) {
    return total_bytes_ > kept_bytes_ && charge_.bytes() > kKiB && Shrink(head, tail);
  }

 private:
  static constexpr size_t kSmallest = 4;

  void Fit(uint64_t head, uint64_t tail) {
    std::vector<Item> fitting(std::max(kSmallest, std::bit_ceil(2 * (tail - head))));
    for (uint64_t i = head; i < tail; ++i) fitting[i & (fitting.size() - 1)] = std::move((*this)[i]);
    items_ = std::move(fitting);
    charge_.Set(total_bytes_, items_.size() * sizeof(Item));
  }

  std::vector<Item> items_;  // Their number is a power of two.
  size_t& total_bytes_;
  const size_t kept_bytes_;
  Charge charge_;
};

}  // namespace tercet::resp
