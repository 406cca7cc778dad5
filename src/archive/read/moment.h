#pragma once

#include "archive/catalog.h"
#include "archive/read/route.h"

namespace tercet::archive {

// Which state an operator asks for. By default it is the latest snapshot, or if there is none, the latest second.
struct Wish {
  std::string snapshot;
  bool by_time = false;
  std::optional<UnixMs> time;  // Empty for the latest.

  bool given() const { return by_time || !snapshot.empty(); }
};

// A state of the cluster that a place holds: a snapshot, or a whole second.
class Moment {
 public:
  static Result<Moment> OfSnapshot(const Place& place, const std::string& id);
  // Without a time, it is the latest second.
  static Result<Moment> At(const Place& place, std::optional<UnixMs> time);
  // Only the shards that have this second may be read.
  static Moment OfSecond(const Place& place, const Catalog& catalog, UnixMs time);
  static Result<Moment> Find(const Place& place, const Wish& wish);

  UnixMs time() const { return time_; }
  // About when the last log object that it needs was written.
  UnixMs log_time() const { return snapshot_ ? snapshot_->log.last : time_; }
  const std::string& snapshot_id() const { return snapshot_id_; }  // Empty for a second.
  Route RouteOf(ShardId shard) const;
  Result<Base> BaseOf(const Place& place, const Route& route) const;

 private:
  UnixMs time_ = 0;
  std::string snapshot_id_;
  std::optional<Snapshot> snapshot_;
  std::vector<BaseInfo> bases_;  // Of a second.
};

}  // namespace tercet::archive
