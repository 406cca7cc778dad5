#include "gateway/gate.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

using Kind = Fences::Kind;
using Verdict = Gate::Verdict;

// By then another process has judged a hang-up, though it may have later ones, or all its senders are in doubt.
constexpr Duration kSiblingIsDoubtedAfter = 1500ms;

}  // namespace

std::string_view Gate::ErrorOf(Verdict verdict) {
  switch (verdict) {
    case Verdict::kMayContinue:
      return "UNCERTAIN this client has lost a connection in a transaction, so this write may be the rest of that; it "
             "was not sent";
    case Verdict::kAfterCrash:
      return "UNCERTAIN the gateway has just started after a crash, so this write may be a repeat of one that was "
             "applied; it was not sent";
    case Verdict::kDeserted:
      return "ERR the client hung up while it waited for a reply, so this write was not run";
    default:
      return "UNCERTAIN this client has just lost a connection with replies unread, so this write may be a repeat of "
             "one that was applied; it was not sent";
  }
}

Verdict Gate::Judge(const Write& write) {
  awaits_client_ = false;
  const Verdict verdict = Decide(write);
  if (!std::exchange(waiting_, std::nullopt)) waiting_since_ = Instant::max();
  if (verdict != Verdict::kWait) return verdict;
  waiting_since_ = std::min(waiting_since_, context_.now);
  out_of_patience_ |= awaits_client_
                          ? context_.now - waiting_since_ >= Fences::kLongestWait
                          : context_.now - std::max(waiting_since_, context_.ThawedAt()) >= context_.options.deadline;
  if (out_of_patience_) return Verdict::kMayRepeat;
  waiting_ = write;
  context_.switchboard.WakeSoon(session_);
  return verdict;
}

bool Gate::AwaitsHangUps() {
  Lookout& lookout = *context_.shared.lookout;
  if (!std::exchange(looked_, true)) {
    hang_up_ = lookout.LatestHangUp();
    if (context_.shared.has_siblings) awaits_sibling_until_ = context_.now + kSiblingIsDoubtedAfter;
    question_ = 0;
    out_of_patience_ = false;
    after_crash_ = MeetCrash({.guarded = true, .transaction = true}) != Verdict::kRun;
  } else if (hang_up_ != 0 && !lookout.WatchesUpTo(hang_up_)) {
    hang_up_ = 0;
  }
  if (awaits_sibling_until_ && (context_.now >= *awaits_sibling_until_ || !lookout.HangUpElsewhere()))
    awaits_sibling_until_.reset();
  return hang_up_ != 0 || awaits_sibling_until_;
}

Verdict Gate::Decide(const Write& write) {
  blamed_ = nullptr;
  if (context_.shared.crash_undecided) return Verdict::kWait;
  const bool writes = !write.only_reads;
  if (writes && trail_.deserted()) return Verdict::kDeserted;
  // The rest of a transaction is the first that its new connection writes.
  if (writes && AwaitsHangUps() && (write.guarded || !trail_.has_written())) return Verdict::kWait;
  const Verdict of_crash = writes && after_crash_ ? MeetCrash(write) : Verdict::kRun;
  if (of_crash == Verdict::kAfterCrash) return of_crash;
  const Instant now = fences_.TimeAt(context_.now);
  // A fence is raised before its doubt is withdrawn, so one of the two is seen.
  for (;;) {
    if (const uint64_t version = fences_.version(); std::exchange(version_, version) != version) {
      near_.clear();
      for (Fences::Fence& fence : fences_.all()) near_.push_back(&fence);
    }
    std::erase_if(near_, [this, now](const Fences::Fence* fence) { return !Matters(*fence, now); });
    Verdict worst = of_crash;
    for (Fences::Fence* fence : near_) {
      const Verdict verdict = Meet(*fence, write, now);
      if (verdict <= worst) continue;
      if (fence->image != 0 && !trail_.Identify()) return Verdict::kWait;
      if (!fence->MayBeOf(trail_.sender())) continue;
      worst = verdict;
      blamed_ = fence;
    }
    if (version_ == fences_.version()) return worst;
  }
}

bool Gate::CoversCall(Instant raised, Instant until, Instant now) const {
  const Instant began = trail_.call_began_at();
  return now < until || (began >= raised - Fences::kLongestWait && began < until && now < until + Fences::kLongestCall);
}

bool Gate::CoversConnection(Instant raised, Instant until, Instant now, bool however_late) const {
  const Instant opened = trail_.opened_at();
  return opened >= raised - Fences::kLongestWait && (however_late || opened < until) &&
         now < until + Fences::kLongestThought;
}

// A crash may have taken any watch or open MULTI of any sender.
Verdict Gate::MeetCrash(const Write& write) const {
  const Instant until = context_.shared.fences->refuse_writes_until.load(std::memory_order_relaxed);
  if (context_.shared.RefusesWrites(context_.now) ||
      (write.guarded && CoversCall(until - Fences::kLength, until, context_.now))) {
    return Verdict::kAfterCrash;
  }
  if (trail_.warned() || !CoversConnection({}, until, context_.now)) return Verdict::kRun;
  if (!write.transaction)
    return fences_.has_seen_open_multi() && !trail_.has_written() ? Verdict::kAfterCrash : Verdict::kRun;
  return write.watched_keys == 0 ? Verdict::kAfterCrash : Verdict::kAbort;
}

bool Gate::Matters(const Fences::Fence& fence, Instant now) const {
  const Kind kind = fence.kind;
  if (kind == Kind::kNone || !fence.MayBeOf(trail_.sender())) return false;
  if (kind == Kind::kDoubt) return fence.client != trail_.client() && now < fence.until.load();
  if (kind == Kind::kWrote) return CoversCall(fence.raised, fence.until, now);
  return MayContinue(fence, now, fence.unwarned > 0 || &fence == warned_by_);
}

// Only a later connection can continue a transaction.
bool Gate::MayContinue(const Fences::Fence& fence, Instant now, bool however_late) const {
  const bool warned = trail_.warned() || (fence.kind == Kind::kInMulti && trail_.write_warned());
  return trail_.opened_at() > fence.opened.load() &&
         (CoversCall(fence.raised, fence.until, now) ||
          (!warned && CoversConnection(fence.raised, fence.until, now, however_late)));
}

Verdict Gate::Meet(const Fences::Fence& fence, const Write& write, Instant now) {
  const Kind kind = fence.kind;
  if (write.only_reads) {
    const bool keyless = write.slot == kSlotCount;
    const bool keyless_told = keyless_warned_ || !MayContinue(fence, now, fence.unwarned_keyless > 0);
    const bool told = now >= fence.until.load() && (trail_.warned() || (keyless && keyless_told));
    return kind == Kind::kWatched && !told && (keyless || fence.Has(write.slot)) ? Verdict::kMayContinue
                                                                                 : Verdict::kRun;
  }
  if (kind == Kind::kDoubt) {
    if (!write.guarded && trail_.has_written()) return Verdict::kRun;
    // Of two that have hung up with input left, the older goes first.
    const bool may_write = fence.has_input && !(trail_.may_be_gone() && trail_.client() < fence.client);
    if (!may_write && !(write.guarded && fence.Has(write.slot))) return Verdict::kRun;
    if (question_ == 0) question_ = fences_.Ask();
    if (fence.answered >= question_) return Verdict::kRun;
    // A write must not outwait a doubt that is about to lapse.
    awaits_client_ |= fence.answered == 0 || fence.until.load() - context_.now < Fences::kLongestWait;
    return Verdict::kWait;
  }
  if (!fence.Has(write.slot)) return Verdict::kRun;
  if (kind == Kind::kInMulti) return Verdict::kMayContinue;
  if (kind == Kind::kWrote) return write.guarded ? Verdict::kMayRepeat : Verdict::kRun;
  if (kind != Kind::kWatched || !write.transaction) return Verdict::kRun;
  if (write.watched_keys == 0) return Verdict::kMayContinue;
  const bool whole = write.watched_keys == fence.watched_keys || trail_.warned() || !MayContinue(fence, now, false);
  return whole ? Verdict::kRun : Verdict::kAbort;
}

}  // namespace tercet::gateway
