#include "gateway/barred_slots.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr const char* kBecause = "; an earlier command of this connection and slot was refused\r\n";

}  // namespace

void BarredSlots::Raise(Slot slot, std::string_view error, uint64_t replies, Duration linger) {
  Bar& bar = bars_[slot];
  const std::string_view cause = error.substr(0, std::min(error.find('\r'), error.find(kBecause)));
  if (!latest_error_.view().starts_with(cause)) latest_error_ = Bytes(std::string(cause) + kBecause);
  bar.error = latest_error_;
  latest_ = bar.replies = replies;
  if (linger == Duration()) return;
  ++bar.lingerers;
  unanswered_.push_back({slot, replies, linger});
}

BarredSlots::Bar* BarredSlots::Holding(Slot slot, Instant now) {
  const auto found = bars_.find(slot);
  return found != bars_.end() && Holds(found->second, now) ? &found->second : nullptr;
}

const Bytes* BarredSlots::Find(Slot slot, Instant now) {
  const Bar* bar = Holding(slot, now);
  return bar != nullptr ? &bar->error : nullptr;
}

// Only its own slot is renewed, so that a client of many slots need never pause in all of them at once.
const Bytes* BarredSlots::Refuse(Slot slot, uint64_t replies, Instant now) {
  const Bar* cause = Holding(slot, now);
  if (cause == nullptr) cause = Holding(kEverySlot, now);
  if (cause == nullptr) return nullptr;
  Bar& bar = bars_[slot];
  if (&bar != cause) bar.error = cause->error;
  latest_ = bar.replies = replies;
  return &bar.error;
}

void BarredSlots::OnAnswered(uint64_t replies, Instant now) {
  for (; !unanswered_.empty() && unanswered_.front().replies <= replies; unanswered_.pop_front()) {
    Bar& bar = bars_.at(unanswered_.front().slot);
    --bar.lingerers;
    bar.until = now + unanswered_.front().linger;
  }
}

void BarredSlots::OnDrained(uint64_t replies) {
  last_drained_ = replies + 1;
  if (first_drained_ <= heard_) first_drained_ = last_drained_;
}

void BarredSlots::OnRead(uint64_t replies) {
  for (const uint64_t drained : {first_drained_, last_drained_}) {
    if (drained <= replies + 1) heard_ = std::max(heard_, drained);
  }
}

void BarredSlots::Expire(Instant now) {
  std::erase_if(bars_, [this, now](const auto& entry) { return !Holds(entry.second, now); });
}

std::vector<ConnectionState::Barred> BarredSlots::Export() const {
  std::vector<ConnectionState::Barred> live;
  live.reserve(bars_.size());
  for (const auto& [slot, bar] : bars_) live.push_back({slot, std::string(bar.error.view())});
  return live;
}

}  // namespace tercet::gateway
