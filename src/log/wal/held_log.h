#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "log/wal/lineage.h"
#include "log/wal/series.h"

namespace tercet {

// Where records lay when they were dropped, for an archive that is behind. A node may drop a record without ever
// learning that it has committed, so all are held, and whoever asks for one names its epoch.
//
// It keeps nothing on the disk: Wal::HoldEmptySegments does, and a reader must check that a location still has its
// record.
class HeldLog {
 public:
  // Consecutive records of one epoch.
  struct Found {
    Epoch epoch;
    LogIndex first = 0;
    std::span<const Location> locations;
  };

  explicit HeldLog(size_t most_records) : most_records_(most_records) {}

  // Notes the series' records outside `kept`. Those up to `covered` that `lineage` includes are known to have
  // committed.
  void Note(ShardId shard, const Series& series, const Extent& kept, const Lineage& lineage, LogIndex covered,
            Instant now);
  // The first that it has of the epoch from `first` on.
  Found Find(ShardId shard, Epoch epoch, LogIndex first) const;
  // Those that begin at `first`, and are known to have committed.
  Found FindCommitted(ShardId shard, LogIndex first) const;
  // The shard's latest index that it has forgotten for its age, or for lack of room.
  LogIndex LastExpired(ShardId shard) const;
  void Forget(ShardId shard);
  void ForgetBefore(Instant time);

 private:
  struct Key {
    ShardId shard = 0;
    LogIndex last = 0;
    uint64_t serial = 0;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct Stretch {
    Epoch epoch;
    LogIndex first = 0;
    LogIndex committed = 0;  // Up to here.
    std::vector<Location> locations;

    Found Part(LogIndex from, LogIndex last) const {
      return {epoch, from, std::span(locations).subspan(from - first, last + 1 - from)};
    }
  };

  void ForgetOldest();

  const size_t most_records_;
  size_t records_ = 0;
  uint64_t serial_ = 0;
  std::map<Key, Stretch> stretches_;
  std::deque<std::pair<Instant, Key>> by_age_;
  std::map<ShardId, LogIndex> last_expired_;
};

}  // namespace tercet
