#include "deep/merge/merge_policy.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "deep/merge/lifetimes.h"

namespace tercet::deep {
namespace {

constexpr double kTierWidth = 6;                 // Wide tiers mean few rewrites; filters keep reads cheap.
constexpr uint64_t kTinyTableBytes = 64 * kKiB;  // All smaller tables are one tier.
constexpr size_t kCrowdedRuns = 18;              // From here runs are merged even if their sizes differ.
constexpr size_t kCrowdedWidth = 4;

// Shares of the live bytes. journal/deep-garbage.md has what other figures cost.
constexpr double kStrainFromGarbage = 0.5;
constexpr double kMaxGarbage = 1.5;  // Of one shard, and of a whole node.
constexpr double kMaxIdleGarbage = 0.1;
// A reclaim begins at the first share of dead values, and goes down to the second.
struct DeadShares {
  double most = 0;
  double left = 0;
};
constexpr double kLeftOfSteadyGarbage = 0.72;
constexpr DeadShares kFrugalDeadShares{0.08, 0.02};
// A merge of all runs is worth it once they hide this much of the live data, and this much for each byte of the tables
// that it would write.
constexpr double kLeastHidden = 0.05;
constexpr double kHiddenPerTableByte = 0.35;
// On a busy shard, what has expired is worth a merge by itself if it is this many times the tables that would be
// written.
constexpr double kExpiredPerTableByte = 10;
// A value file that will have expired whole within this time is left to do so, and is not rewritten.
constexpr UnixMs kExpiresSoonMs = 45'000;

// Of merges at the steady garbage. journal/even-merges.md has why.
constexpr double kMergedPerHandedOver = 3;
constexpr double kLeastPace = 16.0 * kMiB;
constexpr double kDoublingsUntilStrain = 5;
constexpr double kNoPaceFromFilled = 0.8;

// What the samples promise a merge will write may be this much too little.
constexpr double kForecastMargin = 1.1;

// One merge moves this much of the values, or more beside large tables, which each such slice writes again.
// It never moves less than they hold, so that the tables at most double the work.
constexpr uint64_t kSliceBytes = 256 * kMiB;
constexpr uint64_t kSlicePerTableByte = 12;
constexpr uint64_t kMostValueFileBytes = 900 * kMiB;
// A merge writes more than one such file only within a small share of the room, since a backup takes the output of
// several merge nodes at once.
constexpr uint64_t kLargeMergesInRoom = 16;
constexpr uint64_t kMostOutputBytes = 12 * kGiB;

// Joining value files writes them again, so it waits until the shard has too many. But each install logs about 45
// bytes for each file, so small files may be fewer: the manifest stays within about a third of the mean file.
constexpr uint64_t kValueFilesAlwaysAllowed = 1024;
constexpr uint64_t kMostValueFiles = 8192;
constexpr uint64_t kMeanBytesPerValueFile = 128;
// From this share of that bound, merges that happen anyway join files too, so no table is written only for a join.
constexpr double kJoinAlongFrom = 0.875;
constexpr size_t kMostJoinedGroups = 32;  // Each takes a descriptor and a buffer.

// Factors are within this of 1, so tiers are from 4 to 8 runs wide.
constexpr double kMostStagger = 0.4;

constexpr uint64_t kLeastGarbageBytes = 256 * kKiB;     // Less is not worth the syncs while writes go on.
constexpr double kSettleBytesPerSecond = 256.0 * kKiB;  // Bounds what a trickle of deletions can cause.
constexpr uint64_t kSmallValueFileBytes = 128 * kKiB;
constexpr size_t kSmallValueFilesToJoin = 4;
constexpr uint64_t kLeastCohortBytes = 2 * kSmallValueFileBytes;
// That of a shard with a third as much garbage as live data. Those that need a merge more go first.
constexpr double kPurgeUrgency = 0.5;

double Ratio(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
}

uint64_t Unexcused(const Bulk& bulk, uint64_t garbage_bytes) {
  return garbage_bytes - std::min(garbage_bytes, bulk.excused_bytes);
}

uint64_t DeadBytes(const ValueFileUse& use) { return use.file.bytes - std::min(use.file.bytes, use.live_bytes); }

uint64_t DeadBytes(const RunInfo& run) {
  uint64_t bytes = 0;
  for (const ValueFileUse& use : run.values) bytes += DeadBytes(use);
  return bytes;
}

uint64_t DeadBytesOfFreeRuns(const ShardShape& shape) {
  uint64_t bytes = 0;
  for (size_t i = 0; i < shape.runs.size(); ++i) bytes += shape.free[i] ? DeadBytes(shape.runs[i]) : 0;
  return bytes;
}

DeadShares DeadSharesOf(const ShardShape& shape) {
  return shape.frugal() ? kFrugalDeadShares
                        : DeadShares{shape.steady_garbage, kLeftOfSteadyGarbage * shape.steady_garbage};
}

bool Joinable(const ValueFileUse& use) { return use.file.bytes < kSliceBytes / 4; }

// The shard's joinable files, against the most that it should have.
double FileCrowding(std::span<const RunInfo> runs) {
  uint64_t count = 0;
  uint64_t bytes = 0;
  for (const RunInfo& run : runs) {
    for (const ValueFileUse& use : run.values | std::views::filter(Joinable)) {
      ++count;
      bytes += use.file.bytes;
    }
  }
  const uint64_t mean_bytes = bytes / std::max<uint64_t>(count, 1);
  return Ratio(count, std::clamp(mean_bytes / kMeanBytesPerValueFile, kValueFilesAlwaysAllowed, kMostValueFiles));
}

bool ExpiresSoon(const ShardShape& shape, const ValueFileUse& use) {
  return !shape.cramped && HasPassed(use.expires_by, shape.time.wall + kExpiresSoonMs) &&
         use.expires_by > shape.time.wall;
}

// The value files to reclaim, best first. The whole shard is weighed, since young runs alone always look wasteful,
// and their values are the ones that die by themselves.
std::vector<AgedFile> Victims(const ShardShape& shape) {
  uint64_t live = 0;
  for (const RunInfo& run : shape.runs) live += run.LiveBytes() - run.table.bytes;
  uint64_t dead = DeadBytesOfFreeRuns(shape);
  const double left = DeadSharesOf(shape).left;
  if (Ratio(dead, live) <= left) return {};
  // A file that took long to lose its dead values will lose few more, so waiting gains little. That holds only while
  // writes go on.
  const auto worth = [&](const AgedFile& file) {
    return Ratio(DeadBytes(file.use), file.use.live_bytes) * (shape.frugal() ? 1 : file.age);
  };
  std::vector<AgedFile> files = AgedFilesOf(shape.runs);
  std::ranges::stable_sort(files, std::greater{}, worth);
  std::vector<AgedFile> victims;
  for (const AgedFile& file : files) {
    if (Ratio(dead, live) <= left) break;
    if (!shape.free[file.run] || ExpiresSoon(shape, file.use)) continue;
    if (Ratio(DeadBytes(file.use), file.use.file.bytes) <= left / 2) continue;
    victims.push_back(file);
    dead -= DeadBytes(file.use);
  }
  return victims;
}

std::vector<AgedFile> TaintedFiles(const ShardShape& shape) {
  const std::vector<FileId>& tainted = shape.erasure.tainted;
  if (tainted.empty()) return {};
  std::vector<AgedFile> files = AgedFilesOf(shape.runs);
  std::erase_if(files, [&](const AgedFile& file) { return !std::ranges::binary_search(tainted, file.use.file.id); });
  return files;
}

// Gives each cohort more numbers, so that none of its files is huge. Returns the first number that is left.
Cohort SplitLargeCohorts(std::span<const AgedFile> files, Cohorts& cohorts) {
  Cohort next = kCohortsByDeathRate;
  std::map<Cohort, std::pair<Cohort, uint64_t>> filling;  // The present number of each, and its bytes.
  for (const AgedFile& file : files) {
    Cohort& cohort = cohorts[file.use.file.id];
    auto& [number, bytes] = filling.try_emplace(cohort, cohort, 0).first->second;
    if (bytes > 0 && bytes + file.use.live_bytes > kMostValueFileBytes) std::tie(number, bytes) = std::pair(next++, 0);
    bytes += file.use.live_bytes;
    cohort = number;
  }
  return next;
}

// Chooses at most a slice of the value files to move. Requires: the plan's work is its tables.
void ChooseReclaim(const ShardShape& shape, MergePlan& plan) {
  const uint64_t tables = plan.work_bytes;
  const uint64_t most_output = std::clamp(shape.room_bytes / kLargeMergesInRoom, kMostValueFileBytes, kMostOutputBytes);
  const uint64_t with_slice = std::min(tables + std::max(kSlicePerTableByte * tables, kSliceBytes), most_output);
  const uint64_t most_work = std::min(std::max(with_slice, 2 * tables), shape.room_bytes / 2);
  const auto merged = [&](const AgedFile& file) {
    return file.run >= plan.first && file.run < plan.first + plan.count;
  };
  std::vector<AgedFile> taken;
  const auto take = [&](const AgedFile& file) {
    if (plan.work_bytes + file.use.live_bytes > (plan.reclaim.empty() ? shape.room_bytes : most_work)) return;
    if (!merged(file) || !plan.reclaim.insert(file.use.file.id).second) return;
    plan.work_bytes += file.use.live_bytes;
    taken.push_back(file);
  };
  std::ranges::for_each(plan.purges ? TaintedFiles(shape) : Victims(shape), take);
  if (!plan.purges) plan.cohorts = CohortsOf(taken, kLeastCohortBytes);
  Cohort next_cohort = SplitLargeCohorts(taken, plan.cohorts);
  if (plan.purges) return;

  std::vector<AgedFile> files = AgedFilesOf(shape.runs);
  const double oldest_age = files.empty() ? 0 : std::ranges::max(files, {}, &AgedFile::age).age;
  std::erase_if(files, [&](const AgedFile& file) {
    return !merged(file) || !Joinable(file.use) || ExpiresSoon(shape, file.use) ||
           plan.reclaim.contains(file.use.file.id);
  });
  // Tiny files all go with the first cohort, or else they might not become fewer.
  const auto tiny = std::ranges::stable_partition(
      files, [](const AgedFile& file) { return file.use.file.bytes >= kSmallValueFileBytes; });
  if (tiny.size() >= kSmallValueFilesToJoin) {
    std::ranges::stable_sort(tiny, {}, [](const AgedFile& file) { return file.use.live_bytes; });
    std::ranges::for_each(tiny, take);
    files.erase(tiny.begin(), tiny.end());
  }
  if (FileCrowding(shape.runs) <= kJoinAlongFrom) return;
  const std::vector<std::vector<AgedFile>> groups =
      GroupsToJoin(std::move(files), oldest_age, std::max(shape.time.wall, shape.local_wall));
  for (const std::vector<AgedFile>& group : groups | std::views::take(kMostJoinedGroups)) {
    if (plan.work_bytes + group[0].use.live_bytes + group[1].use.live_bytes > most_work) continue;
    taken.clear();
    std::ranges::for_each(group, take);
    for (const AgedFile& file : taken) plan.cohorts[file.use.file.id] = next_cohort;
    ++next_cohort;
  }
}

MergePlan Plan(const ShardShape& shape, size_t first, size_t count, double urgency) {
  MergePlan plan{.first = first, .count = count, .includes_oldest = first + count == shape.runs.size()};
  plan.urgency = std::max(urgency, Ratio(shape.runs.size(), kSlowAtRuns));
  for (const RunInfo& run : shape.runs.subspan(first, count)) plan.work_bytes += run.table.bytes;
  ChooseReclaim(shape, plan);
  return plan;
}

bool AllFree(const ShardShape& shape, size_t first, size_t count) {
  for (size_t i = first; i < first + count; ++i) {
    if (!shape.free[i]) return false;
  }
  return true;
}

// A merge of all runs keeps only the tombstones that still remember a version.
uint64_t NeedlessTombstones(const RunInfo& run, const ShardTime& time) {
  const bool remembers = run.forget_by > time.measured || run.remembers_expired_by > time.forgotten;
  return run.tombstones - (remembers ? std::min(run.remembered, run.tombstones) : 0);
}

// What a merge of all runs would do.
struct Outcome {
  uint64_t table_bytes = 0;  // Kept.
  uint64_t kept_bytes = 0;
  uint64_t hidden_bytes = 0;   // Dropped from the tables, or shown to be dead in the value files.
  uint64_t dead_bytes = 0;     // Known to be dead already.
  uint64_t expired_bytes = 0;  // The part of `hidden_bytes` that has expired.
};

Outcome OutcomeOf(const ShardShape& shape) {
  Outcome outcome;
  for (size_t i = 0; i < shape.runs.size(); ++i) {
    const RunInfo& run = shape.runs[i];
    const uint64_t live = run.LiveBytes();
    const uint64_t expired = run.ExpiredBytes(shape.time.wall);
    const double left = (1 - shape.shadowed[i]) * (1 - Ratio(expired, live));
    const auto visible = [left](uint64_t bytes) { return static_cast<double>(bytes) * left; };
    outcome.expired_bytes += expired;
    const double tombstones = Ratio(NeedlessTombstones(run, shape.time), run.entries);
    const auto table = static_cast<uint64_t>(visible(run.table.bytes) * (1 - tombstones));
    const uint64_t kept = std::min(live, table + static_cast<uint64_t>(visible(live - run.table.bytes)));
    outcome.table_bytes += table;
    outcome.kept_bytes += kept;
    outcome.hidden_bytes += live - kept;
    outcome.dead_bytes += DeadBytes(run);
  }
  return outcome;
}

bool Quiet(const ShardShape& shape) { return shape.idle >= shape.settle_after * 2 / 3; }

// Expiry makes garbage with no hand-off, so nothing else may ever bring on the merge that drops it.
bool WorthDroppingExpired(const ShardShape& shape, const Outcome& outcome) {
  const double per_table_byte = Ratio(outcome.expired_bytes, outcome.table_bytes);
  if (outcome.expired_bytes >= kLeastGarbageBytes && per_table_byte >= kExpiredPerTableByte * shape.stagger)
    return true;
  if (Ratio(outcome.expired_bytes, outcome.kept_bytes) < kMaxIdleGarbage) return false;
  if (shape.cramped || Quiet(shape)) return true;
  // The shard may be busy. If its keys expire all the time, a merge for each tenth would write each byte ten times.
  uint64_t soon = 0;
  for (const RunInfo& run : shape.runs) soon += run.ExpiredBytes(shape.time.wall + shape.settle_after / 1ms);
  const bool worth = outcome.expired_bytes >= outcome.kept_bytes || soon == outcome.expired_bytes;
  return worth && shape.idle >= shape.drop_expired_after;
}

bool WorthSettling(const ShardShape& shape, double garbage) {
  if (shape.frugal() && shape.runs.size() > 1 && garbage >= kMaxIdleGarbage) return true;
  if (shape.idle < shape.settle_after) return false;
  uint64_t table_bytes = 0;
  uint64_t tombstones = 0;
  for (const RunInfo& run : shape.runs) {
    table_bytes += run.table.bytes;
    tombstones += &run == &shape.runs.back() ? NeedlessTombstones(run, shape.time) : run.tombstones;
  }
  return tombstones > 0 && Seconds(shape.idle) * kSettleBytesPerSecond >= static_cast<double>(table_bytes);
}

// Whether there is room for what newer runs leave of these runs' tables. Tombstones that would go are counted too,
// since nothing tells how little of a table they are.
bool Fits(const ShardShape& shape, size_t first, size_t count) {
  double bytes = 0;
  for (size_t i = first; i < first + count; ++i)
    bytes += (1 - shape.shadowed[i]) * static_cast<double>(shape.runs[i].table.bytes);
  return bytes * kForecastMargin <= static_cast<double>(shape.room_bytes);
}

// Where the tables of all runs can't be written at once, one run at a time is rid of what the newer ones hide. That
// needs room only for what is left of it, and each makes room for the next.
std::optional<MergePlan> PlanThinning(const ShardShape& shape) {
  std::optional<std::tuple<bool, double, size_t>> best;
  for (size_t i = 1; i < shape.runs.size(); ++i) {
    if (shape.shadowed[i] < kLeastHidden) continue;
    const double hidden = shape.shadowed[i] * static_cast<double>(shape.runs[i].LiveBytes());
    best = std::max(best, std::optional(std::tuple(Fits(shape, i, 1), hidden, i)));
  }
  if (!best) return std::nullopt;
  MergePlan plan = Plan(shape, std::get<size_t>(*best), 1, 1);
  plan.thins = true;
  for (const RunInfo& run : shape.runs.first(plan.first)) plan.work_bytes += run.table.bytes;
  return plan;
}

std::optional<MergePlan> PlanFullMerge(const ShardShape& shape) {
  if (!AllFree(shape, 0, shape.runs.size())) return std::nullopt;
  const Outcome outcome = OutcomeOf(shape);
  const double garbage = Ratio(outcome.hidden_bytes + outcome.dead_bytes, outcome.kept_bytes);
  const bool settle = WorthSettling(shape, garbage) || WorthDroppingExpired(shape, outcome);
  // Disks that are only tight make a merge worth it sooner, but it keeps to its turn.
  const bool in_turn = shape.cramped && shape.spare_bytes > 0 && !Quiet(shape);
  // The stagger only brings this forward, since it also bounds the space of a shard that is alone on its node.
  const bool due =
      outcome.hidden_bytes >= kLeastGarbageBytes && Ratio(outcome.hidden_bytes, outcome.kept_bytes) >= kLeastHidden &&
      Ratio(outcome.hidden_bytes, outcome.table_bytes) >= kHiddenPerTableByte * std::min(shape.stagger, 1.0);
  if (due || (settle && in_turn)) {
    // Bounded, because a young shard has a huge ratio and little to lose. A plain cap would make ties, and starve some.
    MergePlan plan = Plan(shape, 0, shape.runs.size(), 2 * garbage / (1 + garbage));
    plan.can_wait = (!settle || in_turn) && garbage < kMaxGarbage;
    return plan;
  }
  if (settle) return Plan(shape, 0, shape.runs.size(), 0);
  return std::nullopt;
}

std::optional<MergePlan> PlanForGarbage(const ShardShape& shape) {
  std::optional<MergePlan> all = PlanFullMerge(shape);
  if (!all || Fits(shape, 0, shape.runs.size())) return all;
  std::optional<MergePlan> one = PlanThinning(shape);
  return one ? one : all;
}

// The newest stretch of enough runs in which none is much larger than the newer ones.
std::optional<MergePlan> PlanTierMerge(const ShardShape& shape) {
  const auto width = static_cast<size_t>(std::lround(kTierWidth * shape.stagger));
  for (size_t first = 0; first < shape.runs.size(); ++first) {
    uint64_t largest = std::max(kTinyTableBytes, shape.runs[first].table.bytes);
    size_t end = first;
    for (; end < shape.runs.size() && shape.free[end] && shape.runs[end].table.bytes <= 2 * largest; ++end) {
      largest = std::max(largest, shape.runs[end].table.bytes);
    }
    if (end - first >= width) return Plan(shape, first, end - first, 0);
  }
  return std::nullopt;
}

// The cheapest few neighbours.
std::optional<MergePlan> PlanCrowdedMerge(const ShardShape& shape) {
  for (size_t width = kCrowdedWidth; width >= 2; --width) {
    std::optional<std::pair<uint64_t, size_t>> best;
    for (size_t first = 0; first + width <= shape.runs.size(); ++first) {
      if (!AllFree(shape, first, width)) continue;
      uint64_t bytes = 0;
      for (const RunInfo& run : shape.runs.subspan(first, width)) bytes += run.table.bytes;
      if (!best || bytes < best->first) best = {bytes, first};
    }
    if (best) return Plan(shape, best->second, width, 0);
    if (shape.runs.size() < kStopAtRuns) break;
  }
  return std::nullopt;
}

// A merge is what shows which values are dead, so a second pass over its output reclaims them.
std::optional<MergePlan> PlanReclaim(const ShardShape& shape) {
  if (Ratio(DeadBytesOfFreeRuns(shape), OutcomeOf(shape).kept_bytes) <= DeadSharesOf(shape).most) return std::nullopt;
  std::vector<uint64_t> freed(shape.runs.size());
  for (const AgedFile& file : Victims(shape)) freed[file.run] += DeadBytes(file.use);
  const uint64_t least = shape.idle < shape.settle_after ? kLeastGarbageBytes : 4 * kKiB;
  // A full disk may have no room for the run that frees the most.
  while (true) {
    const auto best = static_cast<size_t>(std::ranges::max_element(freed) - freed.begin());
    if (std::exchange(freed[best], 0) == 0) return std::nullopt;
    const RunInfo& run = shape.runs[best];
    if (DeadBytes(run) < least) continue;
    MergePlan plan = Plan(shape, best, 1, std::min(Ratio(DeadBytes(run), run.LiveBytes()), 1.0));
    if (!plan.reclaim.empty()) return plan;
  }
}

// Release 0.2.0 can't read a run that lists a lost file, so the way back to it opens only once that has been rewritten.
std::optional<MergePlan> PlanMending(const ShardShape& shape) {
  for (size_t i = 0; i < shape.runs.size(); ++i) {
    if (shape.free[i] && std::ranges::any_of(shape.runs[i].values, &ValueFileUse::lost)) return Plan(shape, i, 1, 1);
  }
  return std::nullopt;
}

std::optional<MergePlan> PlanJoin(const ShardShape& shape) {
  if (FileCrowding(shape.runs) <= 1) return std::nullopt;
  const auto fullest = std::ranges::max_element(
      shape.runs, {}, [](const RunInfo& run) { return std::ranges::count_if(run.values, Joinable); });
  const auto index = static_cast<size_t>(fullest - shape.runs.begin());
  if (!shape.free[index]) return std::nullopt;
  MergePlan plan = Plan(shape, index, 1, 0);
  return plan.reclaim.size() > 1 ? std::optional(std::move(plan)) : std::nullopt;
}

// Its tables, and as many tainted files as there is room for.
std::optional<MergePlan> PlanErasureStep(ShardShape shape, size_t first) {
  MergePlan plan{.first = first, .count = shape.runs.size() - first, .includes_oldest = true, .purges = true};
  plan.urgency = kPurgeUrgency;
  for (const RunInfo& run : shape.runs.subspan(first)) plan.work_bytes += run.table.bytes;
  const std::vector<AgedFile> tainted = TaintedFiles(shape);
  const uint64_t least = plan.work_bytes + (tainted.empty() ? 0 : tainted.front().use.live_bytes);
  if (least > shape.purge_bytes && !shape.purge_rested) return std::nullopt;
  shape.room_bytes = std::min(shape.room_bytes, std::max(least, shape.purge_bytes));
  ChooseReclaim(shape, plan);
  return plan.reclaim.empty() && !tainted.empty() ? std::nullopt : std::optional(std::move(plan));
}

// A purge waits for room rather than try a merge that may not fit.
std::optional<MergePlan> PlanErasure(const ShardShape& shape) {
  const Erasure& erasure = shape.erasure;
  if (erasure.stage == Erasure::Stage::kNone || erasure.stage == Erasure::Stage::kDone) return std::nullopt;
  const auto newest = std::ranges::find_if(shape.runs, [&](const RunInfo& run) { return erasure.Concerns(run); });
  const auto first = static_cast<size_t>(newest - shape.runs.begin());
  const size_t count = shape.runs.size() - first;
  if (count == 0 || !AllFree(shape, first, count)) return std::nullopt;
  if (Fits(shape, first, count)) return PlanErasureStep(shape, first);
  const std::optional<MergePlan> one = AllFree(shape, 0, first) ? PlanThinning(shape) : std::nullopt;
  return one && Fits(shape, one->first, 1) ? one : std::nullopt;
}

}  // namespace

Bulk& Bulk::operator+=(const Bulk& other) {
  shards += other.shards;
  runs += other.runs;
  settled_bytes += other.settled_bytes;
  garbage_bytes += other.garbage_bytes;
  claimed_bytes += other.claimed_bytes;
  excused_bytes += other.excused_bytes;
  return *this;
}

Bulk& Bulk::operator-=(const Bulk& other) {
  shards -= other.shards;
  runs -= other.runs;
  settled_bytes -= other.settled_bytes;
  garbage_bytes -= other.garbage_bytes;
  claimed_bytes -= other.claimed_bytes;
  excused_bytes -= other.excused_bytes;
  return *this;
}

// Any stretch of the multiples of the golden ratio falls evenly.
double StaggerOf(uint32_t arrival) {
  return 1 + kMostStagger * (2 * std::fmod(0.5 + arrival * std::numbers::phi, 1) - 1);
}

Bulk BulkOf(const ShardShape& shape) {
  const Outcome outcome = OutcomeOf(shape);
  Bulk bulk{1, shape.runs.size(), outcome.kept_bytes, outcome.hidden_bytes + outcome.dead_bytes};
  if (!shape.free.back()) bulk.claimed_bytes = bulk.garbage_bytes;
  bulk.excused_bytes =
      static_cast<uint64_t>((shape.steady_garbage - kSteadyGarbage) * static_cast<double>(bulk.settled_bytes));
  return bulk;
}

bool HasRoom(const Bulk& bulk, uint64_t spare_bytes) {
  const uint64_t unclaimed = bulk.garbage_bytes - bulk.claimed_bytes;
  return unclaimed <= spare_bytes && Ratio(Unexcused(bulk, unclaimed), bulk.settled_bytes) <= kSteadyGarbage;
}

std::optional<uint64_t> MergePace(const Bulk& bulk, double hand_off_bytes_per_second, uint64_t spare_bytes) {
  const double garbage = Ratio(Unexcused(bulk, bulk.garbage_bytes), bulk.settled_bytes);
  // The share of the room beside the live data that garbage has taken. Merges hold it at one half.
  const double filled =
      bulk.garbage_bytes > spare_bytes ? Ratio(bulk.garbage_bytes, bulk.garbage_bytes + spare_bytes) : 0;
  const double urgency =
      std::max({(garbage - kSteadyGarbage) / (kStrainFromGarbage - kSteadyGarbage),
                2 * Ratio(bulk.runs, bulk.shards) / kCrowdedRuns - 1, (filled - 0.5) / (kNoPaceFromFilled - 0.5)});
  if (urgency >= 1 || spare_bytes == 0) return std::nullopt;
  return static_cast<uint64_t>(std::max(kLeastPace, kMergedPerHandedOver * hand_off_bytes_per_second) *
                               std::exp2(kDoublingsUntilStrain * std::max(urgency, 0.0)));
}

double Strain(const Bulk& bulk, uint64_t least_bytes) {
  const double garbage = Ratio(Unexcused(bulk, bulk.garbage_bytes), std::max(bulk.settled_bytes, least_bytes));
  return std::max((garbage - kStrainFromGarbage) / (kMaxGarbage - kStrainFromGarbage),
                  (Ratio(bulk.runs, bulk.shards) - kCrowdedRuns) / (kStopAtRuns - kCrowdedRuns));
}

std::vector<MergePlan> PlanMerges(const ShardShape& shape) {
  std::vector<MergePlan> plans;
  if (shape.runs.empty()) return plans;
  const auto add = [&plans](std::optional<MergePlan> plan) {
    if (plan) plans.push_back(std::move(*plan));
    return plan.has_value();
  };
  add(PlanMending(shape));
  const bool crowded = shape.runs.size() >= kCrowdedRuns;
  // A merge of some runs would be wasted just before one of all, unless the shard can't wait for its turn.
  if (!add(PlanForGarbage(shape)) || crowded) {
    if (!add(PlanTierMerge(shape)) && crowded) add(PlanCrowdedMerge(shape));
  }
  if (!add(PlanReclaim(shape))) add(PlanJoin(shape));
  // One that does not fit would be tried again and again, ahead of the one that makes room for it.
  std::ranges::stable_partition(plans, [&shape](const MergePlan& plan) { return Fits(shape, plan.first, plan.count); });
  // It goes first, or a busy shard's other merges might always have one of its runs.
  if (std::optional<MergePlan> purge = PlanErasure(shape)) {
    for (const MergePlan& other : plans) purge->urgency = std::max(purge->urgency, other.urgency);
    plans.insert(plans.begin(), std::move(*purge));
  }
  return plans;
}

void AddEarlyDeletion(const ShardShape& shape, std::vector<MergePlan>& plans) {
  std::optional<size_t> best;  // The most runs that fit, or else the fewest.
  double bytes = 0;
  double hidden = 0;
  for (size_t first = shape.runs.size(); first-- > 0;) {
    const auto live = static_cast<double>(shape.runs[first].LiveBytes());
    bytes += live;
    hidden += live * shape.shadowed[first];
    if (hidden >= kLeastHidden * bytes && (!best || Fits(shape, first, shape.runs.size() - first))) best = first;
  }
  if (!best || !AllFree(shape, 0, shape.runs.size())) return;
  MergePlan plan = Plan(shape, *best, shape.runs.size() - *best, 1);
  plan.thins = plan.deletes_early = true;
  const auto place = Fits(shape, plan.first, plan.count) ? plans.begin() : plans.end();
  plans.insert(place, std::move(plan));
}

Duration HandOffSpacing(size_t runs) {
  if (runs >= kStopAtRuns) return Duration::max();
  const auto excess = static_cast<int64_t>(runs - std::min(runs, kSlowAtRuns));
  return excess * excess * 100ms;
}

}  // namespace tercet::deep
