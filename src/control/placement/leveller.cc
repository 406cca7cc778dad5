#include "control/placement/leveller.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

namespace tercet::control {
namespace {

// Measured weights are noisy, and a move must be worth more than the noise. As shares of the mean.
constexpr double kWeightedOver = 0.03;
constexpr double kWeightedUnder = 0.15;

// What counts for a move or against it, in new peers.
constexpr double kGap = 5;  // For a whole share between the two nodes. The wider it is, the more shards can follow.
constexpr double kGapAmongFew = 1000;  // From the fullest to the emptiest takes the fewest moves.
constexpr double kHasTheLog = 1;
constexpr double kAdjacent = 0.01;  // Neighbouring shards keep the slot map short.
constexpr double kOverlap = 3;      // More than a new owner and a new merger.
// An owner in a backup's zone leaves one backup that can vote. With three zones, that leaves one for the standby.
constexpr double kBesideBackup = 4;
constexpr double kAnotherMove = 8;
constexpr double kChangesAnyway = 2;  // The move costs no epoch of its own.
// The least gain for which an owner moves for the sake of peers alone. So the last few shards of a batch follow the
// rest, but the batches that heirs have taken over stay.
constexpr double kWorthGathering = 0.5;

}  // namespace

Leveller::Leveller(Round& round, Role role, Duty duty, const std::vector<double>& weights)
    : round_(round), duty_(duty), weights_(weights) {
  double loads = 0;
  double shares = 0;
  for (const Worker* worker : round.model().Alive(role)) {
    // Repair takes every other duty from a node that can't sync. Files go from here, a few at a time.
    const bool stays = worker->presence == Presence::kUp && !worker->draining && !worker->leaving;
    if (HoldsFiles(duty) ? !stays : !worker->available()) continue;
    Node& node = nodes_[worker->id()];
    node.worker = worker;
    for (const ShardId shard : worker->shards(duty)) node.load += Weight(shard);
    node.share = round.model().Capacity(*worker, duty);
    node.takes = Takes(*worker);
    loads += node.load;
    if (worker->sound() || node.load > 0) shares += node.share;
  }
  for (auto& [id, node] : nodes_) {
    node.share *= shares > 0 ? loads / shares : 0;
    node.band = weights.empty() ? BandAround(node.share, role, duty, nodes_.size())
                                : Band{node.share * (1 - kWeightedUnder), node.share * (1 + kWeightedOver)};
  }
}

bool Leveller::Takes(const Worker& worker) const {
  return worker.sound() && round_.model().Capacity(worker, duty_) > 0 && round_.HasIntake(worker, duty_);
}

bool Leveller::Level() {
  const size_t before = round_.moves();
  for (auto& [id, node] : nodes_) {
    if (node.load >= node.band.low) continue;
    // An owner that takes shards at all takes its whole share, or one that returns would leave scraps with its heirs.
    const bool fills = duty_ == Duty::kOwner && weights_.empty() && !few();
    const double goal = fills ? node.share - kRoundingError : node.band.low;
    while (!round_.full() && node.takes && node.load < goal && Feed(node)) {
    }
  }
  for (auto& [id, node] : nodes_) {
    while (!round_.full() && node.load > node.band.high && Relieve(node)) {
    }
  }
  if (!waiting_ && round_.moves() == before) Gather();
  return !waiting_;
}

// Such a move lowers the fuller of the two.
bool Leveller::Helps(double weight, const Node& from, const Node& to) const {
  const double noise =
      weights_.empty() ? kRoundingError : (from.load > from.band.high ? kWeightedOver : kWeightedUnder);
  return to.pressure(weight) + noise < from.pressure();
}

bool Leveller::GivesLater(const Node& from, const Node& to) const {
  return std::ranges::any_of(from.worker->shards(duty_), [&](ShardId id) {
    return !round_.Ready(id, duty_) && round_.Suits({id, duty_, from.worker, to.worker});
  });
}

bool Leveller::Feed(Node& to) {
  if (round_.Holds(*to.worker)) {
    waiting_ = true;
    return false;
  }
  // What a node gave from its own share it would later have to get back.
  const bool surplus_later = std::ranges::any_of(nodes_ | std::views::values, [&](const Node& node) {
    return node.share > 0 && node.load > node.band.high && GivesLater(node, to);
  });
  // A share that is a batch from every other owner may as well leave them all even.
  const bool from_all = duty_ == Duty::kOwner && weights_.empty() && to.share > 2 * static_cast<double>(nodes_.size());
  const bool only_surplus = surplus_later || from_all || to.load >= to.band.low;
  std::vector<Option> options;
  for (auto& [id, from] : nodes_) {
    if (!Helps(0, from, to) || (only_surplus && from.load <= from.share)) continue;
    for (const ShardId shard : from.worker->shards(duty_)) options.push_back({shard, &from, &to});
  }
  return MakeBest(options);
}

bool Leveller::Relieve(Node& from) {
  std::vector<Node*> emptiest;
  for (auto& [id, node] : nodes_) {
    if (node.takes && Helps(0, from, node)) emptiest.push_back(&node);
  }
  std::ranges::stable_sort(emptiest, {}, [](const Node* node) { return node->pressure(); });
  emptiest.resize(std::min(emptiest.size(), kFewNodes));
  std::vector<Option> options;
  for (const ShardId shard : from.worker->shards(duty_)) {
    for (Node* to : emptiest) options.push_back({shard, &from, to});
    if (few()) continue;
    for (Node* to : Near(shard)) options.push_back({shard, &from, to});
  }
  return MakeBest(options);
}

// The takers that talk with one of the shard's partners.
std::vector<Leveller::Node*> Leveller::Near(ShardId shard) {
  std::vector<Node*> near;
  for (const NodeId partner : PartnersOf(round_.PlacementOf(shard), duty_)) {
    for (const auto& [peer, shards] : round_.model().Of(partner).ties(duty_)) {
      const auto found = nodes_.find(peer);
      if (found != nodes_.end() && found->second.takes && !Contains(near, &found->second))
        near.push_back(&found->second);
    }
  }
  return near;
}

Leveller::Harm Leveller::HarmOf(const Option& option) const {
  const auto& [shard, from, to] = option;
  if (from->load - Weight(shard) < from->band.low || to->load + Weight(shard) > to->band.high) return Harm::kLeavesBand;
  const bool has_files = HoldsFiles(duty_) && round_.model().MayHaveFiles(shard, to->worker->id());
  return has_files ? Harm::kBringsBackFiles : Harm::kKeepsBands;
}

double Leveller::TieChange(const Partners& partners, const Worker& from, const Worker& to) const {
  return TieCost(to, duty_, partners) - TieCost(from, duty_, partners, 1);
}

double Leveller::Cost(const Option& option) const {
  const auto& [shard, from, to] = option;
  const Placement& placement = round_.PlacementOf(shard);
  const Process& taker = to->worker->process;
  const double gap = from->pressure() - to->pressure();
  double cost =
      TieChange(PartnersOf(placement, duty_), *from->worker, *to->worker) - gap * (few() ? kGapAmongFew : kGap);
  const auto& taken = to->worker->shards(duty_);
  if (taken.contains(shard - 1) || taken.contains(shard + 1)) cost -= kAdjacent;
  if (round_.Changes(shard)) cost -= kChangesAnyway;
  if (duty_ == Duty::kOwner && placement.HasMember(taker)) cost -= kHasTheLog;
  if (duty_ == Duty::kOwner && InZoneOf(placement.backups, taker)) cost += kBesideBackup;
  if (duty_ == Duty::kOwner && InZoneOf(placement.backups, from->worker->process)) cost -= kBesideBackup;
  if (duty_ == Duty::kMerger && InZoneOf(placement.backups, taker)) cost += kAnotherMove;
  if (duty_ == Duty::kBackup && round_.model().Overlaps(*to->worker, placement.backups, from->worker->id()))
    cost += kOverlap;
  if (!weights_.empty()) {
    const double gain = Weight(shard) * to->share * (from->pressure() - to->pressure(Weight(shard)));
    cost -= kAnotherMove * std::floor(std::log2(gain));
  }
  return cost;
}

bool Leveller::MakeBest(const std::vector<Option>& options) {
  std::array<std::vector<Option>, 3> by_harm;
  for (const Option& option : options) {
    if (!Helps(Weight(option.shard), *option.from, *option.to)) continue;
    waiting_ = waiting_ || !round_.Ready(option.shard, duty_);
    by_harm[static_cast<size_t>(HarmOf(option))].push_back(option);
  }
  for (const std::vector<Option>& alike : by_harm) {
    std::vector<std::pair<double, size_t>> ranked;
    for (size_t i = 0; i < alike.size(); ++i) {
      if (round_.Allows(MoveOf(alike[i]))) ranked.emplace_back(Cost(alike[i]), i);
    }
    std::ranges::make_heap(ranked, std::greater<>());
    for (; !ranked.empty(); ranked.pop_back()) {
      std::ranges::pop_heap(ranked, std::greater<>());
      const Option& best = alike[ranked.back().second];
      // The brake soon lets go, and the second best would cost peers for good.
      const bool held = round_.Holds(MoveOf(best));
      if (!held && !Make(best)) continue;
      round_.NoteWeighed(options.size());
      waiting_ = waiting_ || held;
      return !held;
    }
  }
  return false;
}

bool Leveller::Make(const Option& option) {
  if (!round_.Make(MoveOf(option))) return false;
  option.from->load -= Weight(option.shard);
  option.to->load += Weight(option.shard);
  option.to->takes = Takes(*option.to->worker);
  return true;
}

bool Leveller::MayGather(const Option& option) const {
  const auto& [shard, from, to] = option;
  const Harm harm = HarmOf(option);
  if (HoldsFiles(duty_)) return harm == Harm::kBringsBackFiles && Helps(1, *from, *to);
  return harm != Harm::kLeavesBand && Helps(Weight(shard), *from, *to);
}

void Leveller::Gather() {
  if (few() || duty_ == Duty::kMember) return;
  for (auto& [id, from] : nodes_) {
    for (const ShardId shard : std::set(from.worker->shards(duty_))) {
      if (!round_.full() && round_.Ready(shard, duty_)) Gather(shard, from);
    }
  }
}

void Leveller::Gather(ShardId shard, Node& from) {
  const Partners partners = PartnersOf(round_.PlacementOf(shard), duty_);
  std::vector<std::pair<double, Node*>> takers;
  for (Node* to : Near(shard)) {
    const Option option{shard, &from, to};
    const double change = TieChange(partners, *from.worker, *to->worker);
    const double least_gain = HoldsFiles(duty_) ? kRoundingError : kWorthGathering - kRoundingError;
    if (-change > least_gain && MayGather(option) && round_.Allows(MoveOf(option))) takers.emplace_back(change, to);
  }
  if (takers.empty()) return;
  const Option best{shard, &from, std::ranges::min_element(takers, {}, &std::pair<double, Node*>::first)->second};
  if (!round_.Holds(MoveOf(best))) Make(best);
}

}  // namespace tercet::control
