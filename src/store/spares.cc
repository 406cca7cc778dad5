#include "store/spares.h"

#include <algorithm>

namespace tercet {

std::vector<FileName> Spares::Add(const Spare& spare, uint64_t most_bytes) {
  std::vector<FileName> surplus;
  const std::lock_guard lock(mutex_);
  waiting_.push_back({spare, round_});
  bytes_ += spare.bytes;
  while (bytes_ > most_bytes) surplus.push_back(Remove(waiting_.begin()));
  return surplus;
}

std::optional<Spares::Spare> Spares::Take(uint64_t bytes) {
  if (bytes == 0) return std::nullopt;
  const auto misfit = [bytes](const Spare& spare) {
    return std::max(spare.bytes, bytes) - std::min(spare.bytes, bytes);
  };
  const std::lock_guard lock(mutex_);
  const auto nearest = std::ranges::min_element(waiting_, {}, misfit);
  if (nearest == waiting_.end() || misfit(*nearest) > std::min(nearest->bytes, bytes)) return std::nullopt;
  const Spare taken = *nearest;
  Remove(nearest);
  return taken;
}

std::vector<FileName> Spares::Expire(uint64_t rounds) {
  std::vector<FileName> expired;
  const std::lock_guard lock(mutex_);
  ++round_;
  while (!waiting_.empty() && round_ - waiting_.front().since >= rounds) expired.push_back(Remove(waiting_.begin()));
  return expired;
}

uint64_t Spares::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

FileName Spares::Remove(std::list<Waiting>::iterator spare) {
  const FileName name = spare->name;
  bytes_ -= spare->bytes;
  waiting_.erase(spare);
  return name;
}

}  // namespace tercet
