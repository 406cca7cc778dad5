#pragma once

#include <map>
#include <optional>
#include <set>

#include "deep/common/trees.h"
#include "deep/holder/deferral.h"
#include "deep/holder/merger.h"
#include "deep/holder/missing_files.h"
#include "deep/holder/orphan_files.h"
#include "deep/holder/staging.h"
#include "deep/holder/state_reporter.h"
#include "deep/holder/sweeper.h"
#include "deep/scrub/audit.h"

namespace tercet::deep {

// Whether it names any process of the node as a holder.
bool HasHolderNode(const Placement& placement, NodeId node);

// One shard on one holder. After any event it compares the newest manifest and the staged files with the folder, and
// then pulls what is missing, deletes what is not needed, and reports.
class Mirror {
 public:
  Mirror(HolderParts& parts, ShardId shard);

  // Takes over what an earlier process left. Nothing is deleted until a Publish names this process, or it is released.
  void Restore(std::optional<SavedManifest> saved);
  void OnPublish(Publish publish);
  void OnStage(const Process& from, const Stage& stage);
  // The files may have changed.
  void Refresh() { reconcile_.Request(); }
  // A merge may have left files that nothing names.
  void OnMergeEnded();
  // It is not verified() until all the files have been read from the disk again. BeginAudit must follow.
  void DemandAudit() { audit_.Demand(); }
  void BeginAudit();
  // Has the saved manifest written, even if it is unchanged.
  void Save();
  void Tick();

  Merger* merger() { return merger_.get(); }
  const Trees& trees() const { return trees_; }
  const Manifest* manifest() const { return has_manifest_ ? &manifest_ : nullptr; }
  std::optional<LogIndex> covered() const;
  uint64_t missing_bytes() const { return duties_ ? missing_files_.bytes() : 0; }
  // Of the manifest's files that are here, and of a hand-off that is to join them.
  uint64_t lasting_bytes() const;
  bool verified() const { return duties_ && !audit_.pending() && trees_.sound(); }
  bool stuck() const { return !duties_ || stuck_; }
  bool refuses_missing() const { return refuses_missing_; }
  bool has_orphan_files() const { return orphan_files_.pending(); }
  Epoch manifest_epoch() const { return manifest_epoch_; }
  bool kept() const { return has_manifest_ || restored_ || sweeper_.has_files() || orphan_files_.pending(); }

 private:
  void BeginEpoch(const Placement& placement, Epoch follows, const Manifest& manifest);
  void ResignAsMerger();
  void NoteSalvage(const Descent& descent, LogIndex kept_log, uint64_t stamp);
  void SetManifest(Manifest manifest);
  void NoteIfRestless();
  void AskForRelease();
  void OnReleased(const Release& release);
  // Whether what it keeps from before the present manifest is in the way of that manifest's files.
  bool Outgrown() const;
  void OnMayMakeRoom(const Release& release);
  void GiveUpLastTree();
  void ForgetUnlisted();

  void Reconcile();
  std::vector<FileInfo> NextMissing();
  Deferral NextDeferral() const;
  void Pull(const std::vector<FileInfo>& missing);
  void WantStaged(std::map<FileId, Puller::Want>& wants);
  void WantMissing(std::vector<FileInfo> missing, std::map<FileId, Puller::Want>& wants);
  bool Book(DiskRoom::Use use, const std::vector<FileInfo>& files, uint64_t leave, bool optional = false);
  std::vector<NodeId> SourcesOf(const FileInfo& file, bool live) const;
  void ReportStaged();
  void ReportState(const std::vector<FileInfo>& missing);
  void DeleteUnneeded();
  std::vector<FileInfo> UncommittedFiles() const;

  HolderParts& parts_;
  ShardId shard_;

  Epoch highest_epoch_;              // In any message.
  Epoch manifest_epoch_;             // That published `manifest_`.
  std::optional<Placement> duties_;  // Of `manifest_epoch_`, if it names this process as a holder.
  Instant epoch_began_at_;
  bool has_manifest_ = false;
  Manifest manifest_;
  uint64_t manifest_bytes_ = 0;  // Of its files.
  uint32_t whole_holders_ = 0;

  Trees trees_;
  // What a start found in place of a tree, as when the saved manifest or one file is lost. It is kept as a tree is.
  std::set<FileId> unlisted_;
  MissingFiles missing_files_;
  Deferral deferral_;
  bool stuck_ = false;
  Audit audit_;
  uint64_t verify_from_ = 0;  // See Publish.
  Staging staging_;
  bool refuses_hand_off_ = false;  // For lack of room.
  bool refuses_merges_ = false;
  bool refuses_missing_ = false;
  OrphanFiles orphan_files_;
  std::unique_ptr<Merger> merger_;
  // Staged in the last epoch and likely to be staged again. Keeping them a moment only saves a copy.
  std::set<FileId> lingering_;

  Sweeper sweeper_;
  bool may_delete_ = false;
  bool restored_ = false;   // An earlier process left files, which have yet to be swept.
  bool caught_up_ = false;  // It has been whole, so what it lacks is live and not history.

  StateReporter reporter_;
  bool state_asked_ = false;
  bool staged_asked_ = false;
  size_t staged_reported_ = 0;
  std::optional<LogIndex> covered_reported_;
  Resend release_resend_;
  Deferred reconcile_;
  Lifetime life_;
};

}  // namespace tercet::deep
