#pragma once

#include <map>
#include <optional>

#include "api/backend.h"
#include "runtime/byte_budget.h"
#include "runtime/turn_share.h"

namespace tercet {

class ClusterClock;

// What all the reads of a node hold, before they have become replies.
struct ReadMemory {
  explicit ReadMemory(Runtime& runtime);

  // Reads then wait for their confirmation first.
  bool full() const { return early_bytes >= 8 * kMiB; }

  ByteBudget large;          // For the answers of large reads, from before they are read.
  TurnLine fetches;          // Of the reads in all queues.
  uint64_t early_bytes = 0;  // Of the answers that wait for a confirmation.
};

// The earliest deadline of each kind that would change what the client sees, or zero.
ShardTime DeadlinesIn(const Answer& answer, bool shows_versions);
// The error for a read whose attempt has met this one.
Error FailedAttempt(const Error& cause);

// One shard's reads, on its owner or a backup, but for those that ReadStage ends with one attempt. This is the only
// place where a read waits for its shard, or is tried again.
//
// A read needs a confirmation, which shows after its arrival that the node is not out of date, and an answer. Where the
// host allows it the two go side by side. Both hold for one epoch only.
//
// Invariant (confirmed reads): an answer leaves only once its read is confirmed in this epoch, and one that was fetched
// after that is at or past the confirmed position. An earlier one is the owner's own, from its commit position. So no
// read misses a write that was acknowledged before it arrived, here or by a later owner.
class ReadQueue {
 public:
  struct Read {
    Query query;
    Instant deadline;
    // Once it is confirmed: the least position that its answer may have. Set it for a read that needs no confirmation.
    std::optional<LogIndex> position;
    bool as_logged = false;  // The shard's logged time will do, though a deadline in the answer has passed since.
    std::optional<Instant> stamped_at;  // If it is made again: when its stamp had committed.
    std::optional<Error> error;         // Of its last attempt.
  };

  // A read that is made elsewhere, and needs only a confirmation. Exactly one of these calls follows Await.
  class Waiter {
   public:
    virtual ~Waiter() = default;
    virtual void OnConfirmed(LogIndex position) = 0;
    // With no error, the epoch has ended.
    virtual void OnUnconfirmed(const Error* error) = 0;
  };

  class Host {
   public:
    virtual ~Host() = default;
    // Leads to OnConfirmed with the present value of newest(), unless the epoch ends first.
    virtual void AskForConfirmation() = 0;
    // Makes one attempt, which ends by itself. Returns false, and drops `done`, if none can be made now.
    // `done` may run at once, and `read` is gone then.
    virtual bool Fetch(const Read& read, AnswerCallback done) = 0;
    // The error for a read whose time is up. `last` is that of its last attempt, if one has failed.
    virtual Error Excuse(std::optional<Error> last) = 0;
    // Whether a read whose time is up waits for the attempt that is under way. No other node could answer it.
    virtual bool AwaitsLateAttempts() const = 0;
    // What the owner's clock shows, or may show. If a deadline in `answer` has passed by it, LogTime is called, and
    // the read is made again.
    virtual ShardTime OwnersTime(const Answer& answer) = 0;
    // As the message of that name.
    virtual void LogTime(const ShardTime& due, Callback<Result<bool>> done) = 0;
  };

  ReadQueue(Runtime& runtime, const ClusterClock& clock, Host& host, ReadMemory& memory);

  void Add(Read read, AnswerCallback done);
  void Await(Waiter& waiter, Instant deadline) {
    waiters_.push_back({newest_unconfirmed_ = ++newest_, &waiter, deadline});
    ask_.Request();
  }

  // It rises whenever answers that were read until then may no longer be given.
  uint64_t epoch() const { return epochs_ended_; }
  // Whether an answer with these deadlines may be out of date, by the owner's clock.
  bool MayHavePassed(const ShardTime& due, const Answer& answer);

  // Reads are numbered as they arrive.
  uint64_t newest() const { return newest_; }
  bool awaits_confirmation() const { return confirmed_ < newest_unconfirmed_; }
  void OnConfirmed(uint64_t newest, LogIndex position);

  // Moves on what can move, and fails what has waited too long.
  void Advance();
  // The epoch has ended, so every read starts again.
  void Restart();
  // Call it before destroying this object, unless the node is ending.
  void FailAll(const Error& error);

 private:
  struct Entry : Read {
    AnswerCallback done;
    bool needs_confirmation = false;
    bool reserving = false;  // Memory, or a turn.
    bool fetching = false;
    bool may_be_early = true;
    std::optional<Answer> early;  // It came before the confirmation.
    uint64_t early_bytes = 0;
  };
  struct Waiting {
    uint64_t number;
    Waiter* waiter;
    Instant deadline;
  };
  using Entries = std::map<uint64_t, Entry>;

  void AwaitConfirmation(uint64_t number, Entry& entry);
  void Uncharge(Entry& entry) { memory_.early_bytes -= std::exchange(entry.early_bytes, 0); }
  void Step(Entries::iterator read);
  void OnReserved(uint64_t number, Result<ByteBudget::Grant> grant);
  void FetchInTurn(Entries::iterator read, ByteBudget::Grant grant);
  void Fetch(Entries::iterator read, ByteBudget::Grant grant);
  void OnFetched(uint64_t number, Result<Answer> answer);
  void Deliver(Entries::iterator read, Result<Answer> answer);
  void OnTimeLogged(uint64_t number, const Result<bool>& logged, Result<Answer> answer);
  void Dismiss(const Error* error);
  void AdvanceSoon();
  void Finish(Entries::iterator read, Result<Answer> answer);

  uint64_t epochs_ended_ = 0;
  Runtime& runtime_;
  const ClusterClock& clock_;
  Host& host_;
  ReadMemory& memory_;
  Entries reads_;
  std::unique_ptr<ByteBudget> range_turns_;  // One for each small read of a range. Made when the first comes.
  std::vector<Waiting> waiters_;
  uint64_t newest_ = 0;
  uint64_t newest_unconfirmed_ = 0;
  uint64_t confirmed_ = 0;
  bool timer_set_ = false;
  Deferred ask_;
  Lifetime epoch_;
  Lifetime life_;
};

}  // namespace tercet
