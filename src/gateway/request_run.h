#pragma once

#include "gateway/link.h"
#include "gateway/request_queue.h"

namespace tercet::gateway {

// Adds requests that are like a queue's newest: small writes, or small reads from owners, that leave at once with no
// lane. It ends in the same state as RequestQueue::Add would, but checks limits, keeps counts and copies texts once for
// the whole run. See journal/gateway-runs.md.
class RequestRun {
 public:
  // Whether a run may follow the newest request, which has just been added.
  static bool CanFollow(RequestQueue& queue) {
    using Sort = PendingRequest::Sort;
    const PendingRequest& newest = queue.At(queue.tail_ - 1);
    const size_t bytes = kMostBytes + kMostRequests * RequestQueue::kOrderOverhead;
    const Context& context = queue.context_;
    return queue.laned_ < queue.tail_ && newest.state == PendingRequest::State::kSent && !newest.question &&
           (newest.sort == Sort::kWrite || newest.sort == Sort::kRead) && newest.waited_ms == 0 &&
           queue.news_ == context.news && queue.tail_ - queue.head_ + kMostRequests <= queue.window_ &&
           queue.request_bytes_ + bytes < context.most_client_request_bytes && context.has_room(bytes) &&
           queue.room_.Fits(newest.room, kMostRequests);
  }

  // Requires: it can follow. Nothing else may use the queue or its links while it lasts.
  explicit RequestRun(RequestQueue& queue)
      : queue_(queue),
        context_(queue.context_),
        first_(queue.tail_),
        sort_(queue.At(first_ - 1).sort),
        flags_(queue.At(first_ - 1).flags),
        room_(queue.At(first_ - 1).room),
        awaited_(!queue.CanWait(queue.At(first_ - 1))),
        urgency_(queue.UrgencyOf(writes(), awaited_)) {
    ++context_.runs;
  }
  RequestRun(const RequestRun&) = delete;
  RequestRun& operator=(const RequestRun&) = delete;

  ~RequestRun() {
    const size_t count = queue_.tail_ - first_;
    if (count == 0) return;
    queue_.texts_.CopyPromised();
    queue_.ChargeRequest(bytes_ + count * RequestQueue::kOrderOverhead);
    queue_.room_.Reserve(room_, count);
    queue_.nils_.OnTaken(queue_.tail_ - 1, queue_.head_);
    context_.writes_under_way += writes() ? count : 0;
  }

  bool writes() const { return sort_ == PendingRequest::Sort::kWrite; }
  bool full() const { return queue_.tail_ - first_ == kMostRequests || bytes_ + resp::kSmallBytes > kMostBytes; }

  // Returns false, having done nothing, if it needs a lane. Requires: the run is not full, and `text` follows the last
  // one in memory, and lasts as long as the run.
  [[gnu::always_inline]] bool Add(std::string_view text, Slot slot, PendingRequest::Nil nil) {
    if (!RequestTexts::Takes(text) || (!queue_.lanes_.empty() && queue_.lanes_.contains(slot))) return false;
    const Router::Route route = queue_.router_.ToOwner(ShardOf(slot, shard_count_), flags_);
    if (route.link == nullptr) return false;
    const uint64_t sequence = queue_.tail_;
    const uint64_t number = context_.next_number;
    context_.next_number += writes() ? 1 : 0;
    bytes_ += text.size();
    PendingRequest& pending = queue_.Push();
    pending.Reset(number);
    pending.text = Bytes(nullptr, queue_.texts_.Promise(text, sequence));
    pending.link = route.link;
    pending.mark = route.mark;
    pending.first_sent = {route.mark, route.link->node_time()};
    pending.sent = context_.now;
    pending.slot = slot;
    pending.state = PendingRequest::State::kSent;
    pending.sort = sort_;
    pending.nil = nil;
    pending.flags = flags_;
    pending.sent_flags = route.flags;
    pending.room = room_;
    pending.awaited = awaited_;
    route.link->SendInRun({.kind = link::Kind::kRequest,
                           .flags = route.flags,
                           .room = room_,
                           .client = queue_.session_,
                           .sequence = static_cast<uint16_t>(sequence),
                           .slot = slot,
                           .mark = route.mark,
                           .number = number},
                          text, urgency_, awaited_);
    return true;
  }

 private:
  static constexpr size_t kMostRequests = 128;
  static constexpr size_t kMostBytes = 64 * kKiB;

  RequestQueue& queue_;
  Context& context_;
  const size_t shard_count_ = context_.routing_table.shard_count();
  const uint64_t first_;
  const PendingRequest::Sort sort_;
  const uint8_t flags_;
  const uint8_t room_;
  const bool awaited_;
  const Urgency urgency_;
  size_t bytes_ = 0;
};

}  // namespace tercet::gateway
