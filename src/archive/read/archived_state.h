#pragma once

#include "archive/catalog.h"
#include "archive/read/route.h"
#include "archive/read/staleness.h"

namespace tercet::archive {

// Which state an operator asks for. By default it is the latest snapshot, or if there is none, the latest second.
// Either is refused if the archive has later writes, or its cluster has been replaced; see staleness.h.
struct Wish {
  std::string snapshot;
  bool by_time = false;
  std::optional<UnixMs> time;   // Empty for the latest.
  std::optional<ClockEra> era;  // Of `time`, for a restore that has begun with it.
  bool follows = false;         // A follower will apply whatever comes after it.

  bool given() const { return by_time || !snapshot.empty(); }
};

// A state of the cluster that a place holds: a snapshot, or a whole second.
class ArchivedState {
 public:
  static Result<ArchivedState> OfSnapshot(const Repository& place, const std::string& id);
  // Only the shards that have this second may be read.
  static ArchivedState OfSecond(const Repository& place, const Catalog& catalog, RestorePoint point);
  static Result<ArchivedState> Find(const Repository& place, const Wish& wish);

  UnixMs time() const { return time_; }
  ClockEra era() const { return era_; }  // Zero for a snapshot.
  // Known only if Find has chosen it from the archive's seconds or snapshots.
  Standing standing() const { return standing_; }
  // What an operator who has made this wish may not expect of it, or nothing. `now` is by the reader's own clock.
  std::string Caveat(const Wish& wish, UnixMs now) const;
  // About when the last log object that it needs was written.
  UnixMs log_time() const { return snapshot_ ? snapshot_->log.last : time_; }
  const std::string& snapshot_id() const { return snapshot_id_; }  // Empty for a second.
  Route RouteOf(ShardId shard) const;
  Result<Base> BaseOf(const Repository& place, const Route& route) const;

 private:
  UnixMs time_ = 0;
  ClockEra era_ = 0;
  bool repeated_ = false;  // Some shard has a second of the same name in a later era.
  Standing standing_ = Standing::kOpen;
  std::string snapshot_id_;
  std::optional<Snapshot> snapshot_;
  std::vector<BaseInfo> bases_;  // Of a second.
};

}  // namespace tercet::archive
