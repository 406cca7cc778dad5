#include "gateway/orders.h"

#include <algorithm>

#include "base/slot.h"

namespace tercet::gateway {
namespace {

using State = Order::State;

constexpr uint64_t kLeastWindow = resp::kMaxCommandsInFlight / 8;
constexpr size_t kOrderOverhead = 2 * sizeof(Order);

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

Orders::~Orders() { ReleaseRequest(request_bytes_); }

size_t Orders::held() const {
  size_t count = 0;
  for (uint64_t i = head_; i < tail_; ++i) count += ring_[i].state == State::kHeld ? 1 : 0;
  return count;
}

Duration Orders::WaitAtNode() {
  if (empty()) return {};
  const Order& order = At(head_);
  const Duration waited = context_.now - order.sent;
  // Shorter waits decide nothing, and need not cost a look at the lane and the clock.
  if (order.state != State::kSent || waited < context_.options.deadline / 50) return {};
  const bool plain = order.sort == Order::Sort::kWrite || order.sort == Order::Sort::kRead || order.writes();
  // One that others pass waits for its shard, and not in a queue.
  return plain ? std::min(waited, order.link->WaitInQueue()) : Duration();
}

void Orders::ExportWritten(Remains& remains, bool held) {
  written_.OnAnswered(head_);
  written_.Export(remains, [&](uint64_t i) { return held || At(i).state != State::kHeld || At(i).in_doubt; });
}

void Orders::NoteUnsettled(Settled& settled) {
  // With no chart, nothing has been sent, and a write has no shard.
  const size_t shards = context_.routing_table.shard_count();
  for (uint64_t i = head_; i < tail_ && At(i).number < settled.most_below; ++i) {
    const Order& order = At(i);
    if (order.state == State::kDone || !order.writes()) continue;
    settled.NoteUnsettled(ShardOf(order.slot, shards), order.number);
    if (shards == 0) settled.most_below = order.number;
  }
}

Order& Orders::Push() {
  ring_.MakeRoom(head_, tail_);
  PrefetchBytes(&At(tail_ + 2), sizeof(Order));
  Order& order = At(tail_++);
  order.next = 0;
  order.nil = Order::Nil::kOther;
  order.number = context_.next_number;
  return order;
}

void Orders::Add(Bytes text, Slot slot, Order::Sort sort, uint8_t flags, std::unique_ptr<Order::Question> question) {
  const uint64_t sequence = tail_;
  Order& order = Push();
  request_bytes_ += kOrderOverhead + text.size();
  context_.request_bytes += kOrderOverhead + text.size();
  context_.order_bytes += kOrderOverhead + text.size();
  order.text = RequestTexts::Takes(text.view()) ? Bytes(nullptr, texts_.Copy(text.view(), sequence)) : std::move(text);
  order.question = std::move(question);
  order.slot = slot;
  order.state = State::kHeld;
  order.sort = sort;
  order.flags = flags;
  order.room = 0;
  order.needed_bytes = 0;
  order.waited_ms = static_cast<uint32_t>(outage_clock_.Waited(context_.now) / 1ms);
  order.in_doubt = order.lost = order.withheld = false;
  order.owners_outlived = 0;
  if (order.writes()) ++context_.next_number;

  if (SendWithoutLane(order)) return;

  PutInLanes(sequence);
  laned_ = tail_;
  Lane& lane = JoinLane(sequence);
  if (lane.next_to_send != kNone) return;
  lane.next_to_send = sequence;
  AdvanceLane(slot, lane);
}

// It may not lead though it could. If an old fence then turns it back, it is sent again in a lane.
bool Orders::SendWithoutLane(Order& order) {
  const uint64_t sequence = tail_ - 1;
  if (news_ != context_.news || writing_ != order.writes()) {
    PutInLanes(sequence);
    news_ = context_.news;
    writing_ = order.writes();
  }
  const uint8_t room = room_.Guess(order.sort);
  if ((order.flags & link::kFromBackup) != 0 || order.slot == link::kNoSlot || abandoned_ || !room_.Fits(room) ||
      (!lanes_.empty() && lanes_.contains(order.slot))) {
    return false;
  }
  const Router::Route route = router_.Choose(order, nullptr);
  if (route.link == nullptr) return false;
  order.room = room;
  Send(sequence, route, sequence == head_);
  return true;
}

void Orders::PutInLanes(uint64_t end) {
  for (uint64_t i = std::max(head_, std::exchange(laned_, end)); i < end; ++i) {
    if (At(i).state == State::kSent) JoinLane(i).Carry(At(i));
  }
}

Orders::Lane& Orders::JoinLane(uint64_t sequence) {
  Order& order = At(sequence);
  order.lane = lanes_.FindOrAdd(order.slot);
  Lane& lane = lanes_.Numbered(order.lane);
  if (lane.last == kNone) {
    lane.first = sequence;
  } else {
    At(lane.last).next = static_cast<uint16_t>(sequence - lane.last);
  }
  lane.last = sequence;
  return lane;
}

void Orders::AddReply(Bytes reply) {
  Order& order = Push();
  room_.Hold(reply.size());
  order.text = std::move(reply);
  order.state = State::kDone;
  context_.switchboard.Wake(session_);
}

uint64_t Orders::Unfinished(uint64_t sequence) {
  for (; At(sequence).state == State::kDone; sequence += At(sequence).next) {
    if (At(sequence).next == 0) return kNone;
  }
  return sequence;
}

void Orders::ReleaseRequest(size_t bytes) {
  request_bytes_ -= bytes;
  context_.request_bytes -= bytes;
  context_.order_bytes -= bytes;
}

void Orders::Finish(Order& order, Bytes reply) {
  if (order.question && order.question->relay) reply = std::exchange(order.question, nullptr)->relay(std::move(reply));
  ReleaseRequest(kOrderOverhead + (RequestTexts::Takes(order.text.view()) ? 0 : order.text.size()));
  room_.Hold(reply.size());
  order.text = std::move(reply);
  order.state = State::kDone;
}

void Orders::Land(Lane& lane, Order& order) {
  --lane.under_way;
  if (!order.writes()) --lane.reads_under_way;
  Land(order);
}

void Orders::Land(Order& order) {
  --context_.under_way;
  if (order.sort == Order::Sort::kScan) {
    --scans_under_way_;
    scan_landed_at_ = context_.now;
  }
  room_.Unreserve(order.room);
  order.state = State::kHeld;
}

void Orders::Wake(bool in_stream) {
  in_stream ? context_.switchboard.WakeSoon(session_) : context_.switchboard.Wake(session_);
}

void Orders::Settle(Slot slot, Lane& lane, bool in_stream) {
  Wake(in_stream);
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

bool Orders::AdvanceLane(Slot slot, Lane& lane) {
  if (lane.stopped) return true;
  if (abandoned_) {
    if (lane.under_way == 0) GiveUp(slot, lane, {});
    return true;
  }
  if (lane.troubled && lane.under_way == 0 && WaitsOutTrouble(slot, lane)) return true;
  while (lane.next_to_send != kNone) {
    const uint64_t sequence = lane.next_to_send;
    Order& order = At(sequence);
    if (lane.under_way > 0 &&
        ((order.writes() && lane.reads_under_way > 0) || order.withheld || At(lane.first).withheld))
      break;
    const Router::Route route = router_.Choose(order, lane.link);
    if (lane.under_way > 0 && route.link != lane.link) break;
    if (route.link == nullptr) {
      AwaitRoute(lane, order, route);
      break;
    }
    if (Withholds(lane, sequence, route)) break;
    const uint8_t least_room = order.room;
    order.room = std::max(least_room, room_.Guess(order.sort));
    // The one whose turn has come needs no share, if the client has taken the replies before it.
    if ((sequence != head_ || room_.has_unsent()) && !room_.Fits(order.room)) {
      if (!std::exchange(lane.cramped, true)) cramped_.push_back(slot);
      order.room = least_room;
      return false;
    }
    if (order.needed_bytes > resp::kSmallBytes && !context_.ReplyFits(context_.reserved_bytes + order.needed_bytes)) {
      AwaitMemory(lane, order);
      break;
    }
    Send(sequence, route, lane.under_way == 0);
    lane.Carry(order);
    lane.next_to_send = order.next == 0 ? kNone : Unfinished(sequence + order.next);
  }
  return true;
}

void Orders::Send(uint64_t sequence, const Router::Route& route, bool leads) {
  Order& order = At(sequence);
  const bool in_stream = InStream(order);
  order.state = State::kSent;
  order.link = route.link;
  order.sent = context_.now;
  if (order.lost && (route.flags & link::kFromBackup) == 0) order.owners_outlived = order.OwnersOutlived(route.mark);
  order.lost = false;
  order.mark = route.mark;
  order.sent_flags = route.flags | (leads ? link::kLeads : 0) | (order.in_doubt ? link::kAgain : 0);
  if (!order.in_doubt) order.first_sent = {route.mark, route.link->node_time()};
  const link::FirstSent first_sent{order.first_sent.epoch, order.first_sent.time};
  room_.Reserve(order.room);
  ++context_.under_way;
  if (order.sort == Order::Sort::kScan) ++scans_under_way_;
  // A read's reply can still be dropped when it comes, so a lone one need not guess its size.
  route.link->Send({.kind = link::Kind::kRequest,
                    .flags = order.sent_flags,
                    .room = sequence == head_ && !order.writes() ? link::kAmpleRoom : order.room,
                    .client = session_,
                    .sequence = static_cast<uint16_t>(sequence),
                    .slot = order.slot,
                    .mark = route.mark,
                    .number = order.number},
                   order.withheld ? kNoText : order.text, order.in_doubt ? RawBytes(first_sent) : "", in_stream);
}

// A link's replies come in the order of the commands, and what they need has left the cache meanwhile.
void Orders::PrefetchAfter(uint64_t sequence) {
  constexpr uint64_t kAhead = 12;
  if (prefetched_ <= sequence || prefetched_ > sequence + kAhead) prefetched_ = sequence + 1;
  for (; prefetched_ < std::min(sequence + kAhead, tail_); ++prefetched_) {
    PrefetchBytes(&At(prefetched_ + kAhead), sizeof(Order));
    const Order& order = At(prefetched_);
    if (prefetched_ >= laned_ || order.state != State::kSent) continue;
    lanes_.Prefetch(order.lane);
    PrefetchLine(&At(prefetched_ + order.next).state);
  }
}

void Orders::TakeReply(Order& order, std::string_view body, const Bytes& input) {
  room_.Observe(order.sort, body.size());
  if (order.sort == Order::Sort::kScan) scan_served_at_ = context_.now;
  Finish(order, body.empty() ? Bytes() : Keep(body, input));
}

bool Orders::OnReply(Link& link, const link::Header& header, std::string_view body, const Bytes& input) {
  const uint64_t sequence = head_ + static_cast<uint16_t>(header.sequence - head_);
  if (sequence >= tail_ || At(sequence).state != State::kSent) return false;
  Order& order = At(sequence);
  PrefetchAfter(sequence);
  if (order.link != &link) return false;
  link.OnAnswered(order.sent);
  const bool refused = header.kind == link::Kind::kRefusal || (order.writes() && TakesNoWrites(header.code));
  if (sequence >= laned_) {
    if (header.kind == link::Kind::kReply && !refused && context_.ReplyFits(body.size()) &&
        router_.Accepts(order, header)) {
      Land(order);
      TakeReply(order, body, input);
      Wake(InStream(order));
      return true;
    }
    PutInLanes(tail_);
  }
  Lane& lane = lanes_.Numbered(order.lane);
  Land(lane, order);
  if (lane.troubled) ExcuseStay(order, header);
  if ((header.flags & link::kNeverApplied) != 0) order.in_doubt = false;
  if (header.code == Code::kUncertain) Doubt(order);

  if (header.kind == link::Kind::kNeedsRoom) {
    OnLackedRoom(lane, order, header.mark);
  } else if (lane.stopped && (refused || !order.writes())) {
    // A read that has passed the one turned back might show an older state than that will.
  } else if (refused) {
    if (header.code == Code::kMoved) link.AskForChart();
    TurnBack(lane, order, Bytes::Copy(body), header.code);
  } else if (order.withheld && !order.in_doubt) {
    lane.stopped = true;
  } else if (!router_.Accepts(order, header)) {
    context_.runtime.Count("gateway.read_too_old");
    TurnBack(lane, order, {});
  } else if (!order.writes() && !context_.ReplyFits(body.size())) {
    OnLackedRoom(lane, order, body.size());
  } else {
    if (lane.troubled && !lane.stopped) {
      lane.troubled = false;
      troubles_.erase(order.slot);
    }
    TakeReply(order, body, input);
  }
  Settle(order.slot, lane, InStream(order));
  return true;
}

void Orders::Uncramp() {
  if (!empty() && At(head_).state == State::kHeld) AdvanceLane(At(head_).slot, lanes_.at(At(head_).slot));
  for (; !cramped_.empty(); cramped_.pop_front()) {
    const Slot slot = cramped_.front();
    if (lanes_.contains(slot) && !AdvanceLane(slot, lanes_.at(slot))) return;
    if (lanes_.contains(slot)) lanes_.at(slot).cramped = false;
  }
}

void Orders::FitWindow() {
  const Duration slow = context_.options.deadline / 20;
  if (context_.now >= narrow_until_) window_ = resp::kMaxCommandsInFlight;
  if (WaitAtNode() <= slow) return;
  if (context_.now >= narrow_until_) window_ = std::clamp(tail_ - head_, kLeastWindow, window_);
  narrow_until_ = context_.now + slow;
}

void Orders::Advance(Stream* output, bool news) {
  if (!troubles_.empty()) Retry(news);
  Deliver(output);
  written_.OnAnswered(head_);
  ReleaseRequest(texts_.Release(head_));
  const bool shrunk = ring_.ShrinkIfCrowded(head_, tail_);
  if (shrunk && lanes_.empty()) lanes_ = {};
  if (shrunk || context_.has_large_pool()) Shrink();
  FitWindow();
  room_.NoteUnsent(output != nullptr ? output->queued_bytes() : 0);
  if (!cramped_.empty()) Uncramp();
}

void Orders::Deliver(Stream* output) {
  size_t oks = 0;
  while (!empty() && At(head_).state == State::kDone) {
    Order& order = At(head_);
    const bool for_client = output != nullptr && !order.question;
    if (order.text.empty() && !order.question) {
      ++oks;
      ++head_;
      continue;
    }
    outlet_.WriteOks(output, std::exchange(oks, 0));
    const bool nil = IsNil(order.text.view());
    const bool waits = nil ? !(streams_ && nils_.Include(order.nil)) : order.text.view().starts_with('-');
    if (for_client && head_ >= whole_from_ && waits) outlet_.Keep(given());
    // Left in the ring, replies stay under its bound.
    if (output != nullptr && output->queued_bytes() >= context_.most_client_reply_bytes) return;
    if (nil) nils_.OnGiven(order.nil);
    Bytes reply = std::exchange(order.text, {});
    const std::unique_ptr<Order::Question> question = std::move(order.question);
    room_.Release(reply.size());
    ++head_;
    if (output == nullptr) continue;
    if (question) {
      ++questions_answered_;
      question->done(reply.empty() ? Bytes::Copy("+OK\r\n") : std::move(reply));
    } else if (reply.view().starts_with('-')) {
      WriteError(outlet_, *output, reply.view());
    } else if (reply.size() < resp::kSmallBytes) {
      outlet_.Write(*output, reply.view());
    } else {
      outlet_.WriteShared(*output, std::move(reply));
    }
  }
  outlet_.WriteOks(output, oks);
}

void Orders::Shrink() {
  if (!empty()) return;
  slab_ = {};
  texts_.Shrink();
  if (ring_.Shrink(head_, tail_)) lanes_ = {};
}

}  // namespace tercet::gateway
