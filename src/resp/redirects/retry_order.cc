#include "resp/redirects/retry_order.h"

#include <algorithm>
#include <utility>

namespace tercet::resp {
namespace {

// One that only reads is not held back, so it keeps its connection while the outage may still last.
constexpr Duration kOutageOverAfter = 10s;
// An ASK that has gone unanswered for this long never will be.
constexpr Duration kLongestAsk = 1s;

}  // namespace

void RetryOrder::Asked::Time(Instant now) {
  if (owed > 0) return;
  since = now;
  owed = open + overtaken;
}

bool RetryOrder::Obstructs(Instant now, const std::function<bool(Slot)>& serves) const {
  if (!slots_) return false;
  if (slots_->all_writes) return true;
  const auto ignored = [now](const auto& entry) { return now - entry.second.since > kLongestAsk; };
  if (std::ranges::any_of(slots_->asked, ignored)) return true;
  const auto down = now - slots_->outage_at > kOutageOverAfter ? slots_->down : slots_->down & slots_->reads;
  if (down.none()) return false;
  for (size_t slot = 0; slot < down.size(); ++slot) {
    if (down[slot] && serves(static_cast<Slot>(slot))) return true;
  }
  return false;
}

void RetryOrder::Raise(Slot slot, bool write) {
  if (!slots_) slots_ = std::make_unique<Slots>();
  slots_->writes[slot] = true;
  if (write) slots_->reads[slot] = true;
}

void RetryOrder::OnFailed(Slot slot, bool write, const Error& error, Instant now) {
  if (error.code != Code::kMoved && error.code != Code::kUnavailable) return;
  Raise(slot, write);
  if (error.code == Code::kUnavailable) {
    slots_->down[slot] = true;
    slots_->outage = error;
    slots_->outage_at = now;
  }
  const auto found = slots_->asked.find(slot);
  if (found != slots_->asked.end()) found->second.overtaken += std::exchange(found->second.open, 0);
}

const std::string* RetryOrder::Redirect(Slot slot, uint64_t command) const {
  const auto found = slots_->redirects.find(slot);
  return found == slots_->redirects.end() || command >= found->second.end ? nullptr : &found->second.reply;
}

void RetryOrder::EndRedirects(uint64_t answered, uint64_t next) {
  if (!slots_) return;
  for (auto& [slot, kept] : slots_->redirects) {
    const auto found = slots_->asked.find(slot);
    if (found == slots_->asked.end() || found->second.overtaken == 0) kept.end = std::min(kept.end, next);
  }
  std::erase_if(slots_->redirects, [answered](const auto& entry) { return entry.second.end <= answered; });
}

void RetryOrder::OnAsk(Slot slot, bool write, Instant now) {
  Raise(slot, write);
  Asked& asked = slots_->asked[slot];
  ++asked.open;
  asked.Time(now);
}

bool RetryOrder::Redeem(Slot slot, Instant now) {
  if (!slots_) return false;
  const auto found = slots_->asked.find(slot);
  if (found == slots_->asked.end()) return false;
  Asked& asked = found->second;
  const bool passes = asked.overtaken == 0;
  --(passes ? asked.open : asked.overtaken);
  --asked.owed;
  asked.Time(now);
  if (asked.open + asked.overtaken > 0) return passes;
  slots_->asked.erase(found);
  if (passes) slots_->writes[slot] = slots_->reads[slot] = false;
  return passes;
}

}  // namespace tercet::resp
