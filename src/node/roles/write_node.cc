#include "node/roles/write_node.h"

#include "base/slot.h"
#include "shard/common/messages.h"
#include "shard/common/recall.h"
#include "shard/common/timely_read.h"
#include "shard/read/unhurried_reads.h"
#include "shard/write/owned_shard.h"
#include "shard/write/packet_cost.h"
#include "shard/write/stage.h"
#include "top/scan_pace.h"

namespace tercet {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kQueueTick = 2ms;
constexpr Duration kPeriod = 1s;
constexpr Duration kCommonBeat = 2 * BeatPacer::kLongest;  // A stream is flushed then, whatever its own beat.
constexpr uint64_t kMostLogBacklogBytes = 32 * kMiB;
// Each costs a hand-off, and thousands at once would hold up those that writers wait for.
constexpr size_t kMostPurgeCuts = 32;

// Hand-offs must begin well before writers are slowed.
Settings TopSettings(Settings settings) {
  settings.top_bytes = std::min(settings.top_bytes, settings.debt_limit_bytes / 4);
  return settings;
}

// Some of a node's shards, each once, in the order of their adding.
class ShardList {
 public:
  void Add(ShardId shard) {
    listed_.resize(std::max<size_t>(listed_.size(), shard + 1));
    if (!std::exchange(listed_[shard], 1)) shards_.push_back(shard);
  }
  bool empty() const { return shards_.empty(); }

  // Empties the list, and visits what it held, from the `first` on and round. Visits may add to it.
  template <class Visit>
  void Drain(size_t first, const Visit& visit) {
    draining_.swap(shards_);
    for (const ShardId shard : draining_) listed_[shard] = 0;
    for (size_t i = 0; i < draining_.size(); ++i) visit(draining_[(first + i) % draining_.size()]);
    draining_.clear();
  }

 private:
  std::vector<ShardId> shards_;
  std::vector<ShardId> draining_;
  std::vector<uint8_t> listed_;
};

class WriteNode final : public RoleService, public Backend, LogListener, ScanHost, WriteStage::Host {
 public:
  WriteNode(NodeContext& node, const std::shared_ptr<FileStore>& scratch)
      : node_(node),
        top_settings_(TopSettings(node.settings)),
        logs_(node.runtime, node.settings, node.peers, node.map(), node.identity, *this),
        tops_(node.runtime, top_settings_, scratch, node.row_cache_bytes,
              [this] {
                logs_.PumpAll();
                advance_.Request();
              }),
        manifest_owners_(node.runtime, node.settings, node.peers, node.map(), scratch),
        participant_(node.runtime, node.settings, node.peers, *this),
        coordinator_(node.runtime, node.settings, node.peers, node.map(), Role::kWrite),
        outcomes_(node.runtime, [this] { stage_.Drain(); }),
        budget_(node),
        group_commit_(node.runtime, [this] { Flush(); }),
        open_(outcomes_, budget_, group_commit_, [this](ShardId shard) { Of(shard).batches().Flush(); }),
        clock_check_(node.runtime, node.peers, node.clock,
                     [this] {
                       stage_.Advance();
                       advance_.Request();
                     }),
        step_back_check_(node.runtime, node.peers, node.map(), node.clock, [this] { advance_.Request(); }),
        fences_(node,
                [this] {
                  shards_.ForEach([](ShardId, OwnedShard& shard) { shard.restore_desk().Tick(); });
                  advance_.Request();
                }),
        context_{node,         logs_,
                 tops_,        manifest_owners_,
                 participant_, outcomes_,
                 budget_,      group_commit_,
                 open_,        traffic_,
                 clock_check_, step_back_check_,
                 fences_,      [this](ShardId shard) { OnProgress(shard); }},
        stage_(context_, *this),
        unhurried_(node.runtime,
                   [this] {
                     logs_.read_index().LetEchoesWait();
                     context_.reads.ConfirmGathered();
                   }),
        advance_(node.runtime, [this] { AdvanceQueues(); }),
        ticker_(node.runtime, kTick, [this] { Tick(); }),
        period_(node.runtime, kPeriod, [this] { EndPeriod(); }) {
    context_.reads.SetGathering({.due = [this](Instant began) { return group_commit_.rounds().LookupsDue(began); },
                                 .begin_reads = [this] { return unhurried_.BeginFirstKeys(); }});
    node.peers.Serve<LogTime>(life_.Bind([this](const Process&, const LogTime& ask, Responder<LogTime> respond) {
      if (OwnedShard* owned = Route(ask.shard)) return owned->LogTime(ask.deadlines(), std::move(respond));
      respond(Fail(NotHere()));
    }));
    ServeCharts(node, life_);
    ServeAtDesk<restore::Inspect, restore::Begin, restore::Load, restore::Shift, restore::Apply>();
    node.peers.Serve<ShortenLog>(life_.Bind([this](const Process&, const ShortenLog& ask,
                                                   Responder<ShortenLog> respond) {
      OwnedShard* owned = Route(ask.shard);
      if (owned == nullptr) return respond(Fail(NotHere()));
      owned->HandOverForMove([respond = std::move(respond)](const Result<>&) mutable { respond(ShortenLog::Reply{}); });
    }));
  }

  Logs& logs() override { return logs_; }
  Backend* backend() override { return this; }
  Tops* tops() override { return &tops_; }
  Top* FindTop(ShardId shard) override { return shards_.Find(shard) != nullptr ? Of(shard).top() : nullptr; }
  void HurryTop(ShardId shard) override { Of(shard).HandOverEarly(HandOffReason::kPurge); }

  std::vector<PurgeGoal> PurgeOwnedShards(uint64_t purge) override {
    stage_.Drain();
    std::vector<PurgeGoal> goals;
    size_t cutting = 0;
    shards_.ForEach([&](ShardId, OwnedShard& shard) {
      if (cutting < kMostPurgeCuts && shard.CutForPurge(purge)) ++cutting;
      if (const std::optional<PurgeGoal> goal = shard.GoalOfPurge(purge)) goals.push_back(*goal);
    });
    return goals;
  }

  void OnMapChanged(const std::vector<ShardId>& changed) override {
    stage_.Drain();
    for (const ShardId shard : changed) {
      if (OwnedShard* owned = shards_.Find(shard)) owned->OnMapChanged();
    }
  }

  void Describe(NodeReport& report) override {
    report.load = context_.totals;
    for (ShardReport& shard : report.shards) Of(shard.shard).Describe(shard);
    traffic_.Describe(report.load);
    report.load.refused_writes = outcomes_.refused();
    report.load.throttling = budget_.throttling();
    report.load.write_limit = budget_.recent_limit();
    report.load.debt_bytes = budget_.debt_bytes();
    report.load.debt_limit_bytes = node_.settings.debt_limit_bytes;
    report.load.top_bytes = tops_.bytes();
    report.scan_held_up = coordinator_.held_up();
    report.shards_kept = static_cast<uint32_t>(logs_.ShardsKept().size());
  }

  void SetListener(WriteListener* listener) override { outcomes_.SetListener(listener); }
  bool keeps_beat() const override { return group_commit_.thin_stream(); }
  Duration far_beat() const override {
    return group_commit_.rounds().live(node_.runtime.Now()) ? group_commit_.rounds().beat() : kFarBeat;
  }
  bool accepting() const override {
    const bool room = budget_.accepting();
    was_full_ |= !room;
    return room;
  }
  bool Serves(Slot slot) override {
    OwnedShard* owned = Route(ShardOf(slot, node_.map().shards.size()));
    return owned != nullptr && owned->queue().ready();
  }

  void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) override {
    stage_.Write(slot, mutations, ticket);
  }
  void WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket) override {
    stage_.WriteIfNewer(slot, mutation, ticket);
  }
  void Update(Slot slot, Change change, Ticket ticket) override { stage_.Update(slot, std::move(change), ticket); }
  Fate FateOf(Slot slot, WriteId id, const Moment& since, uint64_t latest_epoch) override {
    OwnedShard* owned = Route(ShardOf(slot, node_.map().shards.size()));
    return owned != nullptr ? owned->FateOf(id, since, latest_epoch) : Fate();
  }

  void Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) override {
    if (mode.through_owner) return coordinator_.ReadThroughOwner(shard, std::move(query), std::move(done));
    if (WaitsForFlush(mode)) {
      const bool scans = query.range.has_value();
      auto begin = [this, shard, query = std::move(query), done = std::move(done)]() mutable {
        Read(shard, std::move(query), {}, std::move(done));
      };
      return unhurried_.Add(node_.map(), {kCommonBeat, group_commit_.beat()}, std::move(begin), scans);
    }
    // A query with steps is one of the many that a walk makes.
    const ScanPace::Line line = query.step ? ScanPace::Line::kBegun : ScanPace::Line::kNew;
    ReadInTurn(line, shard, std::move(query), std::move(done));
  }
  void Get(ShardId shard, std::string_view key, const ReadMode& mode, ReadListener& listener, Ticket ticket) override {
    if (WaitsForFlush(mode)) {
      return unhurried_.Add(
          node_.map(), {kCommonBeat, group_commit_.beat()},
          [this, shard, key = std::string(key), &listener, ticket] { Get(shard, key, {}, listener, ticket); });
    }
    if (node_.map().lease.ending) return listener.OnRead({&ticket, 1}, Fail(LeaseRanOut()));
    if (OwnedShard* owned = Route(shard)) return owned->Get(key, listener, ticket);
    listener.OnRead({&ticket, 1}, Fail(NotHere()));
  }
  TimeOfDay Time() override { return TimeOfDayAt(node_); }
  UnixMs HeldWall(Slot slot) override {
    const size_t shards = node_.map().shards.size();
    OwnedShard* owned = shards == 0 ? nullptr : shards_.Find(ShardOf(slot, shards));
    return owned != nullptr && owned->restore_desk().standby() && owned->top() != nullptr ? owned->top()->time().wall
                                                                                          : 0;
  }
  UnixMs LoggedWall(Slot slot) override {
    const size_t shards = node_.map().shards.size();
    return shards == 0 ? 0 : LoggedWallOf(ShardOf(slot, shards)).value_or(0);
  }

  void Gather(Query query, AnswerCallback done) override {
    GatherInTime(node_, coordinator_, life_, std::move(query), std::move(done));
  }

 private:
  bool WaitsForFlush(const ReadMode& mode) const {
    return mode.unhurried && (group_commit_.stream() || node_.runtime.Chaos("read.await_flush"));
  }

  void Read(ShardId shard, Query query, AnswerCallback done) override {
    const ScanPace::Line line = ScanPace::LineOfBegun(query);
    ReadInTurn(line, shard, std::move(query), std::move(done));
  }
  void ReadInTurn(ScanPace::Line line, ShardId shard, Query query, AnswerCallback done) {
    if (!query.range || tops_.scan_pace().open()) return ReadNow(shard, std::move(query), std::move(done));
    tops_.scan_pace().Wait(line, [this, shard, query = std::move(query), done = std::move(done)]() mutable {
      ReadNow(shard, std::move(query), std::move(done));
    });
  }
  void ReadNow(ShardId shard, Query query, AnswerCallback done) {
    // At once, since a node that passes the read on would give up before it heard why.
    if (node_.map().lease.ending) return done(Fail(LeaseRanOut()));
    if (OwnedShard* owned = Route(shard)) return owned->Read(std::move(query), std::move(done));
    done(Fail(NotHere()));
  }
  void Pin(ShardId shard, LogIndex /*position*/, Query query, SnapshotCallback done) override {
    if (OwnedShard* owned = Route(shard)) return owned->Pin(std::move(query), std::move(done));
    done(Fail(NotHere()));
  }
  LogIndex Announce(ShardId shard) override { return Of(shard).AnnounceCommit(); }
  bool ReadsOnBackup(ShardId shard) override { return Of(shard).ReadsOnBackup(); }
  bool InDoubt() override {
    std::erase_if(in_doubt_, [](OwnedShard* shard) { return !shard->batches().in_doubt() || shard->elsewhere(); });
    return !in_doubt_.empty();
  }
  std::vector<ShardId> OverdueShards() override {
    std::erase_if(overdue_, [this](ShardId shard) { return !Of(shard).batches().overdue() || Of(shard).elsewhere(); });
    return overdue_;
  }
  bool Leased(const std::vector<ShardEpoch>& epochs) const {
    const auto& lease = node_.map().lease;
    const auto included = [&lease](const ShardEpoch& each) { return lease.Includes(each.shard, each.epoch); };
    return epochs.empty() || (lease.Lasts(node_.runtime) && std::ranges::all_of(epochs, included));
  }
  void Confirm(std::vector<ShardEpoch> epochs, Callback<Result<>> done) override {
    if (Leased(epochs)) return logs_.Confirm(epochs, node_.settings.request_timeout, std::move(done));
    const Error why = node_.map().lease.ending ? LeaseRanOut() : Down();
    node_.runtime.Post([done = std::move(done), why]() mutable { done(Fail(why)); });
  }
  std::vector<EpochWitness> WitnessesOf(const std::vector<ShardEpoch>& epochs) override {
    return Leased(epochs) ? logs_.WitnessesOf(epochs) : std::vector<EpochWitness>();
  }
  void ResumeCommits(ShardId shard) override {
    group_commit_.SetPutOff(participant_.shards_put_off());
    if (Leader* leader = logs_.Of(shard).serving()) leader->AdvanceCommit();
  }

  bool MayCommit(ShardId shard, const Record& record) override {
    if (participant_.MayCommit(shard, record.batch())) return true;
    group_commit_.SetPutOff(participant_.shards_put_off());
    return false;
  }
  void OnCommitted(ShardId shard, const Record& record) override {
    Of(shard).OnCommitted(record);
    if (!waiting_.empty()) advance_.Request();
  }
  void Prefetch(ShardId shard, int step) override {
    if (step == 0) PrefetchLine(&open_.line(shard));
    if (const OwnedShard* owned = shards_.Find(shard)) owned->PrefetchForCommit(step);
  }
  void OnFollowing(ShardId shard) override {
    if (OwnedShard* owned = shards_.Find(shard)) owned->OnFollowing();
  }
  void OnSealing(ShardId shard) override { Of(shard).OnSealing(); }
  void PrepareMove(ShardId shard, NodeId owner, Task done) override {
    node_.peers.Call(owner, ShortenLog{shard}, ShortenLog::kLongest,
                     [done = std::move(done)](const Result<ShortenLog::Reply>&) mutable { done(); });
  }
  void RecallCheckpoint(ShardId shard, const Checkpoint& logged, const IndexRanges& left,
                        Callback<Checkpoint> done) override {
    tercet::RecallCheckpoint(node_.runtime, node_.peers, node_.map(), shard, logged, left, std::move(done));
  }
  bool FilesFound(ShardId shard) override { return manifest_owners_.FilesFound(shard); }
  void MarkManifest(Checkpoint& checkpoint, Waiver waiver) override {
    tercet::MarkManifest(checkpoint, waiver, node_.control.archive().order().site_closed);
    if (waiver == Waiver::kLoss) ForgetReceipts(checkpoint);
  }
  void OnNews() override { node_.control.ReportSoon(); }

  OwnedShard& Of(ShardId shard) { return shards_.Get(shard, context_, shard); }

  // Null if requests for the shard are to be turned away at once.
  OwnedShard* Route(ShardId shard) {
    if (OwnedShard* owned = shards_.Find(shard)) return owned->elsewhere() ? nullptr : owned;
    const ClusterMap& map = node_.map();
    return shard >= map.shards.size() || OwnedElsewhere(map, shard, node_.peers.self().node) ? nullptr : &Of(shard);
  }

  // Even a request that only looks needs an admin key, so that a command learns of every refusal before it acts.
  template <class... Requests>
  void ServeAtDesk() {
    const auto serve = [this](const Process& from, const auto& request, RestoreDesk::Done respond) {
      if (const Result<> may = node_.peers.CheckAdmin(); !may) return respond(Fail(may.error()));
      OwnedShard* owned = Route(request.shard);
      owned != nullptr ? owned->restore_desk().Handle(from.node, request, std::move(respond))
                       : respond(Fail(NotHere()));
    };
    (node_.peers.Serve<Requests>(life_.Bind(serve)), ...);
  }

  Error NotHere() const { return node_.map().shards.empty() ? NoMap() : Moved(); }

  Top* CurrentTop(ShardId shard) override {
    OwnedShard* owned = shards_.Find(shard);
    return owned != nullptr ? owned->CurrentTop() : nullptr;
  }
  std::optional<UnixMs> LoggedWallOf(ShardId shard) override {
    const OwnedShard* owned = shards_.Find(shard);
    return owned != nullptr && owned->clock().started() ? std::optional(owned->clock().LoggedWall()) : std::nullopt;
  }
  // A write that came just after a stall is not refused, since the time is back within a round trip.
  bool StillLacksTime() { return !node_.clock.awaits_witnesses() && !Time().known(); }
  void Queue(StagedWrite write, std::string_view entries) override {
    OwnedShard* owned = Route(write.shard);
    if (const Error* earlier = outcomes_.UnheardRefusal(write.slot)) {
      outcomes_.Refuse(write.slot, write.ticket, *earlier);
    } else if (owned == nullptr) {
      outcomes_.Refuse(write.slot, write.ticket, NotHere());
    } else if (write.change && write.change->lacks_time && StillLacksTime()) {
      outcomes_.Refuse(write.slot, write.ticket, TimeUnknown());
    } else {
      owned->queue().Add(std::move(write), entries);
    }
  }

  void Flush() {
    tops_.scan_pace().OnWrites();
    stage_.Advance();
    const auto fetch = [this](ShardId shard, int step) {
      open_.Prefetch(shard, step);
      logs_.PrefetchForAppend(shard, step);
      if (step == 0) Of(shard).PrefetchForFlush();
    };
    logs_.AtPace(group_commit_.stream() ? SyncPace::kStream : SyncPace::kNow, [&] {
      InStages(logs_.InOrderOfFollowers(open_.shards()), OpenBatches::kPrefetchSteps, fetch,
               [this](ShardId shard) { Of(shard).batches().Flush(); });
      if (group_commit_.stream()) logs_.store().wal().AfterSync(group_commit_.WhenLogged());
    });
    open_.CloseAll();
    unhurried_.Release();
    budget_.pressed() ? MeasureDebt() : MeasureBacklog();
  }

  void MeasureDebt() {
    Budget::Debt debt;
    node_.members_spent = false;
    for (const ShardId id : shards_.ids()) {
      OwnedShard& shard = *shards_.Find(id);
      debt.bytes += shard.debt_bytes();
      debt.log_bytes += shard.log_bytes();
      budget_.Inherit(shard.TakeInheritedBytes());
      if (!shard.queue().members_spent()) continue;
      node_.members_spent = true;
      debt.spent_bytes += shard.debt_bytes();
    }
    budget_.SetDebt(debt);
    group_commit_.SetSparing(node_.members_spent || node_.disk.spent);
    tops_.SetDebt(debt.bytes);
    MeasureBacklog();
  }

  void MeasureBacklog() {
    const bool log_behind = logs_.store().wal().backlog_bytes() > node_.runtime.Fitted(kMostLogBacklogBytes);
    budget_.SetBacklog(log_behind         ? WriteLimit::kLogDisk
                       : tops_.has_room() ? WriteLimit::kNone
                                          : WriteLimit::kMemtables);
  }

  void OnProgress(ShardId shard) {
    waiting_.Add(shard);
    advance_.Request();
  }

  void AdvanceWaiting() {
    // Starting at another shard each time shares out a scarce allowance.
    waiting_.Drain(turn_, [this](ShardId shard) {
      if (Of(shard).queue().Advance()) waiting_.Add(shard);
    });
  }

  void AdvanceQueues() {
    if (!budget_.Admits(false, node_.members_spent)) MeasureDebt();
    AdvanceWaiting();
    group_commit_.OnLookedUp();
    if (accepting() && std::exchange(was_full_, false)) outcomes_.listener().OnAccepting();
    if ((waiting_.empty() && !was_full_) || std::exchange(queue_timer_set_, true)) return;
    node_.runtime.After(context_.share_of_waiting.spent() ? Duration() : kQueueTick, life_.Bind([this] {
      queue_timer_set_ = false;
      turn_ = node_.runtime.Random() >> 1;
      AdvanceQueues();
    }));
  }

  void EndPeriod() {
    traffic_.EndPeriod(kPeriod);
    packet_cost_.EndPeriod(node_.runtime.Now(), node_.runtime.LoopBusyTime() - node_.runtime.LoopUserTime());
    group_commit_.rounds().set_beat(packet_cost_.beat());
    if (packet_cost_.beat() == kLongFarBeat) node_.runtime.Count("write.seconds_of_dear_packets");
  }

  void Tick() {
    shards_.ForEachInTurn([this](ShardId id, OwnedShard& shard) {
      shard.Tick();
      if (shard.batches().overdue() && !Contains(overdue_, id)) overdue_.push_back(id);
      if (shard.batches().in_doubt() && !Contains(in_doubt_, &shard)) in_doubt_.push_back(&shard);
    });
    MeasureDebt();
    const DiskPressure disks{budget_.debt_bytes(), shards_.ids().size(), node_.disk.free_bytes,
                             node_.no_shard_has_room(), budget_.members_lack_room()};
    if (!disks.any()) return;
    shards_.ForEach([&disks](ShardId, OwnedShard& shard) {
      if (const auto reason = ReasonToHandOver(disks, shard.debt_bytes(), shard.queue().members_spent()))
        shard.HandOverEarly(*reason);
    });
  }

  NodeContext& node_;
  const Settings top_settings_;
  Logs logs_;
  Tops tops_;
  ManifestOwners manifest_owners_;
  ScanParticipant participant_;
  ScanCoordinator coordinator_;
  Outcomes outcomes_;
  Budget budget_;
  GroupCommit group_commit_;
  OpenBatches open_;
  Traffic traffic_;
  PacketCost packet_cost_;
  ClockCheck clock_check_;
  StepBackCheck step_back_check_;
  SiteFences fences_;
  WriteContext context_;
  WriteStage stage_;
  UnhurriedReads unhurried_;
  Deferred advance_;

  ByShard<OwnedShard> shards_;
  ShardList waiting_;                  // Those whose queues may move.
  std::vector<OwnedShard*> in_doubt_;  // Doubt begins only at a tick.
  std::vector<ShardId> overdue_;       // So does this.
  size_t turn_ = 0;
  mutable bool was_full_ = false;  // Someone has been told so, and waits for OnAccepting.
  bool queue_timer_set_ = false;

  Ticker ticker_;
  Ticker period_;
  Lifetime life_;
};

}  // namespace

Result<std::unique_ptr<RoleService>> MakeWriteNode(NodeContext& node) {
  const auto scratch = node.OpenStore(kTopFolder, FileStore::Kind::kScratch);
  if (!scratch) return Fail(scratch.error());
  return std::make_unique<WriteNode>(node, *scratch);
}

}  // namespace tercet
