#include "control/shards/balancer.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "control/placement/band.h"

namespace tercet::control {
namespace {

constexpr Duration kWeighInterval = 1s;
// Shards that have been smaller for this long count as smaller, or a lost copy might never find room.
constexpr Duration kLastingFall = 1min;
// A node that took over more than it can carry never ends its replay, and must be relieved all the same.
constexpr Duration kLongestRecovery = 5s;

// Shares count only the nodes that report. Moves that suit a part of the cluster would be undone when the rest is
// heard.
bool ManyAreSilent(const ClusterModel& model) {
  constexpr size_t kOneIn = 20;
  size_t alive = 0;
  size_t silent = 0;
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    alive += model.Alive(role).size();
    silent += std::ranges::count(model.Alive(role), Presence::kSilent, &Worker::presence);
  }
  return silent > std::max(kFewNodes, alive / kOneIn);
}

}  // namespace

Balancer::Balancer(Runtime& runtime, ClusterModel& model, Shards& shards)
    : runtime_(runtime), model_(model), shards_(shards) {
  shards.Follow(plan_);
}

void Balancer::Run() {
  if (ManyAreSilent(model_)) return;
  const Instant now = runtime_.Now();
  bool reweighed = false;
  if (now >= weigh_at_) {
    weigh_at_ = now + kWeighInterval;
    reweighed = WeighShards();
    MeasureShards();
  }
  Spread(reweighed);
}

bool Balancer::Behind() const {
  return !ManyAreSilent(model_) && (model_version_ != model_.version() || readiness_ != Readinesses());
}

std::vector<Readiness> Balancer::Readinesses() const {
  std::vector<Readiness> readiness;
  readiness.reserve(shards_.all().size());
  for (ShardId id = 0; id < shards_.all().size(); ++id) readiness.push_back(shards_.ReadinessOf(id));
  return readiness;
}

void Balancer::MeasureShards() {
  uint64_t bytes = 0;
  uint64_t count = 0;
  for (const Shard& shard : shards_.all()) {
    if (shard.serving() == nullptr) continue;
    model_.NoteBytesOf(shard.record.shard, shard.serving()->deep_bytes);
    bytes += shard.serving()->deep_bytes;
    ++count;
  }
  if (count == 0) return;
  const Instant now = runtime_.Now();
  if (bytes / count >= model_.shard_bytes() - model_.shard_bytes() / 20) near_peak_at_ = now;
  model_.NoteShardBytes(bytes / count, now - near_peak_at_ > kLastingFall);
}

bool Balancer::WeighShards() {
  std::vector<double> rates;
  for (const Shard& shard : shards_.all()) rates.push_back(shard.writes.rate() + shard.reads.rate());
  const bool changed = skew_.Observe(model_, rates, runtime_.Now());
  if (changed) runtime_.Count("control.reweighed");
  return changed;
}

// A plan stands for as long as it suits the nodes and has a step that could be taken.
void Balancer::Replan(bool reweighed) {
  const auto open = [this](const auto& goal) {
    return shards_.ProgressOf(goal.first) >= Readiness::kCopyingFiles && plan_.Step(model_, goal.first);
  };
  if (!reweighed && std::ranges::any_of(plan_.goals(), open)) return;
  std::vector<Readiness> progress;
  progress.reserve(shards_.all().size());
  for (ShardId id = 0; id < shards_.all().size(); ++id) progress.push_back(shards_.ProgressOf(id));
  runtime_.Count("control.planned");
  plan_ = Plan(model_, std::move(progress), skew_.weights());
}

void Balancer::Spread(bool reweighed) {
  std::vector<Readiness> readiness = Readinesses();
  if (!reweighed && readiness == readiness_ && model_version_ == model_.version()) return;
  readiness_ = readiness;
  model_version_ = model_.version();
  Replan(reweighed);
  const auto holds = [this, recovering = Recovering(readiness)](NodeId node) {
    const bool held = recovering.contains(node) || shards_.Busy(node);
    if (held) model_version_ = 0;
    return held;
  };
  const auto on_move = [this](ShardId id) {
    runtime_.Count("control.moved_for_balance");
    shards_.ProposeAssigned(id);
    model_version_ = 0;
  };
  Balance(model_, plan_, std::move(readiness), {holds, on_move});
}

std::set<NodeId> Balancer::Recovering(const std::vector<Readiness>& readiness) const {
  std::set<NodeId> nodes;
  for (ShardId id = 0; id < readiness.size(); ++id) {
    const auto& placement = model_.placement(id);
    const auto& mended_at = shards_.all()[id].mended_at;
    const bool recent = mended_at && runtime_.Now() - *mended_at < kLongestRecovery;
    if (!placement || !recent || readiness[id] >= Readiness::kCopyingFiles) continue;
    for (const Process& member : placement->members) {
      if (model_.Of(member.node).role == Role::kWrite) nodes.insert(member.node);
    }
  }
  return nodes;
}

}  // namespace tercet::control
