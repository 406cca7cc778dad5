#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/check.h"
#include "base/ring.h"
#include "gateway/earlier_nils.h"
#include "gateway/outage_clock.h"
#include "gateway/outlet.h"
#include "gateway/quarantine/recent_writes.h"
#include "gateway/reply_room.h"
#include "gateway/request_texts.h"
#include "gateway/router.h"
#include "gateway/script_errors.h"
#include "gateway/slot_map.h"
#include "resp/protocol/command_ring.h"

namespace tercet::gateway {

// One client's commands in flight at a gateway. It sends each as early as the order of its slot allows, sends again
// what a node has turned back, and gives out the replies in the order of the commands.
//
// A slot's orders form a lane, and those under way are all on one link. Once one is turned back, the node applies no
// later write of the lane, and the lane starts again when all have come back. A write waits for the reads before it, as
// they may have to be repeated. If its own reply is lost it is in doubt, and is sent again for the owner to look
// for its receipt first.
//
// Invariant (lanes): a lane uses one link at a time, and sends nothing past an order that was turned back. Only a link
// keeps requests in order, so otherwise an older write could land on a newer one.
//
// A run of nothing but writes, or of reads from owners, needs no lanes while each order is sent at once and the routes
// stay the same. Anything else first puts those orders in lanes.
class RequestQueue {
 public:
  RequestQueue(Context& context, SessionId session, Router& router)
      : context_(context), session_(session), router_(router) {}
  RequestQueue(const RequestQueue&) = delete;
  RequestQueue& operator=(const RequestQueue&) = delete;
  ~RequestQueue();

  bool empty() const { return head_ == tail_; }
  bool has_room() const {
    return empty() || (tail_ - head_ < window_ && request_bytes_ < context_.most_client_request_bytes &&
                       !room_.full() && context_.has_room());
  }
  // Whether an order waits because this client holds its share of the memory for replies.
  bool cramped() const { return !cramped_.empty(); }
  uint64_t taken() const { return tail_; }
  uint64_t replies_given() const { return head_; }
  Outlet::Counts given() const { return {head_, head_ - questions_answered_}; }
  // Those of them that are not kept back.
  Outlet::Counts written_replies() const { return outlet_.kept_from().value_or(given()); }
  Outlet& outlet() { return outlet_; }
  const Outlet& outlet() const { return outlet_; }
  bool HasRoomToKeep() const {
    return outlet_.kept_bytes() <= resp::kSmallBytes || room_.IsShare(outlet_.kept_bytes());
  }
  // When an order last waited for anything but an overloaded node.
  Instant outage_at() const { return outage_at_; }
  // How long the oldest order has been at a node that answers. Zero for a scan, which may take long by itself.
  Duration WaitAtNode();
  OutageClock& outage_clock() { return outage_clock_; }
  // That of the oldest order, if it waits for the cluster.
  std::optional<Slot> AwaitedSlot() {
    return empty() || At(head_).state == PendingRequest::State::kDone ? std::nullopt : std::optional(At(head_).slot);
  }
  size_t held() const;
  // It must hear of a write before the order is added.
  RecentWrites& written() { return written_; }
  // Those that a node may have had, and those that are `held` too. See RecentWrites::Lost.
  LostWrites Lost(bool held, uint64_t from = 0);

  // Small texts are copied, so that they don't keep a large buffer alive.
  Bytes Keep(std::string_view text, const Bytes& buffer) {
    return text.size() < resp::kSmallBytes ? slab_.Copy(text) : buffer.Share(text);
  }
  // A small text need not outlast the call.
  void Add(Bytes text, Slot slot, PendingRequest::Sort sort, uint8_t flags,
           std::unique_ptr<PendingRequest::Question> question = nullptr);
  // Empty is OK.
  void AddReply(Bytes reply);
  // The next commands are a new pipeline. If it is to be answered `whole`, the outlet keeps its first nil or error.
  void BeginPipeline(bool whole) { whole_from_ = whole ? tail_ : kNone; }
  // The client streams, so no nil is kept that EarlierNils finds harmless.
  void NoteStream() { streams_ = true; }
  // `in_round` says that the client's present input was read in one. An `unhurried` client only reads besides.
  void SetPace(const ClientPace& pace, bool in_round, bool unhurried) {
    unhurried_ = unhurried;
    patient_ = pace.patient(context_.now);
    eager_ = pace.eager(context_.now);
    in_round_ = in_round;
  }
  // Whether the next request gets link::kUnhurried.
  bool Unhurried(bool writes) const { return writes ? patient_ && context_.keeps_far_beat() : unhurried_; }
  // For the order that has just been added.
  void ExpectNil(PendingRequest::Nil kind) {
    nils_.OnTaken(tail_ - 1, head_);
    At(tail_ - 1).nil = kind;
  }
  // The next order or reply is that of a known script.
  void ExpectScript() { script_errors_.OnScript(tail_, head_); }
  // The connection must end in the place of the next reply.
  bool must_hang_up() const { return must_hang_up_; }
  // The client may have given up, and be about to send its commands again. So those that wait are soon withheld.
  void Hurry() { hurried_ = true; }
  // The client has killed itself, so its orders came before that, and still run.
  void Spare() { spared_ = true; }
  // Whether it waits for receipts, and will run nothing more.
  bool OnlyAsks();
  // The client is gone. What has not been sent never will be.
  void Abandon();
  // Runs when an order fails that later writes of its slot should not pass. Gets the slot and the error.
  Callback<Slot, const Bytes&> on_given_up;

  // `body` lies in `input`. Returns false if no such order is under way on the link.
  bool OnReply(Link& link, const link::Header& header, std::string_view body, const Bytes& input);
  // As Switchboard::OnPlainReplies.
  size_t OnPlainReplies(Link& link, std::string_view frames);
  void OnLost(Link& link);

  // Sends what can be sent, and writes the replies that are due to `output`, which is null once the client is gone.
  // `news` says that a link or the slot table has changed.
  void Advance(Stream* output, bool news);
  void Shrink();
  // Adds its unfinished writes below `settled.most_below`.
  void NoteUnsettled(Settled& settled);

 private:
  friend class RequestRun;

  static constexpr uint64_t kNone = UINT64_MAX;
  static constexpr size_t kOrderOverhead = 2 * sizeof(PendingRequest);

  struct Lane {
    uint64_t first = kNone;  // It is not done.
    uint64_t next_to_send = kNone;
    uint64_t last = kNone;
    Link* link = nullptr;  // Of those under way.
    uint16_t under_way = 0;
    uint16_t reads_under_way = 0;
    bool stopped = false;   // One of those under way has been turned back.
    bool troubled = false;  // It is in `troubles_`.
    bool cramped = false;   // It is in `cramped_`.

    void Carry(const PendingRequest& sent) {
      TERCET_CHECK(under_way == 0 || (link == sent.link && !stopped));
      link = sent.link;
      ++under_way;
      if (!sent.writes()) ++reads_under_way;
    }
  };

  // Of a lane that has waited for the cluster since its last answer.
  struct Trouble {
    Instant since;   // Its deadline counts from here, which includes what its requests waited before their dispatch.
    Instant met_at;  // This does not.
    Instant excused_until;
    Instant retry_at;
    bool final = false;  // Waiting is of no use.
    bool dated = false;
    bool overloaded = false;
    bool spares_reads = false;
    bool brief = false;  // It waits for one node, whose place no other can take.
    Bytes refusal;       // The latest from a node.
  };

  // Nodes send these as plain replies.
  static bool TakesNoWrites(Code code) { return code == Code::kReadOnly || code == Code::kLoading; }

  PendingRequest& At(uint64_t sequence) { return ring_[sequence]; }
  PendingRequest& Push() {
    constexpr uint64_t kAhead = 4;
    ring_.MakeRoom(head_, tail_);
    const char* const ahead = reinterpret_cast<const char*>(&At(tail_ + kAhead));
    PrefetchLine(ahead);
    PrefetchLine(ahead + kCacheLineBytes);
    return At(tail_++);
  }
  void ChargeRequest(size_t bytes);
  void ReleaseRequest(size_t bytes);
  void PrefetchAfter(uint64_t sequence);
  // The first from `sequence` on in its lane that is not done.
  uint64_t Unfinished(uint64_t sequence);
  void Finish(PendingRequest& pending, Bytes reply);
  // Returns false if the newest order needs a lane.
  bool SendWithoutLane(PendingRequest& pending);
  void PutInLanes(uint64_t end);
  Lane& JoinLane(uint64_t sequence);
  void Land(PendingRequest& pending);
  void Land(Lane& lane, PendingRequest& pending);
  void TakeReply(PendingRequest& pending, std::string_view body, const Bytes& input);
  // Call it after orders of the lane have landed or finished. It may erase the lane.
  void Settle(Slot slot, Lane& lane, bool can_wait = false);
  void Wake(bool can_wait);
  // Whether a reply that has come on the link can wait for the next round. One that may complete a round's can't.
  bool ReplyCanWait(const PendingRequest& pending, const Link& link) {
    return CanWait(pending) && !link.read_in_rounds() && !(patient_ && At(head_).state == PendingRequest::State::kDone);
  }
  // Whether the order, or its reply, can wait for the next round.
  bool CanWait(const PendingRequest& pending) const {
    return context_.streaming && (patient_ || (pending.writes() && room_.awaits_any()));
  }
  Urgency UrgencyOf(bool writes, bool awaited) const {
    if (in_round_) return writes || context_.keeps_far_beat() ? Urgency::kByBeat : Urgency::kNow;
    return awaited ? Urgency::kNow : Urgency::kNextRound;
  }

  // Returns false if it stopped for want of room. It may erase the lane.
  bool AdvanceLane(Slot slot, Lane& lane);
  // While a node is slow, the number of orders stops growing. What waits there can't be refused, and delays others.
  void FitWindow();
  void Send(uint64_t sequence, const Router::Route& route, bool leads);
  void Uncramp();
  // A stream's replies keep their order, so the first owners to answer a round's requests free only a few of them.
  // Those are not worth a packet, and briefly wait for the rest. So do those to a batch of reads, or its client would
  // send ever smaller batches.
  bool AwaitsRestOfRound();
  void Deliver(Stream* output);
  // Gives the first replies, as far as they need no care.
  void DeliverPlain(Stream& output);

  // orders_in_trouble.cc has the rest: what waits, is sent again or is given up.

  // Returns whether the lane must wait, or was given up. Requires: it is troubled, and none of it is under way.
  bool WaitsOutTrouble(Slot slot, Lane& lane);
  // These two may erase the lane. The second returns whether the order is not to be sent now.
  void AwaitRoute(Lane& lane, const PendingRequest& pending, const Router::Route& route);
  bool Withholds(Lane& lane, uint64_t sequence, const Router::Route& route);
  // The gateway has no memory for the order's reply.
  void AwaitMemory(Lane& lane, const PendingRequest& pending);
  // The reply would be, or was, of this size. The order is sent again with room for it.
  void OnLackedRoom(Lane& lane, PendingRequest& pending, size_t bytes);
  void TurnBack(Lane& lane, PendingRequest& pending, Bytes refusal, Code code = Code::kStale);
  void Doubt(PendingRequest& pending);
  Trouble& Troubled(Slot slot, Lane& lane, bool overloaded = false);
  // A node answers a client in order, so any order may only wait behind a scan that waits for its user's rate. These
  // two take such time off a lane's trouble.
  void Excuse(Slot slot, Instant from, Instant until);
  void ExcuseStay(const PendingRequest& pending, const link::Header& answer);
  // A node holds scans in an outage too, so this much of a stay there counts all the same.
  Duration CountedOfStay() const { return context_.options.deadline / 3; }
  Instant ScannedUntil() const { return scans_under_way_ > 0 ? context_.now : scan_landed_at_; }
  // Until when its scans have waited only for their rate, however seldom that lets one be served.
  Instant PacedUntil() const;
  // Dates the trouble from when the order began to wait.
  void Backdate(Trouble& trouble, const PendingRequest& pending, Instant since);
  void CountOutage(const Trouble& trouble);
  Duration Waited(const Trouble& trouble) const { return context_.now - std::max(trouble.since, context_.ThawedAt()); }
  bool Overdue(const Trouble& trouble, const Lane& lane);
  // Requires: none of the lane is under way.
  void Withhold(const Lane& lane);
  // Fails all that the lane holds, and erases it. Requires: none is under way.
  void GiveUp(Slot slot, Lane& lane, const Bytes& error);
  void Retry(bool news);

  Context& context_;
  const SessionId session_;
  Router& router_;

  // Orders [head_, tail_). Frames carry the low bits of their numbers.
  resp::CommandRing<PendingRequest> ring_{context_.ring_bytes, context_.most_bytes / 8};
  uint64_t head_ = 0;
  uint64_t tail_ = 0;
  uint64_t laned_ = 0;    // The unfinished orders from here on have no lanes.
  uint64_t news_ = 0;     // As the context had it when those were routed.
  bool writing_ = false;  // Whether they are writes.
  uint64_t prefetched_ = 0;
  uint64_t whole_from_ = kNone;
  EarlierNils nils_;
  ScriptErrors script_errors_;
  uint64_t questions_answered_ = 0;
  Outlet outlet_{context_.reply_bytes};
  SlotMap<Lane> lanes_;
  std::map<Slot, Trouble> troubles_;
  Instant retry_at_;
  Instant outage_at_;
  size_t scans_under_way_ = 0;
  Instant scan_landed_at_;
  Instant scan_served_at_;
  Instant fault_at_;  // An order last lost its link, or was turned back though its slot had not moved.
  uint64_t window_ = resp::kMaxCommandsInFlight;
  Instant narrow_until_;
  std::optional<Instant> few_replies_since_;
  Ring<Slot> cramped_;  // Lanes that wait for room for a reply.
  ReplyRoom room_{context_};
  RequestTexts texts_{context_.spare_chunks};
  RequestTexts replies_{context_.spare_chunks};
  Slab slab_;
  OutageClock outage_clock_;
  RecentWrites written_;
  bool streams_ = false;
  bool patient_ = false;
  bool eager_ = false;
  bool in_round_ = false;
  bool unhurried_ = false;
  bool hurried_ = false;
  bool spared_ = false;
  bool abandoned_ = false;
  bool must_hang_up_ = false;

  size_t request_bytes_ = 0;
};

// An error as a reply.
Bytes ErrorReply(std::string_view error);

}  // namespace tercet::gateway
