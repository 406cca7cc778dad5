#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/backend.h"
#include "base/hash.h"
#include "shard/write/far_rounds.h"
#include "shard/write/range_rows.h"
#include "shard/write/sought_keys.h"
#include "shard/write/step_back_check.h"
#include "time/clock_check.h"
#include "top/top.h"

namespace tercet {

// The committed rows of a write's keys, for when memory does not have them. A commit that follows the question brings
// a row up to date or drops it, so those that are set are the rows at the commit position while the epoch lasts.
struct Lookup {
  std::vector<std::optional<Row>> rows;     // One for each key.
  std::vector<SoughtKeys::Listing> sought;  // Likewise. Empty for a row that was dropped.
  bool answered = false;                    // With an error, or else every row is set or dropped.
  std::optional<Error> error;
  std::unique_ptr<RangeRows> range;  // In place of `rows`, for a write that reads one.
  std::shared_ptr<bool> turn;        // See WriteContext::long_lookups.
  std::shared_ptr<bool> range_turn;  // See WriteQueue::range_turn_.
  FarRounds::Hold round;
};

// A write that has just arrived. With neither `if_newer` nor `change` it is blind.
struct StagedWrite {
  Ticket ticket = 0;
  ShardId shard = 0;
  Slot slot = 0;
  uint32_t keys = 0;  // Of its entries.
  uint32_t bytes = 0;
  std::optional<uint64_t> if_newer;   // Its one entry is logged only if this is above the key's version.
  uint64_t key_hash = 0;              // Of that key.
  std::unique_ptr<Change> change;     // Decides what its entries are.
  ClockCheck::Round clock_round = 0;  // If it sets a deadline: what it must wait for.
  UnixMs expires_at = 0;              // These two are as in the Mutation of its one entry.
  bool from_now = false;

  bool counts_from_now() const { return change ? change->counts_from_now : from_now; }
  UnixMs DeadlineFrom(UnixMs now) const { return std::min<UnixMs>(now + expires_at, INT64_MAX); }
};

// One in its shard's queue.
struct PendingWrite : StagedWrite {
  std::optional<Instant> deadline;  // Set once it has to wait.
  StepBackCheck::Turn arrived_before = 0;
  uint64_t waiting_bytes = 0;
  Buffer batch;
  std::shared_ptr<Lookup> lookup;  // Resetting it cancels it.
  uint64_t room = 0;               // For the values of its next lookup, once one has been made. For a range: its limit.

  NamedDeadlines deadlines() const {
    if (change) return change->deadlines;
    return expires_at == 0 || from_now ? NamedDeadlines() : NamedDeadlines{expires_at, expires_at};
  }
  bool overdue(Runtime& runtime) const { return deadline && *deadline < runtime.Now(); }
  bool reads_range() const { return change && change->reads.range; }
  bool blind() const { return change ? change->blind : !if_newer; }
  bool only_deletes() const { return change && change->only_deletes; }

  // The keys that it reads, and what of them. A blind write looks them up only to learn the shard's time.
  size_t key_count() const {
    return change ? change->reads.keys.size() : static_cast<size_t>(if_newer || expires_at != 0);
  }
  std::string_view key(size_t index) const { return change ? change->reads.keys[index] : FirstEntry(batch.view()).key; }
  uint64_t hash(size_t index) const { return change ? Hash(key(index)) : key_hash; }
  Need need(size_t index) const {
    if (!change) return {.newer = if_newer};
    const Query& reads = change->reads;
    return {.value = reads.WantsValue(index),
            .newer = index < reads.newer.size() ? std::optional(reads.newer[index]) : std::nullopt};
  }
  Query MakeQuery() const {
    return change ? change->reads : Query{.keys = {key(0)}, .keys_only = true, .newer = {if_newer.value_or(0)}};
  }

  // Keeps the batch's memory.
  void Clear() {
    deadline.reset();
    batch.Clear();
    change.reset();
    ForgetLookup();
  }
  void ForgetLookup() {
    lookup.reset();
    room = 0;
  }
};

// A list, so that a write changes places without being moved.
using PendingWrites = std::list<PendingWrite>;

}  // namespace tercet
