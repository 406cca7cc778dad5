#include "gateway/quarantine/recent_writes.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace tercet::gateway {
namespace {

// A versioned write matters only if a later write may have cleared its key's version.
void DropHarmless(std::vector<Mark>& marks) {
  const auto first_versioned = std::ranges::find_if_not(marks, &Mark::guarded);
  boost::unordered_flat_set<uint32_t> cleared;
  for (auto mark = marks.end(); mark != first_versioned;) {
    if ((--mark)->guarded()) {
      cleared.insert(mark->target());
    } else if (!cleared.contains(mark->target()) && !cleared.contains(mark->target_of_slot())) {
      *mark = {};
    }
  }
  std::erase_if(marks, [](Mark mark) { return !mark; });
}

}  // namespace

void RecentWrites::OnUnsent(uint64_t order) {
  const auto before = [order](const Pending& pending) { return pending.order < order; };
  auto next = std::partition_point(pending_.begin(), pending_.end(), before);
  for (; next != pending_.end() && next->order == order; ++next) {
    if (next->in_any_case || !std::exchange(next->mark, {}).guarded()) continue;
    --guarded_pending_;
    OnTurnedAway();
  }
}

void RecentWrites::Date(Instant now) {
  unsent_at_ = std::min(unsent_at_, now);
  if (ages_.empty() ? !answered_.empty() : ages_.back().end < end() && now - ages_.back().at >= 1s)
    ages_.push_back({end(), now});
}

void RecentWrites::DropUpTo(uint64_t end) {
  answered_.erase(answered_.begin(), answered_.begin() + static_cast<std::ptrdiff_t>(end - first_));
  first_ = end;
  while (!ages_.empty() && ages_.front().end <= end) ages_.pop_front();
  if (empty()) summary_ = 0;
}

void RecentWrites::ForgetRefusalsBefore(Instant time) {
  if (refusals_ && refusals_->last < time && refusals_->orders <= answered_orders_) refusals_.reset();
}

void RecentWrites::ForgetBefore(Instant time) {
  ForgetRefusalsBefore(time);
  if (unsent_at_ < time) unsent_ = 0;
  if (coarse_ && coarse_->at < time) coarse_.reset();
  while (!ages_.empty() && ages_.front().at < time) DropUpTo(ages_.front().end);
}

void RecentWrites::Forget() {
  ForgetRefusalsBefore(Instant::max());
  unsent_ = 0;
  coarse_.reset();
  DropUpTo(end());
}

RecentWrites::Coarse& RecentWrites::CoarseAt(Instant at) {
  if (!coarse_) coarse_ = std::make_unique<Coarse>();
  coarse_->at = at;
  summary_ = UINT64_MAX;
  return *coarse_;
}

void RecentWrites::Coarsen(size_t bytes, Instant now) {
  if (this->bytes() <= bytes) return;
  const size_t count = answered_.size() - bytes / sizeof(Mark);
  const auto age = std::ranges::find_if(ages_, [&](const Age& each) { return each.end >= first_ + count; });
  Coarse& coarse = CoarseAt(age != ages_.end() ? age->at : now);
  for (size_t i = 0; i < count; ++i)
    (answered_[i].guarded() ? coarse.guarded : coarse.versioned).set(answered_[i].slot());
  coarse.has_guarded = coarse.guarded.any();
  DropUpTo(first_ + count);
}

std::vector<Slot> RecentWrites::ListOf(const Slots& slots) {
  std::vector<Slot> list;
  for (size_t slot = slots._Find_first(); slot < kSlotCount; slot = slots._Find_next(slot))
    list.push_back(static_cast<Slot>(slot));
  return list;
}

LostWrites RecentWrites::Lost(Function<bool(uint64_t)> counts, uint64_t from) const {
  LostWrites lost{.unsent = unsent_};
  lost.marks.assign(answered_.begin() + static_cast<std::ptrdiff_t>(std::max(from, first_) - first_), answered_.end());
  for (const Pending& pending : pending_) {
    if (!pending.mark) continue;
    pending.in_any_case || counts(pending.order) ? lost.marks.push_back(pending.mark) : void(++lost.unsent);
  }
  DropHarmless(lost.marks);
  if (!coarse_) return lost;
  Slots cleared = coarse_->guarded;
  for (const Mark mark : lost.marks) cleared.set(mark.slot());
  cleared &= coarse_->versioned;
  lost.slots = ListOf(coarse_->guarded | cleared);
  lost.versioned_too = cleared.any();
  return lost;
}

void RecentWrites::Export(Trail& trail) const {
  trail.marks.reserve(size() * sizeof(Mark));
  for (const Mark mark : answered_) trail.marks += RawBytes(mark);
  for (const Pending& pending : pending_) {
    if (pending.mark) trail.marks += RawBytes(pending.mark);
  }
  for (const Age& age : ages_) trail.ages.push_back({age.end - first_, age.at.time_since_epoch()});
  trail.unsent = unsent_;
  if (refusals_) trail.refusals = {refusals_->first.time_since_epoch(), refusals_->last.time_since_epoch()};
  if (!coarse_) return;
  trail.guarded_slots = ListOf(coarse_->guarded);
  trail.versioned_slots = ListOf(coarse_->versioned);
  trail.slots_at = coarse_->at.time_since_epoch();
}

void RecentWrites::Import(const Trail& trail) {
  for (size_t at = 0; at + sizeof(Mark) <= trail.marks.size(); at += sizeof(Mark)) {
    Append(LoadRaw<Mark>(&trail.marks[at]));
    summary_ |= answered_.back().summary();
  }
  for (const Trail::Age& age : trail.ages) ages_.push_back({std::min(age.marks, end()), Instant(age.at)});
  unsent_ = trail.unsent;
  unsent_at_ = Instant::max();
  if (trail.refusals) refusals_ = {Instant(trail.refusals->first), Instant(trail.refusals->last)};
  ImportSlots(trail.guarded_slots, Instant(trail.slots_at));
  for (const Slot slot : trail.versioned_slots) CoarseAt(Instant(trail.slots_at)).versioned.set(slot % kSlotCount);
}

std::vector<Slot> RecentWrites::GuardedSlots() const {
  if (!has_guarded()) return {};
  Slots slots = coarse_ ? coarse_->guarded : Slots();
  for (const Mark mark : answered_) {
    if (mark.guarded()) slots.set(mark.slot());
  }
  return ListOf(slots);
}

void RecentWrites::ImportSlots(const std::vector<Slot>& slots, Instant now) {
  for (const Slot slot : slots) {
    CoarseAt(now).guarded.set(slot % kSlotCount);
    coarse_->has_guarded = true;
  }
}

}  // namespace tercet::gateway
