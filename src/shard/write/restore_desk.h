#pragma once

#include <list>

#include "archive/restore/messages.h"
#include "shard/write/write_queue.h"

namespace tercet {

// Answers restore::AskChart.
void ServeCharts(NodeContext& node, const Lifetime& life);

// An owner's side of restores, followers and switches of sites, for one shard. It carries out the requests of
// archive/restore/messages.h, and closes the shard to clients as its Restoration demands.
class RestoreDesk {
 public:
  using Done = Callback<Result<restore::ShardState>>;

  RestoreDesk(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, WriteQueue& queue,
              WriteQueue::Source& source);

  // For each manifest that commits, and for the one that an epoch opens with.
  void OnManifest(const Manifest& manifest, Top& top);
  // Null between epochs.
  void SetManifestOwner(ManifestOwner* owner);
  void Tick();
  void Describe(ShardReport& report);

  bool standby() const { return committed_.standby(); }
  // Whether it must answer no read, and log no stamp.
  bool filling() const { return filling_; }
  bool refuses_reads() const { return filling_ || emptied_ || committed_.torn(); }
  Error RefusalOfReads() const;
  // A rest brings writes from after the shard's time, so a deadline up to here may have passed before them.
  // Zero if it has no such writes.
  UnixMs unsure_up_to() const {
    return committed_.standby() && committed_.ahead_until > clock_.Wall() ? committed_.ahead_until : 0;
  }

  template <class Request>
  void Handle(NodeId from, const Request& request, Done done) {
    const Result<> taken = CheckReady().and_then([&] { return Take(from, request); });
    if (!taken) return done(Fail(taken.error()));
    Answer(std::move(done), std::is_same_v<Request, restore::Load>);
  }

 private:
  struct Waiter {
    Done done;
    std::optional<Instant> for_load_until;
  };

  Result<> Take(NodeId from, const restore::Inspect& inspect);
  Result<> Take(NodeId from, const restore::Begin& begin);
  Result<> Take(NodeId from, const restore::Load& load);
  Result<> Take(NodeId from, const restore::Shift& shift);
  Result<> Take(NodeId from, const restore::Apply& apply);

  Leader& leader() const { return *context_.logs.Of(shard_).serving(); }
  // Whether no change of the Restoration is on its way through the log.
  bool settled() const { return owner_->latest().restoration == committed_; }
  Result<> CheckReady();
  // The time of day at the end of the log, committed or not.
  UnixMs Reached() { return std::max(source_.CurrentTop()->time().wall, batches_.stamped().wall); }
  bool Used(const Top& top) const;
  // The latest manifest with only the runs that pass `stays`, and such that every top forgets what it knew of the rest.
  Manifest Retaining(const std::function<bool(const RunInfo&)>& stays) const;
  // Whether a salvage has accepted a loss since the shard began to load, or ever if it has not.
  bool LostSome() const;
  void SetStage(Manifest next, restore::Stage stage);
  // Whether the place has a fence that the operator has not overruled.
  bool Fenced(const Restoration& restoration) const;
  void HeedFences();
  void LogLease();
  void SeekContact();  // For SiteFences.
  // Archived files are named after a manifest's version, and those up to a deleted snapshot's may be banned. So each
  // run of the archive needs a new one, even of an idle shard.
  void RenewManifest();
  // Of a demoted shard.
  Result<> CheckCallOff(const restore::Shift& shift);
  void EndRefill(const restore::Shift& shift);
  void SetGates(const Restoration& restoration);
  // Succeeds once all that the shard has lies in its manifest's runs.
  Result<> EmptyTop();
  // These three change Restoration::torn_after. The second shows the step, which `apply` ends. The third goes back to
  // what the shard had before, in a new round, so that no follower counts on the parts that it has sent.
  Result<> BeginParts();
  Result<> KeepParts(const restore::Apply& apply);
  Result<> DropParts();
  // Begins a round for what the request carries: a rest of another size, or seconds again.
  void SetRest(const restore::Apply& apply);
  // Makes one record of its entries and its time.
  Result<> Enter(const restore::Apply& apply);
  void Answer(Done done, bool awaits_load);
  void AnswerWaiters();
  void Confirm(Done done);

  WriteContext& context_;
  const ShardId shard_;
  bool filling_ = false;
  bool emptied_ = false;  // See EmptiedAndClosed.
  Batches& batches_;
  ShardClock& clock_;
  WriteQueue& queue_;
  WriteQueue::Source& source_;
  ManifestOwner* owner_ = nullptr;
  Restoration committed_;
  std::list<Waiter> waiters_;
  // Of the run that is on offer.
  NodeId lender_{};
  FileId lent_table_;
  Instant lent_until_;
  restore::Inspect asked_;
  Instant asked_at_;
  uint64_t drained_ = 0;
  restore::SourceEnd source_end_ = restore::SourceEnd::kUnknown;
  uint64_t source_term_ = 0;
  uint64_t source_lease_ms_ = 0;
  std::optional<Instant> reopening_since_;
  uint64_t renewed_for_ = 0;  // The run.
  Instant renewed_at_;
  bool seeks_contact_ = false;
  Lifetime life_;
};

}  // namespace tercet
