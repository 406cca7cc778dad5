#pragma once

#include <cstring>
#include <memory>
#include <utility>

#include "top/memtable.h"

namespace tercet {

// The memtable that takes a shard's writes, with a window on its next free bytes.
//
// With thousands of shards, a record holds a write or two, and each object that it passes is a cache miss. Most records
// are therefore copied straight into the window, and the memtable hears of them only when it is next used.
class ActiveMemtable {
 public:
  // Not if the window is closed or too small, or the batch is large.
  bool Fits(size_t bytes) const { return bytes <= room_ && bytes < Memtable::kLeastIndexedAtOnce; }
  bool TryAppend(std::string_view batch) {
    if (!Fits(batch.size())) return false;
    std::memcpy(next_, batch.data(), batch.size());
    next_ += batch.size();
    room_ -= batch.size();
    untold_ += batch.size();
    return true;
  }
  void PrefetchWindow(size_t bytes) const {
    PrefetchBytes(next_, std::min<size_t>({bytes, room_, kMostPrefetchedBytes}));
  }
  // For a batch that does not fit. It goes one pointer further with each step from 0.
  void PrefetchMemtable(int step) const {
    step == 0 ? PrefetchBytes(memtable_.get(), sizeof(Memtable)) : memtable_->PrefetchForAppend(step - 1);
  }

  // Requires: it is closed.
  void OpenWindow() {
    const std::span<char> window = memtable_->Window();
    next_ = window.data();
    opened_with_ = room_ = window.size();
  }
  // Returns the bytes that the window took.
  uint32_t CloseWindow() {
    get();
    return std::exchange(opened_with_, 0) - std::exchange(room_, 0);
  }

  // Close the window before appending through these.
  Memtable* operator->() const { return get(); }
  Memtable* get() const {
    if (untold_ > 0) memtable_->TakeFromWindow(std::exchange(untold_, 0));
    return memtable_.get();
  }

  std::unique_ptr<Memtable> Replace(std::unique_ptr<Memtable> next) {
    CloseWindow();
    return std::exchange(memtable_, std::move(next));
  }

 private:
  static constexpr size_t kMostPrefetchedBytes = 4 * kKiB;

  char* next_ = nullptr;
  uint32_t room_ = 0;
  mutable uint32_t untold_ = 0;
  uint32_t opened_with_ = 0;
  std::unique_ptr<Memtable> memtable_;
};

}  // namespace tercet
