#include "control/status/bottleneck.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "control/status/troubles.h"

namespace tercet::control {
namespace {

std::string Plural(Role role) { return role == Role::kBackup ? "backups" : fmt::format("{} nodes", RoleName(role)); }

// Some nodes of one role.
struct Group {
  Role role;
  std::vector<const Node*> nodes;
  size_t of = 0;  // The nodes of the role that can work.

  explicit operator bool() const { return !nodes.empty(); }
  bool most() const { return 2 * nodes.size() > of; }

  // Of many, the list and the count would change all the time.
  std::string Who() const {
    if (nodes.size() == 1) return nodes.front()->info().name;
    if (most()) return fmt::format("{} {}", of == 2 ? "both" : "most", Plural(role));
    return fmt::format(
        "{} and others",
        std::ranges::min(nodes, {}, [](auto* node) { return std::string_view(node->info().name); })->info().name);
  }
};

class Finder {
 public:
  explicit Finder(const StatusInput& status_input) : status_input_(status_input) {}

  Bottleneck Run() const {
    for (const Role role : {Role::kWrite, Role::kMerge}) {
      if (status_input_.model.Alive(role).empty())
        return {role, fmt::format("No {0} node is up. Add a {0} node.", RoleName(role))};
    }
    for (const Role role : {Role::kMerge, Role::kWrite, Role::kBackup}) {
      if (const Group blocking = Select(role, [&](const Node& node) { return Blocks(status_input_, node); })) {
        return OfDisabled(blocking);
      }
    }
    const Group in_debt = With(Role::kWrite, Symptom::kInDebt);
    if (const Group refusing = With(Role::kMerge, Symptom::kHoldingHandOffs)) {
      return Overloaded(refusing, "hand-offs wait for merges");
    }
    if (in_debt) return OfDebt(in_debt);
    if (const Group stale = With(Role::kBackup, Symptom::kStaleBackup)) {
      return Overloaded(stale, "the log is applied over 2 s late");
    }
    if (const Group slow = With(Role::kWrite, Symptom::kSlowCommits)) return OfSlowCommits(slow);
    return {.words = "None: every role keeps up."};
  }

 private:
  const Diagnosis& Of(const Node& node) const { return status_input_.slow_node_detector.Of(node.id()); }

  template <class Test>
  Group Select(Role role, Test test) const {
    Group group{role};
    for (const Worker* worker : status_input_.model.Alive(role)) {
      const Node* node = status_input_.roster.Find(worker->id());
      if (node == nullptr) continue;
      if (!worker->draining && !Of(*node).disabled()) ++group.of;
      if (test(*node)) group.nodes.push_back(node);
    }
    return group;
  }

  Group With(Role role, Symptom symptom) const {
    return Select(role, [&](const Node& node) {
      const bool idle = std::ranges::all_of(status_input_.model.Of(node.id()).duties, &std::set<ShardId>::empty);
      return !idle && !node.record.draining && Of(node).symptoms.Has(symptom);
    });
  }

  Bottleneck OfDisabled(const Group& group) const {
    const Node& first = *group.nodes.front();
    const HealthFaultText text = TextOf(Of(first).health_fault);
    std::string words =
        fmt::format("{}{}: {}. ", first.info().name, group.nodes.size() > 1 ? " and others" : "", text.cause);
    if (std::ranges::any_of(status_input_.model.Alive(group.role), [&](const Worker* other) {
          return other->available() && !status_input_.slow_node_detector.Of(other->id()).disabled();
        })) {
      return {.words = words + fmt::format("Shards are moving to the other {}.", Plural(group.role))};
    }
    if (Of(first).health_fault == HealthFault::kFullDisk) {
      return {group.role, words + fmt::format("No other has room. Add {}, or delete keys.", Plural(group.role))};
    }
    return {group.role, words + fmt::format("{} Or add a {} node to take over.", text.cure, RoleName(group.role))};
  }

  Bottleneck OfDebt(const Group& in_debt) const {
    const Group cut_off = Select(Role::kMerge, [&](const Node& merger) {
      const Worker& worker = status_input_.model.Of(merger.id());
      return std::ranges::any_of(in_debt.nodes, [&](const Node* owner) { return !worker.Reaches(owner->id()); });
    });
    if (cut_off) {
      return {.words = fmt::format("Debt builds up on {}: links to {} are broken. Check the network.", in_debt.Who(),
                                   cut_off.Who())};
    }
    if (const Group busy = With(Role::kMerge, Symptom::kMergesBusy)) {
      return Overloaded(busy, "debt builds up, and merging is at its limit");
    }
    if (const Group busy = With(Role::kWrite, Symptom::kBusyLoop)) {
      return Overloaded(busy, "debt builds up, and the CPU is at its limit");
    }
    return Waiting(fmt::format("Debt builds up on {}, though the merge nodes have room", in_debt.Who()),
                   {Role::kMerge, Role::kBackup}, " A shard makes one hand-off at a time; raise debt_limit_bytes.");
  }

  Bottleneck OfSlowCommits(const Group& slow) const {
    for (const Role role : {Role::kWrite, Role::kBackup}) {
      const Group busy = With(role, Symptom::kBusyLoop);
      if (role == Role::kWrite ? !busy.nodes.empty() : busy.most()) {
        return Overloaded(busy, "the slowest 1% of commits take over 25 ms, and the CPU is at its limit");
      }
    }
    return Waiting(fmt::format("The slowest 1% of commits take over 25 ms on {}", slow.Who()),
                   {Role::kWrite, Role::kBackup}, " No CPU, disk or link stays slow, so they meet short stalls.");
  }

  // For work that waits while no CPU is at its limit. More nodes would wait as long.
  Bottleneck Waiting(const std::string& effect, std::initializer_list<Role> roles, std::string_view otherwise) const {
    for (const Role role : roles) {
      if (const Group disks = With(role, Symptom::kSlowSyncs)) {
        return {.words = fmt::format("{}: syncs are slow on {}. Use faster disks, or ones that nothing else writes to.",
                                     effect, disks.Who())};
      }
      if (const Group links = With(role, Symptom::kSlowRoundTrips)) {
        return {.words = fmt::format("{}: round trips are slow from {}. Check the network.", effect, links.Who())};
      }
    }
    return {.words = fmt::format("{}.{}", effect, otherwise)};
  }

  // For nodes that have more work than they can do. Another helps only if it would get some of theirs.
  Bottleneck Overloaded(const Group& group, std::string_view symptom) const {
    const Role role = group.role;
    const std::string words = fmt::format("The {} are the bottleneck: {} on {}. ", Plural(role), symptom, group.Who());
    const Duty duty = role == Role::kWrite ? Duty::kOwner : role == Role::kMerge ? Duty::kMerger : Duty::kBackup;
    if (std::ranges::all_of(group.nodes,
                            [&](auto* node) { return status_input_.model.Of(node->id()).shards(duty).size() < 2; })) {
      return {.words = words +
                       "One shard is too much for a node, so more nodes would not help. Use faster machines, or "
                       "a cluster of more shards."};
    }
    if (role == Role::kBackup && group.of < status_input_.model.backup_copies()) {
      return {.words = words + "Another backup would be one more copy. Use a faster machine, or lower backup_copies."};
    }
    const auto ailing = [&](const Node* node) { return Of(*node).health_fault != HealthFault::kNone; };
    if (std::ranges::all_of(group.nodes, ailing) && !group.most()) {
      const Diagnosis& first = Of(*group.nodes[0]);
      const bool sheds = first.disabled() || first.capacity < 1 || first.file_capacity < 1;
      return {.words = fmt::format("{}{}{}", words, sheds ? "Its peers are taking over. " : "",
                                   TextOf(first.health_fault).cure)};
    }
    return {role, words + fmt::format("Add {}.", Plural(role))};
  }

  const StatusInput& status_input_;
};

}  // namespace

Bottleneck FindBottleneck(const StatusInput& status_input) { return Finder(status_input).Run(); }

}  // namespace tercet::control
