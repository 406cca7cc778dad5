#include "control/placement/balance.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "control/placement/pick.h"
#include "control/placement/staffing.h"

namespace tercet::control {
namespace {

struct Policy {
  Role role;
  Duty duty;
  size_t intake;  // The most shards that one node may be taking in.
  double slack;   // The unevenness, as a share of the mean, that is not worth a move.
};

// Measured weights are noisy, and a move must be worth more than the noise.
constexpr double kWeightedSlack = 0.15;
constexpr Policy kOwners{Role::kWrite, Duty::kOwner, 256, 0};
// A new merger helps from its first hand-off, before any old file arrives, so it takes many shards at once.
constexpr Policy kMergers{Role::kMerge, Duty::kMerger, 256, 0};
constexpr Policy kBackups{Role::kBackup, Duty::kBackup, 16, 0};
constexpr Policy kStandbys{Role::kWrite, Duty::kMember, 256, 0.2};
// Bounds the time that one call takes.
constexpr size_t kMovesPerRound = 512;
constexpr double kRoundingError = 1e-9;

// What the passes of one call share.
struct Round {
  Fleet& fleet;
  std::vector<Readiness> readiness;
  const Brake& brake;
  std::vector<ShardId> moved;

  bool Movable(ShardId shard, Duty duty) const {
    return readiness[shard] >= (duty >= Duty::kMerger ? Readiness::kSettled : Readiness::kCopyingFiles) &&
           !brake.holds(PlacementOf(shard).owner().node);
  }
  const Placement& PlacementOf(ShardId shard) const { return fleet.placement(shard).value(); }

  static bool Sound(const Worker& node) {
    return node.available() && !node.shaky && !node.refusing_hand_offs && node.unreachable.empty();
  }

  bool CanReceive(const Worker& node, const Policy& policy) const {
    if (!Sound(node) || brake.holds(node.id())) return false;
    const Readiness done = policy.role == Role::kWrite ? Readiness::kCopyingLog : Readiness::kSettled;
    const auto arriving =
        std::ranges::count_if(node.shards(policy.duty), [&](auto id) { return readiness[id] < done; });
    return static_cast<size_t>(arriving) < policy.intake;
  }

  // Returns false if the rules of placement would undo the move, or move another holder too.
  bool Move(ShardId shard, Duty duty, const Worker& from, const Worker& to) {
    Placement wanted = PlacementOf(shard);
    if (duty == Duty::kOwner) {
      // The old owner has the whole log, and so becomes the standby.
      wanted.members.insert(wanted.members.begin(), to.process);
    } else {
      std::ranges::replace(Places(wanted, duty), from.process, to.process);
    }
    const Worker& owner = fleet.Of(wanted.owner().node);
    std::optional<Placement> next = Staff(fleet, shard, wanted, owner);
    if (!next || owner.presence != Presence::kUp || !Contains(Places(*next, duty), to.process)) return false;
    if (next->members.size() < PlacementOf(shard).members.size() || next->Holders() != wanted.Holders()) return false;
    const auto stray = [&](const Process& member) { return !wanted.HasFollower(member); };
    if (duty == Duty::kMember && std::ranges::any_of(next->members, stray)) return false;
    fleet.Assign(shard, *next);
    readiness[shard] = Readiness::kChanging;
    moved.push_back(shard);
    brake.on_move(shard);
    return true;
  }

  static std::vector<Process>& Places(Placement& placement, Duty duty) {
    if (duty == Duty::kMerger) return placement.mergers;
    return duty == Duty::kBackup ? placement.backups : placement.members;
  }
};

bool CanStandBy(const Fleet& fleet, const Placement& placement, const Worker& from, const Worker& to) {
  const Worker& owner = fleet.Of(placement.owner().node);
  const auto in_the_way = [&](const Process& member) {
    return member != from.process && member.machine == to.process.machine &&
           (member == owner.process || !placement.HasBackup(member) || DisplacesVoter(placement, to.process));
  };
  return owner.HelpedBy(to.id()) < owner.standby_limit() && std::ranges::none_of(placement.members, in_the_way);
}

// Evens out one duty: again and again, the emptiest node takes a shard from the fullest that has one to give.
class Leveller {
 public:
  Leveller(Round& round, const Policy& policy, const std::vector<double>& weights)
      : round_(round), policy_(policy), weights_(weights) {
    double total = 0;
    double shares = 0;
    for (const Worker* node : round.fleet.Alive(policy.role)) {
      if (node->presence != Presence::kUp) continue;
      const auto& shards = node->shards(policy.duty);
      double load = 0;
      for (const ShardId shard : shards) load += Weight(shard);
      total += load;
      nodes_.push_back({node, load});
      if (round.CanReceive(*node, policy)) takers_.insert(Rank(nodes_.size() - 1));
      shares += Share(*node);
      givers_.insert(Rank(nodes_.size() - 1));
    }
    mean_ = nodes_.empty() ? 0 : total / shares;
    slack_ = mean_ * (weights.empty() ? policy.slack : kWeightedSlack);
  }

  void Run() {
    while (!takers_.empty() && round_.moved.size() < kMovesPerRound) {
      const size_t taker = takers_.begin()->second;
      if (!Feed(taker) || !round_.CanReceive(*nodes_[taker].worker, policy_)) takers_.erase(Rank(taker));
    }
  }

  // Whether a move may be wanted once more shards have settled.
  bool Waiting() const {
    if (nodes_.empty()) return false;
    const Node& emptiest = *std::ranges::min_element(nodes_, {}, &Node::load);
    const bool held = round_.brake.holds(emptiest.worker->id());
    return std::ranges::any_of(nodes_, [&](const Node& node) {
      return std::ranges::any_of(node.worker->shards(policy_.duty), [&](ShardId id) {
        return Helps(Weight(id), node, emptiest) && (held || !round_.Movable(id, policy_.duty));
      });
    });
  }

 private:
  struct Node {
    const Worker* worker = nullptr;
    double load = 0;
  };
  using Ranked = std::set<std::pair<double, size_t>>;

  double Weight(ShardId shard) const { return weights_.empty() ? 1 : weights_[shard]; }
  double Share(const Worker& node) const { return policy_.duty == Duty::kMerger ? node.merge_share : 1; }
  double Level(const Node& node, double change = 0) const { return (node.load + change) / Share(*node.worker); }
  Ranked::value_type Rank(size_t node) const { return {Level(nodes_[node]), node}; }

  // Each such move lowers the fuller of the two, so moves can't go round in a circle.
  bool Helps(double weight, const Node& from, const Node& to) const {
    return Level(to, weight) + slack_ + kRoundingError < Level(from);
  }

  bool Feed(size_t taker) {
    const Node& to = nodes_[taker];
    bool fuller_is_busy = false;
    for (const auto& [level, giver] : givers_ | std::views::reverse) {
      if (!Helps(weights_.empty() ? 1 : 0, nodes_[giver], to)) return false;
      // What a node gave from its own share it would later have to get back.
      if (fuller_is_busy && level <= mean_ + kRoundingError) return false;
      if (const auto shard = MoveOne(nodes_[giver], to)) {
        const size_t from = giver;
        Adjust(from, -Weight(*shard));
        Adjust(taker, Weight(*shard));
        return true;
      }
      fuller_is_busy = fuller_is_busy || std::ranges::any_of(nodes_[giver].worker->shards(policy_.duty), [&](auto id) {
                         return !round_.Movable(id, policy_.duty);
                       });
    }
    return false;
  }

  void Adjust(size_t node, double change) {
    const bool takes = takers_.erase(Rank(node)) > 0;
    givers_.erase(Rank(node));
    nodes_[node].load += change;
    if (takes) takers_.insert(Rank(node));
    givers_.insert(Rank(node));
  }

  std::optional<ShardId> MoveOne(const Node& from, const Node& to) {
    // First the weight that comes closest to evening the two out, and then the best fit.
    std::vector<std::tuple<double, int, ShardId>> choices;
    for (const ShardId shard : from.worker->shards(policy_.duty)) {
      if (!round_.Movable(shard, policy_.duty) || !Helps(Weight(shard), from, to)) continue;
      if (const Penalty misfit = Misfit(shard, *from.worker, *to.worker)) {
        choices.emplace_back(std::abs(from.load - to.load - 2 * Weight(shard)), *misfit, shard);
      }
    }
    for (auto end = choices.end(); end != choices.begin(); --end) {
      std::iter_swap(std::min_element(choices.begin(), end), end - 1);
      const ShardId shard = std::get<ShardId>(*(end - 1));
      if (round_.Move(shard, policy_.duty, *from.worker, *to.worker)) return shard;
    }
    return std::nullopt;
  }

  Penalty Misfit(ShardId shard, const Worker& from, const Worker& to) const {
    const Placement& placement = round_.PlacementOf(shard);
    const MachineId machine = to.process.machine;
    const bool same_machine = machine == from.process.machine;
    const auto& taken = to.shards(policy_.duty);
    const int apart = taken.contains(shard - 1) || taken.contains(shard + 1) ? 0 : 1;
    if (policy_.duty == Duty::kOwner) {
      const auto strangers = std::ranges::count_if(
          placement.Holders(), [&](const Process& holder) { return !to.helpers.contains(holder.node); });
      return (placement.HasMember(to.process) ? 0 : 8) + 2 * static_cast<int>(strangers) + apart;
    }
    const int unfamiliar = apart + (round_.fleet.Of(placement.owner().node).helpers.contains(to.id()) ? 0 : 2);
    if (policy_.duty == Duty::kMember) {
      const Worker& owner = round_.fleet.Of(placement.owner().node);
      const bool relieves = owner.HelpedBy(from.id()) > owner.standby_limit();
      return Allow(CanStandBy(round_.fleet, placement, from, to), unfamiliar + (relieves ? 0 : 4));
    }
    const int cost = unfamiliar + (round_.fleet.OnceHeld(shard, to.id()) ? 0 : 4);
    if (policy_.duty == Duty::kBackup) return Allow(same_machine || !OnMachine(placement.Holders(), machine), cost);
    // Where every machine has a backup, a merger can only move to one's side. Separate then moves the backup.
    return Allow(!Contains(placement.mergers, to.process), cost + (OnMachine(placement.backups, machine) ? 8 : 0));
  }

  Round& round_;
  const Policy& policy_;
  const std::vector<double>& weights_;
  std::vector<Node> nodes_;
  Ranked takers_;
  Ranked givers_;
  double mean_ = 0;
  double slack_ = 0;
};

// Moves backups off their merger's machine, where another machine is free.
void Separate(Round& round) {
  for (ShardId shard = 0; shard < round.readiness.size() && round.moved.size() < kMovesPerRound; ++shard) {
    if (!round.Movable(shard, Duty::kBackup)) continue;
    const Placement& placement = round.PlacementOf(shard);
    const auto crowded = std::ranges::find_if(placement.backups, [&](const Process& backup) {
      return !placement.mergers.empty() && backup.machine == placement.mergers.front().machine;
    });
    if (crowded == placement.backups.end()) continue;
    const Vacancy vacancy{shard, Role::kBackup, Duty::kBackup, placement.owner().node};
    const Worker* other = Pick(round.fleet, vacancy, [&](const Worker& node) {
      return Allow(!OnMachine(placement.backups, node.process.machine) && round.CanReceive(node, kBackups));
    });
    if (other != nullptr) round.Move(shard, Duty::kBackup, round.fleet.Of(crowded->node), *other);
  }
}

// Gives shards another standby where one would take over more than half of an owner's.
void SpreadStandbys(Round& round) {
  for (ShardId shard = 0; shard < round.readiness.size() && round.moved.size() < kMovesPerRound; ++shard) {
    if (!round.Movable(shard, Duty::kMember)) continue;
    const Placement& placement = round.PlacementOf(shard);
    const Worker& owner = round.fleet.Of(placement.owner().node);
    const Worker& standby = round.fleet.Of(placement.members[1].node);
    // With two write nodes among the members, either can take over.
    const bool alone = round.fleet.Of(placement.members.back().node).role != Role::kWrite;
    if (standby.role != Role::kWrite || !alone || owner.HelpedBy(standby.id()) <= owner.standby_limit()) continue;
    const Worker* other = Pick(round.fleet, {shard, Role::kWrite, Duty::kMember, owner.id()}, [&](const Worker& node) {
      return Allow(Round::Sound(node) && CanStandBy(round.fleet, placement, standby, node));
    });
    if (other != nullptr && round.CanReceive(*other, kStandbys)) round.Move(shard, Duty::kMember, standby, *other);
  }
}

}  // namespace

std::vector<ShardId> Balance(Fleet& fleet, std::vector<Readiness> readiness, const std::vector<double>& weights,
                             const Brake& brake) {
  const std::vector<double> alike;
  Round round{fleet, std::move(readiness), brake};
  Leveller owners(round, kOwners, weights);
  owners.Run();
  Leveller(round, kMergers, alike).Run();
  Separate(round);
  Leveller(round, kBackups, alike).Run();
  // A new standby unsettles its shard for a while, which must not hold up a move of ownership.
  if (!owners.Waiting()) {
    SpreadStandbys(round);
    Leveller(round, kStandbys, alike).Run();
  }
  return std::move(round.moved);
}

}  // namespace tercet::control
