#include "control/placement/standbys.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

namespace tercet::control {
namespace {

// In owners: the load beyond which a standby is relieved, and the least relief for which a batch moves.
constexpr double kMostLoad = 1.5;
constexpr double kWorthMoving = 0.25;

class Gathering {
 public:
  explicit Gathering(Round& round) : round_(round), model_(round.model()) {
    for (const Worker* node : model_.Alive(Role::kWrite)) {
      if (node->available()) nodes_[node->id()].worker = node;
    }
    for (const Worker* owner : model_.Alive(Role::kWrite)) Enter(*owner);
  }

  void Run() {
    const size_t before = round_.moves();
    for (const Worker* owner : model_.Alive(Role::kWrite)) {
      if (!round_.full() && owner->standbys.size() > 1 && AtRest(*owner)) Gather(*owner);
    }
    if (round_.moves() != before) return;  // The batches are out of date.
    for (auto& [id, node] : nodes_) {
      if (!round_.full() && node.pressure() > kMostLoad + kRoundingError) Relieve(node);
    }
  }

 private:
  struct Batch {
    std::vector<ShardId> shards;
    double load = 0;
    bool at_rest = false;
  };
  struct Node {
    const Worker* worker = nullptr;
    std::map<NodeId, Batch> batches;  // By owner.
    double load = 0;                  // In owners, since those are level whatever their shards weigh.

    double pressure(double more = 0) const { return Pressure(load + more, worker->capacity); }
  };
  struct Transfer {
    NodeId owner{};
    Node* from = nullptr;
    Node* to = nullptr;

    Batch& batch() const { return from->batches.at(owner); }
    Move MoveOf(ShardId shard) const { return {shard, Duty::kMember, from->worker, to->worker}; }
  };
  struct Relief {
    std::vector<Transfer> transfers;
    std::pair<size_t, double> cost{SIZE_MAX,
                                   0};  // The further epochs, and the highest pressure that it leaves a taker.
  };

  // The rest of a batch that is on its way must not be called back.
  bool AtRest(const Worker& owner) const {
    return std::ranges::all_of(owner.shards(Duty::kOwner), [&](ShardId id) { return round_.Ready(id, Duty::kMember); });
  }

  static double LoadOfAShard(const Worker& owner) {
    return owner.capacity / static_cast<double>(owner.shards(Duty::kOwner).size());
  }

  std::vector<Node*> StandbysOf(ShardId shard) {
    std::vector<Node*> standbys;
    for (const Process& member : std::span(round_.PlacementOf(shard).members).subspan(1)) {
      if (const auto found = nodes_.find(member.node); found != nodes_.end()) standbys.push_back(&found->second);
    }
    return standbys;
  }

  void Enter(const Worker& owner) {
    const bool at_rest = AtRest(owner);
    for (const ShardId shard : owner.shards(Duty::kOwner)) {
      for (Node* standby : StandbysOf(shard)) {
        Batch& batch = standby->batches[owner.id()];
        batch.shards.push_back(shard);
        batch.load += LoadOfAShard(owner);
        batch.at_rest = at_rest;
        standby->load += LoadOfAShard(owner);
      }
    }
  }

  void Gather(const Worker& owner) {
    const auto size = [&owner](const Node* node) { return owner.BackedBy(node->worker->id()); };
    std::vector<Node*> standbys;
    for (const auto& [id, shards] : owner.standbys) {
      if (nodes_.contains(id)) standbys.push_back(&nodes_.at(id));
    }
    std::ranges::stable_sort(standbys, {},
                             [&](const Node* node) { return std::pair(-int64_t{size(node)}, node->pressure()); });
    while (standbys.size() > 1) {
      Node& smallest = *standbys.back();
      standbys.pop_back();
      Dissolve(owner, smallest, standbys);
    }
  }

  // Gives each shard of a batch to the first of `takers` that it suits, or none: one that stayed would keep the peer.
  void Dissolve(const Worker& owner, Node& from, const std::vector<Node*>& takers) {
    std::vector<std::pair<ShardId, Transfer>> moves;
    for (const ShardId shard : owner.shards(Duty::kOwner)) {
      if (!Contains(StandbysOf(shard), &from)) continue;
      const auto to = std::ranges::find_if(takers, [&](Node* taker) {
        const Move move = Transfer{owner.id(), &from, taker}.MoveOf(shard);
        return round_.Allows(move) && round_.Outcome(move);
      });
      if (to == takers.end()) return;
      moves.push_back({shard, {owner.id(), &from, *to}});
    }
    for (const auto& [shard, transfer] : moves) {
      round_.Make(transfer.MoveOf(shard));
      from.load -= LoadOfAShard(owner);
      transfer.to->load += LoadOfAShard(owner);
    }
  }

  // The emptiest node of each zone, of a few zones.
  std::vector<Node*> Emptiest() {
    std::map<uint64_t, Node*> of_zone;
    for (auto& [id, node] : nodes_) {
      if (!node.worker->sound()) continue;
      Node*& emptiest = of_zone[ZoneKey(node.worker->process)];
      if (emptiest == nullptr || node.pressure(1) < emptiest->pressure(1)) emptiest = &node;
    }
    std::vector<Node*> nodes;
    std::ranges::copy(of_zone | std::views::values, std::back_inserter(nodes));
    std::ranges::stable_sort(nodes, {}, [](const Node* node) { return node->pressure(1); });
    nodes.resize(std::min(nodes.size(), kFewNodes));
    return nodes;
  }

  // The node that has room may be in the owner's own zone. The batch then goes to a third, which passes one on.
  void Relieve(Node& from) {
    const double limit = from.pressure() - kWorthMoving;
    const std::vector<Node*> emptiest = Emptiest();
    Relief best;
    for (const auto& [owner, batch] : from.batches) {
      for (auto& [id, to] : nodes_) {
        const Transfer first{owner, &from, &to};
        if (!batch.at_rest || !round_.Allows(first.MoveOf(batch.shards.front()))) continue;
        if (to.pressure(batch.load) < limit) Consider(best, {first}, to.pressure(batch.load));
        for (const auto& [other_owner, other] : to.batches) {
          if (!other.at_rest || other_owner == owner) continue;
          for (Node* last : emptiest) {
            const double left = std::max(to.pressure(batch.load - other.load), last->pressure(other.load));
            if (left < limit && last != &from) Consider(best, {first, {other_owner, &to, last}}, left);
          }
        }
      }
    }
    for (const Transfer& transfer : best.transfers) Make(transfer);
  }

  void Consider(Relief& best, std::initializer_list<Transfer> transfers, double pressure) const {
    std::pair<size_t, double> cost{0, pressure};
    for (const Transfer& transfer : transfers) {
      for (const ShardId shard : transfer.batch().shards) {
        if (!round_.Allows(transfer.MoveOf(shard))) return;
        cost.first += round_.Changes(shard) ? 0 : 1;
      }
    }
    const auto possible = [this](const Transfer& transfer) {
      return std::ranges::all_of(transfer.batch().shards,
                                 [&](ShardId shard) { return round_.Outcome(transfer.MoveOf(shard)).has_value(); });
    };
    if (cost < best.cost && std::ranges::all_of(transfers, possible)) best = {transfers, cost};
  }

  void Make(const Transfer& transfer) {
    const Batch batch = std::move(transfer.from->batches.extract(transfer.owner).mapped());
    for (const ShardId shard : batch.shards) round_.Make(transfer.MoveOf(shard));
    transfer.from->load -= batch.load;
    transfer.to->load += batch.load;
    // It may have joined another batch, so neither moves again in this pass.
    transfer.to->batches[transfer.owner].at_rest = false;
  }

  Round& round_;
  const ClusterModel& model_;
  std::map<NodeId, Node> nodes_;
};

}  // namespace

void GatherStandbys(Round& round) { Gathering(round).Run(); }

}  // namespace tercet::control
