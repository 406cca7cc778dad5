#pragma once

#include <string>
#include <vector>

#include "base/era.h"
#include "base/result.h"
#include "cluster/source_lease.h"
#include "store/run_info.h"

namespace tercet {

// Which state of which archive a shard is filled with.
struct Origin {
  enum class Asked : uint8_t { kByName, kLatestSecond, kByDefault };

  uint64_t label_id = 0;  // Zero for a shard that was never restored.
  std::string snapshot;   // Empty for a second.
  UnixMs time = 0;
  Asked asked = Asked::kByName;  // How the operator chose it.
  ClockEra era = 0;  // Of `time`, and of the seconds that a follower has applied since. Requires features::kEras.

  friend bool operator==(const Origin& a, const Origin& b) {
    return a.label_id == b.label_id && a.snapshot == b.snapshot && a.time == b.time && a.era == b.era;
  }
};

// What a restore or a switch of sites has made of a shard. It lies in the manifest, so it changes together with the
// runs, and needs neither a controller nor etcd. See docs/archive.md.
struct Restoration {
  enum class Stage : uint8_t {
    kOpen,
    kLoading,    // It takes runs, and serves nobody.
    kLoaded,     // It waits for the other shards.
    kStandby,    // It serves reads, and its time of day stands still.
    kFollowing,  // The same, but a follower applies seconds to it.
    kDemoted,    // It serves reads.
  };

  Stage stage = Stage::kOpen;
  uint64_t round = 0;  // Rises when the stage, `lease` or `rest` is set. A request for another changes nothing.
  Origin origin;
  LogIndex loaded = 0;  // The deep levels up to here did not come from the log.
  // While it is loading:
  uint64_t runs = 0;  // How many it has taken.
  FileId last_table;  // That of the last.
  std::string base;   // If not empty, the first runs are those of the base with this path.
  // Unless zero, it is a standby that is loaded again. Its old runs end here, and stay unmerged until the new ones are
  // whole, so that a promotion can go back to them.
  LogIndex old_upto = 0;
  // Once it is loaded, the logged times with which it will open. After a promotion, `wall` is how far it got.
  // While it is loaded again, they are those of its old runs.
  ShardTime time;
  uint64_t chains = 0;  // The sum of the ids of the archive's chains that it was loaded from. No others lead on.
  // While it is demoted:
  uint64_t demoted_in = 0;             // The id of the label of the place that was to get the demotion.
  bool recalled = false;               // The switch is being called off, so no standby may rely on the demotion.
  bool fenced = false;                 // It was open until it found a standby's fence.
  std::vector<std::string> overruled;  // The fences that it no longer heeds.
  bool took_over = false;              // It was promoted in place of its source, which a follower must therefore fence.
  uint64_t begun_in = 0;               // The version of the manifest with which it began to load.
  bool switched = false;               // It was promoted on the proof of its source's demotion.
  uint64_t term = 0;                   // Rises whenever it opens after a demotion.
  LogIndex set_back_at = 0;  // Unless zero, its time of day fell after this record, as its source's clocks had.
  SourceLease lease;         // As a source. Requires features::kSourceLease, and so do the next two.
  // While it follows. See restore::Apply.
  uint64_t rest = 0;       // Unless zero, this round takes only a rest of this many bytes.
  UnixMs ahead_until = 0;  // It may have some of the writes between its time and this.
  // Unless zero, it has only some parts of a step, and serves no reads. Its runs up to here are from before the step,
  // and stay unmerged, so that it can go back to them. Requires features::kWholeSteps.
  LogIndex torn_after = 0;

  bool filling() const { return stage == Stage::kLoading || stage == Stage::kLoaded; }
  bool refilling() const { return old_upto != 0; }
  bool torn() const { return torn_after != 0; }
  bool IsOld(const RunInfo& run) const {
    return (refilling() && run.upto <= old_upto) || (torn() && run.upto <= torn_after);
  }
  bool BeganOtherThan(const std::string& path) const { return stage == Stage::kLoading && runs > 0 && base != path; }
  bool standby() const { return stage == Stage::kStandby || stage == Stage::kFollowing; }
  bool gave_way() const { return stage == Stage::kDemoted && !recalled; }

  friend bool operator==(const Restoration&, const Restoration&) = default;
};

inline Error Loading() { return {Code::kLoading, "the cluster is being restored; see `tercet status`"}; }

}  // namespace tercet
