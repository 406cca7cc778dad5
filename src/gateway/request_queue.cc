#include "gateway/request_queue.h"

#include <algorithm>

#include "base/slot.h"

namespace tercet::gateway {
namespace {

using State = PendingRequest::State;

constexpr uint64_t kLeastWindow = resp::kMaxCommandsInFlight / 8;
constexpr size_t kPlainReplyBytes = 4 * kKiB;
constexpr std::string_view kOkReply = "+OK\r\n";

const Bytes kNoText;

// After one of these words and a space, some library sends its whole pipeline again, with the writes that were applied.
void WriteError(Outlet& outlet, Stream& output, std::string_view error) {
  for (const std::string_view word : {"-LOADING ", "-READONLY ", "-CLUSTERDOWN ", "-TRYAGAIN ", "-MOVED ", "-ASK "}) {
    if (!error.starts_with(word)) continue;
    outlet.Write(output, word.substr(0, word.size() - 1));
    outlet.Write(output, "\t");
    error.remove_prefix(word.size());
    break;
  }
  outlet.Write(output, error);
}

bool IsNil(std::string_view reply) { return reply == "$-1\r\n" || reply == "*-1\r\n"; }

}  // namespace

Bytes ErrorReply(std::string_view error) {
  resp::Reply reply(resp::Protocol::kResp2);
  reply.Error(error);
  return Bytes(reply.Flatten());
}

RequestQueue::~RequestQueue() { ReleaseRequest(request_bytes_); }

size_t RequestQueue::held() const {
  size_t count = 0;
  for (uint64_t i = head_; i < tail_; ++i) count += ring_[i].state == State::kHeld ? 1 : 0;
  return count;
}

Duration RequestQueue::WaitAtNode() {
  if (empty()) return {};
  const PendingRequest& pending = At(head_);
  const Duration waited = context_.now - pending.sent;
  // Shorter waits decide nothing, and need not cost a look at the lane and the clock.
  if (pending.state != State::kSent || waited < context_.options.deadline / 50) return {};
  const bool plain =
      pending.sort == PendingRequest::Sort::kWrite || pending.sort == PendingRequest::Sort::kRead || pending.writes();
  // One that others pass waits for its shard, and not in a queue.
  return plain ? std::min(waited, pending.link->WaitInQueue()) : Duration();
}

LostWrites RequestQueue::Lost(bool held, uint64_t from) {
  written_.OnAnswered(head_);
  return written_.Lost([&](uint64_t i) { return held || At(i).state != State::kHeld || At(i).in_doubt; }, from);
}

void RequestQueue::NoteUnsettled(Settled& settled) {
  // With no slot table, nothing has been sent, and a write has no shard.
  const size_t shards = context_.routing_table.shard_count();
  for (uint64_t i = head_; i < tail_ && At(i).number < settled.most_below; ++i) {
    const PendingRequest& pending = At(i);
    if (pending.state == State::kDone || !pending.writes()) continue;
    settled.NoteUnsettled(ShardOf(pending.slot, shards), pending.number);
    if (shards == 0) settled.most_below = pending.number;
  }
}

void RequestQueue::Add(Bytes text, Slot slot, PendingRequest::Sort sort, uint8_t flags,
                       std::unique_ptr<PendingRequest::Question> question) {
  const uint64_t sequence = tail_;
  PendingRequest& pending = Push();
  pending.Reset(context_.next_number);
  ChargeRequest(kOrderOverhead + text.size());
  pending.text =
      RequestTexts::Takes(text.view()) ? Bytes(nullptr, texts_.Copy(text.view(), sequence)) : std::move(text);
  pending.question = std::move(question);
  pending.slot = slot;
  pending.sort = sort;
  pending.flags = flags;
  pending.waited_ms = static_cast<uint32_t>(outage_clock_.Waited(context_.now) / 1ms);
  if (pending.writes()) ++context_.next_number;

  if (SendWithoutLane(pending)) return;

  PutInLanes(sequence);
  laned_ = tail_;
  Lane& lane = JoinLane(sequence);
  if (lane.next_to_send != kNone) return;
  lane.next_to_send = sequence;
  AdvanceLane(slot, lane);
}

// It may not lead though it could. If an old fence then turns it back, it is sent again in a lane.
bool RequestQueue::SendWithoutLane(PendingRequest& pending) {
  const uint64_t sequence = tail_ - 1;
  if (news_ != context_.news || writing_ != pending.writes()) {
    PutInLanes(sequence);
    news_ = context_.news;
    writing_ = pending.writes();
  }
  const uint8_t room = room_.Guess(pending.sort);
  if ((pending.flags & link::kFromBackup) != 0 || pending.slot == link::kNoSlot || abandoned_ || !room_.Fits(room) ||
      (!lanes_.empty() && lanes_.contains(pending.slot))) {
    return false;
  }
  const Router::Route route = router_.Choose(pending, nullptr);
  if (route.link == nullptr) return false;
  pending.room = room;
  Send(sequence, route, sequence == head_);
  return true;
}

void RequestQueue::PutInLanes(uint64_t end) {
  for (uint64_t i = std::max(head_, std::exchange(laned_, end)); i < end; ++i) {
    if (At(i).state == State::kSent) JoinLane(i).Carry(At(i));
  }
}

RequestQueue::Lane& RequestQueue::JoinLane(uint64_t sequence) {
  PendingRequest& pending = At(sequence);
  pending.lane = lanes_.FindOrAdd(pending.slot);
  Lane& lane = lanes_.Numbered(pending.lane);
  if (lane.last == kNone) {
    lane.first = sequence;
  } else {
    At(lane.last).next = static_cast<uint16_t>(sequence - lane.last);
  }
  lane.last = sequence;
  return lane;
}

void RequestQueue::AddReply(Bytes reply) {
  room_.Hold(reply.size());
  Push() = {.text = std::move(reply), .number = context_.next_number, .sent = context_.now, .state = State::kDone};
  context_.switchboard.Wake(session_);
}

uint64_t RequestQueue::Unfinished(uint64_t sequence) {
  for (; At(sequence).state == State::kDone; sequence += At(sequence).next) {
    if (At(sequence).next == 0) return kNone;
  }
  return sequence;
}

void RequestQueue::ChargeRequest(size_t bytes) {
  request_bytes_ += bytes;
  context_.request_bytes += bytes;
  context_.order_bytes += bytes;
}

void RequestQueue::ReleaseRequest(size_t bytes) {
  request_bytes_ -= bytes;
  context_.request_bytes -= bytes;
  context_.order_bytes -= bytes;
}

void RequestQueue::Finish(PendingRequest& pending, Bytes reply) {
  if (pending.question && pending.question->relay)
    reply = std::exchange(pending.question, nullptr)->relay(std::move(reply));
  ReleaseRequest(kOrderOverhead + (RequestTexts::Takes(pending.text.view()) ? 0 : pending.text.size()));
  room_.Hold(reply.size());
  pending.text = std::move(reply);
  pending.state = State::kDone;
}

void RequestQueue::Land(Lane& lane, PendingRequest& pending) {
  --lane.under_way;
  if (!pending.writes()) --lane.reads_under_way;
  Land(pending);
}

[[gnu::always_inline]] inline void RequestQueue::Land(PendingRequest& pending) {
  context_.writes_under_way -= pending.writes() ? 1 : 0;
  context_.lone_requests -= pending.lone ? 1 : 0;
  if (pending.sort == PendingRequest::Sort::kScan) {
    --scans_under_way_;
    scan_landed_at_ = context_.now;
  }
  room_.Unreserve(pending.room);
  pending.state = State::kHeld;
}

void RequestQueue::Wake(bool can_wait) {
  can_wait ? context_.switchboard.WakeSoon(session_) : context_.switchboard.Wake(session_);
}

void RequestQueue::Settle(Slot slot, Lane& lane, bool can_wait) {
  Wake(can_wait);
  lane.first = Unfinished(lane.first);
  if (lane.first == kNone) {
    if (lane.troubled) troubles_.erase(slot);
    lanes_.erase(slot);
    return;
  }
  if (lane.under_way == 0) {
    lane.stopped = false;
    lane.link = nullptr;
    lane.next_to_send = lane.first;
  }
  if (lane.next_to_send != kNone) AdvanceLane(slot, lane);
}

bool RequestQueue::AdvanceLane(Slot slot, Lane& lane) {
  if (lane.stopped) return true;
  if (abandoned_) {
    if (lane.under_way == 0) GiveUp(slot, lane, {});
    return true;
  }
  if (lane.troubled && lane.under_way == 0 && WaitsOutTrouble(slot, lane)) return true;
  while (lane.next_to_send != kNone) {
    const uint64_t sequence = lane.next_to_send;
    PendingRequest& pending = At(sequence);
    if (lane.under_way > 0 &&
        ((pending.writes() && lane.reads_under_way > 0) || pending.withheld || At(lane.first).withheld))
      break;
    const Router::Route route = router_.Choose(pending, lane.link);
    if (lane.under_way > 0 && route.link != lane.link) break;
    if (route.link == nullptr) {
      AwaitRoute(lane, pending, route);
      break;
    }
    if (Withholds(lane, sequence, route)) break;
    const uint8_t least_room = pending.room;
    pending.room = std::max(least_room, room_.Guess(pending.sort));
    // The one whose turn has come needs no share, if the client has taken the replies before it.
    if ((sequence != head_ || room_.has_unsent()) && !room_.Fits(pending.room)) {
      if (!std::exchange(lane.cramped, true)) cramped_.push_back(slot);
      pending.room = least_room;
      return false;
    }
    if (pending.needed_bytes > resp::kSmallBytes &&
        !context_.ReplyFits(context_.reserved_bytes + pending.needed_bytes)) {
      AwaitMemory(lane, pending);
      break;
    }
    Send(sequence, route, lane.under_way == 0);
    lane.Carry(pending);
    lane.next_to_send = pending.next == 0 ? kNone : Unfinished(sequence + pending.next);
  }
  return true;
}

void RequestQueue::Send(uint64_t sequence, const Router::Route& route, bool leads) {
  PendingRequest& pending = At(sequence);
  pending.awaited = !CanWait(pending);
  pending.lone = !room_.awaits_any();
  pending.state = State::kSent;
  pending.link = route.link;
  pending.sent = context_.now;
  if (pending.lost && (route.flags & link::kFromBackup) == 0)
    pending.owners_outlived = pending.OwnersOutlived(route.mark);
  pending.lost = false;
  pending.mark = route.mark;
  pending.sent_flags = route.flags | (leads ? link::kLeads : 0) | (pending.in_doubt ? link::kAgain : 0);
  if (!pending.in_doubt) pending.first_sent = {route.mark, route.link->node_time()};
  const link::FirstSent first_sent{pending.first_sent.epoch, pending.first_sent.time};
  room_.Reserve(pending.room);
  context_.writes_under_way += pending.writes() ? 1 : 0;
  context_.lone_requests += pending.lone ? 1 : 0;
  if (pending.sort == PendingRequest::Sort::kScan) ++scans_under_way_;
  // A read's reply can still be dropped when it comes, so a lone one need not guess its size.
  route.link->Send({.kind = link::Kind::kRequest,
                    .flags = pending.sent_flags,
                    .room = sequence == head_ && !pending.writes() ? link::kAmpleRoom : pending.room,
                    .client = session_,
                    .sequence = static_cast<uint16_t>(sequence),
                    .slot = pending.slot,
                    .mark = route.mark,
                    .number = pending.number},
                   pending.withheld ? kNoText : pending.text, pending.in_doubt ? RawBytes(first_sent) : "",
                   UrgencyOf(pending.writes(), pending.awaited), pending.awaited);
}

// A link's replies come in the order of the commands, and what they need has left the cache meanwhile.
void RequestQueue::PrefetchAfter(uint64_t sequence) {
  constexpr uint64_t kAhead = 12;
  if (prefetched_ <= sequence || prefetched_ > sequence + kAhead) prefetched_ = sequence + 1;
  for (; prefetched_ < std::min(sequence + kAhead, tail_); ++prefetched_) {
    PrefetchBytes(&At(prefetched_ + kAhead), sizeof(PendingRequest));
    const PendingRequest& pending = At(prefetched_);
    if (prefetched_ >= laned_ || pending.state != State::kSent) continue;
    lanes_.Prefetch(pending.lane);
    PrefetchLine(&At(prefetched_ + pending.next).state);
  }
}

void RequestQueue::TakeReply(PendingRequest& pending, std::string_view body, const Bytes& input) {
  room_.Observe(pending.sort, body.size());
  if (pending.sort == PendingRequest::Sort::kScan) scan_served_at_ = context_.now;
  if (body.empty()) return Finish(pending, {});
  // The unused part of a slab is not charged, and thousands of busy clients would each have one.
  const bool exact = context_.has_large_pool() && body.size() < resp::kSmallBytes;
  Finish(pending, exact ? Bytes::Copy(body) : Keep(body, input));
}

// It does what OnReply does for a request that has no lane.
size_t RequestQueue::OnPlainReplies(Link& link, std::string_view frames) {
  if (laned_ == tail_ || !router_.only_notes_positions()) return 0;
  const auto sequence_of = [this](const link::Header& header) {
    return head_ + static_cast<uint16_t>(header.sequence - head_);
  };
  // Their requests have left the cache since they were sent, so all are fetched before the first is needed.
  constexpr size_t kMostAtOnce = 64;
  size_t plain = 0;
  for (std::string_view rest = frames; plain < kMostAtOnce; ++plain) {
    if (rest.size() < sizeof(link::Header)) break;
    const auto header = LoadRaw<link::Header>(rest.data());
    if (header.kind != link::Kind::kReply || header.client != session_ || header.code != Code() ||
        header.size > std::min(kPlainReplyBytes, rest.size() - sizeof(header))) {
      break;
    }
    const PendingRequest& pending = At(sequence_of(header));
    PrefetchLine(&pending.text);
    PrefetchLine(&pending.mark);
    PrefetchLine(&pending.state);
    rest.remove_prefix(sizeof(header) + header.size);
  }

  Positions& positions = context_.shared.positions;
  const size_t shard_count = context_.routing_table.shard_count();
  const char* next = frames.data();
  const PendingRequest* last = nullptr;
  size_t count = 0;
  size_t awaited = 0;
  for (; count < plain; ++count) {
    const auto header = LoadRaw<link::Header>(next);
    const uint64_t sequence = sequence_of(header);
    PendingRequest& pending = At(sequence);
    if (sequence < laned_ || sequence >= tail_ || pending.state != State::kSent || pending.link != &link ||
        pending.question || pending.sort == PendingRequest::Sort::kScan || !RequestTexts::Takes(pending.text.view()) ||
        (header.size > 0 && context_.has_large_pool())) {
      break;
    }
    link.OnHeader(header);
    positions.Note(ShardOf(pending.slot, shard_count), header.mark);
    awaited += pending.awaited ? 1 : 0;
    Land(pending);
    room_.Observe(pending.sort, header.size);
    std::string_view reply;
    if (header.size > 0) {
      reply = replies_.Copy({next + sizeof(header), header.size}, sequence);
      room_.Hold(reply.size());
    }
    pending.text = Bytes(nullptr, reply);
    pending.copied = true;
    pending.state = State::kDone;
    last = &pending;
    next += sizeof(header) + header.size;
  }
  if (count == 0) return 0;
  link.OnAnswered(count, awaited, last->sent);
  ReleaseRequest(count * kOrderOverhead);
  Wake(ReplyCanWait(*last, link));
  return static_cast<size_t>(next - frames.data());
}

bool RequestQueue::OnReply(Link& link, const link::Header& header, std::string_view body, const Bytes& input) {
  const uint64_t sequence = head_ + static_cast<uint16_t>(header.sequence - head_);
  if (sequence >= tail_ || At(sequence).state != State::kSent) return false;
  PendingRequest& pending = At(sequence);
  PrefetchAfter(sequence);
  if (pending.link != &link) return false;
  link.OnAnswered(1, pending.awaited ? 1 : 0, pending.sent);
  const bool refused = header.kind == link::Kind::kRefusal || (pending.writes() && TakesNoWrites(header.code));
  if (sequence >= laned_) {
    if (header.kind == link::Kind::kReply && !refused && context_.ReplyFits(body.size()) &&
        router_.Accepts(pending, header)) {
      Land(pending);
      TakeReply(pending, body, input);
      Wake(ReplyCanWait(pending, link));
      return true;
    }
    PutInLanes(tail_);
  }
  Lane& lane = lanes_.Numbered(pending.lane);
  Land(lane, pending);
  if (lane.troubled) ExcuseStay(pending, header);
  if ((header.flags & link::kNeverApplied) != 0) pending.in_doubt = false;
  if (header.code == Code::kUncertain) Doubt(pending);

  if (header.kind == link::Kind::kNeedsRoom) {
    OnLackedRoom(lane, pending, header.mark);
  } else if (lane.stopped && (refused || !pending.writes())) {
    // A read that has passed the one turned back might show an older state than that will.
  } else if (refused) {
    if (header.code == Code::kMoved) link.AskForSlotTable();
    TurnBack(lane, pending, Bytes::Copy(body), header.code);
  } else if (pending.withheld && !pending.in_doubt) {
    lane.stopped = true;
  } else if (!router_.Accepts(pending, header)) {
    context_.runtime.Count("gateway.read_too_old");
    TurnBack(lane, pending, {});
  } else if (!pending.writes() && !context_.ReplyFits(body.size())) {
    OnLackedRoom(lane, pending, body.size());
  } else {
    if (lane.troubled && !lane.stopped) {
      lane.troubled = false;
      troubles_.erase(pending.slot);
    }
    TakeReply(pending, body, input);
  }
  Settle(pending.slot, lane, ReplyCanWait(pending, link));
  return true;
}

void RequestQueue::Uncramp() {
  if (!empty() && At(head_).state == State::kHeld) AdvanceLane(At(head_).slot, lanes_.at(At(head_).slot));
  for (; !cramped_.empty(); cramped_.pop_front()) {
    const Slot slot = cramped_.front();
    if (lanes_.contains(slot) && !AdvanceLane(slot, lanes_.at(slot))) return;
    if (lanes_.contains(slot)) lanes_.at(slot).cramped = false;
  }
}

void RequestQueue::FitWindow() {
  const Duration slow = context_.options.deadline / 20;
  if (context_.now >= narrow_until_) window_ = resp::kMaxCommandsInFlight;
  if (WaitAtNode() <= slow) return;
  if (context_.now >= narrow_until_) window_ = std::clamp(tail_ - head_, kLeastWindow, window_);
  narrow_until_ = context_.now + slow;
}

void RequestQueue::Advance(Stream* output, bool news) {
  if (!troubles_.empty()) Retry(news);
  if (output != nullptr && AwaitsRestOfRound()) {
    context_.switchboard.LookAgain(session_);
  } else {
    few_replies_since_.reset();
    Deliver(output);
  }
  written_.OnAnswered(head_);
  ReleaseRequest(texts_.Release(head_));
  room_.Release(replies_.Release(head_));
  const bool shrunk = ring_.ShrinkIfCrowded(head_, tail_);
  if (shrunk && lanes_.empty()) lanes_ = {};
  if (shrunk || context_.has_large_pool()) Shrink();
  FitWindow();
  room_.NoteUnsent(output != nullptr ? output->queued_bytes() : 0);
  if (!cramped_.empty()) Uncramp();
}

bool RequestQueue::AwaitsRestOfRound() {
  if (empty() || At(head_).state != State::kDone) return false;
  const PendingRequest& first = At(head_);
  const bool in_rounds = context_.streaming && patient_;
  if (!in_rounds && !(eager_ && first.sort == PendingRequest::Sort::kRead)) return false;
  const Duration gap = in_rounds ? kRoundGap : 1ns;
  for (uint64_t next = head_ + 1;; ++next) {
    if (next == tail_ || At(next).sent - first.sent >= gap) return false;
    if (At(next).state == State::kDone) continue;
    if (At(next).state != State::kSent || At(next).sort != first.sort) return false;
    break;
  }
  if (!few_replies_since_) few_replies_since_ = context_.now;
  return context_.now - *few_replies_since_ < kFlushBeat;
}

void RequestQueue::DeliverPlain(Stream& output) {
  Buffer& gathered = context_.replies;
  const bool full = output.queued_bytes() >= context_.most_client_reply_bytes;
  uint64_t head = head_;
  for (; head < tail_ && At(head).state == State::kDone && gathered.size() < resp::kSmallBytes; ++head) {
    const PendingRequest& pending = At(head);
    const std::string_view reply = pending.text.view();
    if (reply.empty() && !pending.question) {
      gathered.Append(kOkReply);
      continue;
    }
    if (!pending.copied || full || reply.starts_with('-')) break;
    if (IsNil(reply)) {
      if (head >= whole_from_ && !outlet_.kept_from() && !(streams_ && nils_.Include(pending.nil))) break;
      nils_.OnGiven(pending.nil);
    }
    gathered.Append(reply);
  }
  head_ = head;
  if (!gathered.empty()) outlet_.Write(output, gathered.view());
  gathered.Clear();
}

void RequestQueue::Deliver(Stream* output) {
  while (!empty() && At(head_).state == State::kDone) {
    const uint64_t before = head_;
    if (output != nullptr) DeliverPlain(*output);
    if (head_ != before) continue;
    PendingRequest& pending = At(head_);
    const bool for_client = output != nullptr && !pending.question;
    const auto form = for_client ? script_errors_.FormOf(head_, pending.text.view()) : ScriptErrors::Form::kAsItIs;
    must_hang_up_ = form == ScriptErrors::Form::kHangUp;
    if (must_hang_up_) return;
    const bool nil = IsNil(pending.text.view());
    const bool waits = nil ? !(streams_ && nils_.Include(pending.nil)) : pending.text.view().starts_with('-');
    if (for_client && head_ >= whole_from_ && waits) outlet_.Keep(given());
    // Left in the ring, replies stay under its bound.
    if (output != nullptr && output->queued_bytes() >= context_.most_client_reply_bytes) return;
    if (nil) nils_.OnGiven(pending.nil);
    Bytes reply = std::exchange(pending.text, {});
    const std::unique_ptr<PendingRequest::Question> question = std::move(pending.question);
    if (!pending.copied) room_.Release(reply.size());
    ++head_;
    if (output == nullptr) continue;
    if (question) {
      ++questions_answered_;
      question->done(reply.empty() ? Bytes::Copy(kOkReply) : std::move(reply));
    } else if (form == ScriptErrors::Form::kLoading) {
      outlet_.Write(*output, "-LOADING ");
      outlet_.Write(*output, reply.view().substr(1));
    } else if (reply.view().starts_with('-')) {
      WriteError(outlet_, *output, reply.view());
    } else if (reply.size() < resp::kSmallBytes) {
      outlet_.Write(*output, reply.view());
    } else {
      outlet_.WriteShared(*output, std::move(reply));
    }
  }
}

void RequestQueue::Shrink() {
  if (!empty()) return;
  slab_ = {};
  texts_.Shrink();
  replies_.Shrink();
  if (ring_.Shrink(head_, tail_)) lanes_ = {};
}

}  // namespace tercet::gateway
