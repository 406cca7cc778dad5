#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "gateway/quarantine/sender_quarantine.h"

namespace tercet::gateway {

// Keeps one connection's watch and open MULTI counted among the fences, where the gateway that follows a crash finds
// them.
class OpenTransaction {
 public:
  explicit OpenTransaction(std::shared_ptr<SenderQuarantine> fences) : quarantine_(std::move(fences)) {}
  OpenTransaction(const OpenTransaction&) = delete;
  OpenTransaction& operator=(const OpenTransaction&) = delete;
  ~OpenTransaction() { Set(std::nullopt, std::nullopt); }

  // As in Unfinished.
  void Set(std::optional<Slot> watched, std::optional<Slot> multi) {
    if (watched != watched_)
      quarantine_->MoveOpen(SenderQuarantine::Kind::kWatched, std::exchange(watched_, watched), watched);
    if (multi != multi_) quarantine_->MoveOpen(SenderQuarantine::Kind::kInMulti, std::exchange(multi_, multi), multi);
  }

 private:
  const std::shared_ptr<SenderQuarantine> quarantine_;
  std::optional<Slot> watched_;
  std::optional<Slot> multi_;
};

}  // namespace tercet::gateway
