#pragma once

// What to merge, as pure functions. Runs are tiered by the size of their tables, because a merge rewrites only tables
// and the value files that it reclaims.

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/units.h"
#include "deep/common/erasure.h"
#include "store/run.h"

namespace tercet::deep {

// Hand-offs are slowed when a merge node has more runs of a shard than the first, and stop at the second.
inline constexpr size_t kSlowAtRuns = 24;
inline constexpr size_t kStopAtRuns = 40;

// The share of a node's live bytes that it keeps as garbage, unless `garbage_percent` allows more.
inline constexpr double kSteadyGarbage = 0.25;

struct ShardShape {
  std::span<const RunInfo> runs;      // All of the manifest's, newest first.
  std::vector<bool> free;             // For each: its files are here, and no other merge has it.
  std::vector<double> shadowed;       // For each: the share of its LiveBytes whose keys are in newer runs too.
  Duration idle{0};                   // Since the last hand-off.
  Duration settle_after{0};           // The idle time after which less garbage is worth a merge.
  ShardTime time;                     // The manifest's.
  uint64_t room_bytes = UINT64_MAX;   // What a merge's output can count on, here and on a second holder.
  uint64_t spare_bytes = UINT64_MAX;  // What the tightest of its holders can take before it is full.
  bool cramped = false;               // That is nothing, or less than the node's garbage.
  double steady_garbage = kSteadyGarbage;
  // The idle time after which expired data may be dropped, however seldom the shard's turn to hand over comes.
  Duration drop_expired_after = Duration::max();
  Erasure erasure;                    // The manifest's.
  uint64_t purge_bytes = UINT64_MAX;  // What a purge may write now, and leave every holder's disk short of full.
  bool purge_rested = false;          // It has waited for more in vain, so it may take the smallest step that fits.
  double stagger = 1;                 // See StaggerOf.
  UnixMs local_wall = 0;              // As in WriteOptions.

  // Whether less garbage is worth a merge.
  bool frugal() const { return cramped || idle >= settle_after; }
};

struct MergePlan {
  size_t first = 0;
  size_t count = 0;
  bool includes_oldest = false;  // So it drops tombstones, and may be long.
  bool thins = false;            // It also reads the newer runs, and drops what they hide.
  bool purges = false;
  bool deletes_early = false;  // It also drops what the offer hides.
  std::set<FileId> reclaim;
  Cohorts cohorts;
  uint64_t work_bytes = 0;  // What it will read.
  double urgency = 0;       // 1 is a shard at the edge of its bound on runs or on space.
  bool can_wait = false;    // For as long as the node HasRoom.
};

// What a merge node's shards add up to.
struct Bulk {
  size_t shards = 0;
  size_t runs = 0;
  uint64_t settled_bytes = 0;  // What merges would keep.
  uint64_t garbage_bytes = 0;  // What they would free.
  uint64_t claimed_bytes = 0;  // The part of that whose merges have begun.
  uint64_t excused_bytes = 0;  // Garbage that is allowed beyond kSteadyGarbage.

  Bulk& operator+=(const Bulk& other);
  Bulk& operator-=(const Bulk& other);
};

// Shards that are loaded together and written alike would come due together, for ever. So each multiplies its
// thresholds by a factor of its own, near 1. `arrival` counts the shards that came to the merge node before it. See
// journal/even-merges.md.
double StaggerOf(uint32_t arrival);

// Requires: there is a run.
Bulk BulkOf(const ShardShape& shape);

// How far a node's levels are out of shape, in space or in runs. Up to 0 they are in shape, and 1 is the bound.
// Fewer settled bytes than `least_bytes` count as that many, since a small tree's garbage harms nobody.
double Strain(const Bulk& bulk, uint64_t least_bytes);

// Whether the node's garbage is within its bound. As the bound is on the sum, shards that fill together are merged in
// turn and not in waves, and each one only when it has about twice the mean garbage. A holder's `spare_bytes` bound it
// too, so tight disks only make the turns come sooner.
bool HasRoom(const Bulk& bulk, uint64_t spare_bytes = UINT64_MAX);

// Shards that are written alike want their merges at the same time, and at full speed that wave would take the
// processors, links and disks that logs and reads need. So merges read files at a rate that follows that of hand-offs,
// and faster as garbage or runs pile up, or as garbage outgrows the least `spare_bytes` of its holders. There is no
// limit once the node is strained, or a holder's disk is nearly full.
std::optional<uint64_t> MergePace(const Bulk& bulk, double hand_off_bytes_per_second,
                                  uint64_t spare_bytes = UINT64_MAX);

// The merges worth doing now, best first. They are alternatives: starting one changes the others.
std::vector<MergePlan> PlanMerges(const ShardShape& shape);

// For a shape whose `shadowed` counts what an offer deletes too. The merge includes the oldest run, so that no older
// value of a key that it drops can show.
void AddEarlyDeletion(const ShardShape& shape, std::vector<MergePlan>& plans);

// The least time between two hand-offs for a shard with this many runs. It grows gradually, so that each shard slows
// to the rate at which it is merged, and is Duration::max() from kStopAtRuns.
Duration HandOffSpacing(size_t runs);

}  // namespace tercet::deep
