#pragma once

#include <memory>

#include "base/settings.h"
#include "runtime/runtime.h"
#include "store/read_view.h"
#include "store/value_stock.h"

namespace tercet {

class EntryIndex;
class RecentVersions;
class RowCache;
class SavedTops;
class ScanPace;
struct Sought;

// What a committed manifest says of the deep levels.
struct Beneath {
  LogIndex covered = 0;
  ShardTime time;   // The shard's logged time after that record.
  Ceiling ceiling;  // Of all its runs. Only an owner needs it.
};

// What a conditional write needs of a key's row.
struct Need {
  bool value = false;
  // It asks only whether this is above the key's version. If so, an empty row will do.
  std::optional<uint64_t> newer;
};

// The memtable, L0 and L1 of one shard: the net effect of the committed records (floor, applied]. It is only a cache of
// the log, so nothing in it is synced. Its small merges keep every tombstone.
class Top {
 public:
  virtual ~Top() = default;

  // The deep levels must cover at least this much. Runs may reach below it, which does no harm.
  virtual LogIndex floor() const = 0;
  virtual LogIndex applied() const = 0;
  // Requires: `index` is above applied(). `batch` is empty for a record that holds no writes. It is copied.
  virtual void Apply(LogIndex index, std::string_view batch) = 0;
  // The deep levels now cover `covered`. Raises floor(), and applied() too if it is behind, and drops what is covered.
  virtual void Forget(LogIndex covered) = 0;
  // The same, where a restore has replaced all that lies up to there. It also drops what it has learnt of that.
  // Its later runs get `stamp`.
  virtual void NoteLoaded(LogIndex upto, uint64_t stamp) = 0;
  // No time of day that was logged up to there counts any more. See Restoration::set_back_at.
  virtual void NoteSetBack(LogIndex at) = 0;
  // Whether it has no memtable or run that begins before `cut`. If it has, the next hand-off will end them all.
  virtual bool Shed(LogIndex cut) = 0;
  // Tells of the deep levels. Reads require that `covered` is between floor() and applied().
  virtual void SetBeneath(const Beneath& beneath) = 0;
  // The shard's logged time at applied(): the highest stamp in its log so far.
  virtual ShardTime time() const = 0;

  // Fixes the answer to `query` at applied(). `deep` is asked only for what the top does not decide.
  virtual std::unique_ptr<ReadView> Pin(Query query, DeepReader deep) = 0;
  // The key's row at applied(), if memory decides it cheaply. `hash` is Hash(key).
  virtual std::optional<Row> Peek(std::string_view key, uint64_t hash, const Need& need) = 0;
  // The steps of Tops::Seek. The index of a memtable, newest first, or null past the last.
  virtual const EntryIndex* MemtableIndex(size_t level) = 0;
  // For a key that no memtable or run has: says where in the row cache to look, or that it is absent.
  virtual void PassDown(Sought& sought) const = 0;
  // Whether the key surely has the same row in the cache's present era as in the one before.
  virtual bool KeptRow(std::string_view key) const = 0;
  // Of an owner's top: it bounds the versions at applied() that Tops::versions() may never have been told of.
  virtual const Ceiling& UnseenVersions() = 0;
  // An owner tells Tops::versions() of its own writes as it logs them, so Apply need not for records after `index`.
  virtual void NoteVersionsUpTo(LogIndex index) = 0;
  // Brings what Apply needs towards the processor, one pointer further with each step from 0 to 2.
  virtual void PrefetchForApply(int step, size_t bytes) const = 0;

  // Newest first. They are replaced, and never changed.
  virtual const std::shared_ptr<const Runs>& runs() const = 0;
  // All that it holds at this moment.
  virtual ValueStock stock() const = 0;
  // Goes on from the runs of an earlier top with the same floor. Requires: nothing is applied yet.
  virtual void Inherit(Runs runs) = 0;

  // The run that is ready to be handed over, or null. It has after <= floor() < upto, and stays the same until Forget
  // passes its end, or ShrinkOffer is called. Newer runs are merged among themselves meanwhile, so that reads touch a
  // bounded number.
  virtual std::shared_ptr<const Run> offer() const = 0;
  // Makes an offer of all that is applied as soon as it can, whatever its size and age.
  // If the records above the floor hold no writes, the run is empty.
  virtual void HandOverSoon() = 0;
  // Only a hand-off trims the shard's log, so the top counts as at least this large when it is weighed for one.
  virtual void SetLogBytes(uint64_t bytes) = 0;
  // The offer is too large for the holders' disks. If keys have been deleted since, it is soon replaced by one that has
  // those deletions, and not what they delete. The same goes for what has expired by `wall`, once that is logged.
  virtual void ShrinkOffer(UnixMs wall) = 0;
  // Its deletions could make room for it. Once it has waited a little, its tombstones become a run of their own.
  virtual void SiftOffer() = 0;
  // The last such run, until Forget passes its end, or null.
  virtual std::shared_ptr<const Run> deletions() const = 0;

  // No write or stamp lies after it, up to applied().
  virtual LogIndex last_write() const = 0;
  bool empty() const { return last_write() <= floor(); }
  virtual uint64_t bytes() const = 0;  // In memory and on disk.
  // One of its files is damaged. Reads that touch it fail; the caller replaces the top and replays the log.
  virtual bool damaged() const = 0;
};

// The size at which a top begins another memtable.
uint64_t MemtableLimit(const Settings& settings);

// A node's tops, and the budgets that they share: it decides which to flush, merge and offer. It outlives them.
class Tops {
 public:
  // `scratch` is a store of Kind::kScratch. `on_room` runs when has_room() turns true. `cache_bytes` is for rows from
  // the deep levels, recent versions and the filters of runs.
  Tops(Runtime& runtime, const Settings& settings, std::shared_ptr<FileStore> scratch, uint64_t cache_bytes,
       Task on_room);
  ~Tops();

  // An owner's top has `on_offer`, which runs when offer() becomes set. A backup's has none, and makes no offers.
  std::unique_ptr<Top> Create(ShardId shard, LogIndex floor, Task on_offer);

  // Finds what memory has of a group of keys, each at its top's applied(). States come as stored, and are not aged.
  void Seek(std::span<Sought> group);

  RowCache& rows();
  SavedTops& saved();
  // A range that is read whole must wait here before it is pinned. Its later steps wait by themselves.
  ScanPace& scan_pace();
  RecentVersions& versions();
  // Only a write node tells of its debt.
  void SetDebt(uint64_t bytes);

  // False while the memtables are over budget. Apply still works, but callers stop feeding them.
  bool has_room() const;
  // Turns false sooner. A replay stops here, so that it never takes the room of live writes.
  bool has_spare_room() const;
  uint64_t bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
