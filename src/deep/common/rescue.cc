#include "deep/common/rescue.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tercet::deep {
namespace {

bool AllIn(const RunInfo& run, const std::set<FileId>& sound) {
  return std::ranges::all_of(run.Files(), [&sound](const FileInfo& file) { return sound.contains(file.id); });
}

// The runs of an earlier manifest that stand in for a later run, and how far into the log they reach.
struct StandIn {
  std::vector<RunInfo> runs;
  LogIndex upto = 0;
};

enum class Need : uint8_t { kEveryFile, kAnyTable };

StandIn BestStandIn(LogIndex after, LogIndex upto, const std::vector<Manifest>& earlier, const std::set<FileId>& sound,
                    Need need, StandIn best = {}) {
  for (const Manifest& manifest : earlier) {
    StandIn next{manifest.runs, std::min(manifest.covered, upto)};
    std::erase_if(next.runs, [&](const RunInfo& run) { return run.upto <= after || run.upto > upto; });
    const bool whole = std::ranges::all_of(next.runs, [&sound](const RunInfo& run) { return AllIn(run, sound); });
    const bool any =
        std::ranges::any_of(next.runs, [&sound](const RunInfo& run) { return sound.contains(run.table.id); });
    if (any && (whole || need == Need::kAnyTable) && next.upto > best.upto) best = std::move(next);
  }
  return best;
}

// Has the log replayed from `after` on, if any of it is left up to `upto`. The log lies above all runs, so it must
// also have everything of the later runs that are kept so far. What a restore has loaded was never in it.
bool Uncover(Rescued& rescued, LogIndex after, LogIndex upto, const IndexRanges& left) {
  Manifest& manifest = rescued.manifest;
  after = std::max(after, manifest.restoration.loaded);
  const auto logged = [&left](const RunInfo& run) { return left.HasAll(run.after, run.upto); };
  if (!left.HasAny(after, upto) || !std::ranges::all_of(manifest.runs, logged)) return false;
  manifest.runs.clear();
  manifest.covered = after;
  manifest.handed_over = std::min(manifest.handed_over, after);
  rescued.lost_value_files = 0;
  return true;
}

}  // namespace

// A run has only committed records, whether or not it was ever installed. What a restore loads is in no
// record, so the manifest must have all of that already.
Manifest Extend(Manifest manifest, std::vector<RunInfo> runs) {
  if (manifest.restoration.filling() || manifest.covered < manifest.restoration.loaded) return manifest;
  std::erase_if(runs, [stamp = manifest.Stamp()](const RunInfo& run) { return run.stamp != stamp; });
  std::ranges::sort(runs, {}, [](const RunInfo& run) { return std::tuple(run.upto, run.merged, run.table.id); });
  std::vector<RunInfo>& listed = manifest.runs;
  for (RunInfo& run : runs) {
    if (!run.WellFormed() || run.after > manifest.covered || run.upto <= manifest.covered) continue;
    // A merge may have dropped the tombstones that hid the keys of its inputs.
    const auto oldest_input = std::ranges::find(listed.rbegin(), listed.rend(), run.after, &RunInfo::after);
    if (run.merged) listed.erase(listed.begin(), oldest_input.base());
    manifest.covered = manifest.handed_over = run.upto;
    manifest.RaiseTimeTo(run.logged());
    listed.insert(listed.begin(), std::move(run));
  }
  return manifest;
}

Rescued Rescue(Manifest newest, const std::vector<Manifest>& earlier, const std::set<FileId>& sound,
               const IndexRanges& left) {
  std::vector<Manifest> ancestors = earlier;
  std::erase_if(ancestors, [&newest](const Manifest& manifest) {
    // A holder that has no note of a restore may have extended its tree with the tables that were loaded.
    const bool misled = manifest.handed_over != 0 && manifest.Stamp() != newest.Stamp();
    return misled || manifest.version >= newest.version || !newest.descent().Includes(manifest.version);
  });
  std::vector<RunInfo> runs = std::exchange(newest.runs, {});
  Rescued rescued{std::move(newest)};
  std::vector<RunInfo>& kept = rescued.manifest.runs;
  for (size_t i = 0; i < runs.size(); ++i) {
    RunInfo run = runs[i];
    if (!AllIn(run, sound)) {
      const LogIndex after = std::max(run.after, i + 1 < runs.size() ? runs[i + 1].upto : 0);
      const auto logged_from = [&](LogIndex index) {
        return index >= rescued.manifest.restoration.loaded && left.HasAll(index, run.upto);
      };
      // A table tells of all its keys, and a part of the log or of its inputs does not.
      const bool has_table = sound.contains(run.table.id);
      StandIn stand_in = BestStandIn(after, run.upto, ancestors, sound, Need::kEveryFile);
      if (!has_table && !logged_from(std::max(after, stand_in.upto)))
        stand_in = BestStandIn(after, run.upto, ancestors, sound, Need::kAnyTable, stand_in);
      const LogIndex gap = std::max(after, stand_in.upto);
      const bool all_logged = logged_from(gap);
      const bool replayed = (all_logged || !has_table) && Uncover(rescued, gap, run.upto, left);
      const bool made_good = gap == run.upto || (replayed && all_logged);
      if (made_good || !has_table) {
        // Each of them is rescued in its turn.
        runs.insert(runs.begin() + static_cast<ptrdiff_t>(i) + 1, stand_in.runs.begin(), stand_in.runs.end());
        if (!made_good) rescued.lost_runs.push_back(std::move(run));
        continue;
      }
    }
    for (ValueFileUse& use : run.values) {
      if (use.lost() || sound.contains(use.file.id)) continue;
      use = {{use.file.id}};
      ++rescued.lost_value_files;
    }
    kept.push_back(std::move(run));
  }
  return rescued;
}

}  // namespace tercet::deep
