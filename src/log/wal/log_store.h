#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/by_shard.h"
#include "base/index_ranges.h"
#include "base/prefetch.h"
#include "base/settings.h"
#include "base/shard_array.h"
#include "base/v1/records.h"
#include "log/wal/held_log.h"
#include "log/wal/lineage.h"
#include "log/wal/log_scrubber.h"
#include "log/wal/series.h"
#include "log/wal/set_aside_log.h"
#include "log/wal/wal.h"
#include "runtime/byte_budget.h"

namespace tercet {

// What a node must not forget about a shard, besides its records.
struct ShardMemory {
  using V1 = v1::ShardMemory;
  std::optional<Placement> active;   // The latest epoch known to have committed its active record.
  LogIndex trimmed = 0;              // A committed checkpoint covers this much.
  std::vector<Placement> proposals;  // All that have sealed this node and are later than `active`.
  Epoch salvaged;                    // As in the last committed checkpoint that it saw.
  std::vector<SegmentId> set_aside;  // They hold records that the shard went on without.
  std::vector<Epoch> unopened;       // Some of this node's own proposals that it has never taken for opened.
  Lineage held;  // Unless empty, the records of the last trim that it includes are held for the archive.
};

// What a node's disk holds of one epoch's log, with no gap from its start.
struct EpochHolding {
  LogIndex end = 0;  // Zero if it holds none.
  bool activated = false;
  std::optional<Opening> opening;  // Absent once it is trimmed.
  LogIndex checkpoint_index = 0;   // Of the last checkpoint up to `end`; zero if there is none.
  Checkpoint checkpoint;
  LogIndex damaged = 0;  // The last record up to `end` whose read has failed, or may hang; zero if there is none.
};

class LogCompactor;

// The records that a node holds, by shard, epoch and index. Nothing is overwritten: a record goes only when a committed
// checkpoint covers it, a committed epoch rules it out, or the node is released.
class LogStore {
 public:
  struct Place {
    ShardId shard = 0;
    Epoch epoch;
    LogIndex index = 0;
    Location location;
  };

  // `on_change` runs when a shard's memory has been synced, or one of its records is found unreadable.
  LogStore(Runtime& runtime, const Settings& settings, Callback<ShardId, bool /*damage*/> on_change);
  ~LogStore();
  // The listener hears of the records that each sync has made durable, in the order of their adding.
  void OnSynced(Callback<std::span<const Place>> listener) { on_synced_ = std::move(listener); }

  // Blocks. Returns whether the disk has lost records, in which case the node must not vouch for its past.
  // `used` is as for Wal::Recover. `on_second` hears of each record that begins a second, in no particular order.
  Result<bool> Recover(bool used = false, const std::function<void(const FoundRecord&)>& on_second = nullptr);

  // Does nothing if the record is here already, or trimmed.
  void Add(const Record& record);
  // For a salvage: the record lies in a segment of that version in set-aside/. From EndTakingBack on, Extents and Read
  // know of it, at least until the next trim.
  void TakeBack(const Record& record, Location location, uint32_t version);
  void EndTakingBack(ShardId shard) { set_aside_.EndPass(shard); }
  // Brings what Add needs towards the processor. Step 0 should have had time to arrive before step 1.
  void Prefetch(ShardId shard, int step) const {
    step == 0 ? PrefetchLine(&tails_[shard]) : PrefetchLine(tails_[shard].room.data());
  }
  // The last index up to which every record after `after` in `lineage` is here. `synced` ignores the others.
  LogIndex Reach(ShardId shard, const Lineage& lineage, LogIndex after, bool synced) const;
  // The first index in `wanted` whose record is here, or one past its end.
  LogIndex FirstHeld(ShardId shard, const Extent& wanted) const;
  // Gives synced records from the start of `wanted`: a megabyte at most, or `most_bytes`, unless the first is larger.
  // It gives none if the first is not here.
  void Read(ShardId shard, const Extent& wanted, Callback<std::vector<Record>> done, uint64_t most_bytes = UINT64_MAX);
  // The steps of a read of many shards. Null unless the record is here, synced, and not known to be damaged.
  const Location* FindReadable(ShardId shard, Epoch epoch, LogIndex index) const;
  void ReadPlaces(std::vector<Place> places, Callback<Wal::Reading> done);
  // Keeps dropped records readable for this long, within a quarter of `debt_limit_bytes`.
  // They count as nobody's debt or copy. To be repeated about once a second.
  void HoldTrimmed(Duration hold_for);
  // As Read, for those of them that it knows to have committed.
  void ReadHeld(ShardId shard, LogIndex first, Callback<std::vector<Record>> done);
  // As Read, for those and for the log's own.
  void ReadKeptOrHeld(ShardId shard, const Extent& wanted, Callback<std::vector<Record>> done);
  // `from`, if that would give the record. Otherwise the first of a later stretch of the epoch, or the highest index.
  LogIndex FirstKeptOrHeld(ShardId shard, Epoch epoch, LogIndex from) const;
  // Whether this process has held the record, or a later one, and has let it go for its age or for lack of room.
  bool HoldExpired(ShardId shard, Epoch epoch, LogIndex index) const;

  const ShardMemory& memory(ShardId shard) const;
  // The latest epoch that its memory or its records show it to have been sealed by, or to have joined.
  Epoch LatestEpoch(ShardId shard) const;
  // The part of `memory(shard).trimmed` that is on disk.
  LogIndex synced_trim(ShardId shard) const;
  // It takes the place of those that are `abandoned`.
  void RememberProposal(ShardId shard, const Placement& proposal, const std::vector<Epoch>& abandoned = {});
  // See ShardMemory::unopened. The second returns whether it was noted, in which case nobody may hear that it has
  // opened before the next sync.
  void NoteUnopened(ShardId shard, Epoch proposal);
  bool NoteOpened(ShardId shard, Epoch proposal);
  // `placement` has committed its active record, and a checkpoint that covers `covered`.
  void RememberCommitted(ShardId shard, const Placement& placement, const Lineage& lineage, LogIndex covered);
  // The records up to `covered` stay for now, and are nobody's debt. Zero ends that.
  void Withhold(ShardId shard, LogIndex covered);
  // For such a shard, on each tick: whether the logs of all such shards, with their debt, take all the room that they
  // may.
  bool WithholdsTooMuch(ShardId shard);
  // To be called before RememberCommitted and Release. If `salvaged` is news, the records that `lineage` lacks may be
  // the only copy of what was lost, and their segments are set aside once they are dropped. A trim into the lineage is
  // taken back, since the checkpoint behind it may be lost too. Unless a loss was accepted, any that may have committed
  // raise the alarm.
  void RememberSalvage(ShardId shard, Epoch salvaged, const Lineage& lineage, const std::vector<SalvageCut>& cuts);
  // The furthest commit that the node is known to have seen. It is the caller's job to store what it notes.
  void NoteCommit(ShardId shard, const CommitPoint& reached);
  // This process owned the epoch, which has ended. So it knows that none of its later records was acknowledged.
  void NoteLastCommit(ShardId shard, const CommitPoint& reached);
  CommitPoint KnownCommit(ShardId shard) const;
  // Drops every record: the members of `active` hold all that is needed.
  void Release(ShardId shard, const Placement& active);

  EpochHolding Holding(ShardId shard, Epoch epoch) const;
  std::vector<Extent> Extents(ShardId shard) const;
  // Every shard that it has a memory or records of.
  std::vector<ShardId> Shards() const;
  bool HasRecords(ShardId shard) const;
  // Whether it has any of an earlier epoch, committed or not, or any up to `index`.
  bool HasRecordsUpTo(ShardId shard, Epoch epoch, LogIndex index) const;
  // The size of the shard's records, counting what each costs in memory too, less those that are withheld.
  uint64_t bytes(ShardId shard) const {
    const Tail& tail = tails_[shard];
    return tail.bytes - std::min(tail.bytes, tail.withheld_bytes);
  }

  // The steps of emptying segments. The first saves the shard's memory again if it lies there, adds the sound records
  // that do to `places`, and returns how many it has looked at.
  uint64_t Vacate(ShardId shard, const std::set<SegmentId>& segments, std::deque<Place>& places);
  bool StillAt(const Place& place) const;
  void Relocate(const Place& place, Location copy);

  Wal& wal() { return wal_; }
  LogScrubber& scrubber() { return scrubber_; }

 private:
  // All that adding a shard's next record touches.
  struct alignas(kCacheLineBytes) Tail {
    Epoch epoch;
    LogIndex next = 0;
    std::span<Location> room;  // In that epoch's series, from that index on. Any other change of a series empties it.
    uint64_t bytes = 0;
    uint64_t withheld_bytes = 0;
  };
  struct Shard {
    Tail* tail = nullptr;
    LogIndex synced_trim = 0;
    ShardMemory memory;
    CommitPoint commit;
    CommitPoint last_commit;
    uint64_t pinned_bytes = 0;  // Its part of `pinned_bytes_`.
    Location memory_location;
    std::map<Epoch, Series> series;
  };

  Shard& Of(ShardId id) { return shards_.Get(id, &tails_[id]); }
  const Shard& Get(ShardId id) const;
  const Location* Find(ShardId shard, Epoch epoch, LogIndex index) const;
  const Location* FindSound(ShardId shard, Epoch epoch, LogIndex index) const;
  const Location* IfSynced(const Location* location) const;
  Series& Index(Shard& shard, Epoch epoch, LogIndex index, Location location);
  void Index(Shard& shard, const Record& record, Location location);
  void Drop(Shard& shard, Location location);
  void Activate(Shard& shard, const Placement& placement);
  // Every record that leaves the log leaves here, so that none escapes the hold for the archive.
  void KeepOnly(ShardId id, Series& series, const Extent& kept);
  void Trim(ShardId id);
  void SaveMemory(ShardId id);
  uint64_t BytesUpTo(ShardId id, LogIndex last) const;
  void AnnounceSynced();
  template <class Visit>
  static void ForEachRecord(const Shard& shard, const Visit& visit) {
    for (const auto& entry : shard.series)
      entry.second.ForEach([&](LogIndex index, Location location) { visit(entry.first, index, location); });
  }

  using Reader = void (LogStore::*)(std::vector<Place>, Callback<Wal::Reading>);
  // `find` gives the location of an index, or null.
  template <class Finder>
  void ReadFound(ShardId shard, const Extent& wanted, const Finder& find, Reader reader,
                 Callback<std::vector<Record>> done, uint64_t most_bytes = UINT64_MAX);
  void ReadHeld(ShardId shard, const HeldLog::Found& found, LogIndex last, Callback<std::vector<Record>> done);
  void ReadSetAside(std::vector<Place> places, Callback<Wal::Reading> done);

  Runtime& runtime_;
  Callback<ShardId, bool> on_change_;
  const uint64_t debt_limit_bytes_;
  uint64_t pinned_bytes_ = 0;
  HeldLog held_;
  Duration hold_for_{};
  ByteBudget reading_;
  Wal wal_;
  LogScrubber scrubber_;
  ShardArray<Tail> tails_;
  ByShard<Shard> shards_;
  std::vector<Place> unsynced_;  // In order.
  std::vector<Place> synced_;    // Those that are being announced.
  Callback<std::span<const Place>> on_synced_ = [](auto) {};
  // Records whose read has failed. They are fetched again, but kept meanwhile: the failure may pass.
  std::set<Location> unreadable_;
  SetAsideLog set_aside_{runtime_};
  std::unique_ptr<LogCompactor> compactor_;
  Lifetime life_;
};

}  // namespace tercet
