#include "deep/merge_policy.h"

#include <algorithm>
#include <optional>

namespace tercet::deep {
namespace {

constexpr size_t kTierWidth = 6;                 // Wide tiers mean few rewrites; filters keep reads cheap.
constexpr uint64_t kTinyTableBytes = 64 * kKiB;  // All smaller tables are one tier.
constexpr size_t kCrowdedRuns = 18;              // From here runs are merged even if their sizes differ.
constexpr size_t kCrowdedWidth = 4;

// Shares of the live bytes.
constexpr double kMergeAtGarbage = 0.5;
constexpr double kMaxGarbage = 1.5;     // Of one shard, and of a whole node.
constexpr double kSteadyGarbage = 0.3;  // Of a whole node.
constexpr double kMaxIdleGarbage = 0.1;
constexpr double kMaxDeadValues = 0.3;
constexpr double kDeadValuesAfterReclaim = 0.2;

constexpr uint64_t kLeastGarbageBytes = 256 * kKiB;     // Less is not worth the syncs while writes go on.
constexpr double kSettleBytesPerSecond = 256.0 * kKiB;  // Bounds what a trickle of deletions can cause.
constexpr uint64_t kSmallValueFileBytes = 128 * kKiB;
constexpr size_t kSmallValueFilesToJoin = 4;

double Ratio(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
}

uint64_t DeadBytes(const ValueFileUse& use) { return use.file.bytes - std::min(use.file.bytes, use.live_bytes); }

uint64_t DeadBytes(const RunInfo& run) {
  uint64_t bytes = 0;
  for (const ValueFileUse& use : run.values) bytes += DeadBytes(use);
  return bytes;
}

// Takes the deadest files first, since they free the most for each byte moved.
void ChooseReclaim(std::span<const RunInfo> inputs, MergePlan& plan) {
  std::vector<ValueFileUse> uses;
  uint64_t live = 0;
  uint64_t dead = 0;
  for (const RunInfo& run : inputs) {
    uses.insert(uses.end(), run.values.begin(), run.values.end());
    live += run.LiveBytes();
    dead += DeadBytes(run);
  }
  const auto dead_share = [](const ValueFileUse& use) { return Ratio(DeadBytes(use), use.file.bytes); };
  const auto is_small = [](const ValueFileUse& use) { return use.file.bytes < kSmallValueFileBytes; };
  std::ranges::stable_sort(uses, std::greater{}, dead_share);
  const bool join_small = static_cast<size_t>(std::ranges::count_if(uses, is_small)) >= kSmallValueFilesToJoin;
  for (const ValueFileUse& use : uses) {
    if (dead_share(use) < 0.5 && Ratio(dead, live) <= kDeadValuesAfterReclaim && !(join_small && is_small(use))) {
      continue;
    }
    plan.reclaim.insert(use.file.id);
    plan.work_bytes += use.live_bytes;
    dead -= DeadBytes(use);
  }
}

MergePlan Plan(const ShardShape& shape, size_t first, size_t count, double urgency) {
  MergePlan plan{.first = first, .count = count, .includes_oldest = first + count == shape.runs.size()};
  plan.urgency = std::max(urgency, Ratio(shape.runs.size(), kSlowAtRuns));
  const auto inputs = shape.runs.subspan(first, count);
  for (const RunInfo& run : inputs) plan.work_bytes += run.table.bytes;
  ChooseReclaim(inputs, plan);
  return plan;
}

bool AllFree(const ShardShape& shape, size_t first, size_t count) {
  for (size_t i = first; i < first + count; ++i) {
    if (!shape.free[i]) return false;
  }
  return true;
}

// A full merge keeps the tombstones that still remember a version, so one more would gain nothing by them.
uint64_t NeedlessTombstones(const ShardShape& shape) {
  const RunInfo& oldest = shape.runs.back();
  return oldest.tombstones - (oldest.forget_by > shape.time ? oldest.remembered : 0);
}

bool WorthSettling(const ShardShape& shape, double garbage) {
  if (shape.idle < shape.settle_after) return false;
  if (shape.runs.size() > 1 && garbage >= kMaxIdleGarbage) return true;
  uint64_t table_bytes = 0;
  uint64_t tombstones = NeedlessTombstones(shape);
  for (const RunInfo& run : shape.runs) {
    table_bytes += run.table.bytes;
    if (&run != &shape.runs.back()) tombstones += run.tombstones;
  }
  return tombstones > 0 && Seconds(shape.idle) * kSettleBytesPerSecond >= static_cast<double>(table_bytes);
}

std::optional<MergePlan> PlanFullMerge(const ShardShape& shape) {
  if (!AllFree(shape, 0, shape.runs.size())) return std::nullopt;
  const Bulk bulk = BulkOf(shape);
  const double garbage = Ratio(bulk.garbage_bytes, bulk.settled_bytes);
  const bool settle = WorthSettling(shape, garbage);
  if (shape.runs.size() > 1 && garbage >= kMergeAtGarbage && bulk.garbage_bytes >= kLeastGarbageBytes) {
    // Bounded, because a young shard has a huge ratio and little to lose. A plain cap would make ties, and starve some.
    MergePlan plan = Plan(shape, 0, shape.runs.size(), 2 * garbage / (1 + garbage));
    plan.can_wait = !settle && garbage < kMaxGarbage;
    return plan;
  }
  if (settle) return Plan(shape, 0, shape.runs.size(), 0);
  return std::nullopt;
}

// The newest stretch of enough runs in which none is much larger than the newer ones.
std::optional<MergePlan> PlanTierMerge(const ShardShape& shape) {
  for (size_t first = 0; first < shape.runs.size(); ++first) {
    uint64_t largest = std::max(kTinyTableBytes, shape.runs[first].table.bytes);
    size_t end = first;
    for (; end < shape.runs.size() && shape.free[end] && shape.runs[end].table.bytes <= 2 * largest; ++end) {
      largest = std::max(largest, shape.runs[end].table.bytes);
    }
    if (end - first >= kTierWidth) return Plan(shape, first, end - first, 0);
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
  for (size_t i = shape.runs.size(); i-- > 0;) {
    const uint64_t bytes = DeadBytes(shape.runs[i]);
    const double dead = Ratio(bytes, shape.runs[i].LiveBytes());
    const uint64_t least = shape.idle < shape.settle_after ? kLeastGarbageBytes : 4 * kKiB;
    if (shape.free[i] && dead > kMaxDeadValues && bytes >= least) return Plan(shape, i, 1, std::min(dead, 1.0));
  }
  return std::nullopt;
}

}  // namespace

Bulk& Bulk::operator+=(const Bulk& other) {
  shards += other.shards;
  runs += other.runs;
  settled_bytes += other.settled_bytes;
  garbage_bytes += other.garbage_bytes;
  claimed_bytes += other.claimed_bytes;
  return *this;
}

// An overwrite is taken to free its own size, and a tombstone an average entry of the oldest run. The sample of keys
// says little of the few that have large values, so all of those count as overwrites: their merge costs only a pointer.
Bulk BulkOf(const ShardShape& shape) {
  const RunInfo& oldest = shape.runs.back();
  const uint64_t entry_bytes = oldest.LiveBytes() / std::max<uint64_t>(oldest.entries, 1);
  Bulk bulk{1, shape.runs.size(), oldest.LiveBytes(), DeadBytes(oldest)};
  for (size_t i = 0; i + 1 < shape.runs.size(); ++i) {
    const RunInfo& run = shape.runs[i];
    const auto growth = static_cast<uint64_t>(static_cast<double>(run.table.bytes) * (1 - shape.overwriting[i]));
    bulk.settled_bytes += growth;
    bulk.garbage_bytes += run.LiveBytes() - growth + DeadBytes(run) + run.tombstones * entry_bytes;
  }
  if (!shape.free.back()) bulk.claimed_bytes = bulk.garbage_bytes;
  return bulk;
}

bool HasRoom(const Bulk& bulk) {
  return Ratio(bulk.garbage_bytes - bulk.claimed_bytes, bulk.settled_bytes) <= kSteadyGarbage;
}

double Strain(const Bulk& bulk, uint64_t least_bytes) {
  const double garbage = Ratio(bulk.garbage_bytes, std::max(bulk.settled_bytes, least_bytes));
  return std::max((garbage - kMergeAtGarbage) / (kMaxGarbage - kMergeAtGarbage),
                  (Ratio(bulk.runs, bulk.shards) - kCrowdedRuns) / (kStopAtRuns - kCrowdedRuns));
}

std::vector<MergePlan> PlanMerges(const ShardShape& shape) {
  std::vector<MergePlan> plans;
  if (shape.runs.empty()) return plans;
  const auto add = [&plans](std::optional<MergePlan> plan) {
    if (plan) plans.push_back(std::move(*plan));
    return plan.has_value();
  };
  const bool crowded = shape.runs.size() >= kCrowdedRuns;
  // A smaller merge would be wasted just before a full one, unless the shard can't wait for its turn.
  if (add(PlanFullMerge(shape)) && !crowded) return plans;
  if (!add(PlanTierMerge(shape)) && crowded) add(PlanCrowdedMerge(shape));
  add(PlanReclaim(shape));
  return plans;
}

Duration HandOffSpacing(size_t runs) {
  if (runs >= kStopAtRuns) return Duration::max();
  const auto excess = static_cast<int64_t>(runs - std::min(runs, kSlowAtRuns));
  return excess * excess * 100ms;
}

}  // namespace tercet::deep
