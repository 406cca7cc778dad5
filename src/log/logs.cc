#include "log/logs.h"

namespace tercet {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLeftoverTick = 500ms;

}  // namespace

Logs::Logs(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, const Identity& identity,
           LogListener& listener)
    : identity_(identity),
      listener_(listener),
      store_(runtime, settings, [this](ShardId shard, bool damage) { Of(shard).OnStoreChanged(damage); }),
      outbox_(runtime, peers),
      fetcher_(peers, store_),
      context_{runtime, peers, map, store_, outbox_, fetcher_},
      roll_call_(peers, map, context_.epochs_stamp, [this](const Process& owner) { return RollOf(owner); }),
      ticker_(runtime, kTick,
              [this] {
                for (const auto& [shard, log] : shards_) log->Tick();
              }),
      leftover_ticker_(runtime, kLeftoverTick, [this] { OfferLeftovers(); }) {
  peers.On<LogFrame>([this](const Process& from, const LogFrame& frame) { OnFrame(from, frame); });
  peers.Serve<Seal>([this](const Process&, const Seal& seal, Responder<Seal> respond) {
    if (seal.shard >= kSlotCount) return respond(Fail(Code::kInvalid, "no such shard"));
    Of(seal.shard).OnSeal(seal, Contains(identity_.incarnations, seal.member), std::move(respond));
  });
  peers.Serve<AskStanding>([this](const Process& from, const AskStanding& ask, Responder<AskStanding> respond) {
    if (ask.shard >= kSlotCount) return respond(Fail(Code::kInvalid, "no such shard"));
    Of(ask.shard).OnKeeperPromised(from.node, ask.promised);
    respond(Of(ask.shard).standing());
  });
}

Result<bool> Logs::Recover() {
  auto damaged = store_.Recover();
  for (const ShardId shard : store_.Shards()) Of(shard);
  return damaged;
}

ShardLog& Logs::Of(ShardId shard) {
  std::unique_ptr<ShardLog>& log = shards_[shard];
  if (!log) log = std::make_unique<ShardLog>(context_, shard, listener_);
  return *log;
}

void Logs::OnMapChanged(const std::vector<ShardId>& changed) {
  const NodeId self = context_.peers.self().node;
  for (const ShardId shard : changed) {
    const ShardEntry& entry = context_.map.shards[shard];
    if (shards_.contains(shard) || (entry.proposal && entry.proposal->next.owner().node == self))
      Of(shard).OnMapChanged(entry);
  }
}

void Logs::OnFrame(const Process& from, const LogFrame& frame) {
  for (const Append& append : frame.appends) {
    if (append.shard < kSlotCount) Of(append.shard).OnAppend(from, append);
  }
  for (const Ack& ack : frame.acks) {
    if (ack.shard < kSlotCount) Of(ack.shard).OnAck(from, ack);
  }
}

void Logs::PumpAll() {
  for (const auto& [shard, log] : shards_) log->Pump();
}

void Logs::AskOwner(ShardId shard, Callback<Result<Standing>> done) {
  const ClusterMap& map = context_.map;
  const bool known = shard < map.shards.size() && map.shards[shard].active;
  const NodeId owner = known ? map.shards[shard].active->owner().node : context_.peers.self().node;
  context_.peers.Call(owner, AskStanding{shard, store_.HasRecords(shard) ? Of(shard).promised() : Epoch{}},
                      kLeftoverTick, [done = std::move(done)](Result<Standing> standing) mutable {
                        if (standing && standing->lineage.spans.empty())
                          standing = Fail(Code::kCorrupt, "a standing has no lineage");
                        done(std::move(standing));
                      });
}

void Logs::OfferLeftovers() {
  for (const auto& [shard, log] : shards_) {
    if (!log->leftover()) continue;
    AskOwner(shard, life_.Bind([&log = *log](const Result<Standing>& standing) {
      if (standing) log.OnStanding(*standing);
    }));
  }
}

RollCall::Roll Logs::RollOf(const Process& owner) const {
  RollCall::Roll roll;
  for (const auto& [shard, log] : shards_) {
    const Follower* follower = log->follower();
    if (follower != nullptr && follower->votes() && !follower->sealed() && follower->placement().owner() == owner) {
      roll.push_back({shard, follower->epoch()});
    }
  }
  return roll;
}

std::vector<ShardReport> Logs::Reports() const {
  std::vector<ShardReport> reports;
  for (const auto& [shard, log] : shards_) {
    if (auto report = log->Report()) reports.push_back(std::move(*report));
  }
  return reports;
}

std::vector<KnownEpoch> Logs::KnownEpochs() const {
  std::vector<KnownEpoch> known;
  for (const ShardId shard : store_.Shards()) {
    if (const auto& active = store_.memory(shard).active) known.push_back({shard, *active});
  }
  return known;
}

std::vector<ShardId> Logs::ShardsKept() const {
  std::vector<ShardId> kept = store_.Shards();
  std::erase_if(kept, [this](ShardId shard) { return !store_.HasRecords(shard); });
  return kept;
}

}  // namespace tercet
