#pragma once

// How long the values in a shard's files are likely to live, judged by how fast each file has lost them so far.
// Time is counted in the shard's log. journal/large-values.md has the measurements.

#include <span>
#include <vector>

#include "store/run.h"

namespace tercet::deep {

struct AgedFile {
  ValueFileUse use;
  size_t run = 0;  // Its place in the manifest.
  double age = 1;
};

// Of all of a manifest's runs.
std::vector<AgedFile> AgedFilesOf(std::span<const RunInfo> runs);

inline constexpr Cohort kCohortsByDeathRate = 3;

// Parts the files where their values die at very different rates, so that long-lived values are not moved again with
// each loss of short-lived ones. Each cohort has at least `least_bytes` live, unless there is only one.
Cohorts CohortsOf(std::vector<AgedFile> files, uint64_t least_bytes);

// Groups of two or more of the smaller files, each of which can be joined and still die as a whole: its files are
// neighbours in their deadlines, or have none and are neighbours in age. Those that should live longest come first,
// since a join relieves the shard only for as long as the files would have lived. `oldest_age` is the shard's.
std::vector<std::vector<AgedFile>> GroupsToJoin(std::vector<AgedFile> files, double oldest_age, UnixMs now);

// Files that a merge has kept keep their age, and those that it has written are from `now`.
void DateValueFiles(RunInfo& output, std::span<const RunInfo> inputs, LogIndex now);

}  // namespace tercet::deep
