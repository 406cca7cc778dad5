#include "gateway/fences.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

using Kind = Fences::Kind;

// The first places are one for each kind, and hold for every sender what has found no room.
constexpr size_t kOverflows = 5;
// One sender's fences of such a span share a place, so that it can't use up the others'.
constexpr Duration kSharedFor = 1s;
constexpr Duration kLongestTick = 1s;

template <class T>
void RaiseTo(std::atomic<T>& value, T least) {
  for (T seen = value; seen < least && !value.compare_exchange_weak(seen, least);) continue;
}

SlotSet SetOf(std::span<const Slot> slots) {
  SlotSet set;
  for (const Slot slot : slots) slot == kSlotCount ? set.words.fill(UINT64_MAX) : set.Add(slot);
  return set;
}

}  // namespace

bool Fences::Fence::MayBeOf(const Sender& sender) const {
  const auto may_equal = [](uint64_t one, uint64_t other) { return one == other || one == 0 || other == 0; };
  return may_equal(host, sender.host) && may_equal(user, sender.user) && may_equal(program, sender.program) &&
         may_equal(image, sender.image);
}

void Fences::Fence::Add(const SlotSet& more) {
  for (size_t i = 0; i < SlotSet::kWords; ++i) {
    if ((more.words[i] & ~slots[i]) != 0) slots[i] |= more.words[i];
  }
}

Instant Fences::Fence::forgotten_at() const {
  const Kind now = kind;
  if (now == Kind::kNone) return Instant::min();
  return until.load() + (now == Kind::kDoubt ? Duration() : now == Kind::kWrote ? kLongestCall : kLongestThought);
}

bool Fences::Raise(const Remains& remains, Instant now) {
  const auto& [watched_slot, keys, multi_slot] = remains.unfinished;
  if (!remains.written.empty()) Raise(Kind::kWrote, remains, SetOf(remains.written), now);
  if (watched_slot) Raise(Kind::kWatched, remains, SetOf({&*watched_slot, 1}), now);
  if (multi_slot) Raise(Kind::kInMulti, remains, SetOf({&*multi_slot, 1}), now);
  return !remains.written.empty() || watched_slot || multi_slot;
}

void Fences::Raise(Kind kind, const Remains& remains, const SlotSet& slots, Instant now) {
  const Sender& sender = remains.sender;
  const Instant opened{Duration(remains.opened_ns)};
  for (Fence& fence : all()) {
    if (fence.kind != kind || now - fence.raised.load() >= kSharedFor || fence.host != sender.host ||
        fence.user != sender.user || fence.program != sender.program || fence.image != sender.image) {
      continue;
    }
    fence.Add(slots);
    for (Instant seen = fence.opened; seen > opened && !fence.opened.compare_exchange_weak(seen, opened);) continue;
    if (fence.watched_keys != remains.unfinished.watched_keys) fence.watched_keys = 0;
    RaiseTo(fence.until, now + kLength);
    ++version_;
    return;
  }
  Fence* fence = Claim(kMost, sender, now);
  if (fence != nullptr) {
    fence->opened = opened;
    fence->watched_keys = remains.unfinished.watched_keys;
  } else {
    fence = &fences_[static_cast<size_t>(kind)];
    RaiseTo(fence->until, now + kLength);
  }
  fence->Add(slots);
  Publish(*fence, kind);
}

void Fences::Prolong(const Sender& sender, Instant call_began, Slot slot, Instant now) {
  for (Fence& fence : all()) {
    if (fence.kind == Kind::kWrote && TimeAt(now) < fence.until.load() &&
        call_began >= fence.raised.load() - kLongestWait && fence.MayBeOf(sender) &&
        (slot == kSlotCount || fence.Has(slot))) {
      RaiseTo(fence.until, now + kLength);
    }
  }
}

bool Fences::AnyStands(Instant now) {
  return std::ranges::any_of(
      all(), [now](const Fence& fence) { return fence.kind > Kind::kDoubt && now < fence.until.load(); });
}

// A place that is only remembered is taken when there is no other.
Fences::Fence* Fences::Claim(size_t most, const Sender& sender, Instant now) {
  const Instant time = TimeAt(now);
  for (const bool crowded : {false, true}) {
    for (size_t i = kOverflows; i < most; ++i) {
      Fence& fence = fences_[i];
      const auto vacant = [&] { return fence.forgotten_at() <= time || (crowded && fence.until.load() <= time); };
      if (!vacant() || fence.claimed.exchange(true)) continue;
      if (!vacant()) {
        fence.claimed = false;
        continue;
      }
      fence.kind = Kind::kNone;
      fence.has_input = false;
      fence.host = sender.host;
      fence.user = sender.user;
      fence.program = sender.program;
      fence.image = sender.image;
      fence.raised = now;
      fence.until = now + kLength;
      fence.client = fence.answered = 0;
      for (std::atomic<uint64_t>& word : fence.slots) word.store(0, std::memory_order_relaxed);
      RaiseTo(used_, i + 1);
      return &fence;
    }
  }
  return nullptr;
}

void Fences::Publish(Fence& fence, Kind kind) {
  fence.kind = kind;
  fence.claimed = false;
  ++version_;
}

Fences::Fence* Fences::PostDoubt(const Sender& sender, uint64_t client, Instant now) {
  Fence* doubt = Claim(kMost / 2, sender, now);
  if (doubt == nullptr) return nullptr;
  doubt->client = client;
  Publish(*doubt, Kind::kDoubt);
  return doubt;
}

bool Fences::Renew(Fence& doubt, uint64_t client, Instant now) {
  if (doubt.client != client) return false;
  if (doubt.until.exchange(now + kLength) <= now) ++version_;
  return true;
}

void Fences::Withdraw(Fence& doubt, uint64_t client) {
  if (Kind kind = Kind::kDoubt; doubt.client == client) doubt.kind.compare_exchange_strong(kind, Kind::kNone);
}

void Fences::KeepTime(Instant now, bool serves) {
  const Instant last = kept_at_;
  if (!serves || now - last > kLongestTick) {
    for (Fence& fence : all()) {
      // After a reboot, the clock has begun again.
      const bool rebooted = !serves && now < last;
      if (fence.kind != Kind::kDoubt && fence.until.load() > last) {
        fence.until = now + kLength;
        if (!serves) fence.opened = fence.raised = Instant();
      } else if (rebooted) {
        fence.kind = Kind::kNone;
        fence.until = Instant();
      }
    }
    ++version_;
  }
  kept_at_ = now;
}

Instant Fences::TimeAt(Instant now) const { return std::min(now, kept_at_.load() + kLongestTick); }

}  // namespace tercet::gateway
