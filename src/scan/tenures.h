#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/shard_epoch.h"
#include "scan/messages.h"

namespace tercet::scan {

// Which shards a write node can cut, and under which epochs. It does no I/O.
//
// A shard that was sealed here can still be cut. Until a later epoch commits something, its state is what this node
// has committed, and perhaps its `tail`.
class Tenures {
 public:
  // `follows` is the epoch whose records come just before this one's in the log. Returns whether this node's cuts of
  // that epoch stand for this one too, because it has seen all that the two can have committed.
  bool OnServing(ShardId shard, Epoch epoch, Epoch follows);
  void OnSealed(ShardId shard, Instant now);
  void OnLeftInDoubt(ShardId shard, std::string_view batch) { Of(shard).tail.emplace_back(batch); }
  // A shard that is not served can no longer be cut.
  void Forget(ShardId shard);

  bool Serves(ShardId shard) const { return At(shard).state == State::kServing; }
  Epoch EpochOf(ShardId shard) const { return At(shard).epoch; }  // The last that was served here.
  // The batches that had not committed when it was sealed.
  std::span<const std::string> TailOf(ShardId shard) const { return At(shard).tail; }
  // How many epochs have begun to serve here. It is a clock by which to tell whether one began before a cut.
  uint64_t begun() const { return begun_; }

  struct Held {
    std::vector<ShardId> shards;  // Sorted.
    Holdings holdings;
  };
  // The shards to cut for a scan whose map gives this node `asked`. Unless the scan `outlasts_epochs`, those are the
  // same, and all must be served.
  Result<Held> HeldFor(const std::vector<ShardId>& asked, bool outlasts_epochs, Instant now) const;

  enum class Succession : uint8_t {
    kNotYet,
    kDirect,   // The epoch that is served here directly follows it, and began after `since`.
    kUnknown,  // A later epoch may have committed something that no cut has seen.
  };
  Succession SuccessionOf(const ShardEpoch& ended, uint64_t since) const;

 private:
  enum class State : uint8_t { kAway, kServing, kSealed };
  struct Tenure {
    State state = State::kAway;
    Epoch epoch;
    Epoch follows;
    uint64_t begun = 0;
    Instant sealed_at;
    std::vector<std::string> tail;
  };

  Tenure& Of(ShardId shard);
  const Tenure& At(ShardId shard) const;

  std::vector<Tenure> tenures_;  // By shard.
  std::vector<ShardId> served_;  // Sorted.
  uint64_t begun_ = 0;
};

}  // namespace tercet::scan
