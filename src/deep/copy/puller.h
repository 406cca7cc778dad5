#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/settings.h"
#include "deep/copy/transfer.h"
#include "runtime/schedule.h"

namespace tercet::deep {

// Pulls the files that a holder lacks, for all its shards: live files at once, and history at a bounded rate, shard by
// shard from each of its sources. It keeps trying each source in turn until a file arrives or is no longer wanted.
class Puller {
 public:
  struct Want {
    FileInfo file;
    std::vector<NodeId> sources;  // Best first.
    bool live = false;
    std::optional<ValueGuide> guide;  // If this node may have most of the file's values already.
    Claimant claimant = Claimant::kDeepFile;
  };

  // `on_change` runs soon after a transfer for the shard has ended, in any way.
  Puller(Runtime& runtime, const Settings& settings, Peers& peers, std::shared_ptr<FileStore> store, CopyRate& rate,
         DiskRoom& room, StockSource stock, Callback<ShardId> on_change);

  // Replaces what the shard wants. History goes first for the shards with the fewest `whole_holders`.
  void Set(ShardId shard, std::map<FileId, Want> wants, uint32_t whole_holders);
  void Tick();

  // Whether every source of the file has failed, twice over.
  bool Unfindable(ShardId shard, FileId file) const;
  // The files that transfers are writing, which must not be discarded.
  void AddFilesTo(ShardId shard, std::set<FileId>& files) const;
  uint64_t arriving_bytes() const;
  uint64_t history_bytes() const { return parts_.history_bytes; }
  uint64_t files_repaired() const { return files_repaired_; }

 private:
  using Key = std::pair<ShardId, FileId>;
  struct Entry {
    Want want;
    size_t turn = 0;      // Rotates the sources.
    size_t failures = 0;  // In a row.
    Instant not_before;
  };
  struct Queue {
    std::map<FileId, Entry> entries;
    uint32_t whole_holders = 0;
  };

  void Pump();
  void Refill();
  void Enqueue(ShardId shard);
  // Returns whether some file of that kind has yet to start.
  // It stops at an old file whose source has `most_load` or more, and at the `patience`th whose source has no slot.
  bool StartSome(ShardId shard, Queue& queue, bool live, size_t patience, uint64_t most_load = UINT64_MAX);
  void StartHistory();
  void NoteLoads();
  static bool AwaitsTable(const Queue& queue, const ValueGuide& guide);
  std::optional<NodeId> ChooseSource(Entry& entry) const;
  void OnEnd(Key key, bool repair, Transfer::Outcome outcome);
  void Postpone(Entry& entry, Transfer::Outcome outcome) const;
  bool HasSlot(bool live) const;

  TransferParts parts_;
  Callback<ShardId> on_change_;
  std::map<ShardId, Queue> queues_;
  std::map<Key, std::unique_ptr<Transfer>> transfers_;
  std::set<std::pair<uint32_t, ShardId>> histories_;  // The queues with old files, by their whole holders.
  std::deque<ShardId> line_;                          // Shards that may have a live file that has yet to start.
  std::set<ShardId> in_line_;
  bool ticked_ = false;                       // Since the last Pump.
  std::set<ShardId> untold_;                  // Of a change, until the next Tick.
  std::vector<Transfer*> history_transfers_;  // Oldest first.
  std::map<NodeId, uint64_t> loads_;          // Their share of the slots, by source, in bytes.
  std::map<NodeId, ptrdiff_t> live_slots_;    // In use, by source.
  uint64_t files_repaired_ = 0;
  Deferred pump_;
  Deferred refill_;
  Lifetime life_;
};

}  // namespace tercet::deep
