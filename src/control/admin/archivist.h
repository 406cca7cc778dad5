#pragma once

#include <map>

#include "control/admin/archive_messages.h"
#include "control/admin/lease_progress.h"
#include "control/admin/operation.h"
#include "control/admin/stored_stage.h"

namespace tercet::control {

// How a command has ended, for it to learn when it next asks.
struct ArchiveOutcome {
  uint64_t request = 0;
  bool failed = false;
  std::string text;
};

struct ArchiveRecord {
  ArchiveOrder order;
  std::string signature;  // By the cluster's secret, so that whoever can write to etcd can't redirect the data.
  std::vector<ArchiveOutcome> outcomes;  // Of the last few commands.
  // Of the last archive that was not only for a snapshot.
  uint64_t keep_for_ms = 0;
  uint64_t base_every_ms = 0;
};

// Carries out `tercet archive start` and `stop` and `tercet snapshot create`, and sums up what the backups report. It
// never touches the place.
class Archivist : public Operation {
 public:
  explicit Archivist(const OperationContext& context);

  Result<AdminReply> Handle(const StartArchive& request);
  Result<AdminReply> Handle(const TakeSnapshot& request);
  Result<AdminReply> Handle(const StopArchive& request);

  void Tick() override;
  void OnCheckIn(const CheckIn& check_in, CheckInReply& reply) override;
  void Describe(StatusInput& status_input) const override;

 private:
  using Stage = ArchiveOrder::Stage;

  struct Heard {
    ArchivedShard shard;
    Instant at;
    RestorePoint round_from;  // A second that has the shard's round.
  };
  // What this leader has learnt of the present run.
  struct Progress {
    std::map<ShardId, Heard> shards;
    std::multimap<ShardId, ArchivedShard> earlier_chains;  // Those that begin after the latest point.
    std::vector<ArchivedShard> told_chains;                // Those of them that the nodes keep for the next leader.
    UnixMs inherited_until = 0;                            // From an earlier leader, by way of the nodes.
    UnixMs first = UINT64_MAX;       // The earliest second of the run. It precedes the order if clocks were set back.
    UnixMs until = 0;                // The least of all shards.
    RestorePoint inherited_slowest;  // The same two, but by era first.
    RestorePoint slowest;
    std::vector<NodeId> cut_off;  // As in ArchiveNews.
    std::optional<std::pair<UnixMs, Instant>> stop_asked;
  };

  const ArchiveOrder& order() const { return record_.order; }
  // The run has only seconds after this.
  UnixMs Since() const { return std::min(order().since, progress_.first - kSecondMs); }
  std::string Signature(const ArchiveOrder& order) const;
  void Adopt(const ArchiveOrder& next);
  uint64_t NextRevision() const;
  void Change(ArchiveOrder next);
  Result<StartArchive> WithTimesInForce(StartArchive request) const;
  Result<> Begin(const StartArchive& request);
  void TurnOff(const std::string& why);
  void Conclude(ArchiveOutcome outcome);
  std::optional<Result<AdminReply>> OutcomeOf(uint64_t request) const;
  // Why the present can't be read yet, or nothing.
  std::string Awaited() const;
  std::string DescribeSnapshotProgress() const;
  AdminReply Waiting(const std::string& state) const;
  void AdvanceSnapshot();
  void FinishCheck();
  std::vector<ShardLease> ShardLeases() const;
  void ChangeLease(const LeaseOrder& lease);
  // What a stop has yet to wait for, if anything.
  Result<std::string> EndLease(bool no_standby);
  void NoteClosure();
  std::vector<const Node*> BackupsThatAreUp() const;
  std::string FirstError() const;
  // The error of a backup that has found another history in the place, if any.
  std::string ForeignHistory() const;
  // As in ArchiveView.
  UnixMs Latest() const { return LatestPoint().second; }
  RestorePoint LatestPoint() const;
  // How old the latest second is that a reader is offered.
  uint64_t LagMs() const;
  // From ArchiveNews::earlier_chains.
  void InheritChain(const ArchivedShard& chain);
  void NoteTime(const ArchiveReport& report);

  const OperationContext& context_;
  StoredStage<ArchiveRecord> stage_;
  ArchiveRecord record_;
  ArchiveOrder in_force_;  // Nodes are told of an order only once etcd has it.
  UnixMs now_ = 0;         // By the last node that reported.
  ClockEra era_ = 0;       // Of that time.
  UnixMs lags_from_ = 0;   // When, by the clocks of this era, the archive had last kept up in an earlier one.
  std::map<NodeId, ArchiveReport> reports_;  // The last of each backup.
  bool heard_a_node_ = false;                // Of this cluster, and so of any order that it has.
  Progress progress_;
};

}  // namespace tercet::control
