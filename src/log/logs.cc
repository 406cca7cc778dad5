#include "log/logs.h"

#include "cluster/relay.h"

namespace tercet {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLeftoverTick = 500ms;
constexpr Duration kSurveyEvery = 500ms;
constexpr int kPartsOfRound = 5;
constexpr size_t kLeastPartOfRound = 128;

}  // namespace

Logs::Logs(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, const Identity& identity,
           LogListener& listener)
    : identity_(identity),
      listener_(listener),
      store_(runtime, settings, [this](ShardId shard, bool damage) { Of(shard).OnStoreChanged(damage); }),
      outbox_(runtime, peers),
      read_index_(runtime, outbox_,
                  {[this](const ReadIndex::Wait& wait, const Process& from, uint64_t stamp) {
                     if (Leader* leader = LeaderOf(wait)) leader->OnEcho(wait.round, from, stamp);
                   },
                   [this](const ReadIndex::Wait& wait) {
                     if (Leader* leader = LeaderOf(wait)) leader->OnEchoOverdue(wait.round);
                   }}),
      fetcher_(runtime, peers, store_, map),
      marks_(runtime, map, identity, [this] { return Commits(); }),
      context_{runtime, peers, map, store_, outbox_, read_index_, fetcher_, marks_, listener},
      sequencer_(context_, listener),
      receiver_(context_, sequencer_, [this](ShardId shard) -> ShardLog& { return Of(shard); }),
      gossip_(context_, [this] { return Joined(); }),
      roll_call_(
          runtime, peers, context_.epochs_stamp, [this](const Process& owner) { return RollOf(owner); },
          [this] { return MembersLed(); }),
      successor_probe_(context_,
                       [this](NodeId from, const ShardEpoch& successor) {
                         if (ShardLog* log = shards_.Find(successor.shard))
                           log->OnKeeperPromised(from, successor.epoch);
                       }),
      ticker_(runtime, kTick, [this] { Tick(); }),
      survey_ticker_(runtime, kSurveyEvery, [this] { Survey(); }),
      leftover_ticker_(runtime, kLeftoverTick, [this] { OfferLeftovers(); }) {
  store_.OnSynced([this](std::span<const LogStore::Place> synced) {
    gossip_.OnSynced();
    receiver_.OnSynced(synced);
  });
  peers.On<LogFrame>([this](const Process& from, const LogFrame& frame) { OnFrame(from, frame); });
  peers.Serve<Seal>([this](const Process&, const Seal& seal, Responder<Seal> respond) {
    if (seal.shard >= kSlotCount) return respond(Fail(Code::kInvalid, "no such shard"));
    Of(seal.shard).OnSeal(seal, identity_, std::move(respond));
  });
  peers.Serve<AskStanding>([this](const Process& from, const AskStanding& ask, Responder<AskStanding> respond) {
    if (ask.shard >= kSlotCount) return respond(Fail(Code::kInvalid, "no such shard"));
    Of(ask.shard).OnKeeperPromised(ask.asker.value_or(from.node), ask.promised);
    respond(Of(ask.shard).standing());
  });
}

Result<bool> Logs::Recover() {
  // Compaction moves old records behind newer ones.
  std::vector<std::tuple<ShardId, Epoch, LogIndex, UnixMs>> seconds;
  auto damaged = store_.Recover(!identity_.incarnations.empty(), [&seconds](const FoundRecord& found) {
    seconds.emplace_back(found.shard, found.epoch, found.index, found.second);
  });
  std::ranges::sort(seconds);
  for (const auto& [shard, epoch, index, second] : seconds) context_.tracks[shard].NoteSecond(second);
  for (const auto& [shard, reached] : marks_.Recover()) store_.NoteCommit(shard, reached);
  for (const ShardId shard : store_.Shards()) Of(shard);
  return damaged;
}

ShardLog& Logs::Of(ShardId shard) { return shards_.Get(shard, context_, sequencer_, shard, listener_); }

void Logs::Tick() {
  store_.wal().KeepEndMarks();
  const std::set<ShardId> restless = std::exchange(restless_, {});
  const auto tick = [this](ShardId shard, ShardLog& log) {
    log.Tick();
    sequencer_.MarkSecond(shard, SecondMarker::Occasion::kTick);
    if (!log.calm()) restless_.insert(shard);
  };
  for (const ShardId shard : restless) tick(shard, Of(shard));
  shards_.ForEachInTurn([&](ShardId shard, ShardLog& log) {
    if (!restless.contains(shard)) tick(shard, log);
  });
  if (!untold_.empty()) listener_.OnNews();
}

void Logs::Survey() {
  const bool wide = context_.map.nodes.size() >= kNodesOfAWideCluster || context_.runtime.Chaos("log.wide");
  outbox_.SetWide(wide);
  store_.wal().SetWide(wide);
  partners_round_trip_ = outbox_.LeastRoundTripOfStreams(context_.runtime.Now() - kSurveyEvery);
}

void Logs::OnMapChanged(const std::vector<ShardId>& changed) {
  const NodeId self = context_.peers.self().node;
  for (const ShardId shard : changed) {
    const ShardEntry& entry = context_.map.shards[shard];
    const bool stands = entry.proposal && entry.proposal->next.owner().node == self;
    if (shards_.Find(shard) == nullptr && !stands) continue;
    if (stands) stood_for_.insert(shard);
    restless_.insert(shard);
    Of(shard).OnMapChanged(entry);
  }
}

Leader* Logs::LeaderOf(const ReadIndex::Wait& wait) {
  const LogProgress& progress = context_.tracks[wait.shard];
  return progress.epoch == wait.epoch ? progress.lead.leader : nullptr;
}

void Logs::OnFrame(const Process& from, const LogFrame& frame) {
  receiver_.OnRecords(from, frame);
  receiver_.OnHelds(from, {reinterpret_cast<const Held*>(frame.helds.data()), frame.helds.size() / sizeof(Held)});
  for (const Append& append : frame.appends) {
    if (append.shard < kSlotCount) Of(append.shard).OnAppend(from, append);
  }
  for (const Ack& ack : frame.acks) {
    if (ack.shard < kSlotCount) Of(ack.shard).OnAck(from, ack);
  }
  if (frame.question != 0) {
    outbox_.Send(from.node, LogEcho{from.incarnation, frame.question, context_.epochs_stamp},
                 frame.echo_can_wait ? Outbox::Priority::kUnhurried : Outbox::Priority::kNow);
  }
  if (frame.echo && frame.echo->asker == context_.peers.self().incarnation) read_index_.OnEcho(from, *frame.echo);
}

void Logs::PumpAll() {
  shards_.ForEach([](ShardId, ShardLog& log) { log.Pump(); });
}

void Logs::AskOwner(ShardId shard, Callback<Result<EpochStatus>> done) {
  const ClusterMap& map = context_.map;
  const bool known = shard < map.shards.size() && map.shards[shard].active;
  const NodeId owner = known ? map.shards[shard].active->owner().node : context_.peers.self().node;
  const AskStanding ask{shard, store_.HasRecords(shard) ? Of(shard).promised() : Epoch{}, context_.peers.self().node};
  CallOrRelay(context_.peers, map, owner, ask, kLeftoverTick,
              [done = std::move(done)](Result<EpochStatus> standing) mutable {
                if (standing && standing->lineage.spans.empty())
                  standing = Fail(Code::kCorrupt, "a standing has no lineage");
                done(std::move(standing));
              });
}

void Logs::OfferLeftovers() {
  shards_.ForEach([this](ShardId shard, ShardLog& log) {
    if (!log.leftover() && !log.stranded()) return;
    AskOwner(shard, life_.Bind([&log](const Result<EpochStatus>& standing) {
      if (standing) log.OnStanding(*standing);
    }));
  });
}

// A roll does not say why it lacks an epoch. If a proposal that etcd has forgotten has sealed the members of an idle
// shard, its owner learns that only by asking them itself.
void Logs::Confirm(const std::vector<ShardEpoch>& epochs, Duration timeout, Callback<Result<>> done) {
  roll_call_.Confirm(epochs, timeout,
                     life_.Bind([this, epochs, done = std::move(done)](const Result<>& confirmed) mutable {
                       for (const ShardEpoch& asked : confirmed ? std::span<const ShardEpoch>() : epochs) {
                         if (Leader* leader = Of(asked.shard).serving()) leader->Confirm([] {});
                       }
                       done(confirmed);
                     }));
}

RollCall::Roll Logs::RollOf(const Process& owner) const {
  RollCall::Roll roll;
  for (const ShardId shard : shards_.ids()) {
    const Follower* follower = shards_.Find(shard)->follower();
    if (follower != nullptr && follower->votes() && !follower->sealed() && follower->placement().owner() == owner) {
      roll.push_back({shard, follower->epoch()});
    }
  }
  return roll;
}

std::set<NodeId> Logs::MembersLed() const {
  const Process& self = context_.peers.self();
  std::set<NodeId> members;
  for (const ShardId shard : shards_.ids()) {
    const Follower* own = shards_.Find(shard)->follower();
    if (own == nullptr || own->sealed() || own->placement().owner() != self) continue;
    for (const Process& member : own->placement().members) members.insert(member.node);
  }
  members.erase(self.node);
  return members;
}

std::vector<const Placement*> Logs::Joined() const {
  std::vector<const Placement*> joined;
  for (const ShardId shard : shards_.ids()) {
    if (const Follower* follower = shards_.Find(shard)->follower()) joined.push_back(&follower->placement());
  }
  return joined;
}

std::vector<ShardCommit> Logs::Commits() {
  std::vector<ShardCommit> commits;
  for (const ShardId shard : shards_.ids()) {
    const CommitPoint reached = ReachedIn(shard);
    if (reached.index == 0) continue;
    store_.NoteCommit(shard, reached);
    commits.push_back({shard, reached});
  }
  return commits;
}

std::vector<ShardReport> Logs::TakeNews(bool begins_round) {
  const Instant now = context_.runtime.Now();
  if (begins_round) {
    if (untold_.empty()) round_ends_ = now + kPartsOfRound * kTick;
    untold_.assign(stood_for_.begin(), stood_for_.end());
  }
  const size_t part = std::max(kLeastPartOfRound, 1 + stood_for_.size() / kPartsOfRound);
  std::set<ShardId> due = std::exchange(context_.news, {});
  for (size_t taken = 0; !untold_.empty() && (taken < part || now >= round_ends_); ++taken, untold_.pop_back())
    due.insert(untold_.back());
  return ReportsOf(due);
}

std::vector<ShardReport> Logs::ReportsOf(const std::set<ShardId>& shards) const {
  std::vector<ShardReport> reports;
  reports.reserve(shards.size());
  for (const ShardId shard : shards) {
    std::optional<ShardReport> report = shards_.Find(shard)->Report();
    if (!report) continue;
    if (const Leader* leader = shards_.Find(shard)->serving()) report->commit = leader->commit();
    reports.push_back(std::move(*report));
  }
  return reports;
}

CommitPoint Logs::ReachedIn(ShardId shard) const {
  ShardLog* log = shards_.Find(shard);
  const Follower* follower = log != nullptr ? log->follower() : nullptr;
  if (follower != nullptr && follower->commit() != 0) return {follower->epoch(), follower->commit()};
  return store_.KnownCommit(shard);
}

std::vector<KnownEpoch> Logs::KnownEpochs() const {
  std::vector<KnownEpoch> known;
  for (const ShardId shard : store_.Shards()) {
    if (const auto& active = store_.memory(shard).active) known.push_back({shard, *active});
  }
  return known;
}

std::vector<KnownEpoch> Logs::KnownProposals() const {
  std::vector<KnownEpoch> known;
  for (const ShardId shard : store_.Shards()) {
    for (const Placement& proposal : store_.memory(shard).proposals) known.push_back({shard, proposal});
  }
  return known;
}

std::vector<ShardId> Logs::ShardsKept() const {
  std::vector<ShardId> kept = store_.Shards();
  std::erase_if(kept, [this](ShardId shard) { return !store_.HasRecords(shard); });
  return kept;
}

}  // namespace tercet
