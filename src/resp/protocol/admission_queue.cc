#include "resp/protocol/admission_queue.h"

#include "resp/protocol/bounds.h"

namespace tercet::resp {
namespace {

// The start of one long burst may come in a few small pieces.
constexpr uint32_t kInputsToShowPace = 32;
// A program that prints a bulk load, or a library that sends a long pipeline, writes blocks of about 4 KiB or more.
constexpr size_t kLeastBlock = 3 * kKiB;
// With less waiting, the last read has most likely emptied the socket, and reading on would only cost copies.
constexpr size_t kLeastToReadAhead = 128 * kKiB;
// The input is one buffer, which is copied as it grows.
constexpr size_t kMostReadAhead = 32 * kMiB;

}  // namespace

Instant AdmissionQueue::NoteMotion() {
  const Instant now = runtime_.Now();
  if (now - std::exchange(moved_at_, now) > timeout_) stood_until_ = now;
  return now;
}

void AdmissionQueue::EndTurn() {
  turn_bytes_ = 0;
  NoteMotion();
}

bool AdmissionQueue::Queue::paced() const { return small_inputs_ >= kInputsToShowPace; }

// One that waits alone may just have sent a long pipeline, unless it keeps up its pace.
bool AdmissionQueue::Queue::competes() const {
  if (arrivals_.empty() || door_.queues_ > 1) return !arrivals_.empty();
  return !door_.spares_loners_ && small_arrivals_ >= kInputsToShowPace &&
         door_.runtime_.Now() - small_arrival_at_ < door_.timeout_;
}

size_t AdmissionQueue::Queue::Overdue(size_t bytes, Client client, Duration wait_inside) {
  if (client.only_loads) return 0;
  shows_pace_ = arrivals_.empty() && client.awaits_replies && !in_command_ && bytes > 0 && bytes < kLeastBlock;
  if (stop_ == Stop::kOwnCommand) Excuse(door_.runtime_.Now());
  if (competes() || wait_inside > Duration()) {
    const Instant now = door_.NoteMotion();
    WaitLimit& limit = door_.wait_limit_;
    const Duration waited = std::max(competes() ? now - arrivals_.front().at : Duration(), wait_inside);
    const bool behind = waited > limit.shortest();
    if (behind && std::exchange(behind_until_, now + door_.timeout_) < now) Excuse(now - waited);
    const bool out_of_patience = now - std::max(excused_until_, door_.stood_until_) > door_.patience_;
    const bool late = paced() ? (out_of_patience || limit.refusing(now)) && limit.PassedBy(waited, now)
                              : limit.refusing(now) && waited > limit.At(now);
    // All that has arrived goes with the oldest, which keeps the queue short for most of the time.
    if (late && !has_overdue()) {
      door_.runtime_.Count("door.input_refused");
      overdue_end_ = consumed_ + bytes;
    }
  }
  return overdue_end_ - std::min(overdue_end_, consumed_);
}

void AdmissionQueue::Queue::OnConsumed(size_t bytes, size_t consumed, Stop stop) {
  stop_ = stop;
  in_command_ = consumed < bytes;
  if (std::exchange(shows_pace_, false) && !in_command_ && !paced()) ++small_inputs_;
  const uint64_t end = consumed_ + bytes;
  const uint64_t arrived = end - std::exchange(received_, end);
  door_.turn_bytes_ += has_overdue() ? consumed / kRefusalsPerCommand : consumed;
  consumed_ += consumed;
  door_.end_turn_.Request();
  if (stop == Stop::kNone || consumed == bytes) return Clear();
  if (arrivals_.empty()) ++door_.queues_;
  if (arrived > 0 && arrived < kLeastBlock) {
    small_arrivals_ = std::min(small_arrivals_ + 1, kInputsToShowPace);
    small_arrival_at_ = door_.runtime_.Now();
  }
  if (arrivals_.empty() || arrivals_.back().end + kSmallBytes <= end || arrivals_.back().end <= consumed_) {
    arrivals_.push_back({end, door_.runtime_.Now()});
  }
  while (arrivals_.front().end <= consumed_) arrivals_.pop_front();
}

bool AdmissionQueue::Queue::ReadsAhead() const {
  if (arrivals_.empty()) return false;
  const uint64_t waiting = arrivals_.back().end - consumed_;
  return waiting < kMostReadAhead && ((paced() && waiting >= kLeastToReadAhead) || door_.refusing());
}

void AdmissionQueue::Queue::Clear() {
  if (arrivals_.empty()) return;
  --door_.queues_;
  arrivals_ = {};
  small_arrivals_ = 0;
}

}  // namespace tercet::resp
