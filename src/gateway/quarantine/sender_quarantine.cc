#include "gateway/quarantine/sender_quarantine.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tercet::gateway {
namespace {

using Fence = SenderQuarantine::Fence;
using Kind = SenderQuarantine::Kind;

static_assert(sizeof(SenderQuarantine::Table) == 1'718'400, "release 0.5.0 maps it too");
static_assert(sizeof(SenderQuarantine::Details) == 2'111'512, "release 0.6.0 maps it too");

// The first places are one for each kind, and hold for every sender what has found no room.
constexpr size_t kOverflows = 5;
// Of this many places, one is only for doubts, and lenient fences have only one other, so that a crowd of either
// displaces no other fence.
constexpr size_t kPlacesInTurn = 3;
// The MarkTable tells so many fences apart that have had one place in turn.
constexpr uint32_t kLives = 4;
static_assert(SenderQuarantine::kMost * kLives <= 1 << MarkTable::kOwnerBits);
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

template <class T>
void LowerTo(std::atomic<T>& value, T most) {
  for (T seen = value; seen > most && !value.compare_exchange_weak(seen, most);) continue;
}

bool MayTake(size_t place, Kind kind, bool lenient) {
  const size_t turn = place % kPlacesInTurn;
  return kind == Kind::kDoubt ? turn == 0 : turn == 1 || (turn == 2 && !lenient);
}

}  // namespace

// Widens the most similar of the others that are only remembered, so that it covers this one too, which is claimed.
bool SenderQuarantine::Fold(const Fence& fence, Instant time) {
  const auto takes = [&](const Fence& other) {
    return other.kind == fence.kind && other.until.load() <= time && time < other.forgotten_at() && !IsLenient(other);
  };
  const auto distance = [&fence](const Fence& other) {
    return std::tuple(other.host != fence.host, other.user != fence.user, other.program != fence.program,
                      std::chrono::abs(other.until.load() - fence.until.load()));
  };
  Fence* kin = nullptr;
  for (Fence& other : std::span(table_->fences).subspan(kOverflows)) {
    if (!other.claimed && takes(other) && (kin == nullptr || distance(other) < distance(*kin))) kin = &other;
  }
  if (kin == nullptr || kin->claimed.exchange(true)) return false;
  const bool folds = takes(*kin);
  if (folds) {
    for (const auto part : {&Fence::host, &Fence::user, &Fence::program, &Fence::image, &Fence::stamp}) {
      if (kin->*part != fence.*part) kin->*part = 0;
    }
    kin->opened = std::min(kin->opened.load(), fence.opened.load());
    kin->raised = std::min(kin->raised.load(), fence.raised.load());
    RaiseTo(kin->until, fence.until.load());
    kin->AwaitWarnings(fence.unwarned);
    for (size_t i = 0; i < fence.slots.words.size(); ++i) kin->slots.words[i] |= fence.slots.words[i];
  }
  kin->claimed = false;
  return folds;
}

void SenderQuarantine::SlotSet::Add(Slot slot) {
  if (slot >= kSlotCount && !std::ranges::all_of(words, [](uint64_t word) { return word == UINT64_MAX; }))
    std::ranges::fill(words, UINT64_MAX);
  if (!Has(slot)) words[slot / 64] |= uint64_t{1} << (slot % 64);
}

void SenderQuarantine::SlotSet::Clear() {
  for (std::atomic<uint64_t>& word : words) word.store(0, std::memory_order_relaxed);
}

bool SenderQuarantine::Fence::MayBeOf(const Sender& sender) const {
  const auto may_equal = [](uint64_t one, uint64_t other) { return one == other || one == 0 || other == 0; };
  return may_equal(host, sender.host) && may_equal(user, sender.user) && may_equal(program, sender.program);
}

Instant SenderQuarantine::Fence::forgotten_at() const {
  const Kind now = kind;
  if (now == Kind::kNone) return Instant::min();
  return until.load() + (now == Kind::kDoubt ? Duration() : now == Kind::kWrote ? kLongestCall : kLongestThought);
}

void SenderQuarantine::Fence::OnWarned(bool keyless) { CountDown(keyless ? unwarned_keyless : unwarned); }

void SenderQuarantine::Fence::AwaitWarnings(uint32_t connections) {
  unwarned += connections;
  unwarned_keyless += connections;
}

SenderQuarantine::Detail* SenderQuarantine::DetailOf(const Fence& fence) const {
  Detail& detail = details_->of_fences[&fence - table_->fences.data()];
  return fence.stamp != 0 && fence.stamp == ~detail.stamp && fence.client == detail.client ? &detail : nullptr;
}

MarkTable::Owner SenderQuarantine::OwnerOf(const Fence& fence, const Detail& detail) const {
  return {static_cast<uint32_t>((&fence - table_->fences.data()) * kLives + detail.lives % kLives), detail.stamp};
}

// A doubt that has lapsed may yet be renewed.
bool SenderQuarantine::Lives(uint32_t owner, Instant time) const {
  const size_t place = owner / kLives;
  if (place >= kMost || details_->of_fences[place].lives % kLives != owner % kLives) return false;
  const Fence& fence = table_->fences[place];
  return fence.claimed || fence.kind == Kind::kDoubt || time < fence.forgotten_at();
}

bool SenderQuarantine::Covers(const Fence& fence, Mark mark) const {
  if (!fence.Has(mark.slot())) return false;
  const Detail* detail = DetailOf(fence);
  if (detail == nullptr) return mark.guarded();
  if (detail->whole.Has(mark.slot()) && (mark.guarded() || detail->versioned_too)) return true;
  return detail->filter.MayHave(mark) && marks_.Has(OwnerOf(fence, *detail), mark);
}

bool SenderQuarantine::CoversOnly(const Fence& fence, std::span<const Mark> marks) const {
  return std::cmp_greater_equal(std::ranges::count_if(marks, [&](Mark mark) { return Covers(fence, mark); }),
                                CountOf(fence));
}

uint64_t SenderQuarantine::CountOf(const Fence& fence) const {
  const Detail* detail = DetailOf(fence);
  return detail != nullptr ? detail->count.load() : kUncounted;
}

uint64_t SenderQuarantine::UnsentOf(const Fence& fence) const {
  const Detail* detail = DetailOf(fence);
  return detail != nullptr ? detail->unsent.load() : 0;
}

std::optional<uint64_t> SenderQuarantine::UnsentFor(const Sender& sender, Instant earliest, Instant latest,
                                                    Instant now) const {
  std::optional<uint64_t> most;
  for (const Fence& fence : all()) {
    if (fence.kind != Kind::kWrote || !fence.MayBeOf(sender) || IsLenient(fence)) continue;
    if (latest >= fence.raised.load() - kLongestWait && earliest < fence.until.load() && now < fence.forgotten_at())
      most = std::max(most.value_or(0), UnsentOf(fence));
  }
  return most;
}

bool SenderQuarantine::IsLenient(const Fence& fence) const {
  const Detail* detail = DetailOf(fence);
  return detail != nullptr && detail->lenient;
}

void SenderQuarantine::Widen(Fence& fence, const LostWrites& lost, Instant now) {
  if (Detail* detail = DetailOf(fence)) {
    constexpr size_t kAhead = 8;
    const auto make_whole = [detail](Slot slot, bool versioned_too) {
      detail->whole.Add(slot);
      if (versioned_too) detail->versioned_too = true;
      RaiseTo(detail->count, kUncounted);
    };
    const auto lives = [this, time = TimeAt(now)](uint32_t owner) { return Lives(owner, time); };
    const MarkTable::Owner owner = OwnerOf(fence, *detail);
    for (const Slot slot : lost.slots) make_whole(slot, lost.versioned_too);
    uint64_t known = 0;
    for (size_t i = 0; i < lost.marks.size(); ++i) {
      const Mark mark = lost.marks[i];
      if (i + kAhead < lost.marks.size()) marks_.Prefetch(owner, lost.marks[i + kAhead]);
      if (detail->whole.Has(mark.slot()) && (mark.guarded() || detail->versioned_too)) continue;
      detail->filter.Add(mark);
      const MarkTable::Added added = marks_.Add(owner, mark, lives);
      if (added == MarkTable::Added::kNoRoom) make_whole(mark.slot(), !mark.guarded());
      known += added == MarkTable::Added::kKnown ? 1 : 0;
    }
    RaiseTo(detail->unsent, static_cast<uint32_t>(std::min<uint64_t>(lost.unsent, UINT32_MAX)));
    detail->count += lost.marks.size() - (fence.kind == Kind::kWatched ? known : 0);
  }
  for (const Slot slot : lost.slots) fence.slots.Add(slot);
  for (const Mark mark : lost.marks) fence.slots.Add(mark.slot());
}

void SenderQuarantine::OnRefused(const Fence& fence, Instant now) {
  if (Detail* detail = DetailOf(fence)) detail->refused_at = now;
}

void SenderQuarantine::MoveOpen(Kind kind, std::optional<Slot> from, std::optional<Slot> to) {
  auto* counts = kind == Kind::kWatched ? table_->open_watches.data() : details_->open_multis.data();
  if (kind == Kind::kInMulti && !has_seen_open_multi()) table_->has_seen_open_multi = true;
  if (to) ++counts[*to];
  if (from) CountDown(counts[*from]);
}

void SenderQuarantine::OnCrash(Instant now, bool forgotten) {
  const Remains anybody{.name = "every client, after a crash"};
  const auto fence = [&](Kind kind, std::span<std::atomic<uint32_t>> counts) {
    std::vector<Slot> slots;
    uint32_t open = 0;
    for (size_t slot = 0; slot < counts.size(); ++slot) {
      const uint32_t count = counts[slot].exchange(0);
      if (count > 0) slots.push_back(static_cast<Slot>(slot));
      open += count;
    }
    if (forgotten) slots = {kSlotCount};
    if (!slots.empty()) Raise(kind, {.remains = anybody, .now = now, .unwarned = open}, {.slots = slots});
  };
  if (forgotten) table_->has_seen_open_multi = true;
  fence(Kind::kWatched, table_->open_watches);
  fence(Kind::kInMulti, details_->open_multis);
}

bool SenderQuarantine::Raise(const Remains& remains, const LostWrites& lost, Instant now, Ending ending) {
  const Unfinished& begun = remains.unfinished;
  Cause cause{remains, now, ending == Ending::kLenient};
  if (!lost.empty()) Raise(Kind::kWrote, cause, lost);
  cause.unwarned = ending == Ending::kCutOff ? 1 : 0;
  if (begun.watched_slot) {
    LostWrites watch;
    for (const KeyHash key : begun.watched) watch.marks.push_back(Mark::OfWatch(*begun.watched_slot, key));
    if (watch.marks.empty()) watch.slots = {*begun.watched_slot};
    Raise(Kind::kWatched, cause, watch);
  }
  const bool in_multi = begun.multi_slot && (!cause.lenient || *begun.multi_slot < kSlotCount);
  if (in_multi) Raise(Kind::kInMulti, cause, {.slots = {*begun.multi_slot}});
  return !lost.empty() || begun.watched_slot || in_multi;
}

void SenderQuarantine::Raise(Kind kind, const Cause& cause, const LostWrites& lost) {
  const auto& [remains, now, lenient, unwarned] = cause;
  const Instant opened{Duration(remains.opened_ns)};
  for (Fence& fence : all()) {
    if (fence.kind != kind || now - fence.raised.load() >= kSharedFor || !fence.IsOf(remains.sender)) continue;
    if (DetailOf(fence) == nullptr || IsLenient(fence) != lenient) continue;
    Widen(fence, lost, now);
    fence.AwaitWarnings(unwarned);
    LowerTo(fence.opened, opened);
    RaiseTo(fence.until, now + kLength);
    ++table_->version;
    return;
  }
  Fence* fence = Claim(kind, remains.sender, 0, now, lenient);
  if (fence == nullptr) {
    if (lenient) return;  // A wider fence would refuse far more writes than it could save.
    fence = &Overflow(kind, remains.sender, now);
  } else if (Detail* detail = DetailOf(*fence)) {
    fence->opened = opened;
    for (size_t i = 0; i < detail->name.size(); ++i) detail->name[i] = i < remains.name.size() ? remains.name[i] : '\0';
  }
  Widen(*fence, lost, now);
  fence->AwaitWarnings(unwarned);
  Publish(*fence, kind);
}

SenderQuarantine::Fence& SenderQuarantine::Overflow(Kind kind, const Sender& sender, Instant now) {
  auto& fences = table_->fences;
  const auto kin = std::ranges::find_if(fences, [&](const Fence& fence) {
    return fence.kind == kind && fence.host == sender.host && fence.user == sender.user &&
           fence.until.load() > now + kLongestTick;
  });
  Fence& fence = kin != fences.end() ? *kin : fences[static_cast<size_t>(kind)];
  RaiseTo(fence.until, now + kLength);
  fence.program = fence.image = fence.stamp = 0;
  fence.opened = Instant();
  return fence;
}

Instant SenderQuarantine::LatestEnd(const Fence& fence, const SlowCall& call, Instant now) const {
  if (fence.kind != Kind::kWrote || TimeAt(now) >= fence.until.load() ||
      call.began < fence.raised.load() - kLongestWait || !fence.MayBeOf(call.sender)) {
    return Instant::min();
  }
  return call.in_outage ? now + kLength : std::min(now + kLength, EndOfLongestCall(fence));
}

Instant SenderQuarantine::EndOfLongestCall(const Fence& fence) const {
  return std::max(fence.raised.load(), details_->resumed_at.load()) + kLongestCall;
}

// Calls that wait side by side add their time once.
void SenderQuarantine::Prolong(const SlowCall& call, Slot slot, Instant since, Instant now) {
  for (Fence& fence : all()) {
    const Instant latest = LatestEnd(fence, call, now);
    if (latest == Instant::min() || !(call.in_outage || fence.Has(slot))) continue;
    const Instant from = std::max({since, fence.raised.load(), RaiseTo(fence.stood_until, now)});
    if (from >= now) continue;
    const auto longer = [&](Instant until) { return std::max(until, std::min(until + (now - from), latest)); };
    for (Instant seen = fence.until; !fence.until.compare_exchange_weak(seen, longer(seen));) continue;
  }
}

void SenderQuarantine::Restart(const SlowCall& call, Instant now) {
  for (Fence& fence : all()) RaiseTo(fence.until, LatestEnd(fence, call, now));
}

void SenderQuarantine::Revive(const Sender& sender, const RecentWrites::Refusals& refusals, Instant now) {
  const auto stood = [&](const Fence& fence) {
    return fence.kind == Kind::kWrote && fence.MayBeOf(sender) && !IsLenient(fence) &&
           fence.raised.load() - kLongestWait <= refusals.last && refusals.first <= fence.until.load();
  };
  for (Fence& fence : all()) {
    // The place of one that has ended may be taken at any moment.
    if (!stood(fence) || fence.claimed.exchange(true)) continue;
    if (stood(fence)) RaiseTo(fence.until, std::min(now + kLength, EndOfLongestCall(fence)));
    fence.claimed = false;
  }
  ++table_->version;
}

std::map<std::string, SenderQuarantine::Tally> SenderQuarantine::Standing(Instant now) const {
  std::map<std::string, Tally> standing;
  for (const Fence& fence : all()) {
    if (fence.kind <= Kind::kDoubt || now >= fence.until.load()) continue;
    const Detail* detail = DetailOf(fence);
    std::string name = detail != nullptr ? std::string(detail->name.begin(), detail->name.end()) : "unnamed clients";
    Tally& tally = standing[name.substr(0, name.find('\0'))];
    ++tally.fences;
    if (detail != nullptr) tally.refused_at = std::max(tally.refused_at, detail->refused_at.load());
  }
  return standing;
}

// A fence that is only remembered makes way if there is no other place: a lenient one, one of the same sender, or else
// the one that spans the least time, so that none grows for ever.
SenderQuarantine::Fence* SenderQuarantine::Claim(Kind kind, const Sender& sender, uint64_t client, Instant now,
                                                 bool lenient) {
  const Instant time = TimeAt(now);
  const auto over = [time](const Fence& fence) { return fence.kind == Kind::kNone || fence.until.load() <= time; };
  const auto worth = [&](const Fence& fence) {
    return std::tuple(!IsLenient(fence), !fence.IsOf(sender), fence.until.load() - fence.raised.load());
  };
  std::array<bool, kOverflows> lone{};  // By kind: there is no other to fold it into.
  for (;;) {
    Fence* best = nullptr;
    for (size_t i = kOverflows; i < kMost && (best == nullptr || best->forgotten_at() > time); ++i) {
      Fence& fence = table_->fences[i];
      if (!MayTake(i, kind, lenient) || fence.claimed || !over(fence)) continue;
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
    if (time < fence.forgotten_at() && !IsLenient(fence) && !Fold(fence, time)) {
      lone[static_cast<size_t>(fence.kind.load())] = true;
      fence.claimed = false;
      continue;
    }
    ++table_->version;  // So a quarantine check that misses this one sees the wider one.
    fence.kind = Kind::kNone;
    fence.has_input = false;
    fence.unwarned = fence.unwarned_keyless = 0;
    fence.host = sender.host;
    fence.user = sender.user;
    fence.program = sender.program;
    fence.raised = fence.stood_until = now;
    fence.until = now + kLength;
    fence.image = 0;
    fence.answered = kNoQuestion;
    fence.slots.Clear();
    const size_t index = best - table_->fences.data();
    Detail& detail = details_->of_fences[index];
    ++detail.lives;
    detail.whole.Clear();
    for (std::atomic<uint64_t>& word : detail.filter.words) word.store(0, std::memory_order_relaxed);
    detail.count = 0;
    detail.unsent = 0;
    detail.versioned_too = false;
    detail.lenient = lenient;
    detail.refused_at = Instant();
    fence.client = detail.client = client;
    fence.stamp = ++details_->stamps;
    detail.stamp = ~fence.stamp;
    RaiseTo(table_->used, index + 1);
    return best;
  }
}

void SenderQuarantine::Publish(Fence& fence, Kind kind) {
  fence.kind = kind;
  fence.claimed = false;
  ++table_->version;
}

SenderQuarantine::Fence* SenderQuarantine::PostDoubt(const Sender& sender, uint64_t client, Instant now, bool lenient) {
  Fence* doubt = Claim(Kind::kDoubt, sender, client, now, lenient);
  if (doubt != nullptr) Publish(*doubt, Kind::kDoubt);
  return doubt;
}

bool SenderQuarantine::Renew(Fence& doubt, uint64_t client, Instant now) {
  if (doubt.client != client) return false;
  if (doubt.until.exchange(now + kLength) <= now) ++table_->version;
  return true;
}

void SenderQuarantine::Withdraw(Fence& doubt, uint64_t client) {
  if (Kind kind = Kind::kDoubt; doubt.client == client) doubt.kind.compare_exchange_strong(kind, Kind::kNone);
}

void SenderQuarantine::KeepTime(Instant now, bool serves) {
  const Instant last = table_->kept_at;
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
    details_->resumed_at = now;
    ++table_->version;
  }
  table_->kept_at = now;
  for (Fence& fence : std::span(table_->fences).first(kOverflows)) {
    const Instant until = fence.until;
    if (fence.kind == Kind::kNone || now < fence.forgotten_at()) continue;
    std::ranges::fill(fence.slots.words, 0);
    fence.unwarned = fence.unwarned_keyless = 0;
    if (fence.until.load() != until) fence.slots.Add(kSlotCount);  // One was raised meanwhile.
  }
}

Instant SenderQuarantine::TimeAt(Instant now) const { return std::min(now, table_->kept_at.load() + kLongestTick); }

}  // namespace tercet::gateway
