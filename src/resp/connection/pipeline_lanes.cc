// The part of a Pipeline that keeps each slot's commands in order.

#include <algorithm>
#include <utility>

#include "resp/connection/pipeline.h"
#include "resp/connection/retry_guard.h"

namespace tercet::resp {

void Pipeline::AddToLane(Job& job) {
  PutWritesInLanes();
  ++jobs_in_lanes_;
  Lane& lane = lanes_[job.slot];
  (lane.first == nullptr ? lane.first : lane.last->next_in_lane_) = &job;
  lane.last = &job;
  if (lane.first_waiting == nullptr) lane.first_waiting = &job;
  AdvanceLane(job.slot);
}

void Pipeline::PutWritesInLanes() {
  for (uint64_t i = std::max(head_, std::exchange(laned_, tail_)); i < tail_; ++i) {
    Entry& entry = At(i);
    if (!entry.done && std::exchange(entry.needs_lane, false)) ++lanes_[entry.slot].writes;
  }
}

void Pipeline::AdvanceLanes(bool awaited) {
  awaited_ = awaited;
  do {
    if (!odd_answers_.empty()) TakeOddAnswers();
    // Reads that are answered at once add to the list.
    for (size_t next = 0; next < stirred_.size();) AdvanceLane(stirred_[next++]);
    stirred_.clear();
  } while (!stirred_.empty());
}

void Pipeline::AdvanceLane(Slot slot) {
  const auto found = lanes_.find(slot);
  if (found == lanes_.end()) return;
  Lane& lane = found->second;
  SettleReads(lane);
  while (Job* job = lane.first_waiting) {
    const bool is_read = job->kind == Job::Kind::kRead;
    if (is_read ? lane.writes > 0 : job != lane.first) break;
    lane.first_waiting = job->next_in_lane_;
    if (is_read && TurnsBack(*job)) {
      job->state_ = Job::State::kTurnedBack;
      SettleReads(lane);
    } else if (is_read) {
      StartRead(*job, job == lane.first);
    } else {
      lane.first = job->next_in_lane_;
      --jobs_in_lanes_;
      if (StartWrite(*job)) ++lane.writes;
    }
  }
  if (lane.first == nullptr && lane.writes == 0) lanes_.erase(found);
}

void Pipeline::SettleReads(Lane& lane) {
  while (lane.first != nullptr &&
         (lane.first->state_ == Job::State::kAnswered || lane.first->state_ == Job::State::kTurnedBack)) {
    Job& job = *lane.first;
    if (!job.leads_ && job.position_ &&
        (*job.position_ < lane.position || context_.runtime.Chaos("resp.repeat_read"))) {
      // The answers behind it would be older than its next one, so they are all fetched again now.
      context_.runtime.Count("resp.read_repeated");
      for (Job* read = &job; read != lane.first_waiting; read = read->next_in_lane_) {
        if (read->state_ == Job::State::kAnswered) StartRead(*read, read == &job);
      }
      return;
    }
    lane.position = std::max(lane.position, job.position_.value_or(0));
    lane.first = job.next_in_lane_;
    --jobs_in_lanes_;
    At(job.sequence_).done = true;
  }
}

bool Pipeline::TurnsBack(Job& job) {
  const bool write = job.kind != Job::Kind::kRead;
  if ((job.asking && guard_ != nullptr && guard_->Redeem(job.slot)) || !retry_order_.Holds(job.slot, write))
    return false;
  context_.runtime.Count(write ? "resp.write_fenced" : "resp.read_fenced");
  if (guard_ != nullptr) {
    job.Refuse(guard_->TurnBack(job.slot, write, head_ + (job.sequence_ - static_cast<uint32_t>(head_))));
  } else {
    Refuse(job, job.slot, write, Barred());
  }
  ChargeReply(job);
  context_.wake(session_);
  return true;
}

}  // namespace tercet::resp
