#pragma once

#include <map>

#include "archive/place.h"

namespace tercet::archive {

// The section that goes furthest in each of these bases' chains, by the chain's id, and in the other chains that it met
// on the way. A base's chain is left out if the log does not reach the base, and may be if the chain before it has gone
// on past it. Objects that it had to pass over are added to `problems`.
Result<std::map<uint64_t, Piece>> FindEnds(const Place& place, std::span<const BaseInfo> bases,
                                           std::vector<Error>& problems);

// What a place holds, by its bases and the end of its log. It does not look at what lies between them.
class Catalog {
 public:
  static Result<Catalog> Read(const Place& place);

  // Oldest first.
  const std::vector<BaseInfo>& bases(ShardId shard) const { return bases_[shard]; }
  // What puts the latest second in doubt: the objects that could not be read, the shards that lack the base of their
  // last chain, and the bases that the log does not reach.
  const std::vector<Error>& problems() const { return problems_; }
  const std::vector<std::string>& missing_bases(ShardId shard) const { return missing_bases_[shard]; }
  // The last second of the base's chain.
  UnixMs LastOf(const BaseInfo& base) const;
  // The seconds at which every shard can be read.
  std::vector<TimeSpan> Times() const { return TimesOf(0, bases_.size()); }
  // Those of `among` at which the shards from `first` and below `end` can.
  std::vector<TimeSpan> TimesOf(size_t first, size_t end, std::vector<TimeSpan> among = {{0, UINT64_MAX}}) const;
  // Checks that `wanted` is one of them, or else names the nearest. Without it, gives the latest.
  Result<UnixMs> Choose(std::optional<UnixMs> wanted) const;
  // Requires: the shard can be read at `time`.
  const BaseInfo& BaseFor(ShardId shard, UnixMs time) const;
  // Whether the second `time` comes after `earlier` in the shard's log, since its clocks were set back in between and
  // have not got that far again.
  bool FollowsThoughEarlier(ShardId shard, UnixMs time, UnixMs earlier) const;

 private:
  // A chain is known to go at least this far.
  struct End {
    UnixMs second = 0;
    LogIndex index = 0;
  };

  Result<> ReadBases(const Place& place, ShardId shard, std::vector<Error>& problems);
  void Extend(uint64_t chain, const End& end);
  void NoteEndsOfSucceededChains();
  // Those of the others. If the log does not reach a chain's last base, earlier ones may still be of use.
  Result<> FindOpenEnds(const Place& place);
  void NoteMissingBases(const Place& place, ShardId shard);
  void DropRevokedSeconds(std::span<const BaseInfo> bases, std::vector<TimeSpan>& revoked);
  void DropFromAllShards(const TimeSpan& revoked);

  std::vector<std::vector<BaseInfo>> bases_;
  std::vector<std::vector<std::string>> missing_bases_;
  std::map<uint64_t, End> ends_;
  std::vector<Error> problems_;
};

}  // namespace tercet::archive
