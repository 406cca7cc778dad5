#include "deep/merge/lifetimes.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace tercet::deep {
namespace {

constexpr double kRatesOfACohort = 3;  // The highest, against the lowest.
constexpr Cohort kLastCohort = kCohortsByDeathRate - 1;
// Neighbours differ by at most this share of the time that they have left, or of the oldest file's age.
constexpr double kNeighbourShare = 1.0 / 16;
constexpr uint64_t kMostJoinedBytes = 256 * kMiB;

LogIndex WrittenAt(const ValueFileUse& use, const RunInfo& run) {
  return use.written_at != 0 ? use.written_at : run.upto - (run.upto - run.after) / 2;
}

double DeathRate(const AgedFile& file) {
  return std::log(static_cast<double>(file.use.file.bytes + 1) / static_cast<double>(file.use.live_bytes + 1)) /
         file.age;
}

// Requires: `later` does not come after `file` in the order of GroupsToJoin.
bool AreNeighbours(const AgedFile& later, const AgedFile& file, double oldest_age, UnixMs now) {
  const UnixMs deadline = later.use.expires_by;
  if (deadline == 0) return file.use.expires_by == 0 && file.age - later.age <= kNeighbourShare * oldest_age;
  // A clock that is ahead of every deadline must not leave the files without neighbours.
  const auto left = static_cast<double>(std::max(deadline, now) - std::min(deadline, now));
  return static_cast<double>(deadline - file.use.expires_by) <= kNeighbourShare * left;
}

}  // namespace

std::vector<AgedFile> AgedFilesOf(std::span<const RunInfo> runs) {
  std::vector<AgedFile> files;
  for (size_t i = 0; i < runs.size(); ++i) {
    for (const ValueFileUse& use : runs[i].values) {
      const LogIndex now = runs.front().upto;
      files.push_back({use, i, static_cast<double>(1 + now - std::min(now, WrittenAt(use, runs[i])))});
    }
  }
  return files;
}

Cohorts CohortsOf(std::vector<AgedFile> files, uint64_t least_bytes) {
  std::ranges::stable_sort(files, std::greater{}, DeathRate);
  uint64_t bytes_left = 0;
  for (const AgedFile& file : files) bytes_left += file.use.live_bytes;
  Cohorts cohorts;
  Cohort cohort = 0;
  uint64_t bytes = 0;
  double highest = 0;
  for (const AgedFile& file : files) {
    const double rate = DeathRate(file);
    if (rate * kRatesOfACohort < highest && cohort < kLastCohort && std::min(bytes, bytes_left) >= least_bytes) {
      ++cohort;
      bytes = 0;
    }
    if (bytes == 0) highest = rate;
    cohorts[file.use.file.id] = cohort;
    bytes += file.use.live_bytes;
    bytes_left -= file.use.live_bytes;
  }
  return cohorts;
}

std::vector<std::vector<AgedFile>> GroupsToJoin(std::vector<AgedFile> files, double oldest_age, UnixMs now) {
  if (files.empty()) return {};
  // What has been joined before is left alone, for as long as most files are much smaller.
  std::ranges::stable_sort(files, {}, [](const AgedFile& file) { return file.use.file.bytes; });
  const uint64_t median = files[files.size() / 2].use.file.bytes;
  std::erase_if(files, [median](const AgedFile& file) { return file.use.file.bytes > 2 * median; });
  std::ranges::stable_sort(files, {}, [](const AgedFile& file) {
    return std::tuple(file.use.expires_by != 0, UINT64_MAX - file.use.expires_by, file.age);
  });
  std::vector<std::vector<AgedFile>> groups;
  uint64_t bytes = 0;
  for (const AgedFile& file : files) {
    bytes += file.use.live_bytes;
    if (groups.empty() || bytes > kMostJoinedBytes || !AreNeighbours(groups.back().front(), file, oldest_age, now)) {
      groups.emplace_back();
      bytes = file.use.live_bytes;
    }
    groups.back().push_back(file);
  }
  std::erase_if(groups, [](const std::vector<AgedFile>& group) { return group.size() < 2; });
  return groups;
}

void DateValueFiles(RunInfo& output, std::span<const RunInfo> inputs, LogIndex now) {
  std::map<FileId, LogIndex> dates;
  for (const RunInfo& run : inputs) {
    for (const ValueFileUse& use : run.values) dates[use.file.id] = std::min(now, WrittenAt(use, run));
  }
  for (ValueFileUse& use : output.values) use.written_at = dates.try_emplace(use.file.id, now).first->second;
}

}  // namespace tercet::deep
