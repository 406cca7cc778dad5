#include "gateway/quarantine_check.h"

#include <algorithm>

#include "base/unsent_writes.h"

namespace tercet::gateway {
namespace {

using Kind = SenderQuarantine::Kind;
using Knowledge = ConnectionTracker::Knowledge;
using Verdict = QuarantineCheck::Verdict;

// By then another process has judged a hang-up, though it may have later ones, or it stands still and is in doubt.
constexpr Duration kSiblingIsDoubtedAfter = 1500ms;

}  // namespace

std::string_view QuarantineCheck::ErrorOf(Verdict verdict) {
  switch (verdict) {
    case Verdict::kMayContinue:
      return ErrorOfUnsentWrite(
          "UNCERTAIN this client has lost a connection in a transaction, so this write may be the rest of that; it "
          "was not sent");
    case Verdict::kAfterCrash:
      return ErrorOfUnsentWrite(
          "UNCERTAIN the gateway has just started after a crash, so this write may be a repeat of one that was "
          "applied; it was not sent");
    case Verdict::kOverloaded:
      return "OVERLOADED this gateway is too busy to tell whether this write is a repeat";
    case Verdict::kDeserted:
      return "ERR the client hung up while it waited for a reply, so this write was not run";
    default:
      return ErrorOfUnsentWrite(
          "UNCERTAIN this client has just lost a connection with replies unread, so this write may be a repeat of "
          "one that was applied; it was not sent");
  }
}

Verdict QuarantineCheck::Judge(const Write& write) {
  awaits_client_ = must_not_outwait_ = false;
  const Verdict verdict = Decide(write);
  if (!std::exchange(waiting_, nullptr)) waiting_since_ = Instant::max();
  const bool put_off =
      verdict == Verdict::kMayRepeat && connection_tracker_.PutsOffRefusal(quarantine_.IsLenient(*blamed_));
  if (verdict != Verdict::kWait && !put_off) return verdict;
  waiting_since_ = std::min(waiting_since_, context_.now);
  out_of_patience_ |= awaits_client_ || must_not_outwait_
                          ? context_.now - waiting_since_ >= SenderQuarantine::kLongestWait
                          : context_.now - std::max(waiting_since_, context_.ThawedAt()) >= context_.options.deadline;
  if (out_of_patience_) return put_off || awaits_client_ ? Verdict::kMayRepeat : Verdict::kOverloaded;
  waiting_ = &write;
  put_off ? context_.switchboard.LookAgain(session_) : context_.switchboard.WakeSoon(session_);
  return Verdict::kWait;
}

void QuarantineCheck::OnTurnedAway(const Write& write, Verdict verdict) {
  if (verdict == Verdict::kAbort) return connection_tracker_.Learn(Knowledge::kOfLostWatch);
  if (verdict == Verdict::kOverloaded) return context_.runtime.Count("gateway.request_refused");
  const bool crash = verdict == Verdict::kAfterCrash;
  const bool continues = verdict == Verdict::kMayContinue;
  context_.runtime.Count(crash ? "gateway.write_refused_after_crash" : "gateway.repeat_refused");
  if (blamed_ != nullptr) quarantine_.OnRefused(*blamed_, context_.now);
  if (repeats_ != nullptr) connection_tracker_.OnTakenForRepeat(repeats_->until, quarantine_.IsLenient(*repeats_));
  if (write.keyless()) {
    // It may be only a heartbeat, and so tells the program nothing about its transactions with keys.
    if (continues && !std::exchange(keyless_warned_, true)) blamed_->OnWarned(/*keyless=*/true);
    return;
  }
  if (continues && !connection_tracker_.Knows(Knowledge::kOfLostWatch) && std::exchange(warned_by_, blamed_) != blamed_)
    blamed_->OnWarned(/*keyless=*/false);
  connection_tracker_.OnRefused(write.transaction && (continues || crash) ? Knowledge::kOfLostWatch
                                : continues                               ? Knowledge::kOfLostMulti
                                                                          : Knowledge::kHasWritten);
}

bool QuarantineCheck::AwaitsOlderConnections(const Write& write) {
  const RemoteCallers::Caller* own = connection_tracker_.caller();
  if (own == nullptr) return false;
  Shared& shared = context_.shared;
  const bool first = !write.marks.empty() && !std::exchange(has_called_for_write_, true) &&
                     !connection_tracker_.Knows(Knowledge::kHasWritten);
  const bool unwatched =
      write.transaction && write.watched.empty() && !write.keyless() && !std::exchange(has_called_for_watch_, true);
  if (first || unwatched) {
    older_ = shared.remote_callers.Call(
        connection_tracker_.sender().host, *own,
        {write.slot, first ? write.marks.front() : Mark(), unwatched, connection_tracker_.Pipelines()},
        *shared.socket_inspector, context_.now);
  }
  const auto settled = [&](const auto& older) { return RemoteCallers::IsSettled(older, *shared.socket_inspector); };
  if (std::erase_if(older_, settled) > 0) looked_ = false;  // Its answer may have been a reset.
  return !older_.empty();
}

bool QuarantineCheck::AwaitsHangUps() {
  SocketInspector& socket_inspector = *context_.shared.socket_inspector;
  if (!std::exchange(looked_, true)) {
    hang_up_ = socket_inspector.LatestHangUp();
    if (context_.shared.has_siblings) awaits_sibling_until_ = context_.now + kSiblingIsDoubtedAfter;
    question_ = 0;
    near_.insert(near_.end(), answered_.begin(), answered_.end());
    answered_.clear();
    after_crash_ = MeetCrash(/*guarded=*/true, /*transaction=*/true, /*watches=*/false) != Verdict::kRun;
  } else if (hang_up_ != 0 && !socket_inspector.WatchesUpTo(hang_up_)) {
    hang_up_ = 0;
  }
  if (awaits_sibling_until_ && (context_.now >= *awaits_sibling_until_ || !socket_inspector.HangUpElsewhere()))
    awaits_sibling_until_.reset();
  return hang_up_ != 0 || awaits_sibling_until_;
}

Verdict QuarantineCheck::Decide(const Write& write) {
  blamed_ = repeats_ = nullptr;
  if (context_.shared.crash_undecided) return Verdict::kWait;
  const bool writes = !write.only_reads();
  if (writes && connection_tracker_.deserted()) return Verdict::kDeserted;
  if (AwaitsOlderConnections(write)) return Verdict::kWait;
  // The rest of a transaction is the first that its new connection writes.
  if (writes && AwaitsHangUps() &&
      (hang_up_ != 0 || write.guarded() || !connection_tracker_.Knows(Knowledge::kHasWritten)))
    return Verdict::kWait;
  const Verdict of_crash =
      writes && after_crash_ ? MeetCrash(write.guarded(), write.transaction, !write.watched.empty()) : Verdict::kRun;
  if (of_crash == Verdict::kAfterCrash) return of_crash;
  const Instant now = quarantine_.TimeAt(context_.now);
  // A fence is raised before its doubt is withdrawn, so one of the two is seen.
  for (;;) {
    Sift(now);
    Verdict worst = of_crash;
    for (SenderQuarantine::Fence* fence : near_) {
      const Verdict verdict = Meet(*fence, write, now);
      if (verdict == Verdict::kMayRepeat && (repeats_ == nullptr || quarantine_.IsLenient(*repeats_))) repeats_ = fence;
      if (verdict <= worst) continue;
      worst = verdict;
      blamed_ = fence;
    }
    if (version_ == quarantine_.version()) return worst;
  }
}

// A stall puts every busy connection in doubt. If each write had to meet them all, that work would keep the stall up.
void QuarantineCheck::Sift(Instant now) {
  if (const uint64_t version = quarantine_.version(); std::exchange(version_, version) != version) {
    near_.clear();
    answered_.clear();
    for (SenderQuarantine::Fence& fence : quarantine_.all()) near_.push_back(&fence);
  }
  std::erase_if(near_, [this, now](SenderQuarantine::Fence* fence) {
    if (!Matters(*fence, now)) return true;
    const bool answered = fence->kind == Kind::kDoubt && HasAnswered(*fence);
    if (answered) answered_.push_back(fence);
    return answered;
  });
}

// An attempt that began under it is no repeat once it has repeated more writes than the lost call had, or once far more
// of its writes have passed than that call can have held back.
bool QuarantineCheck::CoversCall(Instant raised, Instant until, Instant now, uint64_t lost_writes,
                                 uint64_t unsent) const {
  if (now < until) return true;
  const ConnectionTracker::Attempt& attempt = connection_tracker_.attempt();
  return attempt.unrefused_at >= raised - SenderQuarantine::kLongestWait && attempt.began < until &&
         now < until + SenderQuarantine::kLongestCall && attempt.repeated < lost_writes + unsent &&
         attempt.admitted <= attempt.refused + unsent + resp::kMaxCommandsInFlight;
}

bool QuarantineCheck::CoversConnection(Instant raised, Instant until, Instant now, bool however_late) const {
  const Instant opened = connection_tracker_.opened_at();
  return opened >= raised - SenderQuarantine::kLongestWait && (however_late || opened < until) &&
         now < until + SenderQuarantine::kLongestThought;
}

// A crash may have taken any watch or open MULTI of any sender.
Verdict QuarantineCheck::MeetCrash(bool guarded, bool transaction, bool watches) const {
  const Instant until = context_.shared.fences->refuse_writes_until.load(std::memory_order_relaxed);
  if (context_.shared.RefusesWrites(context_.now) ||
      (guarded && CoversCall(until - SenderQuarantine::kLength - CrashSearch::kPatience, until, context_.now))) {
    return Verdict::kAfterCrash;
  }
  if (connection_tracker_.Knows(Knowledge::kOfLostWatch) || !CoversConnection({}, until, context_.now))
    return Verdict::kRun;
  if (transaction) return watches ? Verdict::kAbort : Verdict::kAfterCrash;
  return quarantine_.has_seen_open_multi() && !connection_tracker_.Knows(Knowledge::kHasWritten) ? Verdict::kAfterCrash
                                                                                                 : Verdict::kRun;
}

bool QuarantineCheck::Matters(const SenderQuarantine::Fence& fence, Instant now) const {
  const Kind kind = fence.kind;
  if (kind == Kind::kNone || !fence.MayBeOf(connection_tracker_.sender())) return false;
  if (kind != Kind::kWatched && !connection_tracker_.in_first_call() && quarantine_.IsLenient(fence)) return false;
  if (kind == Kind::kDoubt) return fence.client != connection_tracker_.client() && now < fence.until.load();
  if (kind == Kind::kWrote)
    return CoversCall(fence.raised, fence.until, now, quarantine_.CountOf(fence), quarantine_.UnsentOf(fence));
  return MayContinue(fence, now, fence.unwarned > 0 || &fence == warned_by_);
}

// Only a later connection can continue a transaction.
bool QuarantineCheck::MayContinue(const SenderQuarantine::Fence& fence, Instant now, bool however_late) const {
  const bool warned =
      connection_tracker_.Knows(fence.kind == Kind::kInMulti ? Knowledge::kOfLostMulti : Knowledge::kOfLostWatch);
  if (connection_tracker_.opened_at() <= fence.opened.load()) return false;
  if (warned) return now < fence.until.load();
  return CoversCall(fence.raised, fence.until, now) || CoversConnection(fence.raised, fence.until, now, however_late);
}

Verdict QuarantineCheck::Meet(const SenderQuarantine::Fence& fence, const Write& write, Instant now) {
  const Kind kind = fence.kind;
  if (kind == Kind::kWatched) return MeetLostWatch(fence, write, now);
  if (write.only_reads()) return Verdict::kRun;
  if (kind == Kind::kDoubt) return MeetDoubt(fence, write);
  // The rest of a MULTI may name any key of its slot.
  if (kind == Kind::kInMulti && fence.Has(write.slot) && !(write.transaction && quarantine_.IsLenient(fence)))
    return Verdict::kMayContinue;
  return kind == Kind::kWrote && MayRepeat(fence, write) ? Verdict::kMayRepeat : Verdict::kRun;
}

bool QuarantineCheck::MayRepeat(const SenderQuarantine::Fence& fence, const Write& write) const {
  return std::ranges::any_of(write.marks, [&](Mark mark) { return quarantine_.Covers(fence, mark); });
}

Verdict QuarantineCheck::MeetDoubt(const SenderQuarantine::Fence& doubt, const Write& write) {
  const bool harmless = !write.guarded() && connection_tracker_.Knows(Knowledge::kHasWritten);
  // Of two that have hung up with input left, the older goes first.
  const bool may_write = !harmless && doubt.has_input &&
                         !(connection_tracker_.may_be_gone() && connection_tracker_.client() < doubt.client);
  if (!may_write && !MayRepeat(doubt, write)) return Verdict::kRun;
  if (question_ == 0) question_ = quarantine_.Ask();
  if (HasAnswered(doubt)) return Verdict::kRun;
  awaits_client_ |= doubt.answered == 0;
  must_not_outwait_ |= doubt.until.load() - context_.now < SenderQuarantine::kLongestWait;
  return Verdict::kWait;
}

// A transaction need not name the keys that it watches, and one with no key vouches for what was read before it.
Verdict QuarantineCheck::MeetLostWatch(const SenderQuarantine::Fence& fence, const Write& write, Instant now) const {
  if (quarantine_.IsLenient(fence)) {
    if (!write.transaction || write.keyless() || !write.watched.empty()) return Verdict::kRun;
    const auto was_watched = [&](KeyHash key) { return quarantine_.Covers(fence, Mark::OfWatch(write.slot, key)); };
    return std::ranges::any_of(write.changed, was_watched) ? Verdict::kMayContinue : Verdict::kRun;
  }
  if (write.keyless()) {
    const bool told = keyless_warned_ || !MayContinue(fence, now, fence.unwarned_keyless > 0);
    return told && now >= fence.until.load() ? Verdict::kRun : Verdict::kMayContinue;
  }
  if (!write.transaction || !fence.Has(write.slot)) return Verdict::kRun;
  if (write.watched.empty()) return Verdict::kMayContinue;
  const bool told = connection_tracker_.Knows(Knowledge::kOfLostWatch) || !MayContinue(fence, now, false);
  return told || quarantine_.CoversOnly(fence, write.watched) ? Verdict::kRun : Verdict::kAbort;
}

}  // namespace tercet::gateway
