#include "roles/write/write_node.h"

#include "base/slot.h"
#include "roles/common/recall.h"
#include "roles/common/timely_read.h"
#include "roles/write/owned_shard.h"

namespace tercet {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kQueueTick = 2ms;
constexpr Duration kPeriod = 1s;
constexpr uint64_t kMostQueuedBytes = 64 * kMiB;
constexpr uint64_t kMostLogBacklogBytes = 32 * kMiB;

// Hand-offs must begin well before writers are slowed.
Settings TopSettings(Settings settings) {
  settings.top_bytes = std::min(settings.top_bytes, settings.debt_limit_bytes / 4);
  return settings;
}

class WriteNode final : public RoleService, public Backend, LogListener, ScanHost {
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
        stewards_(node.runtime, node.settings, node.peers, node.map(), scratch),
        participant_(node.runtime, node.peers, *this),
        coordinator_(node.runtime, node.settings, node.peers, node.map()),
        outcomes_(node.runtime),
        admission_(node.settings.debt_limit_bytes),
        pacer_(node.runtime, [this] { Flush(); }),
        context_{node,      logs_,      tops_,  stewards_, participant_,
                 outcomes_, admission_, pacer_, traffic_,  [this] { advance_.Request(); }},
        advance_(node.runtime, [this] { AdvanceQueues(); }),
        ticker_(node.runtime, kTick, [this] { Tick(); }),
        period_(node.runtime, kPeriod, [this] { traffic_.EndPeriod(kPeriod); }) {
    node.peers.Serve<LogTime>(life_.Bind([this](const Process&, const LogTime& ask, Responder<LogTime> respond) {
      if (OwnedShard* owned = Route(ask.shard)) return owned->LogTimeIfPast(ask.due, std::move(respond));
      respond(Fail(NotHere()));
    }));
  }

  Logs& logs() override { return logs_; }
  Backend* backend() override { return this; }

  void OnMapChanged(const std::vector<ShardId>& changed) override {
    for (const ShardId shard : changed) {
      if (shard < by_id_.size() && by_id_[shard]) by_id_[shard]->OnMapChanged();
    }
  }

  void Describe(NodeReport& report) override {
    report.load = context_.totals;
    for (ShardReport& shard : report.shards) Of(shard.shard).Describe(shard);
    traffic_.Describe(report.load);
    report.load.refused_writes = outcomes_.refused();
    report.load.throttling = node_.runtime.Now() < throttled_until_;
    report.load.debt_bytes = debt_bytes_;
    report.load.debt_limit_bytes = node_.settings.debt_limit_bytes;
    report.load.top_bytes = tops_.bytes();
    report.shards_kept = static_cast<uint32_t>(logs_.ShardsKept().size());
  }

  void SetListener(WriteListener* listener) override { outcomes_.SetListener(listener); }
  bool accepting() const override {
    const bool room = context_.queued_bytes < kMostQueuedBytes;
    was_full_ |= !room;
    return room;
  }
  bool Serves(Slot slot) override {
    OwnedShard* owned = Route(ShardOf(slot, node_.map().shards.size()));
    return owned != nullptr && owned->queue().ready();
  }

  void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) override {
    if (WriteQueue* queue = QueueFor(slot, ticket)) {
      if (!mutations.empty()) traffic_.OnWrite(mutations.front().key);
      queue->Write(slot, mutations, ticket);
    }
  }

  void Update(Slot slot, Query reads, Decide decide, Ticket ticket) override {
    if (WriteQueue* queue = QueueFor(slot, ticket)) {
      if (!reads.keys.empty()) traffic_.OnWrite(reads.keys[0]);
      queue->Update(slot, std::move(reads), std::move(decide), ticket);
    }
  }

  void Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) override {
    if (mode.through_owner) return coordinator_.ReadThroughOwner(shard, std::move(query), std::move(done));
    Read(shard, std::move(query), std::move(done));
  }
  void Gather(Query query, AnswerCallback done) override { coordinator_.Gather(std::move(query), std::move(done)); }

 private:
  void Read(ShardId shard, Query query, AnswerCallback done) override {
    if (OwnedShard* owned = Route(shard)) return owned->Read(std::move(query), std::move(done));
    done(Fail(NotHere()));
  }
  void Drain(ShardId shard, Callback<Result<>> done) override {
    if (OwnedShard* owned = Route(shard)) return owned->Drain(std::move(done));
    done(Fail(NotHere()));
  }
  void Pin(ShardId shard, Query query, Callback<Result<Pinned>> done) override {
    if (OwnedShard* owned = Route(shard)) return owned->Pin(std::move(query), std::move(done));
    done(Fail(NotHere()));
  }
  void Confirm(ShardId shard, Epoch epoch, Callback<Result<>> done) override {
    if (OwnedShard* owned = Route(shard)) return owned->Confirm(epoch, std::move(done));
    done(Fail(NotHere()));
  }
  void OnHoldEnded() override { advance_.Request(); }

  void OnCommitted(ShardId shard, const Record& record) override {
    Of(shard).OnCommitted(record);
    if (context_.queued_bytes > 0) advance_.Request();
  }
  void OnSealing(ShardId shard) override { Of(shard).OnSealing(); }
  void RecallCheckpoint(ShardId shard, const Checkpoint& logged, Callback<Checkpoint> done) override {
    tercet::RecallCheckpoint(node_.peers, node_.map(), shard, logged, std::move(done));
  }
  void OnNews() override { node_.control.ReportSoon(); }

  OwnedShard& Of(ShardId shard) {
    by_id_.resize(std::max<size_t>(by_id_.size(), shard + 1));
    if (!by_id_[shard]) {
      by_id_[shard] = std::make_unique<OwnedShard>(context_, shard);
      shards_.push_back(by_id_[shard].get());
    }
    return *by_id_[shard];
  }

  // Null if requests for the shard are to be turned away at once.
  OwnedShard* Route(ShardId shard) {
    if (shard < by_id_.size() && by_id_[shard]) return by_id_[shard]->elsewhere() ? nullptr : by_id_[shard].get();
    const ClusterMap& map = node_.map();
    return shard >= map.shards.size() || OwnedElsewhere(map, shard, node_.peers.self().node) ? nullptr : &Of(shard);
  }

  Error NotHere() const { return node_.map().shards.empty() ? NoMap() : Moved(); }

  // Refuses the write if it returns null.
  WriteQueue* QueueFor(Slot slot, Ticket ticket) {
    OwnedShard* owned = Route(ShardOf(slot, node_.map().shards.size()));
    if (const Error* earlier = outcomes_.UnheardRefusal(slot)) {
      outcomes_.Refuse(slot, ticket, *earlier);
    } else if (owned == nullptr) {
      outcomes_.Refuse(slot, ticket, NotHere());
    } else if (node_.disk_full) {
      outcomes_.Refuse(slot, ticket,
                       {Code::kNoSpace, "this write node's disk is full; free some space or add write nodes"});
    } else {
      return &owned->queue();
    }
    return nullptr;
  }

  void Flush() {
    for (OwnedShard* shard : shards_) shard->batches().Flush();
    MeasureDebt();
  }

  void MeasureDebt() {
    debt_bytes_ = 0;
    uint64_t log_bytes = 0;
    for (const OwnedShard* shard : shards_) {
      debt_bytes_ += shard->debt_bytes();
      log_bytes += shard->log_bytes();
    }
    admission_.Update(node_.runtime.Now(), debt_bytes_, log_bytes);
    context_.saturated = !tops_.has_room() || logs_.store().wal().backlog_bytes() > kMostLogBacklogBytes;
  }

  void AdvanceQueues() {
    if (!context_.admitting()) MeasureDebt();
    // Starting at another shard each time shares out a scarce allowance.
    const size_t count = shards_.size();
    for (size_t i = 0; i < count; ++i) shards_[(turn_ + i) % count]->queue().Advance();
    if (context_.queued_bytes > 0 && !admission_.open()) throttled_until_ = node_.runtime.Now() + kPeriod;
    if (accepting() && std::exchange(was_full_, false)) outcomes_.listener().OnAccepting();
    if ((context_.queued_bytes == 0 && !was_full_) || std::exchange(queue_timer_set_, true)) return;
    node_.runtime.After(kQueueTick, life_.Bind([this] {
      queue_timer_set_ = false;
      ++turn_;
      AdvanceQueues();
    }));
  }

  void Tick() {
    // A request may add a shard while this runs.
    for (size_t i = 0; i < shards_.size(); ++i) shards_[i]->Tick();  // NOLINT(modernize-loop-convert)
    MeasureDebt();
    // Overwrites keep a top small while its log grows, and only a hand-off trims the log.
    if (debt_bytes_ > top_settings_.top_bytes + top_settings_.top_bytes / 2) {
      const uint64_t mean = debt_bytes_ / shards_.size();
      for (OwnedShard* shard : shards_) {
        if (shard->debt_bytes() >= mean) shard->TrimLogSoon();
      }
    }
  }

  NodeContext& node_;
  const Settings top_settings_;
  Logs logs_;
  Tops tops_;
  Stewards stewards_;
  ScanParticipant participant_;
  ScanCoordinator coordinator_;
  Outcomes outcomes_;
  Admission admission_;
  Pacer pacer_;
  Traffic traffic_;
  WriteContext context_;
  Deferred advance_;

  std::vector<std::unique_ptr<OwnedShard>> by_id_;
  std::vector<OwnedShard*> shards_;
  uint64_t debt_bytes_ = 0;
  size_t turn_ = 0;
  mutable bool was_full_ = false;  // Someone has been told so, and waits for OnAccepting.
  bool queue_timer_set_ = false;
  Instant throttled_until_;

  Ticker ticker_;
  Ticker period_;
  Lifetime life_;
};

}  // namespace

Result<std::unique_ptr<RoleService>> MakeWriteNode(NodeContext& node) {
  const auto scratch = FileStore::Open(node.runtime, kTopFolder, FileStore::Kind::kScratch, node.cache);
  if (!scratch) return Fail(scratch.error());
  return std::make_unique<WriteNode>(node, *scratch);
}

}  // namespace tercet
