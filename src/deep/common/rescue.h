#pragma once

#include <set>
#include <vector>

#include "base/index_ranges.h"
#include "deep/common/manifest.h"

namespace tercet::deep {

// Carries the manifest on with those of `runs` that continue its log with no gap. They must be of the same history.
Manifest Extend(Manifest manifest, std::vector<RunInfo> runs);

// The most that can be read of a manifest, some of whose files are gone.
struct Rescued {
  Manifest manifest;
  std::vector<RunInfo> lost_runs;  // Older values of their keys can show again.
  size_t lost_value_files = 0;     // Their keys read as deleted.
};

// `sound` are the files that some node can give. `earlier` are the last manifests that each holder had whole: one that
// has yet to copy a merge's output still has the inputs, and those stand in for it. So do the records of the log
// that are `left`: the result then covers less.
Rescued Rescue(Manifest newest, const std::vector<Manifest>& earlier, const std::set<FileId>& sound,
               const IndexRanges& left);

}  // namespace tercet::deep
