#include "control/placement/layout.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "control/placement/balance.h"
#include "control/placement/staffing.h"
#include "control/placement/succession.h"

namespace tercet::control {
namespace {

// The nodes of a role in the order of their zones and machines, with the shards spread over them in equal ranges. The
// same turn of two rings tends to name the same machine, and different turns different zones.
class Ring {
 public:
  Ring(const ClusterModel& model, Role role) : shard_count_(model.shard_count()) {
    std::ranges::copy_if(model.Alive(role), std::back_inserter(nodes_), &Worker::available);
    std::ranges::sort(nodes_, {}, [](const Worker* node) {
      return std::tuple(node->process.zone, node->process.machine, node->id());
    });
  }

  // Adds the shard's node when the ring is turned by `turn` of `turns` parts.
  void Seat(std::vector<Process>& places, ShardId shard, size_t turn = 0, size_t turns = 1) const {
    if (!nodes_.empty()) places.push_back(At(shard, Offset(turn, turns)));
  }

  const std::vector<const Worker*>& nodes() const { return nodes_; }

 private:
  size_t Offset(size_t turn, size_t turns) const {
    return nodes_.size() >= turns ? nodes_.size() * turn / turns : turn;
  }
  const Process& At(ShardId shard, size_t offset) const {
    return nodes_[(shard * nodes_.size() / shard_count_ + offset) % nodes_.size()]->process;
  }

  size_t shard_count_;
  std::vector<const Worker*> nodes_;
};

// The write nodes by zone, or by machine if there is one zone.
using Domains = std::vector<std::vector<Process>>;

Domains DomainsOf(const Ring& writers) {
  const std::vector<const Worker*>& nodes = writers.nodes();
  const bool one_zone = SameZone(nodes.front()->process, nodes.back()->process);
  Domains domains;
  for (const Worker* node : nodes) {
    const Process* last = domains.empty() ? nullptr : &domains.back().back();
    if (last == nullptr || !(one_zone ? last->machine == node->process.machine : SameZone(*last, node->process)))
      domains.emplace_back();
    domains.back().push_back(node->process);
  }
  return domains;
}

// The element that is 0, 1, -1, 2, -2 and so on from `centre`, around a ring of `size`, as `turn` counts up.
size_t Around(size_t centre, size_t turn, size_t size, bool mirrored = false) {
  const size_t distance = (turn + 1) / 2;
  return (centre + ((turn % 2 == 1) != mirrored ? distance : size - distance)) % size;
}

// Up to `count` standbys for an owner, none of which displaces the voter of `draft`. The other domains take turns, from
// the next one on. Within each, those nearest to the owner's own rank come first, so that all nodes get as many.
// Single standbys form rings, and every other ring runs backward. So a new node fits into one whatever its zone.
std::vector<Process> StandbysFor(const Domains& domains, size_t home, size_t rank, const Placement& draft,
                                 size_t count) {
  std::vector<Process> standbys;
  for (size_t step = 0, seen = 1; std::exchange(seen, 0) > 0; ++step) {
    for (size_t turn = 1; turn < domains.size(); ++turn) {
      const size_t other = Around(home, turn, domains.size(), count == 1 && rank % 2 == 1);
      const std::vector<Process>& nodes = domains[other];
      if (step >= nodes.size()) continue;
      ++seen;
      const Process& node = nodes[Around(rank * nodes.size() / domains[home].size(), step, nodes.size(), other < home)];
      if (!DisplacesVoter(draft, node)) standbys.push_back(node);
      if (standbys.size() == count) return standbys;
    }
  }
  return standbys;
}

// Cuts each owner's range into one batch for each of its standbys.
void SeatStandbys(const Ring& writers, size_t count, std::vector<Placement>& drafts) {
  const Domains domains = DomainsOf(writers);
  auto draft = drafts.begin();
  for (size_t home = 0; home < domains.size(); ++home) {
    for (size_t rank = 0; rank < domains[home].size(); ++rank) {
      const auto anothers = [&](const Placement& each) { return each.owner() != domains[home][rank]; };
      const size_t owned = std::find_if(draft, drafts.end(), anothers) - draft;
      for (size_t i = 0; i < owned; ++i, ++draft) {
        const std::vector<Process> standbys = StandbysFor(domains, home, rank, *draft, std::min(count, owned));
        if (!standbys.empty()) draft->members.push_back(standbys[i * standbys.size() / owned]);
      }
    }
  }
}

// Of every shard, or of none if there is no write node.
std::vector<Placement> Drafts(const ClusterModel& model) {
  const Ring writers(model, Role::kWrite);
  const Ring mergers(model, Role::kMerge);
  const Ring backups(model, Role::kBackup);
  const size_t turns = std::max<size_t>(model.backup_copies() + 1, 3);
  std::vector<Placement> drafts(model.shard_count());
  for (ShardId shard = 0; shard < drafts.size(); ++shard) {
    Placement& draft = drafts[shard];
    writers.Seat(draft.members, shard);
    if (draft.members.empty()) return {};
    mergers.Seat(draft.mergers, shard);
    for (size_t copy = 1; copy <= model.backup_copies(); ++copy)
      backups.Seat(draft.backups, shard, turns - copy, turns);
  }
  if (!drafts.empty()) SeatStandbys(writers, StandbysOfAnOwner(model), drafts);
  return drafts;
}

// Returns whether it could, with neither shard's holders coming closer together.
bool TradeLastBackups(Placement& one, Placement& other) {
  const auto suits = [](const Placement& draft, const Process& backup) {
    const Process& last = draft.backups.back();
    return !OnMachine(draft.backups, backup.machine) && Crowding(draft, last, backup) <= Crowding(draft, last, last);
  };
  if (!suits(one, other.backups.back()) || !suits(other, one.backups.back())) return false;
  std::swap(one.backups.back(), other.backups.back());
  return true;
}

// On the rings a backup has all its shards in common with two others. So each range is cut into batches, and all but
// the first trade their last backup with a range on one of the next machines. Trades keep the shares even.
void Scatter(const ClusterModel& model, std::vector<Placement>& drafts) {
  if (drafts.empty() || drafts.front().backups.size() < 2) return;
  std::set<MachineId> machines;
  for (const Worker* node : model.Alive(Role::kBackup)) machines.insert(node->process.machine);
  const auto first_of = [&](size_t machine) {
    return (machine * drafts.size() + machines.size() - 1) / machines.size();
  };
  const size_t range = model.Quota(Role::kBackup, Duty::kMember);
  std::vector<bool> traded(drafts.size());
  for (size_t shard = 0; shard < drafts.size(); ++shard) {
    const size_t machine = shard * machines.size() / drafts.size();
    const size_t offset = shard - first_of(machine);
    for (size_t step = offset % range * (kSpread / 2) / range; step > 0 && !traded[shard]; --step) {
      const size_t other = first_of(machine + step) + offset;
      if (other >= drafts.size() || traded[other]) continue;
      traded[shard] = traded[other] = TradeLastBackups(drafts[shard], drafts[other]);
    }
  }
}

}  // namespace

void LayOut(ClusterModel& model) {
  std::vector<Placement> drafts = Drafts(model);
  Scatter(model, drafts);
  for (ShardId shard = 0; shard < drafts.size(); ++shard) {
    if (model.placement(shard)) continue;
    const Placement& draft = drafts[shard];
    // Staff mends what the rings got wrong where zones and machines differ.
    if (const auto placement = Staff(model, shard, draft, model.Of(draft.owner().node))) {
      model.Assign(shard, *placement);
    }
  }
}

bool RefineLayout(ClusterModel& model, const std::function<bool(ShardId)>& is_draft) {
  std::vector<Readiness> readiness;
  readiness.reserve(model.shard_count());
  for (ShardId shard = 0; shard < model.shard_count(); ++shard)
    readiness.push_back(model.placement(shard) && is_draft(shard) ? Readiness::kSettled : Readiness::kChanging);
  return !Balance(model, std::move(readiness)).empty();
}

}  // namespace tercet::control
