#pragma once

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

// A shard's writes since its last record.
class OpenBatch {
 public:
  std::string_view entries() const { return bytes_.view().substr(std::min(bytes_.size(), kMostStampBytes)); }
  // Puts the stamps before the entries, and returns both.
  std::string_view Stamped(std::string_view stamps);
  // Call it once `tickets` and `index` have been taken. It keeps as much memory as the next batch is likely to need.
  void Clear();

  Tickets tickets;
  PlaceIndex index;

 private:
  friend class OpenBatches;

  static constexpr size_t kMostStampBytes = 40;

  Buffer bytes_;  // Room for stamps, and then the entries.
};

// All that a plain write needs to know of its shard.
struct alignas(kCacheLineBytes) ShardLine {
  static constexpr uint32_t kNone = UINT32_MAX;

  // With the node's RecentVersions, it bounds the versions of the shard's keys. It ends with the epoch.
  Ceiling unseen_versions;
  uint32_t open = kNone;    // The number of its open batch.
  uint32_t usual_keys = 0;  // In its last batch.
  bool passable = false;    // It serves and its queue has no arrivals, so a plain write may go round that.
  bool has_lanes = false;   // In its queue. Known only while it is passable.
  bool dated = false;       // Its open batch has a deadline that counts from now.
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
  // Null if the shard has none. It may move when another opens.
  OpenBatch* Find(ShardId shard) {
    const uint32_t number = lines_[shard].open;
    return number != ShardLine::kNone ? &batches_[number] : nullptr;
  }

  // Ends the shard's open batch with a write, and charges it. `places` are those of its entries, if it has any. Every
  // write passes through here. Requires: the shard's log is serving.
  void Enter(ShardId shard, Ticket ticket, std::string_view entries, std::span<const Place> places);
  // The same, where the places have yet to be found.
  void Enter(ShardId shard, Ticket ticket, std::string_view entries);
  // Has the next flush visit the shard.
  OpenBatch& Open(ShardId shard);

  std::span<const ShardId> shards() const { return shards_; }
  // Requires: their batches have been taken.
  void CloseAll();

 private:
  Outcomes& outcomes_;
  Budget& budget_;
  GroupCommit& group_commit_;
  Callback<ShardId> on_full_;

  ShardArray<ShardLine> lines_;
  std::vector<ShardId> shards_;     // Of the first batches.
  std::vector<OpenBatch> batches_;  // The others are spare.
  std::vector<Place> places_;
};

}  // namespace tercet
