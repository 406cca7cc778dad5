#include "deep/common/install_check.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "cluster/copies.h"

namespace tercet::deep {
namespace {

// The number of runs if there is no such run.
size_t IndexOf(const Manifest& manifest, FileId table) {
  const auto found = std::ranges::find(manifest.runs, table, [](const RunInfo& run) { return run.table.id; });
  return static_cast<size_t>(found - manifest.runs.begin());
}

bool InputsPresent(const Manifest& manifest, const Edit& edit) {
  return std::ranges::all_of(edit.inputs, [&](FileId input) { return HasRun(manifest, input); });
}

bool InputsAdjacent(const Manifest& manifest, const Edit& edit) {
  for (size_t i = 1; i < edit.inputs.size(); ++i) {
    if (IndexOf(manifest, edit.inputs[i]) != IndexOf(manifest, edit.inputs[i - 1]) + 1) return false;
  }
  return true;
}

bool ContinuesLog(const Manifest& manifest, const Edit& edit) {
  return edit.output && edit.output->after <= manifest.covered && manifest.covered < edit.output->upto;
}

bool SyncedTwice(const Placement& placement, const Process& merger, const std::vector<Process>& synced_by) {
  return Contains(synced_by, merger) && std::ranges::any_of(synced_by, [&](const Process& other) {
           return placement.HasHolder(other) && AreTwoCopies(merger, other, placement.Holders());
         });
}

// Holders keep only listed and staged files, so the output may name no other.
bool OldFilesListed(const Manifest& manifest, const Edit& edit) {
  if (!edit.output) return true;
  std::set<FileInfo> kept(edit.new_files.begin(), edit.new_files.end());
  for (const FileId input : edit.inputs) {
    for (const ValueFileUse& use : manifest.runs[IndexOf(manifest, input)].values) kept.insert(use.file);
  }
  return std::ranges::all_of(edit.output->Files(), [&](const FileInfo& file) { return kept.contains(file); });
}

bool IncludesOldest(const Manifest& manifest, const Edit& edit) {
  return !edit.IsHandOff() && edit.inputs.back() == manifest.runs.back().table.id;
}

bool OutputFits(const Manifest& manifest, const Edit& edit) {
  if (edit.deleted_upto != 0 && edit.deleted_upto < manifest.runs[IndexOf(manifest, edit.inputs.front())].upto)
    return false;
  if (!edit.output) return true;
  if (!edit.output->WellFormed()) return false;
  return edit.IsHandOff() || (edit.output->upto == manifest.runs[IndexOf(manifest, edit.inputs.front())].upto &&
                              edit.output->after == manifest.runs[IndexOf(manifest, edit.inputs.back())].after);
}

}  // namespace

Verdict CheckInstall(const Placement& placement, const Manifest& latest, const Process& sender,
                     const Install& install) {
  const Edit& edit = install.edit;
  if (install.epoch != placement.epoch) return Verdict::kStaleEpoch;
  if (placement.mergers.empty() || sender != placement.mergers.front()) return Verdict::kNotMerger;
  if (edit.output && HasRun(latest, edit.output->table.id)) return Verdict::kDuplicate;
  if (!InputsPresent(latest, edit)) return Verdict::kInputsGone;
  if (!InputsAdjacent(latest, edit)) return Verdict::kInputsApart;
  if (edit.IsHandOff() && !ContinuesLog(latest, edit)) return Verdict::kNotAtCovered;
  if (!edit.new_files.empty() && !SyncedTwice(placement, sender, install.synced_by)) return Verdict::kTooFewCopies;
  if (!OldFilesListed(latest, edit)) return Verdict::kFileUnlisted;
  if ((edit.drops_tombstones || edit.deleted_upto != 0) && !IncludesOldest(latest, edit))
    return Verdict::kTombstonesNeeded;
  if (!OutputFits(latest, edit)) return Verdict::kMalformed;
  return Verdict::kAccepted;
}

Manifest ApplyEdit(Manifest manifest, const Edit& edit) {
  const size_t place = edit.IsHandOff() ? 0 : IndexOf(manifest, edit.inputs.front());
  const size_t replaced =
      std::erase_if(manifest.runs, [&](const RunInfo& run) { return Contains(edit.inputs, run.table.id); });
  TERCET_CHECK(replaced == edit.inputs.size());
  manifest.deleted_upto = std::max(manifest.deleted_upto, edit.deleted_upto);
  if (edit.output) {
    manifest.runs.insert(manifest.runs.begin() + static_cast<ptrdiff_t>(place), *edit.output);
    if (edit.IsHandOff()) {
      manifest.covered = edit.output->upto;
      manifest.RaiseTimeTo(edit.output->logged());
    }
  }
  return manifest;
}

bool HasRun(const Manifest& manifest, FileId table) { return IndexOf(manifest, table) < manifest.runs.size(); }

bool Settled(const Manifest& manifest, const Edit& edit) {
  if (edit.IsHandOff()) return !edit.output || edit.output->upto <= manifest.covered;
  return !InputsPresent(manifest, edit);
}

std::string_view NameOf(Verdict verdict) {
  switch (verdict) {
    case Verdict::kAccepted:
      return "accepted";
    case Verdict::kDuplicate:
      return "duplicate";
    case Verdict::kStaleEpoch:
      return "stale_epoch";
    case Verdict::kNotMerger:
      return "not_merger";
    case Verdict::kInputsGone:
      return "inputs_gone";
    case Verdict::kInputsApart:
      return "inputs_apart";
    case Verdict::kNotAtCovered:
      return "not_at_covered";
    case Verdict::kTooFewCopies:
      return "too_few_copies";
    case Verdict::kFileUnlisted:
      return "file_unlisted";
    case Verdict::kTombstonesNeeded:
      return "tombstones_needed";
    case Verdict::kMalformed:
      return "malformed";
  }
  return "unknown";
}

}  // namespace tercet::deep
