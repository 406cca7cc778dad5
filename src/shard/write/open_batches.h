#pragma once

#include <memory>
#include <span>
#include <vector>

#include "api/backend.h"
#include "base/buffer.h"
#include "base/prefetch.h"
#include "base/shard_array.h"
#include "shard/common/outcomes.h"
#include "shard/write/budget.h"
#include "shard/write/group_commit.h"
#include "shard/write/place_index.h"
#include "store/ceiling.h"

namespace tercet {

using Tickets = boost::container::small_vector<Ticket, 4>;

// A shard's writes that make one record, from the first until their outcome is known. It is then used again.
class Batch {
 public:
  // Requires: it is open.
  std::string_view open_entries() const { return bytes_.view().substr(std::min(bytes_.size(), kMostStampBytes)); }
  // Puts the stamps and no-ops before the entries, and returns all. It is then no longer open.
  std::string_view Stamped(std::string_view stamps);
  // Brings the start of what it points to towards the processor.
  void PrefetchContent() const {
    PrefetchBytes(tickets.data(), std::min<size_t>(tickets.size() * sizeof(Ticket), kAheadBytes));
    PrefetchBytes(bytes_.view().data(), std::min(bytes_.size(), 2 * kAheadBytes));
  }

  // What it has once it is in the log.
  struct Logged {
    Epoch epoch;
    LogIndex index = 0;
    std::string_view whole;  // With its stamps. It is the record's, and so lasts until the commit or the epoch's end.
    std::string_view entries;
    Instant opened;
    Instant timed_from;               // As in GroupCommit.
    std::optional<Instant> moved_at;  // When its record, a large one, was last seen on its way.
    // It may hold a deletion, whose version is kept for its full time only if it is acknowledged within the usual time.
    bool timed = false;
    bool dated = false;  // As in ShardLine.
    uint32_t no_op_bytes = 0;

    size_t charged_bytes() const { return entries.size() + no_op_bytes; }
  };

  Logged logged;  // An open batch is only touched from its end on.
  Tickets tickets;
  PlaceIndex index;

 private:
  friend class OpenBatches;
  static constexpr size_t kMostStampBytes = 40;
  static constexpr size_t kAheadBytes = 4 * kCacheLineBytes;

  // It keeps as much memory as the next batch is likely to need.
  void Clear();

  Buffer bytes_;  // Room for stamps, and then the entries.
};

// All that a plain write needs to know of its shard.
struct alignas(kCacheLineBytes) ShardLine {
  static constexpr uint32_t kNone = UINT32_MAX;

  // With the node's RecentVersions, it bounds the versions of the shard's keys. It ends with the epoch.
  Ceiling unseen_versions;
  uint32_t open = kNone;   // The number of its open batch.
  bool passable = false;   // It serves and its queue has no arrivals, so a plain write may go round that.
  bool has_lanes = false;  // In its queue. Known only while it is passable.
  bool dated = false;      // Its open batch has a deadline that counts from now.
};
static_assert(sizeof(ShardLine) == kCacheLineBytes);

// The open batches of all of a node's shards. They are given out in order and all return at a flush, so a few pages
// hold them however many shards there are.
class OpenBatches {
 public:
  // For writes that no client waits for.
  static constexpr Ticket kNoTicket = UINT64_MAX;

  // `on_full` takes that shard's batch.
  OpenBatches(Outcomes& outcomes, Budget& budget, GroupCommit& group_commit, Callback<ShardId> on_full)
      : outcomes_(outcomes), budget_(budget), group_commit_(group_commit), on_full_(std::move(on_full)) {}

  ShardLine& line(ShardId shard) { return lines_[shard]; }
  // Null if the shard has none.
  Batch* Find(ShardId shard) {
    const uint32_t number = lines_[shard].open;
    return number != ShardLine::kNone ? batches_[number].get() : nullptr;
  }
  // Brings the shard's open batch towards the processor, one pointer further with each step from 0.
  static constexpr int kPrefetchSteps = 3;
  void Prefetch(ShardId shard, int step) {
    if (step == 0) return PrefetchLine(&lines_[shard]);
    if (const Batch* batch = Find(shard)) step == 1 ? PrefetchBytes(batch, sizeof(Batch)) : batch->PrefetchContent();
  }
  // Brings what Enter needs for a write of each towards the processor. Their lines should be on their way.
  void PrefetchEnds(std::span<const ShardId> shards);
  // Ends the shard's open batch with a write, and charges it. `places` are those of its entries, if it has any. Every
  // write passes through here. Requires: the shard's log is serving.
  void Enter(ShardId shard, Ticket ticket, std::string_view entries, std::span<const Place> places);
  // The same, where the places have yet to be found.
  void Enter(ShardId shard, Ticket ticket, std::string_view entries);
  // Has the next flush visit the shard.
  Batch& Open(ShardId shard);
  // Both require: the shard has an open batch. The second leaves it an empty one.
  std::shared_ptr<const void> Share(ShardId shard) { return batches_[lines_[shard].open]; }
  std::shared_ptr<Batch> Take(ShardId shard, bool with_bytes);
  // For a batch that is settled. A record may still refer to its bytes.
  void GiveBack(std::shared_ptr<Batch> batch);

  std::span<const ShardId> shards() const { return shards_; }
  // Requires: their batches have been taken.
  void CloseAll();

 private:
  Outcomes& outcomes_;
  Budget& budget_;
  GroupCommit& group_commit_;
  Callback<ShardId> on_full_;

  ShardArray<ShardLine> lines_;
  std::vector<ShardId> shards_;                  // Of the first batches.
  std::vector<std::shared_ptr<Batch>> batches_;  // The others are empty.
  std::vector<std::shared_ptr<Batch>> settled_;
  std::vector<Place> places_;
};

}  // namespace tercet
