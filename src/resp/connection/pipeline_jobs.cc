// The part of a Pipeline that runs a job whose turn has come: it asks the backend, and takes the answer or refusal.

#include <utility>

#include "base/prefetch.h"
#include "base/slot.h"
#include "resp/connection/pipeline.h"
#include "resp/connection/retry_guard.h"
#include "store/room.h"

namespace tercet::resp {
namespace {

constexpr uint64_t kFirstRangeRoom = 64 * kKiB;

ScanOutages::Needs NeedsOf(const Job& barrier) {
  if (!barrier.shard()) return ScanOutages::Needs::kAllOwners;
  return barrier.read_mode.through_owner ? ScanOutages::Needs::kOtherOwners : ScanOutages::Needs::kThisNode;
}

}  // namespace

void Pipeline::StartDue(bool awaited) {
  if (ring_.ShrinkIfCrowded(head_, tail_)) ShrinkTables();
  if (empty()) return;
  if (parked_ > 0) RestartParked(awaited);
  Job* due = At(head_).job.get();
  if (due != nullptr && due->kind == Job::Kind::kBarrier && due->state_ == Job::State::kWaiting) {
    StartBarrier(*due, awaited);
  }
}

void Pipeline::StartBarrier(Job& job, bool awaited) {
  if (!awaited) {
    EndRead(job);
    return context_.wake(session_);
  }
  const Error* outage = retry_order_.LostWrite();
  if (outage == nullptr && scan_outages_) outage = scan_outages_->Find(NeedsOf(job), context_.runtime.Now());
  if (outage == nullptr) return StartRead(job, true);
  context_.runtime.Count("resp.read_fenced");
  OnAnswer(job, Fail(*outage));
}

// In order, and only as many as the connection has room to hold. The one whose turn has come always goes.
void Pipeline::RestartParked(bool awaited) {
  for (uint64_t i = head_, left = parked_; i < tail_ && left > 0; ++i) {
    Job* job = At(i).job.get();
    if (job == nullptr || job->state_ != Job::State::kParked) continue;
    if (awaited && i != head_ && !HasRoomFor(job->needed_bytes_)) return;
    --left;
    --parked_;
    if (awaited) {
      reserved_bytes_ += job->reserved_bytes_ = job->needed_bytes_;
      StartRead(*job, i == head_);
    } else {
      job->position_.reset();
      EndRead(*job);
      context_.wake(session_);
    }
  }
}

void Pipeline::AskForRoom(Job& job, size_t bytes) {
  context_.runtime.Count("resp.read_asked_for_room");
  job.reply.Clear();
  job.needed_room = bytes;
  job.position_.reset();
  ChargeReply(job);
  EndRead(job);
}

void Pipeline::Park(Job& job, size_t needed_bytes) {
  job.reply.Clear();
  job.state_ = Job::State::kParked;
  job.needed_bytes_ = needed_bytes;
  ++parked_;
}

void Pipeline::Refuse(Job& job, Slot slot, bool write, const Error& error) {
  job.failure = error.code;
  if (guard_ != nullptr) return job.Refuse(guard_->Refuse(slot, write, error));
  if (write && BarsLaterWrites(error.code)) retry_order_.Raise(slot, true);
  const bool elsewhere = error.code == Code::kMoved || error.code == kBarred;
  job.Refuse(context_.topology.Refusal(elsewhere ? Error{Code::kUnavailable, error.message} : error, slot));
}

void Pipeline::OnRightsLost() {
  if (head_ >= old_rights_end_) old_rights_until_ = context_.runtime.Now() + 1s;
  old_rights_end_ = tail_;
}

bool Pipeline::OutlastsRights(const Job& job) const {
  return head_ + (job.sequence_ - static_cast<uint32_t>(head_)) < old_rights_end_ &&
         context_.runtime.Now() >= old_rights_until_;
}

bool Pipeline::RefusesForRights(Job& job) {
  if (!OutlastsRights(job)) return false;
  const std::string why = "the user lost rights while this command waited, so it was not run";
  // A gateway sends it again, to be judged anew.
  if (client_.via_gateway) {
    Refuse(job, job.slot, job.kind == Job::Kind::kBlindWrite || job.kind == Job::Kind::kUpdate,
           {Code::kUnavailable, why});
  } else {
    job.Refuse("NOPERM " + why);
  }
  job.position_.reset();
  ChargeReply(job);
  context_.wake(session_);
  return true;
}

void Pipeline::StartRead(Job& job, bool leads) {
  job.state_ = Job::State::kRunning;
  job.leads_ = leads;
  job.failure.reset();
  job.needed_room = 0;
  if (scan_outages_) scan_outages_->OnStarted(context_.runtime.Now());
  job.reply.Clear();
  ChargeReply(job);
  if (const Result<> mapped = context_.topology.RequireMap(); !mapped) return OnAnswer(job, Fail(mapped.error()));
  AnswerCallback done = [held = At(job.sequence_).job](const Result<Answer>& answer) {
    if (held->pipeline_ != nullptr) held->pipeline_->OnAnswer(*held, answer);
  };
  if (job.Await(done)) return;
  const std::optional<ShardId> shard =
      job.kind == Job::Kind::kRead ? ShardOf(job.slot, context_.topology.shard_count()) : job.shard();
  Query query = job.MakeQuery();
  if (shard) {
    if (job.kind == Job::Kind::kRead && job.room_ == 0) {
      job.room_ = query.range ? kFirstRangeRoom : FirstRoom(query.keys.size());
      if (job.gives_values) job.room_ = std::min(job.room_, std::max(job.reply_room_, kSmallBytes));
    }
    query.room = job.room_;
  }
  if (job.pace != nullptr) {
    auto check = [held = At(job.sequence_).job]() -> Result<> {
      const Pipeline* pipeline = held->pipeline_;
      if (pipeline == nullptr || !pipeline->awaited_ || !pipeline->scans_wanted_ || pipeline->OutlastsRights(*held))
        return Fail(Code::kInvalid, "the client has gone");
      // A node that stops would be gone before its turn came.
      const bool needs_owner = held->kind == Job::Kind::kRead && !held->read_mode.from_backup;
      if (needs_owner && pipeline->context_.topology.Elsewhere(held->slot))
        return Fail(Code::kMoved, "another node owns this slot");
      return {};
    };
    job.pace->Add({shard, std::move(query), job.read_mode, std::move(check), std::move(done)});
  } else if (shard) {
    context_.backend.Read(*shard, std::move(query), job.read_mode, std::move(done));
  } else {
    context_.backend.Gather(std::move(query), std::move(done));
  }
}

bool Pipeline::StartWrite(Job& job) {
  job.state_ = Job::State::kRunning;
  Entry& entry = At(job.sequence_);
  if (TurnsBack(job) || RefusesForRights(job)) {
    entry.done = true;
    return false;
  }
  if (job.kind == Job::Kind::kBlindWrite) {
    context_.backend.Write(job.slot, Decide(job, {}), TicketOf(job.sequence_));
    return true;
  }
  auto decide = [held = entry.job, values = std::vector<Bytes>()](std::span<const Row> rows) mutable {
    std::vector<Mutation> changes;
    if (held->pipeline_ != nullptr) changes = held->pipeline_->Decide(*held, rows);
    values = held->TakeMadeValues();
    return changes;
  };
  context_.backend.Update(job.slot,
                          {job.MakeQuery(), std::move(decide), job.only_deletes, job.lacks_time, job.counts_from_now,
                           job.blind, job.deadlines},
                          TicketOf(job.sequence_));
  return true;
}

std::vector<Mutation> Pipeline::Decide(Job& job, std::span<const Row> rows) {
  std::vector<Mutation> changes;
  job.Run(rows, changes);
  if (job.kind == Job::Kind::kUpdate && job.reply.size() > job.reply_room_) {
    job.needed_room = job.reply.size();
    job.reply.Clear();
    changes.clear();
    retry_order_.Bar(job.slot);
  } else if (job.kind == Job::Kind::kUpdate &&
             (!context_.ReplyFits(job.reply.size()) || context_.runtime.Chaos("resp.refuse_reply"))) {
    RefuseReply(job);
    changes.clear();
  }
  ChargeReply(job);
  return changes;
}

void Pipeline::RefuseReply(Job& job) {
  context_.runtime.Count("resp.reply_refused");
  job.Refuse(kRepliesFull);
  job.failure = Code::kOverloaded;
  if (job.kind == Job::Kind::kUpdate) OnRefusing(job.slot);
}

void Pipeline::OnAnswer(Job& job, const Result<Answer>& answer) {
  context_.wake(session_);
  PrefetchLine(&At(job.sequence_));
  reserved_bytes_ -= std::exchange(job.reserved_bytes_, 0);
  if (RefusesForRights(job)) return EndRead(job);
  if (const uint64_t bytes = answer && job.gives_values ? ValueBytes(answer->rows) : 0;
      bytes >= std::max(job.reply_room_, kSmallBytes) && bytes < kMaxValueBytes) {
    return AskForRoom(job, bytes + answer->rows.size() * kFraming);
  }
  if (const uint64_t room = answer ? NextRoom(job.room_, answer->rows) : 0; room != 0) {
    context_.runtime.Count("resp.read_lacked_room");
    job.room_ = room;
    return Park(job, room);
  }
  job.position_ = answer ? std::optional(answer->position) : std::nullopt;
  std::vector<Mutation> none;
  Job::Outcome outcome = Job::Outcome::kDone;
  if (answer) {
    if (guard_ != nullptr) guard_->OnSuccess();
    outcome = job.Run(answer->rows, none);
  } else if (job.kind == Job::Kind::kRead) {
    if (scan_outages_) scan_outages_->OnWaitedInVain(context_.runtime.Now());
    Refuse(job, job.slot, false, answer.error());
  } else {
    if (job.state_ == Job::State::kRunning) {
      if (!scan_outages_) scan_outages_ = std::make_unique<ScanOutages>();
      scan_outages_->OnFailed(NeedsOf(job), answer.error(), context_.runtime.Now());
    }
    outcome = job.Recover(answer.error(), context_.topology);
    if (outcome == Job::Outcome::kDone && client_.via_gateway) Refuse(job, job.slot, false, answer.error());
  }
  if (outcome == Job::Outcome::kReadAgain) {
    job.state_ = Job::State::kWaiting;
    return;
  }

  const size_t size = job.reply.size();
  if (job.kind == Job::Kind::kRead && !job.failure && size >= job.reply_room_) return AskForRoom(job, size);
  if (job.sequence_ != static_cast<uint32_t>(head_) &&
      (!HasRoomFor(size) || context_.runtime.Chaos("resp.park_read"))) {
    context_.runtime.Count("resp.read_parked");
    return Park(job, size);
  }
  if (!context_.ReplyFits(size)) RefuseReply(job);
  ChargeReply(job);
  EndRead(job);
}

void Pipeline::EndRead(Job& job) {
  job.state_ = Job::State::kAnswered;
  if (job.kind == Job::Kind::kRead) {
    stirred_.push_back(job.slot);
  } else {
    At(job.sequence_).done = true;
  }
}

}  // namespace tercet::resp
