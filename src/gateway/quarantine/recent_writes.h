#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/callback.h"
#include "base/ring.h"
#include "gateway/quarantine/remains.h"

namespace tercet::gateway {

// The writes that must not run a second time.
struct LostWrites {
  bool empty() const { return marks.empty() && slots.empty(); }

  std::vector<Mark> marks;
  std::vector<Slot> slots;     // Any guarded write to these may be one. kSlotCount stands for all.
  bool versioned_too = false;  // So may any other.
  uint64_t unsent = 0;         // At most so many more were in the call, and never left. Their repeats may run.
};

// The writes that a repeat of one connection's unfinished call may have. Orders are known by their count.
//
// Invariant: a mark goes only when it is forgotten, or its order was never sent. For want of memory it becomes a slot.
class RecentWrites {
 public:
  // The call is itself a repeat, and fences that stood between these times have refused parts of it.
  struct Refusals {
    Instant first;
    Instant last;
    uint64_t orders = 0;  // Up to the last.
  };

  bool empty() const { return pending_.empty() && answered_.empty() && !coarse_ && !refusals_ && unsent_ == 0; }
  // Versioned writes alone can be repeated with no harm.
  bool has_guarded() const {
    return guarded_pending_ > 0 || guarded_end_ > first_ || (coarse_ && coarse_->has_guarded) || refusals_;
  }
  // It may count one that was given up unsent.
  bool has_versioned() const {
    return pending_.size() > guarded_pending_ || versioned_end_ > first_ || (coarse_ && coarse_->versioned.any());
  }
  size_t size() const { return answered_.size() + pending_.size(); }
  size_t bytes() const { return answered_.size() * sizeof(Mark); }
  // It has the bits of each mark's.
  uint64_t summary() const { return summary_; }
  // How many marks have ever been answered.
  uint64_t end() const { return first_ + answered_.size(); }

  // The mark counts unless the order is given up unsent, or else `in_any_case`.
  [[gnu::always_inline]] void OnTaken(uint64_t order, Mark mark, bool in_any_case = false) {
    pending_.push_back({order, in_any_case, mark});
    summary_ |= mark.summary();
    guarded_pending_ += mark.guarded() ? 1 : 0;
  }
  void OnRefused(Refusals latest) {
    if (refusals_) latest.first = std::min(latest.first, refusals_->first);
    refusals_ = latest;
  }
  const std::optional<Refusals>& refusals() const { return refusals_; }
  void OnUnsent(uint64_t order);
  // A write is refused before it is taken.
  void OnTurnedAway() {
    ++unsent_;
    unsent_at_ = Instant::max();
  }
  // The client has been given the replies to so many.
  void OnAnswered(uint64_t orders) {
    answered_orders_ = orders;
    for (; !pending_.empty() && pending_.front().order < orders; pending_.pop_front()) {
      const Mark mark = pending_.front().mark;
      guarded_pending_ -= mark.guarded() ? 1 : 0;
      if (mark) Append(mark);
    }
  }

  // These concern only answered orders. The first dates them, to within a second, if it is called that often.
  void Date(Instant now);
  void ForgetBefore(Instant time);
  void Forget();
  // Keeps only the slots of the oldest marks, so that so many bytes are left.
  void Coarsen(size_t bytes, Instant now);

  // An unanswered order counts if `counts` says so. Answered marks before `from` are left out.
  LostWrites Lost(Function<bool(uint64_t order)> counts, uint64_t from = 0) const;

  // None if some are unanswered, or have become slots, or there are more than `most`.
  std::optional<std::vector<Mark>> AllMarks(size_t most) const {
    if (coarse_ || !pending_.empty() || answered_.size() > most) return std::nullopt;
    return std::vector<Mark>(answered_.begin(), answered_.end());
  }

  void Export(Trail& trail) const;
  void Import(const Trail& trail);
  // For the releases up to 0.6.0, which know no marks.
  std::vector<Slot> GuardedSlots() const;
  void ImportSlots(const std::vector<Slot>& slots, Instant now);

 private:
  using Slots = std::bitset<kSlotCount>;
  struct Pending {
    uint64_t order : 63 = 0;
    bool in_any_case : 1 = false;
    Mark mark;  // None once the order is given up.
  };
  struct Age {
    uint64_t end = 0;  // The marks before this one
    Instant at;        // had been answered by then.
  };
  struct Coarse {
    Slots guarded;
    Slots versioned;
    bool has_guarded = false;
    Instant at;
  };

  void Append(Mark mark) {
    answered_.push_back(mark);
    (mark.guarded() ? guarded_end_ : versioned_end_) = end();
  }
  void DropUpTo(uint64_t end);
  void ForgetRefusalsBefore(Instant time);
  Coarse& CoarseAt(Instant at);
  static std::vector<Slot> ListOf(const Slots& slots);

  std::deque<Pending> pending_;
  size_t guarded_pending_ = 0;
  uint64_t summary_ = 0;
  std::deque<Mark> answered_;
  uint64_t first_ = 0;        // So many have been dropped.
  uint64_t guarded_end_ = 0;  // Behind the last guarded one.
  uint64_t versioned_end_ = 0;
  Ring<Age> ages_;
  uint64_t answered_orders_ = 0;
  std::optional<Refusals> refusals_;
  uint64_t unsent_ = 0;             // Writes that have left no mark.
  Instant unsent_at_;               // The last was no later.
  std::unique_ptr<Coarse> coarse_;  // All that is older than the marks.
};

}  // namespace tercet::gateway
