#include "deep/holder/mirror.h"

#include <fmt/core.h>

#include <algorithm>

#include "cluster/relay.h"
#include "deep/common/abridge.h"
#include "deep/common/files.h"
#include "deep/common/install_check.h"
#include "store/steps.h"

namespace tercet::deep {
namespace {

constexpr Duration kLingerFor = 2s;
constexpr Duration kMapLagsBy = 2s;
constexpr Duration kReleaseTimeout = 1s;
// A holder that has missed more manifests than this was cut off, and what it lacks is history.
constexpr uint64_t kMostLiveVersions = 4;

bool IsFirstMerger(const Placement& placement, const Process& process) {
  return !placement.mergers.empty() && placement.mergers.front() == process;
}

// Only what makes the tree counts. A node of an earlier release drops the fields that it does not know from a manifest,
// which is still the same one.
bool SameTree(const Manifest& one, const Manifest& other) {
  return one.version == other.version && one.salvaged == other.salvaged && one.covered == other.covered &&
         one.logged() == other.logged() && FilesOf(one) == FilesOf(other);
}

// The first run that names a file decides, and a table has no guide.
std::map<FileId, std::optional<ValueGuide>> GuidesIn(const Manifest& manifest) {
  std::map<FileId, std::optional<ValueGuide>> guides;
  for (const RunInfo& run : manifest.runs) {
    guides.emplace(run.table.id, std::nullopt);
    for (const auto& guide : ValueGuide::AllOf(run)) guides.insert(guide);
  }
  return guides;
}

}  // namespace

bool HasHolderNode(const Placement& placement, NodeId node) {
  const auto is_node = [node](const Process& process) { return process.node == node; };
  return std::ranges::any_of(placement.mergers, is_node) || std::ranges::any_of(placement.backups, is_node);
}

Mirror::Mirror(HolderParts& parts, ShardId shard)
    : parts_(parts),
      shard_(shard),
      trees_(*parts.store, shard),
      missing_files_(*parts.store, shard),
      audit_(parts.auditor, shard, [this] { Refresh(); }),
      orphan_files_(parts, shard, [this] { Save(); }),
      sweeper_(*parts.store, shard,
               [this](FileId id) {
                 if (!unlisted_.contains(id) && !orphan_files_.Take(id)) parts_.store->Discard(shard_, id);
               }),
      reporter_(parts.runtime, parts.peers),
      reconcile_(parts.runtime, [this] { Reconcile(); }) {}

void Mirror::Restore(std::optional<SavedManifest> saved) {
  restored_ = true;
  for (const FileId id : parts_.store->List(shard_)) {
    if (parts_.store->Find(shard_, id)) unlisted_.insert(id);
  }
  if (!saved) return;
  highest_epoch_ = manifest_epoch_ = saved->epoch;
  manifest_ = std::move(saved->manifest);
  manifest_bytes_ = BytesOf(manifest_);
  has_manifest_ = true;
  trees_.Restore(NextMissing().empty() ? manifest_ : saved->whole.value_or(manifest_), parts_.runtime.Now());
  if (trees_.whole_version()) ForgetUnlisted();
  parts_.remote.SetRoute(shard_, {.others = manifest_.sources});
  Refresh();
}

std::optional<LogIndex> Mirror::covered() const {
  if (trees_.newest() == nullptr) return std::nullopt;
  return trees_.newest()->mark.covered;
}

uint64_t Mirror::lasting_bytes() const {
  if (!has_manifest_) return 0;
  uint64_t bytes = manifest_bytes_;
  // One that has been whole lacks a merge's output, and has the inputs in its place.
  if (!caught_up_) bytes -= std::min(bytes, missing_files_.bytes());
  if (refuses_hand_off_) return bytes;
  if (merger_) return bytes + merger_->hand_off_bytes();
  for (const FileInfo& file : staging_.files()) bytes += staging_.InHandOff(file.id) ? file.bytes : 0;
  return bytes;
}

void Mirror::OnPublish(Publish publish) {
  const Epoch epoch = publish.placement.epoch;
  // A repeat, or one that another has overtaken, only asks for the state.
  const bool news = !duties_ || epoch != manifest_epoch_ || publish.manifest.version > manifest_.version;
  if (news && !Unabridge(manifest_, publish)) return parts_.runtime.Count("deep.stale_publishes");
  if (!publish.manifest.WellFormed()) return parts_.runtime.Count("deep.malformed_publishes");
  if (epoch < highest_epoch_ || publish.placement.members.empty()) {
    parts_.runtime.Count("deep.stale_publishes");
    return;
  }
  highest_epoch_ = epoch;
  // One meant for an earlier process of this node says nothing of the files that that process had staged.
  if (!publish.placement.HasHolder(parts_.peers.self())) return;
  if (!duties_ || epoch > manifest_epoch_) {
    BeginEpoch(publish.placement, publish.follows, publish.manifest);
  } else if (news) {
    if (publish.manifest.version > manifest_.version + kMostLiveVersions) caught_up_ = false;
    SetManifest(std::move(publish.manifest));
  }
  whole_holders_ = publish.whole_holders;
  if (publish.verify_from > verify_from_) {
    verify_from_ = publish.verify_from;
    audit_.Demand();
  }
  state_asked_ = true;
  Reconcile();
}

// An epoch's first manifest has every install that an earlier epoch committed or ever will, so it settles all that
// was staged before.
void Mirror::BeginEpoch(const Placement& placement, Epoch follows, const Manifest& manifest) {
  if (has_manifest_ && manifest.version <= manifest_.version && !SameTree(manifest, manifest_)) {
    // Only a salvage that lost the end of the log leads here. The trees describe records that no longer exist.
    parts_.runtime.Count("deep.manifest_went_back");
    parts_.runtime.Log(Severity::kWarning, fmt::format("shard {}: the manifest goes back from version {} to {}", shard_,
                                                       manifest_.version, manifest.version));
    GiveUpLastTree();
    merger_.reset();
    orphan_files_.Note(manifest_);
  }
  if (!manifest.descent().Includes(manifest_.version)) merger_.reset();
  if (manifest.version > manifest_.version + 1) caught_up_ = false;
  lingering_.clear();
  for (const FileInfo& file : UncommittedFiles()) lingering_.insert(file.id);
  epoch_began_at_ = parts_.runtime.Now();
  staging_ = {};
  staged_asked_ = false;
  verify_from_ = 0;
  const bool missed_none = std::exchange(manifest_epoch_, placement.epoch) == follows;
  duties_ = placement;
  may_delete_ = true;
  SetManifest(manifest);
  // Work passes only into the very next epoch. In one that this process has missed, another may have had its place.
  const bool merges = IsFirstMerger(placement, parts_.peers.self());
  if (!merges || !missed_none) ResignAsMerger();
  if (!merges) return;
  if (!merger_) merger_ = std::make_unique<Merger>(parts_, shard_, manifest_, trees_, [this] { Refresh(); });
  merger_->BeginEpoch(placement);
}

void Mirror::ResignAsMerger() {
  if (merger_) merger_->Resign();
  merger_.reset();
}

// Of a manifest that the salvage kept, nothing was given up. Other files here may be from a later one.
void Mirror::NoteSalvage(const Descent& descent, LogIndex kept_log, uint64_t stamp) {
  if (descent.since == manifest_.salvaged) return;
  const bool kept = descent.Includes(manifest_.version) && manifest_.version < descent.since;
  // `kept_log` does not say where an earlier salvage cut the log.
  const bool by_last = kept && manifest_.version >= descent.kept_from;
  orphan_files_.Note(manifest_, by_last || (!has_manifest_ && descent.kept_from == 0) ? kept_log : 0, stamp);
  sweeper_.Doubt();
  if (kept) orphan_files_.Forget(manifest_);
  if (!descent.Includes(trees_.whole_version().value_or(manifest_.version))) GiveUpLastTree();
  missing_files_.Reset();
}

void Mirror::SetManifest(Manifest manifest) {
  NoteSalvage(manifest.descent(), manifest.kept_log, manifest.Stamp());
  manifest_ = std::move(manifest);
  manifest_bytes_ = BytesOf(manifest_);
  orphan_files_.Forget(manifest_);
  audit_.OnManifest(*duties_, manifest_);
  has_manifest_ = true;
  Save();
  parts_.remote.SetRoute(shard_, {.others = manifest_.sources});
}

void Mirror::Save() {
  if (orphan_files_.pending()) return;
  if (!has_manifest_) return parts_.saved.Set(shard_, std::nullopt);
  SavedManifest saved{manifest_epoch_, manifest_};
  saved.was_whole = trees_.whole_version() == manifest_.version;
  if (!saved.was_whole) saved.whole = trees_.LastWhole();
  parts_.saved.Set(shard_, std::move(saved));
}

void Mirror::OnStage(const Process& from, const Stage& stage) {
  if (stage.epoch < highest_epoch_) {
    parts_.runtime.Count("deep.stale_stages_refused");
    parts_.peers.Send(from.node, Staged{.shard = shard_, .epoch = stage.epoch, .stale = true});
    return;
  }
  highest_epoch_ = stage.epoch;
  // If the epoch's Publish is still on its way, the merger repeats this.
  if (!duties_ || duties_->epoch != stage.epoch || !IsFirstMerger(*duties_, from)) return;
  staging_.Apply(stage);
  staged_asked_ = true;
  Refresh();
}

void Mirror::OnMergeEnded() {
  sweeper_.Doubt();
  Refresh();
}

void Mirror::BeginAudit() {
  if (has_manifest_) Save();
  Refresh();
}

void Mirror::Tick() {
  if (!kept()) return;
  const Instant now = parts_.runtime.Now();
  if (trees_.Expire(now, kTimeoutsPerScan * parts_.settings.request_timeout)) Refresh();
  if (!lingering_.empty() && now >= epoch_began_at_ + kLingerFor) {
    lingering_.clear();
    Refresh();
  }
  if (NextDeferral() != deferral_) Refresh();
  if (merger_) merger_->Tick();
  orphan_files_.Advance();
  reporter_.Tick();
  AskForRelease();
  NoteIfRestless();
}

void Mirror::NoteIfRestless() {
  const bool restless = reporter_.unheard() || trees_.has_replaced() || !lingering_.empty() ||
                        orphan_files_.pending() || (merger_ && merger_->restless());
  if (restless) parts_.restless.insert(shard_);
}

// Only a whole successor, or the manifest owner's word, ends a last tree.
void Mirror::AskForRelease() {
  if (shard_ >= parts_.map.shards.size()) return;
  const ShardEntry& entry = parts_.map.shards[shard_];
  const NodeId self = parts_.peers.self().node;
  if (!entry.active || entry.active->epoch < highest_epoch_) return;
  const bool stays =
      HasHolderNode(*entry.active, self) || (entry.proposal && HasHolderNode(entry.proposal->next, self));
  if ((stays && !Outgrown()) || !release_resend_.Due(parts_.runtime.Now(), true)) return;
  CallOrRelay(parts_.peers, parts_.map, entry.active->owner().node,
              AskRelease{shard_, !may_delete_, stays, parts_.peers.self()}, kReleaseTimeout,
              life_.Bind([this, stays](const Result<Release>& release) {
                if (release) stays ? OnMayMakeRoom(*release) : OnReleased(*release);
              }));
}

// The last whole tree stays until the next is whole, and so keeps what merges have long replaced. On a full disk the
// next would never be.
bool Mirror::Outgrown() const {
  if (!duties_ || !refuses_missing_ || !parts_.room.starved()) return false;
  const auto listed = [this](const RunInfo& run) { return HasRun(manifest_, run.table.id); };
  const std::optional<Manifest> last = trees_.LastWhole();
  return last ? !std::ranges::all_of(last->runs, listed) : !unlisted_.empty();
}

void Mirror::OnMayMakeRoom(const Release& release) {
  if (release.epoch != highest_epoch_ || !Outgrown()) return;
  parts_.runtime.Count("deep.stale_trees_given_up");
  GiveUpLastTree();
  Save();
  Reconcile();
}

void Mirror::GiveUpLastTree() {
  trees_.Clear();
  ForgetUnlisted();
}

void Mirror::ForgetUnlisted() {
  if (!std::exchange(unlisted_, {}).empty()) sweeper_.Doubt();
}

void Mirror::OnReleased(const Release& release) {
  if (release.epoch < highest_epoch_) {
    parts_.runtime.Count("deep.stale_releases");
    return;
  }
  parts_.runtime.Count("deep.shards_released");
  highest_epoch_ = release.epoch;
  NoteSalvage({release.salvaged, release.kept_from, release.kept_upto}, release.kept_log, manifest_.Stamp());
  ResignAsMerger();
  duties_.reset();
  audit_.Reset();
  has_manifest_ = false;
  manifest_ = {};
  GiveUpLastTree();
  staging_ = {};
  lingering_.clear();
  caught_up_ = false;
  may_delete_ = true;
  reporter_.Stop();
  Save();
  Reconcile();
}

void Mirror::Reconcile() {
  trees_.DropDamaged();
  const std::vector<FileInfo> missing = NextMissing();
  if (has_manifest_ && missing.empty()) {
    const Tree* before = trees_.newest();
    trees_.Adopt(manifest_, parts_.runtime.Now());
    if (trees_.newest() != before) {
      ForgetUnlisted();
      Save();
    }
    caught_up_ = duties_.has_value();
  }
  staging_.OnCommitted(manifest_.version);
  if (merger_) merger_->Reconcile();
  deferral_ = NextDeferral();
  Pull(missing);
  if (duties_) {
    if (deferral_.audit) audit_.Abandon();
    if (audit_.pending() && !deferral_.audit) audit_.Advance(manifest_, UncommittedFiles(), missing.empty());
    ReportStaged();
    ReportState(missing);
  }
  if (may_delete_) DeleteUnneeded();
  NoteIfRestless();
  if (std::exchange(covered_reported_, covered()) != covered()) parts_.on_tree(shard_);
}

std::vector<FileInfo> Mirror::NextMissing() {
  return missing_files_.Next(manifest_, [this](FileId file) { return parts_.puller.Unfindable(shard_, file); });
}

Deferral Mirror::NextDeferral() const {
  if (!duties_ || shard_ >= parts_.map.shards.size() || (caught_up_ && !audit_.pending())) return {};
  DeferralFacts facts{parts_.peers.self(), manifest_epoch_, parts_.map.shards[shard_], audit_.releasing()};
  facts.epoch_is_young = parts_.runtime.Now() < epoch_began_at_ + kMapLagsBy;
  const Erasure::Stage purge = manifest_.erasure.stage;
  facts.is_substitute_at_ease = merger_ && !trees_.whole_version() && !merger_->Cramped() && !audit_.demanded() &&
                                (purge == Erasure::Stage::kNone || purge == Erasure::Stage::kDone);
  facts.missing_bytes = missing_files_.bytes();
  if (facts.is_substitute_at_ease) facts.shard_bytes = BytesOf(manifest_);
  const Deferral wanted = DecideDeferral(facts, deferral_);
  return {.copies = wanted.copies && !caught_up_, .audit = wanted.audit && !audit_.demanded()};
}

void Mirror::Pull(const std::vector<FileInfo>& missing) {
  std::map<FileId, Puller::Want> wants;
  if (merger_) merger_->AddWantsTo(wants);
  WantStaged(wants);
  WantMissing(duties_ && !deferral_.copies ? missing : std::vector<FileInfo>(), wants);
  parts_.puller.Set(shard_, std::move(wants), whole_holders_);
}

void Mirror::WantStaged(std::map<FileId, Puller::Want>& wants) {
  std::vector<FileInfo> handed_off;
  std::vector<FileInfo> merged;
  for (const FileInfo& file : Lacking(*parts_.store, shard_, staging_.files())) {
    (staging_.InHandOff(file.id) ? handed_off : merged).push_back(file);
  }
  refuses_merges_ = !Book(DiskRoom::Use::kMerged, merged, 0);
  refuses_hand_off_ = merger_
                          ? merger_->lacks_room()
                          : !Book(DiskRoom::Use::kHandOff, handed_off, parts_.room.MarginFor(staging_.hand_off_need()));
  if (refuses_merges_) merged.clear();
  if (!refuses_hand_off_) merged.insert(merged.end(), handed_off.begin(), handed_off.end());
  for (const FileInfo& file : merged) {
    wants[file.id] = {file, {duties_->mergers.front().node}, true, staging_.GuideTo(file.id)};
    if (!staging_.InHandOff(file.id)) wants[file.id].claimant = Claimant::kMergedFile;
  }
}

void Mirror::WantMissing(std::vector<FileInfo> missing, std::map<FileId, Puller::Want>& wants) {
  std::erase_if(missing, [&](const FileInfo& file) {
    const auto wanted = wants.find(file.id);
    if (wanted != wants.end()) wanted->second.sources = SourcesOf(file, true);
    return wanted != wants.end();
  });
  // A merge node that stands in for a backup is needed for new files. Its disk was not sized for the old ones.
  const bool stands_in = duties_ && !merger_ && Contains(duties_->mergers, parts_.peers.self());
  const bool repairs = trees_.newest() != nullptr && trees_.newest()->mark.version == manifest_.version;
  const uint64_t leave = repairs ? 0 : stands_in ? parts_.room.MarginForOptional() : parts_.room.MarginForMissing();
  refuses_missing_ = !Book(DiskRoom::Use::kMissing, missing, leave, stands_in);
  if (refuses_missing_) return;
  std::map<FileId, std::optional<ValueGuide>> guides;
  if (caught_up_ && !missing.empty()) guides = GuidesIn(manifest_);
  for (const FileInfo& file : missing)
    wants[file.id] = {file, SourcesOf(file, caught_up_), caught_up_, guides[file.id]};
}

bool Mirror::Book(DiskRoom::Use use, const std::vector<FileInfo>& files, uint64_t leave, bool optional) {
  if (parts_.room.Book(shard_, use, BytesOf(files), leave, optional)) return true;
  for (const FileInfo& file : files) parts_.store->StopReceiving(shard_, file.id);
  return false;
}

// The first merger has every new file first. Old files come from the backups, to spare the merge nodes. Neighbouring
// shards tend to have the same first backup, so the others share the work better.
std::vector<NodeId> Mirror::SourcesOf(const FileInfo& file, bool live) const {
  std::vector<NodeId> sources = manifest_.sources;
  for (const Process& holder : duties_->Holders()) {
    if (!Contains(sources, holder.node)) sources.push_back(holder.node);
  }
  std::erase(sources, parts_.peers.self().node);
  std::ranges::sort(sources, {}, [&](NodeId node) {
    const NodeInfo* info = parts_.map.Find(node);
    const bool first = live && !duties_->mergers.empty() && duties_->mergers.front().node == node;
    const bool merges = info != nullptr && info->role == Role::kMerge;
    const bool common = !duties_->backups.empty() && duties_->backups.front().node == node;
    return std::tuple(info == nullptr || !info->up, !first, merges, common, Hash(RawBytes(node), file.hash));
  });
  return sources;
}

void Mirror::ReportStaged() {
  if (staging_.sequence() == 0) return;
  Staged staged{shard_, duties_->epoch, staging_.sequence()};
  for (const FileInfo& file : staging_.files()) {
    if (FindSound(*parts_.store, shard_, file)) staged.synced.push_back(file.id);
  }
  staged.refuses_merges = refuses_merges_;
  staged.room = {parts_.room.free_bytes(), parts_.room.lasting_spare_bytes()};
  const bool changed = std::exchange(staged_reported_, staged.synced.size()) != staged.synced.size();
  if (std::exchange(staged_asked_, false) || changed) parts_.peers.Send(duties_->mergers.front().node, staged);
}

void Mirror::ReportState(const std::vector<FileInfo>& missing) {
  HolderState state{.shard = shard_, .epoch = duties_->epoch, .seen_version = manifest_.version};
  if (trees_.sound()) state.whole = trees_.newest()->mark;
  state.missing_bytes = missing_files_.bytes();
  state.unverified = audit_.pending();
  state.verify_from = verify_from_;
  state.lacks_room = refuses_hand_off_;
  state.stuck = stuck_ =
      std::ranges::any_of(missing, [this](const FileInfo& file) { return parts_.puller.Unfindable(shard_, file.id); });
  reporter_.Update(duties_->owner().node, state, std::exchange(state_asked_, false));
}

void Mirror::DeleteUnneeded() {
  Sweeper::Needs needs{.files = lingering_, .merging = parts_.merges.Writing(shard_)};
  for (const RunInfo& run : manifest_.runs) needs.runs.push_back(&run);
  trees_.AddRunsTo(needs.runs);
  // A salvage may have to start from what is saved. But orphan files must have gone before anything new is.
  if (has_manifest_ && !orphan_files_.pending()) parts_.saved.AddRunsTo(shard_, needs.runs);
  for (const FileInfo& file : UncommittedFiles()) needs.files.insert(file.id);
  parts_.puller.AddFilesTo(shard_, needs.files);
  sweeper_.Sweep(std::move(needs));
  restored_ = false;
}

std::vector<FileInfo> Mirror::UncommittedFiles() const {
  std::vector<FileInfo> files;
  staging_.AddFilesTo(files);
  if (merger_) merger_->AddFilesTo(files);
  return files;
}

}  // namespace tercet::deep
