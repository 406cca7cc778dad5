#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "gateway/fences.h"

namespace tercet::gateway {

// Keeps one connection's watch counted among the fences, where the gateway that follows a crash finds it.
class OpenWatch {
 public:
  explicit OpenWatch(std::shared_ptr<Fences> fences) : fences_(std::move(fences)) {}
  OpenWatch(const OpenWatch&) = delete;
  OpenWatch& operator=(const OpenWatch&) = delete;
  ~OpenWatch() { Set(std::nullopt); }

  void Set(std::optional<Slot> slot) {
    if (slot == slot_) return;
    if (slot) fences_->OnWatchBegun(*slot);
    if (const std::optional<Slot> ended = std::exchange(slot_, slot)) fences_->OnWatchEnded(*ended);
  }

 private:
  const std::shared_ptr<Fences> fences_;
  std::optional<Slot> slot_;
};

}  // namespace tercet::gateway
