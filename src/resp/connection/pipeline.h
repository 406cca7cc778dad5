#pragma once

#include <absl/functional/function_ref.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "resp/commands/job.h"
#include "resp/connection/context.h"
#include "resp/connection/plain_reads.h"
#include "resp/connection/scan_outages.h"
#include "resp/protocol/command_ring.h"
#include "resp/redirects/retry_order.h"

namespace tercet::resp {

class RetryGuard;

// One connection's commands in flight. It starts each as early as the order of its slot allows, and gives out the
// replies in the order of the commands.
//
// In a slot, writes go back to back, as the backend keeps their order, and reads go together. A read waits for earlier
// writes and a write for earlier reads. Slots never wait for each other, except at a barrier.
//
// A GET has no job while its slot has only such GETs in flight, and each gets a small answer in the right order.
// Anything else gives all of them jobs, in the slot's lane.
//
// The backend's callbacks only take note and wake the session. Whatever follows from them happens in Advance.
class Pipeline {
 public:
  Pipeline(Context& context, SessionId session, const Client& client)
      : context_(context), session_(session), client_(client) {}
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  ~Pipeline();

  bool empty() const { return head_ == tail_; }
  // Whether another command may be added. Refusals go on when the commands before them have used up the room.
  bool has_room(bool to_refuse = false) const {
    const size_t factor = to_refuse ? 2 : 1;
    return empty() ||
           (tail_ - head_ < factor * kMaxCommandsInFlight && jobs_ + jobless_reads_ < factor * kMaxJobsInFlight &&
            !barrier_ && request_bytes_ < kMaxHeldRequestBytes && reply_bytes_ < kMaxHeldReplyBytes &&
            context_.request_bytes < context_.most_request_bytes && context_.reply_bytes < context_.most_reply_bytes);
  }
  bool at_barrier() const { return barrier_; }
  uint64_t commands_taken() const { return tail_; }
  uint64_t replies_given() const { return head_; }
  // Whether a write has succeeded, or may have.
  bool has_written() const { return has_written_; }
  // A direct connection has one, which words its refusals.
  void set_guard(RetryGuard* guard) { guard_ = guard; }
  RetryOrder& fence() { return retry_order_; }
  // The client has sent nothing more that could have waited behind the commands so far.
  void OnCaughtUp() { scan_outages_.reset(); }
  // The next commands were not waiting to be read when those so far were taken.
  void EndRedirects() { retry_order_.EndRedirects(head_, tail_); }

  // The commands so far were allowed by rights that the user no longer has. Those that still wait a second from now
  // are refused.
  void OnRightsLost();
  // If not, those that wait for their user's rate fail, and cost the user nothing.
  void set_scans_wanted(bool wanted) { scans_wanted_ = wanted; }

  // An update or a read that is added from now on is left undone, if its reply would pass two to this power.
  void set_reply_room(uint8_t room) { reply_room_ = room; }

  // Whether the writes that are submitted from now on keep a far beat.
  void set_at_far_beat(bool may_wait) { pace_ = may_wait ? kAtFarBeat : 0; }

  // The name of the writes that are added from now on. Only a gateway's have one, and all have the same sender.
  void set_write_id(WriteId id) { write_id_ = id; }
  // Whether the latest command is for the backend to write. Requires: it has not been answered.
  bool NewestIsWrite() {
    const Entry& entry = At(tail_ - 1);
    if (!entry.job) return entry.reply == PlainReply::kOk || entry.reply == PlainReply::kNull;
    return entry.job->kind == Job::Kind::kBlindWrite || entry.job->kind == Job::Kind::kUpdate;
  }
  // Adds nothing if the write has no name, or is to be sent again.
  void AddReceipt(Ticket ticket, ReceiptWriter& receipts);

  // Submits a write whose reply is OK, with no job and no copy. Returns false if it has to wait, and so needs a job.
  [[nodiscard]] bool TryWrite(Slot slot, std::span<const Mutation> mutations);
  // The same for one whose reply is OK or nil.
  [[nodiscard]] bool TryWriteIfNewer(Slot slot, const Mutation& mutation, Protocol protocol);
  // The same for a GET.
  [[nodiscard]] bool TryGet(Slot slot, std::string_view key);
  void Add(std::shared_ptr<Job> job);
  void AddReply(Reply reply);
  void AddRefusal(Slot slot, bool write, const Error& error);
  // The reply to a command inside MULTI, with no job.
  void AddQueued() { AddPlain(PlainReply::kQueued); }
  // Likewise the refusal of one that has waited too long at the door. Several in a row count as one command.
  void AddOverdue();

  void PrefetchRead(Ticket ticket) const { reads_.Prefetch(static_cast<PlainReads::Number>(ticket)); }
  bool OnFoundEarly(Ticket ticket, std::optional<std::string_view> value, LogIndex position);
  bool GatewayHasRoom(Ticket ticket, size_t bytes) {
    return bytes < kSmallBytes || bytes >> reads_[static_cast<PlainReads::Number>(ticket)].reply_room == 0;
  }
  void OnConfirmed(Ticket ticket);
  void OnRead(Ticket ticket, const Result<Answer>& answer, size_t row);
  void OnWritten(Ticket ticket, const Error* error);
  // These fetch what that needs, in this order.
  void PrefetchRing() const { PrefetchBytes(&guard_, kCacheLineBytes); }
  void PrefetchEntry(Ticket ticket) { PrefetchLine(&At(ticket).done); }
  void OnTooOld(Ticket ticket) { At(static_cast<uint32_t>(ticket)).reply = PlainReply::kNull; }
  // A gateway may send again any write that has no receipt, so none that follows one may be applied.
  void OnRefusing(Slot slot) {
    if (client_.via_gateway) retry_order_.Bar(slot);
  }
  void OnGivingUp(Ticket ticket) { OnRefusing(At(ticket).slot); }
  bool Bars(Slot slot) const { return retry_order_.Bars(slot); }

  // Starts what can start, and writes the replies that are due to `output`, which is null once the client is gone.
  void Advance(Stream* output);
  // The same for a gateway's client. `give` gets a job, or else a plain reply, which is empty for OK.
  // For a read it also gets the position of the answer.
  void Advance(bool awaited, absl::FunctionRef<void(Job* job, std::string_view plain, LogIndex position)> give);
  void Shrink();

 private:
  enum class PlainReply : uint8_t { kOk, kNull, kQueued, kRead, kOverdue };

  struct Entry {
    std::shared_ptr<Job> job;  // Null for a plain write that has not failed.
    uint64_t number = 0;       // As in WriteId.
    Slot slot = 0;
    bool done = false;
    bool needs_lane = false;             // It is a write in the backend that no lane counts yet.
    PlainReply reply = PlainReply::kOk;  // If it has no job. With kRead it is in `reads_`, job or not.
    Protocol protocol = Protocol::kResp2;
    uint8_t repeats = 0;  // Of its plain reply.
  };

  // The unfinished commands of one slot: writes in the backend, and a list of reads that have started followed by
  // jobs that have not. Writes alone need no lanes, so they are counted only once a read follows.
  struct Lane {
    Job* first = nullptr;
    Job* first_waiting = nullptr;
    Job* last = nullptr;
    LogIndex position = 0;  // Of the latest read that is final.
    uint32_t writes = 0;
  };

  struct OddAnswer {
    PlainReads::Number read;
    Result<Answer> answer;
    size_t charged_bytes = 0;
  };

  Entry& At(uint64_t sequence) { return ring_[sequence]; }
  Ticket TicketOf(uint32_t sequence) const { return pace_ | Ticket{session_} << 32 | sequence; }
  void AddPlain(PlainReply reply);
  Entry& Push(Slot slot);
  void ShrinkTables();
  // Null if the write has to wait.
  Entry* PushPlainWrite(Slot slot);
  void Attach(Entry& entry, uint32_t sequence, std::shared_ptr<Job> job);
  void Release(Entry& entry);
  void ChargeReply(Job& job);
  void ChargeReadText();
  void Charge(size_t request_bytes, size_t reply_bytes);
  void Uncharge(size_t request_bytes, size_t reply_bytes);

  void GiveReadsJobs(Slot slot);
  void TakeOddAnswers();
  // A job has left the cache by the time its reply is due, and ending it touches all of it.
  void PrefetchJob();
  // Whether the first command's reply may be given.
  bool HeadIsDone();

  void PutWritesInLanes();
  void AddToLane(Job& job);
  void AdvanceLane(Slot slot);
  void SettleReads(Lane& lane);
  // Answers the command, if it may not pass the fence.
  bool TurnsBack(Job& job);
  void Refuse(Job& job, Slot slot, bool write, const Error& error);
  bool OutlastsRights(const Job& job) const;
  // Answers the command, if it does.
  bool RefusesForRights(Job& job);
  void AdvanceLanes(bool awaited);
  void StartDue(bool awaited);
  void StartBarrier(Job& job, bool awaited);
  void StartRead(Job& job, bool leads);
  void EndRead(Job& job);
  // For a reply that is ahead of its turn.
  bool HasRoomFor(size_t bytes) const;
  // Ends a read that its gateway has too little room for, and will send again.
  void AskForRoom(Job& job, size_t bytes);
  void Park(Job& job, size_t needed_bytes);
  // With no client that awaits them, they end unread.
  void RestartParked(bool awaited);
  // Returns whether it has gone to the backend.
  bool StartWrite(Job& job);
  std::vector<Mutation> Decide(Job& job, std::span<const Row> rows);
  // The node has no memory for it. A gateway waits that out.
  void RefuseReply(Job& job);
  void OnAnswer(Job& job, const Result<Answer>& answer);
  std::string_view PlainText(const Entry& entry);
  void WriteReplies(Stream* output);

  Context& context_;
  const SessionId session_;
  Ticket pace_ = 0;
  const Client& client_;
  RetryGuard* guard_ = nullptr;  // Null for a gateway's client.
  RetryOrder retry_order_;

  // Commands [head_, tail_). Tickets carry the low bits of their numbers.
  CommandRing<Entry> ring_{context_.ring_bytes, 8 * kMiB};
  uint64_t head_ = 0;
  uint64_t tail_ = 0;
  uint64_t laned_ = 0;  // Every unfinished write before this one is in its lane.
  bool has_written_ = false;
  WriteId write_id_;
  uint64_t old_rights_end_ = 0;  // The commands before this one may run until `old_rights_until_`.
  Instant old_rights_until_;

  PlainReads reads_;
  size_t jobless_reads_ = 0;
  size_t charged_text_bytes_ = 0;
  std::vector<OddAnswer> odd_answers_;  // Their reads need jobs to take them.

  boost::unordered_flat_map<Slot, Lane> lanes_;
  size_t jobs_in_lanes_ = 0;
  std::vector<Slot> stirred_;  // Lanes in which something has ended.
  bool awaited_ = true;        // The client has not gone.
  bool scans_wanted_ = true;
  bool barrier_ = false;  // The last command is one.
  std::unique_ptr<ScanOutages> scan_outages_;

  uint8_t reply_room_ = 63;
  size_t jobs_ = 0;
  size_t request_bytes_ = 0;
  size_t reply_bytes_ = 0;
  size_t reserved_bytes_ = 0;  // For the replies of reads that were parked, and are running again.
  size_t parked_ = 0;
};

}  // namespace tercet::resp
