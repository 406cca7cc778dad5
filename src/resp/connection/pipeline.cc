#include "resp/connection/pipeline.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/slot.h"
#include "resp/commands/key_job.h"
#include "resp/connection/retry_guard.h"
#include "store/room.h"

namespace tercet::resp {
namespace {

constexpr size_t kPlainReadBytes = 256;  // Here and in the backend, besides its key.

}  // namespace

Pipeline::~Pipeline() {
  for (; !empty(); ++head_) Release(At(head_));
  for (const OddAnswer& odd : odd_answers_) Uncharge(0, odd.charged_bytes);
}

Pipeline::Entry* Pipeline::PushPlainWrite(Slot slot) {
  if (retry_order_.Holds(slot, true) || reads_.AnyInSlot(slot)) return nullptr;
  if (jobs_in_lanes_ > 0) {
    const auto lane = lanes_.find(slot);
    if (lane != lanes_.end() && lane->second.first != nullptr) return nullptr;
  }
  Entry& entry = Push(slot);
  entry.needs_lane = true;
  return &entry;
}

bool Pipeline::TryWrite(Slot slot, std::span<const Mutation> mutations) {
  if (PushPlainWrite(slot) == nullptr) return false;
  context_.backend.Write(slot, mutations, TicketOf(static_cast<uint32_t>(tail_ - 1)));
  return true;
}

bool Pipeline::TryWriteIfNewer(Slot slot, const Mutation& mutation, Protocol protocol) {
  Entry* entry = PushPlainWrite(slot);
  if (entry == nullptr) return false;
  entry->protocol = protocol;
  context_.backend.WriteIfNewer(slot, mutation, TicketOf(static_cast<uint32_t>(tail_ - 1)));
  return true;
}

bool Pipeline::TryGet(Slot slot, std::string_view key) {
  const size_t shards = context_.topology.shard_count();
  if (shards == 0 || scan_outages_ || retry_order_.Holds(slot, false)) return false;
  PutWritesInLanes();
  if (!lanes_.empty() && lanes_.contains(slot)) return false;
  const PlainReads::Number number =
      reads_.Add(static_cast<uint32_t>(tail_), slot, key, client_.protocol, client_.read_mode);
  reads_[number].reply_room = reply_room_;
  Push(slot).reply = PlainReply::kRead;
  laned_ = tail_;
  ++jobless_reads_;
  Charge(kPlainReadBytes + key.size(), 0);
  context_.backend.Get(ShardOf(slot, shards), key, client_.read_mode, context_.read_listener, TicketOf(number));
  if (!odd_answers_.empty()) TakeOddAnswers();  // A refusal must fence the next command.
  return true;
}

bool Pipeline::OnFoundEarly(Ticket ticket, std::optional<std::string_view> value, LogIndex position) {
  PlainReads::Read& read = reads_[static_cast<PlainReads::Number>(ticket)];
  if (read.state == PlainReads::State::kHasJob || reads_.crowded() ||
      (value && (value->size() >= kSmallBytes || !HasRoomFor(value->size()))) ||
      context_.runtime.Chaos("resp.give_read_a_job")) {
    return false;
  }
  reads_.SetReply(read, value, position);
  ChargeReadText();
  return true;
}

void Pipeline::OnConfirmed(Ticket ticket) {
  if (guard_ != nullptr) guard_->OnSuccess();
  PlainReads::Read& read = reads_[static_cast<PlainReads::Number>(ticket)];
  if (read.state == PlainReads::State::kHasJob) return EndRead(*At(read.sequence).job);
  read.state = PlainReads::State::kAnswered;
}

void Pipeline::OnRead(Ticket ticket, const Result<Answer>& answer, size_t row) {
  const auto number = static_cast<PlainReads::Number>(ticket);
  if (!answer) return odd_answers_.push_back({number, Fail(answer.error())});
  const Row& found = answer->rows[row];
  const auto value = found.live ? std::optional(found.value.view()) : std::nullopt;
  if (!found.withheld && OnFoundEarly(ticket, value, answer->position)) return OnConfirmed(ticket);
  const size_t bytes = found.value.size();
  if (bytes > 0 && !HasRoomFor(bytes))
    return odd_answers_.push_back({number, Answer{{{.size = bytes, .withheld = true}}}});
  Charge(0, bytes);
  odd_answers_.push_back({number, Answer{{found}, answer->position}, bytes});
}

void Pipeline::TakeOddAnswers() {
  for (const auto& [number, answer, bytes] : std::exchange(odd_answers_, {})) {
    Uncharge(0, bytes);
    GiveReadsJobs(reads_[number].slot);
    OnAnswer(*At(reads_[number].sequence).job, answer);
  }
}

// The slot has no lane while it has such reads, since whatever would make one comes here first.
void Pipeline::GiveReadsJobs(Slot slot) {
  if (!reads_.AnyInSlot(slot)) return;
  Lane& lane = lanes_[slot];
  for (const PlainReads::Number number : reads_.TakeSlot(slot)) {
    PlainReads::Read& read = reads_[number];
    const PlainReads::State state = std::exchange(read.state, PlainReads::State::kHasJob);
    auto job = std::make_shared<GetJob>(read.protocol, reads_.KeyOf(read));
    job->slot = slot;
    job->read_mode = reads_.ModeOf(read);
    job->room_ = FirstRoom(1);
    job->state_ = state == PlainReads::State::kAnswered ? Job::State::kAnswered : Job::State::kRunning;
    if (state != PlainReads::State::kRunning) {
      job->position_ = read.position;
      job->reply.Encoded(reads_.ReplyOf(read));
    }
    if (lane.first == nullptr) lane.position = read.least;
    (lane.first == nullptr ? lane.first : lane.last->next_in_lane_) = job.get();
    lane.last = job.get();
    ++jobs_in_lanes_;
    --jobless_reads_;
    Uncharge(kPlainReadBytes + read.key_bytes, 0);
    Attach(At(read.sequence), read.sequence, std::move(job));
    lane.last->reply_room_ = size_t{1} << read.reply_room;
  }
  stirred_.push_back(slot);
  context_.wake(session_);
}

inline void Pipeline::PrefetchJob() {
  constexpr uint64_t kAhead = 8;
  if (const Job* job = At(head_ + kAhead).job.get()) PrefetchBytes(job, sizeof(KeyJob));
}

inline bool Pipeline::HeadIsDone() {
  PrefetchJob();
  const Entry& entry = At(head_);
  if (entry.done || entry.reply != PlainReply::kRead) return entry.done;
  const PlainReads::Read& read = reads_.front();
  if (read.state != PlainReads::State::kAnswered) return false;
  if (read.position >= read.least) return true;
  GiveReadsJobs(read.slot);
  return false;
}

void Pipeline::Add(std::shared_ptr<Job> job) {
  Job& added = *job;
  const auto sequence = static_cast<uint32_t>(tail_);
  Entry& entry = Push(added.slot);
  Attach(entry, sequence, std::move(job));
  if (added.kind == Job::Kind::kReply || added.kind == Job::Kind::kBarrier) {
    entry.done = added.kind == Job::Kind::kReply;
    barrier_ = !entry.done;
    return context_.wake(session_);
  }
  GiveReadsJobs(added.slot);
  if (added.kind != Job::Kind::kRead && jobs_in_lanes_ == 0) {
    entry.needs_lane = StartWrite(added);
    return;
  }
  AddToLane(added);
}

void Pipeline::AddReply(Reply reply) {
  auto job = std::make_shared<Job>(reply.protocol());
  job->reply = std::move(reply);
  Add(std::move(job));
}

void Pipeline::AddRefusal(Slot slot, bool write, const Error& error) {
  auto job = std::make_shared<Job>(Protocol::kResp2);
  Refuse(*job, slot, write, error);
  Add(std::move(job));
}

void Pipeline::AddOverdue() {
  Entry* last = empty() ? nullptr : &At(tail_ - 1);
  if (last == nullptr || last->reply != PlainReply::kOverdue || last->repeats == UINT8_MAX)
    return AddPlain(PlainReply::kOverdue);
  ++last->repeats;
}

void Pipeline::AddPlain(PlainReply reply) {
  Entry& entry = Push(0);
  entry.done = true;
  entry.reply = reply;
  context_.wake(session_);
}

void Pipeline::AddReceipt(Ticket ticket, ReceiptWriter& receipts) {
  if (write_id_.sender == 0) return;
  const Entry& entry = At(ticket);
  const WriteId id{write_id_.sender, entry.number};
  if (!entry.job) return receipts.Add(id, PlainText(entry));
  if (!entry.job->failure && entry.job->needed_room == 0) receipts.Add(id, entry.job->reply.Flatten());
}

void Pipeline::OnWritten(Ticket ticket, const Error* error) {
  const auto sequence = static_cast<uint32_t>(ticket);
  Entry& entry = At(sequence);
  TERCET_CHECK(sequence - static_cast<uint32_t>(head_) < tail_ - head_ && !entry.done);
  entry.done = true;
  if (error == nullptr || error->code == Code::kUncertain) has_written_ = true;
  if (error != nullptr) {
    if (!entry.job) Attach(entry, sequence, std::make_shared<Job>(Protocol::kResp2));
    Refuse(*entry.job, entry.slot, true, *error);
    ChargeReply(*entry.job);
  } else if (guard_ != nullptr) {
    guard_->OnSuccess();
  }
  if (entry.needs_lane) return;
  const auto lane = lanes_.find(entry.slot);
  if (--lane->second.writes > 0) return;
  if (lane->second.first == nullptr) {
    lanes_.erase(lane);
  } else {
    stirred_.push_back(entry.slot);
  }
}

void Pipeline::Advance(Stream* output) {
  AdvanceLanes(output != nullptr);
  WriteReplies(output);
  // A backup takes no write that could pass another, and is there for the reads.
  if (empty() && context_.options.role == Role::kBackup) retry_order_.Clear();
  if (output == nullptr || output->queued_bytes() < kMaxQueuedOutputBytes) StartDue(output != nullptr);
}

void Pipeline::Advance(bool awaited, absl::FunctionRef<void(Job*, std::string_view, LogIndex)> give) {
  AdvanceLanes(awaited);
  for (; !empty() && HeadIsDone(); ++head_) {
    Entry& entry = At(head_);
    if (entry.job) {
      give(entry.job.get(), {}, entry.job->position_.value_or(0));
    } else {
      give(nullptr, PlainText(entry), entry.reply == PlainReply::kRead ? reads_.front().position : 0);
    }
    Release(entry);
  }
  if (empty()) barrier_ = false;
  StartDue(awaited);
}

bool Pipeline::HasRoomFor(size_t bytes) const {
  return reply_bytes_ + reserved_bytes_ + bytes <= kMaxHeldReplyBytes &&
         context_.reply_bytes + bytes <= context_.most_reply_bytes;
}

void Pipeline::Shrink() {
  if (empty() && ring_.Shrink(head_, tail_)) ShrinkTables();
}

void Pipeline::ShrinkTables() {
  reads_.Shrink();
  lanes_.rehash(0);
}

Pipeline::Entry& Pipeline::Push(Slot slot) {
  ring_.MakeRoom(head_, tail_);
  constexpr uint64_t kAhead = 4;
  PrefetchLine(&At(tail_ + kAhead));
  Entry& entry = At(tail_++);
  entry.number = write_id_.number;
  entry.slot = slot;
  entry.done = entry.needs_lane = false;
  entry.reply = PlainReply::kOk;
  entry.repeats = 0;
  return entry;
}

void Pipeline::Attach(Entry& entry, uint32_t sequence, std::shared_ptr<Job> job) {
  job->pipeline_ = this;
  job->sequence_ = sequence;
  job->reply_room_ = size_t{1} << reply_room_;
  job->charged_request_bytes_ = job->request_bytes();
  Charge(job->charged_request_bytes_, 0);
  ++jobs_;
  ChargeReply(*job);
  entry.job = std::move(job);
}

void Pipeline::Release(Entry& entry) {
  const std::shared_ptr<Job> job = std::move(entry.job);
  if (entry.reply == PlainReply::kRead) {
    if (!job) {
      --jobless_reads_;
      Uncharge(kPlainReadBytes + reads_.front().key_bytes, 0);
    }
    reads_.PopFront();
    if (reads_.empty()) ChargeReadText();
  }
  if (!job) return;
  job->pipeline_ = nullptr;
  --jobs_;
  Uncharge(job->charged_request_bytes_, job->charged_reply_bytes_);
}

void Pipeline::ChargeReply(Job& job) {
  Uncharge(0, std::exchange(job.charged_reply_bytes_, job.reply.size()));
  Charge(0, job.reply.size());
}

void Pipeline::ChargeReadText() {
  const size_t bytes = reads_.text_bytes();
  Charge(0, bytes - std::exchange(charged_text_bytes_, bytes));
}

void Pipeline::Charge(size_t request_bytes, size_t reply_bytes) {
  request_bytes_ += request_bytes;
  context_.request_bytes += request_bytes;
  reply_bytes_ += reply_bytes;
  context_.reply_bytes += reply_bytes;
}

void Pipeline::Uncharge(size_t request_bytes, size_t reply_bytes) { Charge(-request_bytes, -reply_bytes); }

std::string_view Pipeline::PlainText(const Entry& entry) {
  if (entry.reply == PlainReply::kOk) return {};
  if (entry.reply == PlainReply::kRead) return reads_.ReplyOf(reads_.front());
  if (entry.reply == PlainReply::kOverdue) return kOverdue;
  return entry.reply == PlainReply::kQueued ? "+QUEUED\r\n" : NullIn(entry.protocol);
}

void Pipeline::WriteReplies(Stream* output) {
  size_t oks = 0;
  for (; !empty() && HeadIsDone(); ++head_) {
    Entry& entry = At(head_);
    if (!entry.job && entry.reply == PlainReply::kOk) {
      ++oks;
      continue;
    }
    WriteOks(output, std::exchange(oks, 0));
    if (output != nullptr) {
      // Left in the ring, replies stay under its bound.
      if (output->queued_bytes() >= kMaxQueuedOutputBytes) return;
      if (entry.job) {
        context_.bytes_passed += entry.job->reply.size();
        std::move(entry.job->reply).WriteTo(*output);
      } else {
        const std::string_view text = PlainText(entry);
        context_.bytes_passed += text.size();
        for (int i = 0; i <= entry.repeats; ++i) output->Write(text);
      }
    }
    Release(entry);
  }
  WriteOks(output, oks);
  if (empty()) barrier_ = false;
}

}  // namespace tercet::resp
