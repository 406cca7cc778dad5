#include "gateway/fences.h"

#include <algorithm>
#include <tuple>

namespace tercet::gateway {
namespace {

using Fence = Fences::Fence;
using Kind = Fences::Kind;

// The first places are one for each kind, and hold for every sender what has found no room.
constexpr size_t kOverflows = 5;
// One place in this many is for doubts, and no other, so that a crowd of them displaces no fence.
constexpr size_t kPlacesPerDoubt = 3;
// One sender's fences of such a span share a place, so that it can't use up the others'.
constexpr Duration kSharedFor = 1s;
constexpr Duration kLongestTick = 1s;

// Returns what it was.
template <class T>
T RaiseTo(std::atomic<T>& value, T least) {
  T seen = value;
  while (seen < least && !value.compare_exchange_weak(seen, least)) continue;
  return seen;
}

void CountDown(std::atomic<uint32_t>& count) {
  for (uint32_t seen = count; seen > 0 && !count.compare_exchange_weak(seen, seen - 1);) continue;
}

SlotSet SetOf(std::span<const Slot> slots) {
  SlotSet set;
  for (const Slot slot : slots) slot == kSlotCount ? set.words.fill(UINT64_MAX) : set.Add(slot);
  return set;
}

// Widens the most similar of the others that are only remembered, so that it covers this one too, which is claimed.
bool Fold(const Fence& fence, std::span<Fence> others, Instant time) {
  const auto takes = [&](const Fence& other) {
    return other.kind == fence.kind && other.until.load() <= time && time < other.forgotten_at();
  };
  const auto distance = [&fence](const Fence& other) {
    return std::tuple(other.host != fence.host, other.user != fence.user, other.program != fence.program,
                      other.image != fence.image, std::chrono::abs(other.until.load() - fence.until.load()));
  };
  Fence* kin = nullptr;
  for (Fence& other : others) {
    if (!other.claimed && takes(other) && (kin == nullptr || distance(other) < distance(*kin))) kin = &other;
  }
  if (kin == nullptr || kin->claimed.exchange(true)) return false;
  const bool folds = takes(*kin);
  if (folds) {
    for (const auto part : {&Fence::host, &Fence::user, &Fence::program, &Fence::image, &Fence::watched_keys}) {
      if (kin->*part != fence.*part) kin->*part = 0;
    }
    kin->opened = std::min(kin->opened.load(), fence.opened.load());
    kin->raised = std::min(kin->raised.load(), fence.raised.load());
    RaiseTo(kin->until, fence.until.load());
    kin->AwaitWarnings(fence.unwarned);
    for (size_t i = 0; i < SlotSet::kWords; ++i) kin->slots[i] |= fence.slots[i];
  }
  kin->claimed = false;
  return folds;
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

void Fences::Fence::AwaitWarnings(uint32_t connections) {
  unwarned += connections;
  unwarned_keyless += connections;
}

void Fences::Fence::OnWarned(bool keyless) { CountDown(keyless ? unwarned_keyless : unwarned); }

void Fences::OnWatchEnded(Slot slot) { CountDown(open_watches_[slot]); }

void Fences::OnCrash(Instant now) {
  SlotSet slots;
  uint32_t watches = 0;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const uint32_t open = open_watches_[slot].exchange(0);
    if (open > 0) slots.Add(slot);
    watches += open;
  }
  if (watches > 0) Raise(Kind::kWatched, {}, slots, now, watches);
}

bool Fences::Raise(const Remains& remains, Instant now, bool cut_off) {
  const auto& [watched_slot, keys, multi_slot] = remains.unfinished;
  if (!remains.written.empty()) Raise(Kind::kWrote, remains, SetOf(remains.written), now);
  if (watched_slot) Raise(Kind::kWatched, remains, SetOf({&*watched_slot, 1}), now, cut_off ? 1 : 0);
  if (multi_slot) Raise(Kind::kInMulti, remains, SetOf({&*multi_slot, 1}), now, cut_off ? 1 : 0);
  return !remains.written.empty() || watched_slot || multi_slot;
}

void Fences::Raise(Kind kind, const Remains& remains, const SlotSet& slots, Instant now, uint32_t unwarned) {
  const Sender& sender = remains.sender;
  const Instant opened{Duration(remains.opened_ns)};
  for (Fence& fence : all()) {
    if (fence.kind != kind || now - fence.raised.load() >= kSharedFor || !fence.IsOf(sender)) continue;
    fence.Add(slots);
    fence.AwaitWarnings(unwarned);
    for (Instant seen = fence.opened; seen > opened && !fence.opened.compare_exchange_weak(seen, opened);) continue;
    if (fence.watched_keys != remains.unfinished.watched_keys) fence.watched_keys = 0;
    RaiseTo(fence.until, now + kLength);
    ++version_;
    return;
  }
  Fence* fence = Claim(kind, sender, now);
  if (fence != nullptr) {
    fence->opened = opened;
    fence->watched_keys = remains.unfinished.watched_keys;
  } else {
    fence = &Overflow(kind, sender, now);
  }
  fence->Add(slots);
  fence->AwaitWarnings(unwarned);
  Publish(*fence, kind);
}

Fences::Fence& Fences::Overflow(Kind kind, const Sender& sender, Instant now) {
  const auto kin = std::ranges::find_if(fences_, [&](const Fence& fence) {
    return fence.kind == kind && fence.host == sender.host && fence.user == sender.user &&
           fence.until.load() > now + kLongestTick;
  });
  Fence& fence = kin != fences_.end() ? *kin : fences_[static_cast<size_t>(kind)];
  RaiseTo(fence.until, now + kLength);
  fence.program = fence.image = fence.watched_keys = 0;
  fence.opened = Instant();
  return fence;
}

bool Fences::Covers(const Fence& fence, const Sender& sender, Instant call_began, Instant now) const {
  return fence.kind == Kind::kWrote && TimeAt(now) < fence.until.load() &&
         call_began >= fence.raised.load() - kLongestWait && fence.MayBeOf(sender);
}

// Calls that wait side by side add their time once.
void Fences::Prolong(const Sender& sender, Instant call_began, Slot slot, Instant since, Instant now) {
  for (Fence& fence : all()) {
    if (!Covers(fence, sender, call_began, now) || (slot != kSlotCount && !fence.Has(slot))) continue;
    const Instant from = std::max({since, fence.raised.load(), RaiseTo(fence.stood_until, now)});
    if (from >= now) continue;
    const auto longer = [&](Instant until) { return std::max(until, std::min(until + (now - from), now + kLength)); };
    for (Instant seen = fence.until; !fence.until.compare_exchange_weak(seen, longer(seen));) continue;
  }
}

void Fences::Restart(const Sender& sender, Instant call_began, Instant now) {
  for (Fence& fence : all()) {
    if (Covers(fence, sender, call_began, now)) RaiseTo(fence.until, now + kLength);
  }
}

bool Fences::AnyStands(Instant now) {
  return std::ranges::any_of(
      all(), [now](const Fence& fence) { return fence.kind > Kind::kDoubt && now < fence.until.load(); });
}

// A fence that is only remembered makes way if there is no other place: one of the same sender, or else the one that
// spans the least time, so that none grows for ever.
Fences::Fence* Fences::Claim(Kind kind, const Sender& sender, Instant now) {
  const Instant time = TimeAt(now);
  const auto over = [time](const Fence& fence) { return fence.kind == Kind::kNone || fence.until.load() <= time; };
  const auto worth = [&sender](const Fence& fence) {
    return std::pair(!fence.IsOf(sender), fence.until.load() - fence.raised.load());
  };
  std::array<bool, kOverflows> lone{};  // By kind: there is no other to fold it into.
  for (;;) {
    Fence* best = nullptr;
    for (size_t i = kOverflows; i < kMost && (best == nullptr || best->forgotten_at() > time); ++i) {
      Fence& fence = fences_[i];
      if ((i % kPlacesPerDoubt == 0) != (kind == Kind::kDoubt) || fence.claimed || !over(fence)) continue;
      if (lone[static_cast<size_t>(fence.kind.load())] && time < fence.forgotten_at()) continue;
      if (best == nullptr || fence.forgotten_at() <= time || worth(fence) < worth(*best)) best = &fence;
    }
    if (best == nullptr) return nullptr;
    Fence& fence = *best;
    if (fence.claimed.exchange(true)) continue;
    if (!over(fence)) {
      fence.claimed = false;
      continue;
    }
    if (time < fence.forgotten_at() && !Fold(fence, std::span(fences_).subspan(kOverflows), time)) {
      lone[static_cast<size_t>(fence.kind.load())] = true;
      fence.claimed = false;
      continue;
    }
    ++version_;  // So a gate that misses this one sees the wider one.
    fence.kind = Kind::kNone;
    fence.has_input = false;
    fence.unwarned = fence.unwarned_keyless = 0;
    fence.host = sender.host;
    fence.user = sender.user;
    fence.program = sender.program;
    fence.image = sender.image;
    fence.raised = fence.stood_until = now;
    fence.until = now + kLength;
    fence.client = fence.answered = 0;
    for (std::atomic<uint64_t>& word : fence.slots) word.store(0, std::memory_order_relaxed);
    RaiseTo(used_, static_cast<size_t>(best - fences_.data()) + 1);
    return best;
  }
}

void Fences::Publish(Fence& fence, Kind kind) {
  fence.kind = kind;
  fence.claimed = false;
  ++version_;
}

Fences::Fence* Fences::PostDoubt(const Sender& sender, uint64_t client, Instant now) {
  Fence* doubt = Claim(Kind::kDoubt, sender, now);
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
    // After a reboot, the clock has begun again. A crash that still matters has left its marker.
    const bool rebooted = !serves && now < last;
    if (rebooted) refuse_writes_until = Instant();
    for (Fence& fence : all()) {
      if (fence.kind != Kind::kDoubt && fence.until.load() > last) {
        fence.until = now + kLength;
        if (!serves) fence.opened = fence.raised = fence.stood_until = Instant();
      } else if (rebooted) {
        fence.kind = Kind::kNone;
        fence.until = fence.stood_until = Instant();
      }
    }
    ++version_;
  }
  kept_at_ = now;
  for (Fence& fence : std::span(fences_).first(kOverflows)) {
    const Instant until = fence.until;
    if (fence.kind == Kind::kNone || now < fence.forgotten_at()) continue;
    std::ranges::fill(fence.slots, 0);
    fence.unwarned = fence.unwarned_keyless = 0;
    if (fence.until.load() != until) std::ranges::fill(fence.slots, UINT64_MAX);  // One was raised meanwhile.
  }
}

Instant Fences::TimeAt(Instant now) const { return std::min(now, kept_at_.load() + kLongestTick); }

}  // namespace tercet::gateway
