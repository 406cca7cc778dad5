#include "gateway/gate.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

using Kind = Fences::Kind;
using Knowledge = Trail::Knowledge;
using Verdict = Gate::Verdict;

// By then another process has judged a hang-up, though it may have later ones, or it stands still and is in doubt.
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
  if (!std::exchange(waiting_, nullptr)) waiting_since_ = Instant::max();
  if (verdict != Verdict::kWait) return verdict;
  waiting_since_ = std::min(waiting_since_, context_.now);
  out_of_patience_ |= awaits_client_
                          ? context_.now - waiting_since_ >= Fences::kLongestWait
                          : context_.now - std::max(waiting_since_, context_.ThawedAt()) >= context_.options.deadline;
  if (out_of_patience_) return Verdict::kMayRepeat;
  waiting_ = &write;
  context_.switchboard.WakeSoon(session_);
  return verdict;
}

void Gate::OnTurnedAway(const Write& write, Verdict verdict) {
  if (verdict == Verdict::kAbort) return trail_.Learn(Knowledge::kOfLostWatch);
  const bool crash = verdict == Verdict::kAfterCrash;
  const bool continues = verdict == Verdict::kMayContinue;
  context_.runtime.Count(crash ? "gateway.write_refused_after_crash" : "gateway.repeat_refused");
  if (blamed_ != nullptr) fences_.OnRefused(*blamed_, context_.now);
  if (write.keyless()) {
    // It may be only a heartbeat, and so tells the program nothing about its transactions with keys.
    if (continues && !std::exchange(keyless_warned_, true)) blamed_->OnWarned(/*keyless=*/true);
    return;
  }
  if (continues && !trail_.Knows(Knowledge::kOfLostWatch) && std::exchange(warned_by_, blamed_) != blamed_)
    blamed_->OnWarned(/*keyless=*/false);
  trail_.OnRefused(write.transaction && (continues || crash) ? Knowledge::kOfLostWatch
                   : continues                               ? Knowledge::kOfLostMulti
                                                             : Knowledge::kHasWritten);
}

bool Gate::AwaitsHangUps() {
  Lookout& lookout = *context_.shared.lookout;
  if (!std::exchange(looked_, true)) {
    hang_up_ = lookout.LatestHangUp();
    if (context_.shared.has_siblings) awaits_sibling_until_ = context_.now + kSiblingIsDoubtedAfter;
    question_ = 0;
    out_of_patience_ = false;
    after_crash_ = MeetCrash(/*guarded=*/true, /*transaction=*/true, /*watches=*/false) != Verdict::kRun;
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
  const bool writes = !write.only_reads();
  if (writes && trail_.deserted()) return Verdict::kDeserted;
  // The rest of a transaction is the first that its new connection writes.
  if (writes && AwaitsHangUps() && (write.guarded() || !trail_.Knows(Knowledge::kHasWritten))) return Verdict::kWait;
  const Verdict of_crash =
      writes && after_crash_ ? MeetCrash(write.guarded(), write.transaction, !write.watched.empty()) : Verdict::kRun;
  if (of_crash == Verdict::kAfterCrash) return of_crash;
  const Instant now = fences_.TimeAt(context_.now);
  // A fence is raised before its doubt is withdrawn, so one of the two is seen.
  for (;;) {
    if (const uint64_t version = fences_.version(); std::exchange(version_, version) != version) {
      near_.clear();
      for (Fences::Fence& fence : fences_.all()) {
        if (Matters(fence, now)) near_.push_back(&fence);
      }
    }
    std::erase_if(near_, [this, now](const Fences::Fence* fence) { return !Matters(*fence, now); });
    Verdict worst = of_crash;
    for (Fences::Fence* fence : near_) {
      const Verdict verdict = Meet(*fence, write, now);
      if (verdict <= worst) continue;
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
Verdict Gate::MeetCrash(bool guarded, bool transaction, bool watches) const {
  const Instant until = context_.shared.fences->refuse_writes_until.load(std::memory_order_relaxed);
  if (context_.shared.RefusesWrites(context_.now) ||
      (guarded && CoversCall(until - Fences::kLength - CrashSearch::kPatience, until, context_.now))) {
    return Verdict::kAfterCrash;
  }
  if (trail_.Knows(Knowledge::kOfLostWatch) || !CoversConnection({}, until, context_.now)) return Verdict::kRun;
  if (transaction) return watches ? Verdict::kAbort : Verdict::kAfterCrash;
  return fences_.has_seen_open_multi() && !trail_.Knows(Knowledge::kHasWritten) ? Verdict::kAfterCrash : Verdict::kRun;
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
  const bool warned = trail_.Knows(fence.kind == Kind::kInMulti ? Knowledge::kOfLostMulti : Knowledge::kOfLostWatch);
  if (trail_.opened_at() <= fence.opened.load()) return false;
  if (warned) return now < fence.until.load();
  return CoversCall(fence.raised, fence.until, now) || CoversConnection(fence.raised, fence.until, now, however_late);
}

Verdict Gate::Meet(const Fences::Fence& fence, const Write& write, Instant now) {
  const Kind kind = fence.kind;
  if (kind == Kind::kWatched) return MeetLostWatch(fence, write, now);
  if (write.only_reads()) return Verdict::kRun;
  if (kind == Kind::kDoubt) return MeetDoubt(fence, write);
  // The rest of a MULTI may name any key of its slot.
  if (kind == Kind::kInMulti && fence.Has(write.slot)) return Verdict::kMayContinue;
  return kind == Kind::kWrote && MayRepeat(fence, write) ? Verdict::kMayRepeat : Verdict::kRun;
}

bool Gate::MayRepeat(const Fences::Fence& fence, const Write& write) const {
  return fence.Has(write.slot) &&
         std::ranges::any_of(write.changed, [&](KeyHash key) { return fences_.Covers(fence, key); });
}

Verdict Gate::MeetDoubt(const Fences::Fence& doubt, const Write& write) {
  if (!write.guarded() && trail_.Knows(Knowledge::kHasWritten)) return Verdict::kRun;
  // Of two that have hung up with input left, the older goes first.
  const bool may_write = doubt.has_input && !(trail_.may_be_gone() && trail_.client() < doubt.client);
  if (!may_write && !MayRepeat(doubt, write)) return Verdict::kRun;
  if (question_ == 0) question_ = fences_.Ask();
  if (doubt.answered >= question_) return Verdict::kRun;
  // A write must not outwait a doubt that is about to lapse.
  awaits_client_ |= doubt.answered == 0 || doubt.until.load() - context_.now < Fences::kLongestWait;
  return Verdict::kWait;
}

// A transaction need not name the keys that it watches, and one with no key vouches for what was read before it.
Verdict Gate::MeetLostWatch(const Fences::Fence& fence, const Write& write, Instant now) const {
  if (write.keyless()) {
    const bool told = keyless_warned_ || !MayContinue(fence, now, fence.unwarned_keyless > 0);
    return told && now >= fence.until.load() ? Verdict::kRun : Verdict::kMayContinue;
  }
  if (!write.transaction || !fence.Has(write.slot)) return Verdict::kRun;
  if (write.watched.empty()) return Verdict::kMayContinue;
  const bool told = trail_.Knows(Knowledge::kOfLostWatch) || !MayContinue(fence, now, false);
  return told || fences_.CoversOnly(fence, write.watched) ? Verdict::kRun : Verdict::kAbort;
}

}  // namespace tercet::gateway
