#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/settings.h"
#include "deep/common/messages.h"
#include "runtime/runtime.h"
#include "store/file_store.h"

namespace tercet::deep {

// The deep files on a node.
struct Holdings {
  uint64_t bytes = 0;
  uint32_t shards = 0;
  uint64_t working_bytes = 0;  // What may have to be written in one piece before anything is freed.
  uint64_t reserve_bytes = 0;  // Held for merges, and so as good as free.
  uint64_t passing_bytes = 0;  // The part of `bytes` that merges have for the moment: outputs, and replaced inputs.
};

// The most deep files that a merge node or a backup should hold, those that it has included. Zero if it may hold none.
uint64_t RoomForFiles(const DiskSpace& space, const Settings& settings, const Holdings& held);

// What it may still take before its disk counts as full. The room above that line is kept for merges, so their passing
// files don't count as far as they fit there.
uint64_t RoomLeft(const DiskSpace& space, const Settings& settings, const Holdings& held);

// What the merge of a shard's runs with `offer` will ask of a disk.
MergeNeed NeedOf(const Manifest& manifest, const RunInfo& offer);

// Books room on a holder's disk for the files that it pulls. Half of a hand-off frees nothing and is in the way of all
// others, so a set of files gets room for all of it or none. And what only adds data leaves room for merges, which are
// the one thing that gives any back. Other programs know nothing of that, so it also holds a reserve for merges, until
// files come that need it.
class DiskRoom {
 public:
  enum class Use : uint8_t {
    kHandOff,
    kMerged,     // The output of another node's merge.
    kDeletions,  // Those of a hand-off that has no room.
    kMissing,    // Files of the committed manifest. These make way for the others.
  };

  // `holdings` is asked at each measurement, and counts in `bytes` only the files that last. `on_turn` runs when a
  // shard should book again. Blocks.
  DiskRoom(Runtime& runtime, const Settings& settings, std::shared_ptr<FileStore> store, Function<Holdings()> holdings,
           Callback<ShardId> on_turn);

  // Whether the shard may pull `bytes` more, if `leave` must then be free. It keeps the room while it asks for no more
  // than before, and gives it back by asking for none. An `optional` booking never makes the disk count as full.
  bool Book(ShardId shard, Use use, uint64_t bytes, uint64_t leave, bool optional = false);
  // A write found no room after all.
  void Revoke(ShardId shard);
  // A merge runs here, and may write so much more.
  void MakeRoom(uint64_t bytes);
  // A backup's log goes once its hand-offs have arrived, so they may count on that room for later merges.
  void SetLogBytes(uint64_t bytes) { log_bytes_ = runtime_.has_log_disk() ? 0 : bytes; }
  // Call it every kTick.
  void Tick();

  // Values of `leave`: for a hand-off, for missing files, and for files that the node can do without.
  uint64_t MarginFor(const MergeNeed& need) const;
  uint64_t MarginForMissing() const;
  uint64_t MarginForOptional() const;

  // What is neither used nor booked, besides the log's room. The reserve counts, unless other programs press on it.
  uint64_t free_bytes() const;
  // The part of that which can be used before the disk counts as full.
  uint64_t spare_bytes() const;
  // What it would be once the passing files have gone. Merges go by this, or else each would call for the next.
  uint64_t lasting_spare_bytes() const;
  // What passing files may still take without making the disk count as full.
  uint64_t room_for_passing() const;
  // Whether files have waited for room for a while, and none are on their way.
  bool starved() const;
  // Whether a hand-off has waited for room for longer than a merge's files take to go.
  bool jammed() const;
  // Whether no files that it needs wait for room, or are on their way.
  bool idle() const;
  // These two are of one moment.
  const Holdings& holdings() const { return holdings_; }
  const DiskSpace& measured() const { return measured_; }
  // Whether the reserve has been resized since then, or is being. Free space of that time doesn't go with holdings().
  bool ResizedSince(Instant then) const { return resized_at_ >= then; }

 private:
  using Key = std::pair<ShardId, Use>;
  struct Waiter {
    uint64_t bytes = 0;
    uint64_t leave = 0;
    bool optional = false;
    Instant since;
    Instant asked;
  };

  void Measure();
  std::optional<uint64_t> NextReserve();
  DiskSpace space() const;
  // If it had only `held`, and so many bytes had been freed and written since the measurement.
  uint64_t SpareBeside(const Holdings& held, uint64_t freed, uint64_t written) const;
  uint64_t FreeFor(Use use) const;
  uint64_t& booked(Use use) { return booked_[static_cast<size_t>(use)]; }

  Runtime& runtime_;
  const Settings& settings_;
  std::shared_ptr<FileStore> store_;
  Function<Holdings()> count_holdings_;
  Callback<ShardId> on_turn_;
  Holdings holdings_;  // As of `measured_`.
  DiskSpace measured_;
  Instant measure_at_;
  Instant resized_at_ = Instant::min();
  uint64_t log_bytes_ = 0;
  uint64_t measured_log_bytes_ = 0;
  bool needs_reserve_ = false;
  Instant needed_at_ = Instant::min();
  std::map<Key, uint64_t> bookings_;
  std::array<uint64_t, 4> booked_{};  // Their sums, by use.
  std::map<Key, Waiter> waiters_;
  Lifetime life_;
};

}  // namespace tercet::deep
