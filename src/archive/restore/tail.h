#pragma once

#include <map>
#include <set>

#include "archive/catalog.h"
#include "archive/read/route.h"
#include "archive/restore/messages.h"

namespace tercet::restore {

// How far each of some shards of a standby has come.
struct Stranded {
  UnixMs time = 0;
  // Unless zero, the Restoration::round in which the archive's latest second came after it, though it is named earlier.
  uint64_t set_back_in = 0;
  UnixMs set_back_to = 0;  // That second. An earlier one may be from before the step.
  ClockEra era = 0;        // Of both times.
};
using Times = std::map<ShardId, Stranded>;

// A standby's seconds are named by its clocks, while its keys expire by its source's time. A following shard has one
// time for both, so to it those seconds are a hole.
inline constexpr const char* kOfAStandby =
    "the archive is that of a standby, and can be followed only once that is promoted: follow its source's instead";

// Reads an archive's log as it grows, and turns each second that has ended into requests for a standby's shards.
// Calls block, and come from one thread at a time.
class Tail {
 public:
  Tail(std::shared_ptr<const archive::Repository> place, std::span<const ShardState> states,
       std::span<const ShardId> shards, size_t most_step_bytes);

  // What a take-over needs to know of the sources of one shard of the standby.
  struct Ending {
    bool demoted = true;    // All of them are.
    uint64_t lease_ms = 0;  // The longest of the others, or zero if one of those holds none.
    Apply rest;             // With no entries. Its size is zero if the steps have all that was read.
  };
  struct News {
    std::vector<Apply> steps;   // Each shard's are in order.
    bool more = false;          // It stopped for their size.
    bool drained = false;       // They go as far as the archive went when the call began.
    std::set<ShardId> demoted;  // With the steps, these have all that their sources took before they were demoted.
    std::set<ShardId> blocked;  // These can't be drained, since one of their sources is behind the others.
    std::map<ShardId, Ending> endings;  // Only for a promotion.
    bool rival = false;                 // Another standby's fence binds the source.
    bool heeds_fences = false;          // As in Receipt.
    bool overruled = false;             // The source was opened in spite of each fence of this standby's take-overs.
    uint64_t term = 0;                  // The highest of the sources.
    // The log does not lead on for these, and the archive has a later base from which to load them again.
    Times cut_off;
    std::string trouble;  // Why some shard does not advance.
  };
  // After an error that may pass, it can be called again. `standby` is the cluster's id. For a promotion, and once a
  // source is demoted, it also looks at the fences.
  Result<News> Read(Instant now, uint64_t standby, bool promoting);
  // The parts of the rest that the last Read has told of.
  std::vector<Apply> RestOf(ShardId shard) const;

 private:
  // A shard of the archive.
  struct Source {
    std::optional<archive::Route> route;  // Empty if no chain has the second that is wanted next.
    ClockEra era = UINT32_MAX;            // The earliest of its targets.
    UnixMs wanted_from = UINT64_MAX;
    UnixMs second = 0;       // The last that has begun. It has given all writes before it.
    UnixMs object_time = 0;  // Of the last section that it took.
    LogIndex seen_upto = 0;  // In any section, taken or not.
    std::optional<Error> damage;
    std::optional<Instant> stuck_since;
    bool demoted = false;  // These four are as in Position.
    uint64_t term = 0;
    uint64_t overruled = 0;
    uint64_t lease_ms = 0;
    bool held_back = false;  // It shares its target with one that is behind, and too many writes wait for that.
    bool stranded = false;   // It has seconds after its hole, and another source of its target has none of them.

    bool stuck() const { return !route || (seen_upto > route->reached() && !held_back); }
  };
  // A shard of the standby.
  struct Target {
    uint64_t chains = 0;                    // As in Restoration.
    UnixMs time = 0;                        // Once it has applied the steps so far.
    std::map<UnixMs, std::string> seconds;  // Later writes, by the start of their second. See `ahead_until`.
    uint64_t round = 0;                     // These two are as in Restoration.
    UnixMs ahead_until = 0;
    ClockEra era = 0;  // As in Origin.

    // Those that it holds, as a request with no entries.
    Apply Rest(ShardId shard) const;
  };

  struct Object {
    archive::LogName name;
    std::vector<archive::Piece> pieces;
    std::vector<archive::Piece> read;  // Those whose records may be wanted.
  };
  using Sections = Result<std::vector<std::vector<Record>>>;  // Of those.

  void WeighFences(std::vector<std::string> fences, uint64_t standby, News& news) const;
  Result<> FindRoutes();
  void DropForeignRoutes();
  void HoldBack();
  bool Blocked(ShardId target, const News& news) const;
  Result<> Walk(News& news);
  // Returns whether no source has a use for the object any more.
  Result<bool> TakeObject(const Object& object, const Sections& sections);
  bool MayWant(const archive::Section& section) const;
  Result<> TakePiece(Source& source, const archive::Piece& piece, const std::vector<Record>& records);
  Result<> TakeBatch(ShardId source, UnixMs second, std::string_view batch);
  void CutSteps(ShardId shard, Target& target, News& news);
  Ending EndingOf(ShardId shard) const;
  // The latest second of all the sources that share a target with this one.
  std::optional<RestorePoint> LatestBeside(ShardId source, const archive::Catalog& catalog) const;
  Result<> LookIntoStuck(Instant now, News& news);

  const std::shared_ptr<const archive::Repository> place_;
  const size_t shard_count_;
  const size_t most_step_bytes_;  // As in Context.
  std::map<ShardId, Source> sources_;
  std::map<ShardId, Target> targets_;
  bool routed_ = false;
  std::set<std::pair<UnixMs, uint64_t>> used_up_;  // The names of recent log objects.
  uint64_t taken_bytes_ = 0;                       // In this call.
  Instant next_look_;
};

}  // namespace tercet::restore
