#pragma once

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "base/ids.h"

namespace tercet::gateway {

struct SlotSet {
  static constexpr size_t kWords = kSlotCount / 64;
  static size_t WordOf(Slot slot) { return slot / 64 % kWords; }
  static uint64_t BitOf(Slot slot) { return uint64_t{1} << (slot % 64); }

  void Add(Slot slot) { words[WordOf(slot)] |= BitOf(slot); }
  std::vector<Slot> List() const {
    std::vector<Slot> slots;
    for (size_t i = 0; i < kWords; ++i) {
      for (uint64_t word = words[i]; word != 0; word &= word - 1) {
        slots.push_back(static_cast<Slot>(i * 64 + std::countr_zero(word)));
      }
    }
    return slots;
  }

  std::array<uint64_t, kWords> words{};
};

// Slots that are forgotten once they have aged twice. It takes no memory while it is empty.
class RecentSlots {
 public:
  void Add(Slot slot) {
    if (!newer_) newer_ = std::make_unique<SlotSet>();
    newer_->Add(slot);
  }
  void Age() { older_ = std::move(newer_); }
  void DropOlder() { older_.reset(); }
  bool empty() const { return !newer_ && !older_; }
  SlotSet All() const {
    SlotSet all = newer_ ? *newer_ : SlotSet();
    for (size_t i = 0; older_ && i < SlotSet::kWords; ++i) all.words[i] |= older_->words[i];
    return all;
  }

 private:
  std::unique_ptr<SlotSet> newer_;
  std::unique_ptr<SlotSet> older_;
};

}  // namespace tercet::gateway
