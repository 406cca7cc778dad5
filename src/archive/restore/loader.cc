#include "archive/restore/loader.h"

#include <fmt/core.h>

#include "base/quantity.h"

namespace tercet::restore {
namespace {

using archive::Route;
using Cargoes = std::map<ShardId, LoadBatch>;

// A job that repacks keeps its whole shard in the scratch folder, and any other only the log.
constexpr size_t kMostJobs = 32;
constexpr size_t kMostRepackingJobs = 8;
// Each takes a few buffers and descriptors.
constexpr size_t kMostTargetsOfAJob = 32;

// Whether a shard with the base's slots can take its files as they are.
bool TakesFilesOf(const archive::Base& base, const ShardState& state) {
  if (state.restoration.runs > 0) return !state.restoration.base.empty();
  // Old runs may have the very same files. And a time that is further on would end the versions in them too soon.
  return !state.restoration.refilling() && state.time.measured <= base.manifest.time;
}

}  // namespace

Loader::Loader(const Context& context, Lender& lender, archive::ArchivedState moment, States states,
               const std::vector<ShardId>& shards, Callback<Result<>> done)
    : context_(context),
      lender_(lender),
      moment_(std::make_shared<archive::ArchivedState>(std::move(moment))),
      states_(std::move(states)),
      done_(std::move(done)),
      count_(shards.size()) {
  for (const ShardId shard : shards) targets_[shard].time.wall = moment_->time();
  FindRoutes();
}

std::string Loader::Progress() const {
  return fmt::format("Loaded {} of {} shards; {} sent.", count_ - targets_.size(), count_,
                     FormatSize(static_cast<double>(lender_.sent_bytes())));
}

void Loader::FindRoutes() {
  std::map<ShardId, std::string> sources;  // With the base that an earlier command has begun to load, if any.
  for (auto& [shard, target] : targets_) {
    const Counterparts others(shard, states_.size(), context_.place->label().shard_count);
    target.batches_left = others.end - others.first;
    for (ShardId source = others.first; source < others.end; ++source)
      sources[source] = states_[shard].restoration.base;
  }
  const auto find = [place = context_.place, moment = moment_, routes = unplanned_, sources]() -> Result<> {
    routes->clear();
    for (const auto& [source, begun] : sources) {
      Route& route = routes->emplace_back(moment->RouteOf(source));
      if (begun.empty() || begun == route.base().Path()) continue;
      const auto base = place->ReadBase(begun);
      if (!base) return Fail(base.error());
      route = {base->info, route.goal()};
    }
    return {};
  };
  Persist(context_, life_, Pool::kArchive, find, [this](const Result<>& found) {
    planning_ = false;
    found ? Advance() : End(Fail(found.error()));
  });
}

void Loader::Advance() {
  if (targets_.empty()) return End({});
  const bool same_shards = states_.size() == context_.place->label().shard_count;
  for (; !jobs_.empty() && jobs_under_way_ < (same_shards ? kMostJobs : kMostRepackingJobs); jobs_.pop_front())
    Pack(std::move(jobs_.front()));
  if (jobs_.empty() && !planning_ && !unplanned_->empty()) Plan();
}

void Loader::Plan() {
  planning_ = true;
  const auto plan = [place = context_.place, routes = unplanned_, time = moment_->log_time()] {
    return PlanSome(*place, *routes, time);
  };
  Persist(context_, life_, Pool::kArchive, plan, [this](Result<std::vector<archive::Plan>> plans) {
    if (!plans) return End(Fail(plans.error()));
    planning_ = false;
    for (archive::Plan& each : *plans) {
      const auto shared = std::make_shared<const archive::Plan>(std::move(each));
      const Counterparts ours(shared->route.base().shard, context_.place->label().shard_count, states_.size());
      for (ShardId shard = ours.first; shard < ours.end; ++shard) {
        if (!targets_.contains(shard)) continue;
        targets_.at(shard).chains += shared->route.base().chain.id;
        if (jobs_.empty() || jobs_.back().plan != shared || jobs_.back().targets.size() == kMostTargetsOfAJob)
          jobs_.push_back({shared});
        jobs_.back().targets.emplace(shard, states_[shard]);
      }
    }
    Advance();
  });
}

void Loader::Pack(Job job) {
  ++jobs_under_way_;
  const auto pack = [place = context_.place, scratch = context_.scratch, moment = moment_, job = std::move(job),
                     count = states_.size()]() -> Result<Cargoes> {
    Result<archive::Base> base = moment->BaseOf(*place, job.plan->route);
    if (!base) return Fail(base.error());
    std::map<ShardId, UnixMs> measured;
    for (const auto& [shard, state] : job.targets) measured[shard] = state.time.measured;
    if (count != place->label().shard_count || !TakesFilesOf(*base, job.targets.begin()->second))
      return Repack(*place, *job.plan, *base, moment->time(), count, measured, scratch);
    return PackAsItIs(*place, *job.plan, std::move(*base), scratch).map([](LoadBatch load_batch) {
      const ShardId shard = load_batch.source;
      return Cargoes{{shard, std::move(load_batch)}};
    });
  };
  Persist(context_, life_, Pool::kMerge, pack, [this](Result<Cargoes> batches) {
    if (!batches) return End(Fail(batches.error()));
    std::vector<ShardId> idle;
    auto token = std::make_shared<bool>();
    for (auto& [shard, load_batch] : *batches) {
      std::deque<Delivery>& deliveries = targets_.at(shard).deliveries;
      if (deliveries.empty()) idle.push_back(shard);
      if (load_batch.base) targets_.at(shard).base = load_batch.base->info.Path();
      const size_t loaded = load_batch.base ? states_[shard].restoration.runs : 0;
      deliveries.push_back({std::make_shared<const LoadBatch>(std::move(load_batch)), token, loaded});
    }
    token.reset();
    for (const ShardId shard : idle) Deliver(shard);
  });
}

void Loader::Deliver(ShardId shard) {
  Target& target = targets_.at(shard);
  for (; !target.deliveries.empty(); target.deliveries.pop_front(), --target.batches_left) {
    const auto& [load_batch, job, next_run] = target.deliveries.front();
    if (next_run >= load_batch->runs.size()) {
      target.time.wall = std::min(target.time.wall, load_batch->held_at.value_or(UINT64_MAX));
      target.time.forgotten = std::min(target.time.forgotten, target.time.wall);
      target.time.RaiseTo({load_batch->time.measured, 0, std::min(load_batch->time.forgotten, target.time.wall)});
      jobs_under_way_ -= job.use_count() == 1 ? 1 : 0;
      continue;
    }
    const Restoration& now = states_[shard].restoration;
    Load load{shard, now.round, now.runs, load_batch->runs[next_run], target.base};
    lender_.Offer(shard, load_batch);
    return lender_.Call(states_[shard].merger, life_.Bind([this, shard, load = std::move(load)] {
      context_.owners.Ask(load, life_.Bind([this, shard](const Result<ShardState>& state) {
        if (Stands(shard, state)) OnLoadAnswered(shard, *state);
      }));
    }));
  }
  lender_.Offer(shard, nullptr);
  if (target.batches_left == 0) Close(shard);
  Advance();
}

// Another command may be loading the same state. Its runs are then the same as these, or do no harm beside them.
void Loader::OnLoadAnswered(ShardId shard, const ShardState& state) {
  auto& [load_batch, job, next_run] = targets_.at(shard).deliveries.front();
  const Restoration& now = state.restoration;
  if (now.stage != Stage::kLoading) {
    next_run = load_batch->runs.size();
  } else if (load_batch->base) {
    next_run = now.runs;
  } else if (now.last_table == load_batch->runs[next_run].table.id) {
    ++next_run;
  }
  Deliver(shard);
}

void Loader::Close(ShardId shard) {
  const Target& target = targets_.at(shard);
  const Shift shift{shard, states_[shard].restoration.round, Stage::kLoaded, target.time, target.base, target.chains};
  context_.owners.Ask(shift, life_.Bind([this, shard](const Result<ShardState>& state) {
    if (!Stands(shard, state)) return;
    targets_.erase(shard);
    Advance();
  }));
}

bool Loader::Stands(ShardId shard, const Result<ShardState>& state) {
  if (!state) {
    End(Fail(state.error()));
    return false;
  }
  const Restoration before = std::exchange(states_[shard], *state).restoration;
  const Restoration& now = state->restoration;
  const bool begun_anew = now.stage == Stage::kLoading && (now.round != before.round || now.runs < before.runs);
  if (now.origin == before.origin && !begun_anew && !now.BeganOtherThan(targets_.at(shard).base)) return true;
  End({});  // Another command or a salvage has changed it.
  return false;
}

void Loader::End(Result<> outcome) {
  life_.Reset();
  for (const auto& [shard, target] : targets_) lender_.Offer(shard, nullptr);
  std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace tercet::restore
