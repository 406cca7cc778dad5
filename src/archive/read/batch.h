#pragma once

#include "archive/repository.h"

namespace tercet::archive {

// Reads items side by side, in bounded memory, and passes them on in order. Nothing is read after a failure.
template <class Item, class Content>
class Batch {
 public:
  Batch(const Repository& place, std::function<Result<Content>(const Item&)> read,
        std::function<Result<>(const Item&, const Content&)> take, uint64_t most_bytes = 16 * kMiB)
      : place_(place), read_(std::move(read)), take_(std::move(take)), most_bytes_(most_bytes) {}

  bool Add(Item item, uint64_t bytes) {
    if (bytes_ + bytes > most_bytes_) std::ignore = Finish();
    items_.push_back(std::move(item));
    bytes_ += bytes;
    return outcome_.has_value();
  }

  Result<> Finish() {
    const auto take = [this](const Item& item, const Result<Content>& content) {
      outcome_ = content.and_then([&](const Content& sound) { return take_(item, sound); });
      return outcome_.has_value();
    };
    if (outcome_) place_.ReadAhead(items_, read_, take);
    items_.clear();
    bytes_ = 0;
    return outcome_;
  }

 private:
  const Repository& place_;
  const std::function<Result<Content>(const Item&)> read_;
  const std::function<Result<>(const Item&, const Content&)> take_;
  const uint64_t most_bytes_;  // At once.
  std::vector<Item> items_;
  uint64_t bytes_ = 0;
  Result<> outcome_;
};

}  // namespace tercet::archive
