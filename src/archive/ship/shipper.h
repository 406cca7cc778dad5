#pragma once

#include <array>
#include <map>
#include <set>

#include "archive/ship/fence_watch.h"
#include "archive/ship/log_headway.h"
#include "archive/ship/own_audit.h"
#include "archive/ship/rival_watch.h"
#include "archive/ship/shared_check.h"
#include "archive/ship/shipped_shard.h"
#include "archive/ship/snapshot_writer.h"
#include "archive/ship/stand_ins.h"
#include "archive/ship/uploader.h"
#include "base/version.h"

namespace tercet::archive {

// What the archive needs of a backup.
struct ShipperParts {
  Runtime& runtime;
  const Settings& settings;
  Peers& peers;
  const ClusterMap& map;
  const ArchiveOrder& order;
  const std::vector<NodeId>& cut_off;  // As in ArchiveNews.
  const ClusterClock& clock;
  Logs& logs;
  std::shared_ptr<FileStore> files;
  // The newest manifest of the shard's present history whose files are all here.
  std::function<std::optional<Manifest>(ShardId)> whole_manifest;
  std::function<Version()> version;  // The cluster's.
};

// One backup's part in one run of the archive. It ships the shards of which it is the first backup that is up: their
// log in one object a second, and their bases. Whoever ships the first shard also takes snapshots,
// sweeps the place and looks for rivals.
//
// Two backups may ship a shard at once. Both write only what has committed, under names of their own, so neither needs
// a fence. A backup that is cut off from the place goes on trying, while the next one stands in for it.
// One that finds another history of the cluster in the place writes nothing more there.
class Shipper {
 public:
  explicit Shipper(const ShipperParts& parts);
  ~Shipper();

  uint64_t run() const { return context_.run; }
  void OnApplied(const Record& record) {
    ShippedShard* shard = shards_.Find(record.shard());
    if (shard == nullptr) return;
    headway_.OnOwed(record.bytes().size());
    shard->OnApplied(record);
  }
  void OnAsk(CheckShare share, Responder<CheckShare> respond);
  void Describe(ArchiveReport& report) const;
  const Label& label() const { return place_->label(); }
  const FenceWatch& fences() const { return fences_; }

 private:
  // One call of each kind is under way at a time.
  enum class Job : uint8_t { kCheck, kResume, kLog, kBases, kAudit, kRivals, kSnapshot, kSweep };
  struct JobState {
    std::optional<Instant> running_since;
    std::optional<Instant> trying_since;  // The start of the first call since the last that succeeded.
    Instant not_before;
    std::string error;  // Of the last call.
  };
  struct LogObject {
    LogName name;
    Contents contents;
    std::vector<std::string> bodies;
  };

  JobState& state(Job job) { return jobs_.at(static_cast<size_t>(job)); }
  bool MayBegin(Job job);
  // Returns `done`, wrapped so that it ends the job.
  template <class Done>
  auto Running(Job job, Done done);
  // Runs `work` on a worker.
  template <class Work, class Done>
  void Begin(Job job, Work work, Done done);

  bool NeedsStandIn() const;
  // An error if the place has long left a call unanswered.
  Result<> CheckPlaceAnswers() const;
  void Tick();
  void NoteForeignHistory();
  void NoteIfBehind();
  void ChooseShards();
  ChainWriter* WriterOf(ShardId shard, uint64_t chain);
  void Check();
  void Resume();
  void Fetch();
  void ShipLog();
  void OnLogWritten();
  void CutLog();
  std::shared_ptr<BaseUpload> ChooseBase();
  void PublishBases();
  void AuditIfDue();
  void OnAudited(const std::vector<Claim>& claims, const Flaws& flaws);
  void LookForRivals();
  void TakeSnapshot();
  void CutSnapshot();
  std::vector<NodeId> Checkers() const;
  void OnDraftChecked(const Result<std::vector<LogFinding>>& findings);
  void OnSnapshotFailed(const Error& error);
  void DropSpareSnapshot();
  void SweepIfDue();

  const ShipperParts& parts_;
  const std::shared_ptr<Repository> place_;
  FenceWatch fences_{parts_.runtime, place_};
  ShipContext context_;
  ByShard<ShippedShard> shards_;
  std::array<JobState, static_cast<size_t>(Job::kSweep) + 1> jobs_;
  bool checked_ = false;
  bool behind_ = false;  // It stalled before it had a chain that can be read, so a stand-in must go on until it has.
  const Instant began_ = parts_.runtime.Now();
  uint64_t shipped_bytes_ = 0;
  LogHeadway headway_;
  StandIns stand_ins_{parts_.map, parts_.peers.self()};
  std::set<ShardId> stood_in_for_;  // Since it last wrote a log object.

  size_t fetches_ = 0;
  size_t fetch_turn_ = 0;
  UnixMs cut_in_second_ = 0;
  std::optional<Instant> log_written_at_;
  std::shared_ptr<const LogObject> outgoing_;  // It is tried until it is written, since later ones build on it.

  size_t base_turn_ = 0;
  Uploader uploader_;
  std::map<ShardId, Base> uploaded_;  // They wait for their chains to be archived far enough.

  const std::shared_ptr<OwnAudit> audit_ = std::make_shared<OwnAudit>();
  Instant next_audit_ = Instant::max();
  Instant audited_names_at_ = began_;
  std::optional<Instant> next_audit_of_heads_;  // While a snapshot is due.
  std::shared_ptr<RivalWatch> rivals_;
  Instant next_look_for_rivals_;
  std::optional<ShardId> forked_;   // The watch for rivals, an audit or a sweep has found two histories of it.
  std::optional<ShardId> foreign_;  // That one, or one whose chain ends in another history.

  uint64_t cut_for_ = 0;  // The request.
  std::optional<Cut> cut_;
  KnownPurges purges_;
  // While there is a draft, nothing is swept. Or else a check that outlasts `keep_for` would lose its bases each time.
  std::unique_ptr<SharedCheck> draft_check_;
  std::shared_ptr<const Snapshot> checked_draft_;
  std::string last_restart_;  // As in SnapshotProgress.
  ShareChecker checker_{parts_.runtime, place_};
  TakenSnapshot snapshot_;
  RefusedSnapshot refused_snapshot_;
  std::string sweep_error_;  // As in ArchiveReport.
  std::optional<Instant> swept_at_;

  Ticker ticker_;
  Ticker log_ticker_;
  Lifetime life_;
};

// Has a Shipper for as long as the order calls for one.
class Archiver {
 public:
  explicit Archiver(ShipperParts parts);

  // To be called a few times a second.
  void FollowOrder() {
    const bool wanted = parts_.order.stage != ArchiveOrder::Stage::kOff && !parts_.map.shards.empty();
    if (shipper_ && (!wanted || shipper_->run() != parts_.order.run)) shipper_.reset();
    if (wanted && !shipper_) shipper_ = std::make_unique<Shipper>(parts_);
  }
  void OnApplied(const Record& record) {
    if (shipper_) shipper_->OnApplied(record);
  }
  void Describe(ArchiveReport& report) const {
    if (shipper_) shipper_->Describe(report);
  }

 private:
  const ShipperParts parts_;
  std::unique_ptr<Shipper> shipper_;
  Lifetime life_;
};

}  // namespace tercet::archive
