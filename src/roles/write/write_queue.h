#pragma once

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "roles/common/shard_clock.h"
#include "roles/write/batches.h"

namespace tercet {

// One shard's writes before they enter its log. Writes wait here, never in the log, and keep their order in each slot.
//
// They pass two stages. The first holds all of them while the shard does not serve or the node is in debt. The second
// holds only one slot's writes: from an update's lookup to its append, or while a scan holds the first of them.
class WriteQueue {
 public:
  // Reads what has committed, with no confirmation: an update is confirmed by its own commit.
  using Lookup = Function<void(Query, Instant deadline, AnswerCallback)>;

  WriteQueue(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, Lookup lookup);

  void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket);
  void Update(Slot slot, Query reads, Decide decide, Ticket ticket);

  // Moves on what can move, and refuses what has waited too long.
  void Advance();
  // Sends locked writes back to the first stage. Lookups under way are void, since another owner may write before this
  // one serves again.
  void Unlock();
  void RefuseAll(const Error& error);
  bool ready() const { return log_.serving() != nullptr && !batches_.stalled() && context_.node.clock.known(); }
  bool idle() const { return gate_.empty() && locked_slots_ == 0; }

 private:
  struct Pending {
    Slot slot = 0;
    Ticket ticket = 0;
    Instant deadline;
    uint64_t bytes = 0;  // What it is counted as while it waits.
    std::string batch;   // Empty for an update.
    Query reads;
    Decide decide;  // Null for a write.
  };
  using Queue = std::list<Pending>;  // So that a write changes queues without being moved.

  // A slot is locked while this is not empty. It is then either in `due_`, or has a lookup under way.
  Queue& QueueOf(Slot slot) { return by_slot_[slot & (by_slot_.size() - 1)]; }
  bool Locked(Slot slot) { return locked_slots_ > 0 && !QueueOf(slot).empty(); }
  bool Held(const Pending& pending) const;
  void Enqueue(Pending pending);
  void Append(const Pending& pending);
  void Refuse(const Pending& pending, const Error& error);
  void RefuseLate();
  void AdvanceSlot(Slot slot);
  void LookUp(Slot slot, size_t most_writes);
  void OnLookedUp(Slot slot, size_t count, const Strings& keys, Result<Answer> answer);
  void DecideAndAppend(Queue& queue, size_t count, const Strings& keys, std::vector<Row>& rows);

  WriteContext& context_;
  ShardLog& log_;
  Batches& batches_;
  ShardClock& clock_;
  Lookup lookup_;
  Queue gate_;
  std::vector<Queue> by_slot_;
  size_t locked_slots_ = 0;
  std::vector<Slot> due_;
  bool down_ = false;  // A write has waited in vain for the shard to serve, so later ones need not.
  std::optional<Instant> unready_since_;
  bool advancing_ = false;
  Lifetime lookups_;
};

}  // namespace tercet
