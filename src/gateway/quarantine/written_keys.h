#pragma once

#include <bitset>
#include <memory>
#include <string_view>
#include <vector>

#include "base/callback.h"
#include "base/hash.h"
#include "base/ring.h"
#include "gateway/quarantine/remains.h"

namespace tercet::gateway {

// A connection or a fence keeps no more than these, and beyond that only their slots.
inline constexpr size_t kMostKeys = 512;

inline KeyHash HashOfKey(std::string_view key) { return Checksum(key) | 1; }

// The keys that a repeat of one connection's unfinished call would write a second time. Orders are known by their
// count.
class WrittenKeys {
 public:
  bool empty() const { return pending_.empty() && newer_.empty() && older_.empty(); }

  // The key counts unless the order is given up unsent.
  void OnTaken(uint64_t order, Slot slot, KeyHash key) { pending_.push_back({order, {slot, key}}); }
  void OnUnsent(uint64_t order);
  // The client has been given the replies to so many.
  void OnAnswered(uint64_t orders) {
    for (; !pending_.empty() && pending_.front().order < orders; pending_.pop_front()) {
      if (const Key key = pending_.front().key; key.hash != 0) newer_.Add(key);
    }
  }
  // It counts in any case.
  void Add(Slot slot, KeyHash key) { newer_.Add({slot, key}); }

  // These concern only answered orders, whose keys are kept in two generations.
  void Age() {
    DropOlder();
    std::swap(older_, newer_);
  }
  void DropOlder();
  void Forget() {
    Age();
    DropOlder();
  }

  void Import(const Remains& remains);
  // An unanswered order counts if `counts` says so.
  void Export(Remains& remains, Function<bool(uint64_t order)> counts) const;

 private:
  struct Key {
    Slot slot = 0;
    KeyHash hash = 0;  // Zero stands for the whole slot.

    auto operator<=>(const Key&) const = default;
  };
  struct Pending {
    uint64_t order = 0;
    Key key;  // With no hash once the order is given up.
  };
  struct Set {
    bool empty() const { return keys.empty() && !slots; }
    void Add(Key key);

    std::vector<Key> keys;
    std::unique_ptr<std::bitset<kSlotCount>> slots;  // In their place.
  };

  Ring<Pending> pending_;
  Set newer_;
  Set older_;
};

}  // namespace tercet::gateway
