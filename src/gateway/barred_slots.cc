#include "gateway/barred_slots.h"

#include <algorithm>
#include <utility>

#include "base/unsent_writes.h"

namespace tercet::gateway {
namespace {

constexpr const char* kBecause = "; an earlier command of this connection and slot was refused\r\n";
constexpr std::string_view kLeftOut = ErrorOfUnsentWrite(
    "-UNCERTAIN this connection has not paused since a refusal, so its later writes to the slot will be run, and a "
    "repeat of this one would land behind them; it was left out\r\n");

}  // namespace

void BarredSlots::Raise(Slot slot, std::string_view error, uint64_t replies, Duration linger) {
  Bar& bar = bars_[slot];
  const std::string_view cause = error.substr(0, std::min(error.find('\r'), error.find(kBecause)));
  if (!latest_error_.view().starts_with(cause)) latest_error_ = Bytes(std::string(cause) + kBecause);
  bar.error = latest_error_;
  bar.cause_heard_at.reset();
  latest_ = bar.replies = bar.cause = replies;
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
  return bar != nullptr && answered_ <= bar->replies ? &bar->error : nullptr;
}

const Bytes* BarredSlots::Refuse(Slot slot, uint64_t replies, Instant now) {
  const Bytes* error = Renew(slot, replies, now);
  heard_ = std::max(heard_, heard_after_write_);
  return error;
}

// Only its own slot is renewed, so that a client of many slots need never pause in all of them at once.
const Bytes* BarredSlots::Renew(Slot slot, uint64_t replies, Instant now) {
  Bar* own = Holding(slot, now);
  Bar* cause = own != nullptr ? own : Holding(kEverySlot, now);
  if (cause == nullptr) return nullptr;
  if (heard_ > cause->cause && !Lingers(*cause, now)) {
    static const Bytes kReply(nullptr, kLeftOut);
    if (!cause->cause_heard_at) cause->cause_heard_at = now;
    if (now - std::max(*cause->cause_heard_at, overloaded_at_) >= kLongestRenewal) return &kReply;
  }
  if (cause != own) {
    Bar bar{.error = cause->error, .cause = replies};
    own = &bars_.insert_or_assign(slot, std::move(bar)).first->second;
  }
  latest_ = own->replies = replies;
  return &own->error;
}

void BarredSlots::OnAnswered(uint64_t replies, uint64_t bytes, Instant now) {
  if (read_ <= replies && (unread_.empty() || unread_.back().replies < replies)) unread_.push_back({replies, bytes});
  for (; !unanswered_.empty() && unanswered_.front().replies <= replies; unanswered_.pop_front()) {
    Bar& bar = bars_.at(unanswered_.front().slot);
    --bar.lingerers;
    bar.until = now + unanswered_.front().linger;
  }
}

void BarredSlots::OnBytesRead(uint64_t bytes) {
  for (; !unread_.empty() && unread_.front().bytes <= bytes; unread_.pop_front()) OnRead(unread_.front().replies);
}

void BarredSlots::OnQuiet(uint64_t replies) {
  heard_ = std::max(heard_, read_);
  quiet_ = replies + 1;
}

// A bar lingers by the time at which a write arrives, and dispatch may come much later.
void BarredSlots::OnSentAtMost(uint64_t position, Instant now) {
  if (read_ <= heard_ || (!sent_.empty() && sent_.back().position <= position && sent_.back().read >= read_)) return;
  const auto lingers = [&](const auto& each) { return each.second.replies < read_ && Lingers(each.second, now); };
  if (std::ranges::any_of(bars_, lingers)) return;
  while (!sent_.empty() && sent_.back().position >= position) sent_.pop_back();
  sent_.push_back({position, read_});
  for (auto& [slot, bar] : bars_) {
    if (bar.cause < read_ && !bar.cause_heard_at) bar.cause_heard_at = now;
  }
}

void BarredSlots::OnInput() {
  if (read_ >= quiet_) answered_ = std::max(answered_, quiet_);
}

void BarredSlots::Expire(Instant now) {
  erase_if(bars_, [this, now](const auto& entry) { return !Holds(entry.second, now); });
  if (bars_.empty()) unread_ = {};
  // The table never shrinks by itself, and one for all slots takes over 2 MB.
  if (bars_.size() < bars_.bucket_count() / 8) bars_.rehash(0);
}

std::vector<ConnectionState::Barred> BarredSlots::Export() const {
  std::vector<ConnectionState::Barred> live;
  live.reserve(bars_.size());
  for (const auto& [slot, bar] : bars_) live.push_back({slot, std::string(bar.error.view())});
  std::ranges::sort(live, {}, &ConnectionState::Barred::slot);
  return live;
}

}  // namespace tercet::gateway
