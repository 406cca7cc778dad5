#pragma once

#include <map>

#include "archive/eras.h"
#include "archive/repository.h"

namespace tercet::archive {

// The section that goes furthest in each of these bases' chains, by the chain's id, and in the other chains that it met
// on the way. A base's chain is left out if the log does not reach the base, and may be if the chain before it has gone
// on past it. Objects that it had to pass over are added to `problems`.
Result<std::map<uint64_t, Piece>> FindEnds(const Repository& place, std::span<const BaseInfo> bases,
                                           std::vector<Error>& problems);

// What a place holds, by its bases and the end of its log. It does not look at what lies between them.
class Catalog {
 public:
  static Result<Catalog> Read(const Repository& place);

  // Oldest first.
  const std::vector<BaseInfo>& bases(ShardId shard) const { return bases_[shard]; }
  // What puts the latest second in doubt: the objects that could not be read, the shards that lack the base of their
  // last chain, the bases that the log does not reach, and chains of two histories.
  const std::vector<Error>& problems() const { return problems_; }
  // The first shard whose chains are of two histories. Such a shard has no second from where they parted.
  std::optional<ShardId> forked() const { return forked_; }
  const std::vector<std::string>& missing_bases(ShardId shard) const { return missing_bases_[shard]; }
  size_t shard_count() const { return bases_.size(); }
  // The last second of the base's chain, whatever later eras have revoked, and its last record.
  UnixMs LastOf(const BaseInfo& base) const { return EndOf(base).second; }
  LogIndex LastRecordOf(const BaseInfo& base) const { return EndOf(base).index; }
  // The shard's section that goes furthest, of those that it has met. Its chain may have no base yet.
  const Section& furthest(ShardId shard) const { return furthest_[shard]; }

  // The seconds that an operator is offered. At each, every shard can be read in one era.
  std::vector<TimeSpan> Times() const;
  std::optional<RestorePoint> Latest() const;
  // Checks that `wanted` is one of them, or else names the nearest. Without it, gives the latest.
  Result<RestorePoint> Choose(std::optional<UnixMs> wanted) const;

  // The rest is for readers that know their era, and to which no other era matters.
  // Those of `among` at which the shards from `first` and below `end` can be read.
  std::vector<TimeSpan> TimesOf(size_t first, size_t end, ClockEra era,
                                std::vector<TimeSpan> among = {{0, UINT64_MAX}}) const;
  bool Has(size_t first, size_t end, RestorePoint point) const {
    return !TimesOf(first, end, point.era, {{point.second, point.second}}).empty();
  }
  // The last second of those shards, in the last era in which they have one.
  std::optional<RestorePoint> LatestOf(size_t first, size_t end) const;
  // Requires: the shard can be read at `point`.
  const BaseInfo& BaseFor(ShardId shard, RestorePoint point) const;
  // The first second of `era` that does not come before `point` in the shard's log. UINT64_MAX if there is none.
  UnixMs FirstFrom(ShardId shard, RestorePoint point, ClockEra era) const;
  // Whether `later` comes after `earlier` in the shard's log. Requires: the shard can be read at `later`.
  bool Follows(ShardId shard, RestorePoint later, RestorePoint earlier) const;

 private:
  // A chain is known to go at least this far.
  struct End {
    UnixMs second = 0;
    LogIndex index = 0;
  };

  Result<> ReadBases(const Repository& place, ShardId shard, std::vector<Error>& problems);
  End EndOf(const BaseInfo& base) const;
  void NoteFurthest(const Section& section);
  void Extend(uint64_t chain, const End& end);
  void NoteEndsOfSucceededChains();
  // Those of the others. If the log does not reach a chain's last base, earlier ones may still be of use.
  Result<> FindOpenEnds(const Repository& place);
  void NoteMissingBases(const Repository& place, ShardId shard);
  void DropForkedSeconds(const Repository& place, ShardId shard);
  void FindOfferedSeconds();
  // Within an era the time still falls by a few seconds, or by any amount if the cluster lacked features::kEras. These
  // three infer such a fall from the seconds alone.
  void DropRevokedSeconds(ShardId shard, ClockEra era, std::vector<TimeSpan>& revoked);
  void DropFromAllShards(ClockEra era, const TimeSpan& revoked);
  bool FollowsThoughEarlier(ShardId shard, RestorePoint later, UnixMs earlier) const;

  std::vector<std::vector<BaseInfo>> bases_;
  std::vector<std::vector<std::string>> missing_bases_;
  std::map<uint64_t, End> ends_;
  std::map<uint64_t, Position> last_found_;  // Of the chains whose end was read from the log.
  std::optional<ShardId> forked_;
  std::vector<Section> furthest_;
  std::vector<EraSpan> offered_;
  std::vector<Error> problems_;
};

}  // namespace tercet::archive
