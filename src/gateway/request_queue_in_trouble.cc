// What becomes of orders that can't be sent, are turned back, or lose their link.

#include <algorithm>
#include <set>

#include "gateway/request_queue.h"

namespace tercet::gateway {
namespace {

using State = PendingRequest::State;

constexpr Duration kShortestPause = 2ms;
constexpr Duration kLongestRetryPause = 250ms;
constexpr Duration kHurriedDeadline = 1s;

constexpr std::string_view kLost =
    "UNCERTAIN the write may or may not be applied: no owner of the slot could tell the gateway in time";
constexpr std::string_view kKilled = "ERR this client was killed while the command waited";

constexpr const char* kHurried = "this client closed its sending side while the slot had no owner that answered";
constexpr const char* kFelledOwners = "two owners of the slot failed while they held a request of this client";

// It may be what stopped them. Short commands and transactions that were under way beside it are only its victims.
bool MayFellOwners(const PendingRequest& pending, const Router::Route& route) {
  if ((route.flags & link::kFromBackup) != 0 || pending.OwnersOutlived(route.mark) < 2) return false;
  return pending.sort == PendingRequest::Sort::kScan || pending.text.size() > resp::kSmallBytes;
}

// A backup also says "moved" when it has waited in vain for an owner's word.
bool IsMove(const PendingRequest& pending, Code code) {
  return code == Code::kMoved && (pending.sent_flags & link::kFromBackup) == 0;
}

Duration PauseAfter(Duration waited) { return std::clamp(waited / 4, kShortestPause, kLongestRetryPause); }

}  // namespace

bool RequestQueue::WaitsOutTrouble(Slot slot, Lane& lane) {
  // Paced scans may hold the room that it needs to be sent again.
  if (lane.cramped) Excuse(slot, {}, PacedUntil());
  const Trouble& trouble = troubles_.at(slot);
  if (hurried_ && Waited(trouble) >= kHurriedDeadline) Withhold(lane);
  if ((hurried_ || !trouble.refusal.empty()) && Overdue(trouble, lane)) {
    GiveUp(slot, lane, trouble.refusal.empty() ? ErrorReply(router_.Obstacle({})) : Bytes(trouble.refusal));
    return true;
  }
  return context_.now < trouble.retry_at;
}

void RequestQueue::AwaitRoute(Lane& lane, const PendingRequest& pending, const Router::Route& route) {
  Trouble& trouble = Troubled(pending.slot, lane);
  Backdate(trouble, pending, context_.now);
  trouble.refusal = {};
  if (Overdue(trouble, lane) || router_.Hopeless(route))
    GiveUp(pending.slot, lane, ErrorReply(router_.Obstacle(route)));
}

bool RequestQueue::Withholds(Lane& lane, uint64_t sequence, const Router::Route& route) {
  PendingRequest& pending = At(sequence);
  const bool killed = router_.client_killed() && !spared_;
  if (!pending.withheld && (killed || MayFellOwners(pending, route))) {
    if (lane.under_way > 0) return true;
    if (!killed) context_.runtime.Count("gateway.kept_from_third_owner");
    pending.withheld = true;
  }
  if (!pending.withheld || pending.in_doubt) return false;
  // Nothing is applied behind a write that was not.
  for (uint64_t i = sequence; pending.writes() && i != lane.last;) At(i += At(i).next).in_doubt = false;
  GiveUp(pending.slot, lane, killed ? ErrorReply(kKilled) : ErrorReply(Outage(hurried_ ? kHurried : kFelledOwners)));
  return true;
}

void RequestQueue::AwaitMemory(Lane& lane, const PendingRequest& pending) {
  context_.runtime.Count("gateway.reply_awaited_memory");
  Trouble& trouble = Troubled(pending.slot, lane);
  trouble.refusal = ErrorReply(kRepliesFull);
  trouble.retry_at = context_.now + PauseAfter(context_.now - trouble.since);
  trouble.final = pending.needed_bytes > context_.most_bytes;
}

void RequestQueue::OnLackedRoom(Lane& lane, PendingRequest& pending, size_t bytes) {
  context_.runtime.Count("gateway.reply_lacked_room");
  room_.Observe(pending.sort, bytes);
  pending.room = ReplyRoom::For(bytes);
  pending.needed_bytes = static_cast<uint32_t>(bytes);
  lane.stopped = true;
}

void RequestQueue::TurnBack(Lane& lane, PendingRequest& pending, Bytes refusal, Code code) {
  context_.runtime.Count("gateway.turned_back");
  if (!IsMove(pending, code)) fault_at_ = context_.now;
  lane.stopped = true;
  Trouble& trouble = Troubled(pending.slot, lane, code == Code::kOverloaded && !pending.in_doubt);
  const bool has_other_way = router_.OnTurnedBack(pending);
  const Duration pause = PauseAfter(context_.now - trouble.since);
  Backdate(trouble, pending, pending.sent);
  // The bar was against writes that were under way, and goes with the next that leads.
  trouble.retry_at = has_other_way || (pending.writes() && code == kBarred) ? context_.now : context_.now + pause;
  trouble.final = (code == Code::kNoSpace && !has_other_way) || TakesNoWrites(code);
  trouble.spares_reads = TakesNoWrites(code);
  trouble.refusal = std::move(refusal);
}

void RequestQueue::Doubt(PendingRequest& pending) {
  if (pending.writes() && !std::exchange(pending.in_doubt, true)) context_.runtime.Count("gateway.write_in_doubt");
}

void RequestQueue::OnLost(Link& link) {
  PutInLanes(tail_);
  std::vector<Slot> slots = lanes_.Slots();
  std::erase_if(slots, [&](Slot slot) { return lanes_.at(slot).link != &link; });
  if (slots.empty()) return;
  fault_at_ = context_.now;
  const Bytes error = ErrorReply(link.error());
  for (const Slot slot : slots) {
    Lane& lane = lanes_.at(slot);
    // Nothing is applied behind a write that was not.
    bool fenced = lane.stopped;
    for (uint64_t sequence = lane.first; lane.under_way > 0; sequence += At(sequence).next) {
      PendingRequest& pending = At(sequence);
      fenced &= !pending.in_doubt;
      if (pending.state != State::kSent) continue;
      Land(lane, pending);
      if (lane.troubled) Excuse(slot, pending.sent + CountedOfStay(), ScannedUntil());
      pending.lost = true;
      Trouble& trouble = Troubled(slot, lane);
      Backdate(trouble, pending, pending.sent);
      trouble.refusal = error;
      if (!fenced) Doubt(pending);
      trouble.final &= fenced;
    }
    Settle(slot, lane);
  }
}

RequestQueue::Trouble& RequestQueue::Troubled(Slot slot, Lane& lane, bool overloaded) {
  if (!overloaded) outage_at_ = context_.now;
  lane.troubled = true;
  retry_at_ = {};
  context_.switchboard.WakeLater(session_);
  Trouble& trouble = troubles_.try_emplace(slot, Trouble{context_.now, context_.now, context_.now}).first->second;
  trouble.overloaded = overloaded;
  trouble.brief = At(lane.first).names_node();
  return trouble;
}

void RequestQueue::Excuse(Slot slot, Instant from, Instant until) {
  Trouble& trouble = troubles_.at(slot);
  from = std::max(from, trouble.excused_until);
  if (!router_.has_scan_rate() || until <= from) return;
  trouble.since += until - from;
  trouble.excused_until = until;
}

void RequestQueue::ExcuseStay(const PendingRequest& pending, const link::Header& answer) {
  // A node waits for nothing before it tells of a move, or of a lack of room.
  if (answer.code == Code::kMoved)
    Excuse(pending.slot, pending.sent, IsMove(pending, answer.code) ? ScannedUntil() : scan_served_at_);
  if (answer.kind == link::Kind::kNeedsRoom) Excuse(pending.slot, pending.sent, scan_served_at_);
  Excuse(pending.slot, pending.sent + CountedOfStay(),
         answer.code == Code::kUnavailable ? scan_served_at_ : ScannedUntil());
}

// Scans that are turned back again and again land after each pause, and so never pass for paced ones.
Instant RequestQueue::PacedUntil() const {
  const bool resting = scans_under_way_ > 0 && context_.now - scan_landed_at_ > 2 * kLongestRetryPause;
  return resting && fault_at_ <= scan_served_at_ ? context_.now : scan_served_at_;
}

void RequestQueue::Backdate(Trouble& trouble, const PendingRequest& pending, Instant since) {
  if (router_.has_scan_rate()) since = std::max(since, ScannedUntil() - CountedOfStay());
  // What was excused of an older trouble stays so.
  if (!router_.has_scan_rate() || !std::exchange(trouble.dated, true))
    trouble.since = std::min(trouble.since, since - pending.waited_ms * 1ms);
  trouble.met_at = std::min(trouble.met_at, since);
  CountOutage(trouble);
}

// What its requests waited before their dispatch has been counted already.
void RequestQueue::CountOutage(const Trouble& trouble) {
  if (!trouble.overloaded) outage_clock_.Count(std::max(trouble.since, trouble.met_at), context_.now);
}

// A lane is given up as a whole, so it has the deadline of a write in doubt if it holds any, though its first is not.
bool RequestQueue::Overdue(const Trouble& trouble, const Lane& lane) {
  const Duration waited = Waited(trouble);
  const bool brief = trouble.brief || (hurried_ && !At(lane.first).in_doubt);
  const bool due = trouble.overloaded && !hurried_
                       ? context_.retries.PassedBy(waited, context_.now)
                       : trouble.final || waited >= (brief ? kHurriedDeadline : context_.options.deadline);
  if (!due || trouble.final || brief || hurried_ || waited >= router_.DeadlineInDoubt()) return due;
  for (uint64_t i = lane.first;; i += At(i).next) {
    if (At(i).state != State::kDone && At(i).in_doubt) return false;
    if (i == lane.last) return true;
  }
}

void RequestQueue::Withhold(const Lane& lane) {
  if (At(lane.first).withheld && At(lane.last).withheld) return;
  for (uint64_t i = lane.first; i != lane.last; i += At(i).next) At(i).withheld = true;
  At(lane.last).withheld = true;
}

bool RequestQueue::OnlyAsks() {
  bool asks = false;
  for (uint64_t i = head_; i < tail_; ++i) {
    if (At(i).state == State::kDone) continue;
    if (!At(i).withheld) return false;
    asks = true;
  }
  return asks;
}

void RequestQueue::GiveUp(Slot slot, Lane& lane, const Bytes& error) {
  if (lane.troubled) CountOutage(troubles_.at(slot));
  const bool spares_reads = lane.troubled && troubles_.at(slot).spares_reads;
  if (std::exchange(lane.troubled, false)) troubles_.erase(slot);
  for (uint64_t sequence = lane.first; sequence != kNone;) {
    const uint64_t own = sequence;
    PendingRequest& pending = At(own);
    sequence = pending.next == 0 ? kNone : Unfinished(sequence + pending.next);
    if (spares_reads && !pending.writes()) continue;
    if (!abandoned_) context_.runtime.Count(pending.in_doubt ? "gateway.write_uncertain" : "gateway.given_up");
    if (pending.in_doubt) router_.doubts().insert(slot);
    if (!pending.in_doubt) written_.OnUnsent(own);
    Finish(pending, pending.in_doubt ? ErrorReply(kLost) : error);
  }
  if (!abandoned_) on_given_up(slot, error);
  Settle(slot, lane);
}

void RequestQueue::Abandon() {
  abandoned_ = true;
  outlet_.Release(nullptr);
  std::set<const Link*> told;
  for (uint64_t i = head_; i < tail_ && router_.has_scan_rate(); ++i) {
    const PendingRequest& pending = At(i);
    if (pending.state == State::kSent && pending.sort == PendingRequest::Sort::kScan &&
        told.insert(pending.link).second)
      pending.link->TellClientLeft(session_);
  }
  for (const Slot slot : lanes_.Slots()) AdvanceLane(slot, lanes_.at(slot));
}

void RequestQueue::Retry(bool news) {
  context_.switchboard.WakeLater(session_);
  if (!news && context_.now < retry_at_) return;
  for (auto next = troubles_.begin(); next != troubles_.end();) {
    auto& [slot, trouble] = *next++;
    if (news) trouble.retry_at = {};
    if (Lane& lane = lanes_.at(slot); lane.under_way == 0) AdvanceLane(slot, lane);
  }
  retry_at_ = context_.now + kShortestPause;
}

}  // namespace tercet::gateway
