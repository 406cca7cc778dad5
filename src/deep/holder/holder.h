#pragma once

#include <memory>
#include <optional>

#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "cluster/verify.h"
#include "deep/common/disk_room.h"
#include "deep/common/manifest.h"
#include "peer/peers.h"
#include "store/value_stock.h"

namespace tercet {

namespace deep {
class KeyAsker;
}

// The deep files of a merge node or a backup. It mirrors the manifests that owners publish, serves files and reads to
// other nodes, repairs and scrubs what it holds, and removes what is no longer needed. Where a placement names this
// process as its first merger, it also takes the hand-offs and does the heavy merges.
class Holder {
 public:
  // `on_tree` runs when the result of Covered changes for a shard. Blocks, to read what the folder holds.
  Holder(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
         std::shared_ptr<FileStore> durable, Callback<ShardId> on_tree);
  ~Holder();

  // A backup's tops have the large values of each hand-off, which then need not be sent again. The source gives, soon
  // or at once, what it has of a shard's log up to a position.
  using TopSource = Function<void(ShardId, LogIndex upto, Callback<ValueStock> done)>;
  void SetTopSource(TopSource tops);

  // The `covered` of the newest committed manifest whose files are all here, if there is one and `descent` includes it.
  std::optional<LogIndex> Covered(ShardId shard, const Descent& descent = {}) const;
  ShardTime TimeCovered(ShardId shard) const;  // That manifest's time.
  // The newest committed manifest seen here, whole or not, for a salvage that finds no log.
  std::optional<Manifest> LastManifest(ShardId shard) const;
  const Manifest* FindManifest(ShardId shard) const;  // The same, or null.
  // The newest whose files were all here.
  std::optional<Manifest> LastWholeManifest(ShardId shard) const;
  // One of those two, with the later runs that lie here too. See Recollect.
  void Recall(ShardId shard, bool whole, Callback<std::optional<Manifest>> done) const;
  // See SavedManifests::Covered.
  std::optional<LogIndex> SavedCovered(ShardId shard) const;
  // Reads whole trees here, and asks another holder when a file turns out to be damaged. May answer before it returns.
  DeepReader Reader(ShardId shard, const Descent& descent = {});
  // The same for a batch, but only from memory and at once. An ask that needs more fails with kWouldBlock.
  void Read(std::span<deep::KeyAsker* const> askers);

  // How long the node's log syncs take at present. Copies of old files back off when it rises.
  void SetLiveLatency(Duration latency);

  // See FileStore::BorrowDescriptors.
  void BorrowDescriptors(size_t files);

  // Reads all its files from the disk again, and repairs the bad ones.
  void Verify();
  // How far that has got with the shards that the map gives this node. It says nothing of the log.
  VerifyProgress verification() const;

  DeepLoad load() const;
  uint64_t answered_bytes() const;  // Of all its replies to reads.
  // About how much it keeps in memory for its runs, outside the block cache.
  uint64_t memory_bytes() const;
  const deep::DiskRoom& room() const;
  deep::DiskRoom& room();
  std::vector<ShardId> ShardsKept() const;
  // The epoch that published its latest manifest of the shard.
  Epoch EpochOf(ShardId shard) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
