#include "control/members/membership.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/trial.h"
#include "control/placement/absence.h"
#include "control/placement/rest.h"

namespace tercet::control {

Membership::Membership(Runtime& runtime, Peers& peers, Duration suspect_after, const Parts& parts,
                       const Records& records)
    : runtime_(runtime),
      peers_(peers),
      model_(parts.model),
      publisher_(parts.publisher),
      shards_(parts.shards),
      roster_(runtime, peers, parts.metadata_store, records),
      detector_(runtime, peers, suspect_after, [this](NodeId id) { OnChanged(id); }),
      machines_(runtime, roster_, detector_),
      assessor_(runtime, roster_, detector_, parts.model),
      addresses_(runtime, peers, roster_),
      key_vetting_(roster_, detector_, parts.watch),
      refresh_(runtime, [this] { RefreshChanged(); }) {
  shards_.Consult(detector_);
  for (const auto& [id, node] : roster_.nodes()) OnListed(id);
}

std::optional<CheckInReply> Membership::Admit(const CheckIn& check_in) {
  const NodeInfo& info = check_in.node;
  const NodeId id = info.process.node;
  const auto needed = [this, id](Incarnation run) { return Placed(id, run); };
  if (check_in.removed) return roster_.Admit(check_in, needed);
  if (const auto name = roster_.NameFor(check_in, !shards_.all().empty())) {
    return CheckInReply{.verdict = CheckInReply::Verdict::kAskAgain, .name = *name};
  }
  if (auto reply = machines_.Correct(check_in)) return reply;
  const bool newcomer = roster_.Find(id) == nullptr;
  if (auto reply = roster_.Admit(check_in, needed)) return reply;
  roster_.Describe(id, check_in);
  if (newcomer) assessor_.NoteNewcomer(info.role);
  if (!Of(id).reported()) OnListed(id);
  machines_.NoteCheckIn(id);
  const bool waits = !Of(id).reported() && check_in.map_version.term == 0 && machines_.Awaits(Of(id));
  return waits ? std::optional(CheckInReply{.verdict = CheckInReply::Verdict::kAskAgain}) : std::nullopt;
}

bool Membership::Placed(NodeId node, Incarnation run) const {
  const auto is_it = [&](const Process& process) { return process.node == node && process.incarnation == run; };
  return std::ranges::any_of(shards_.all(), [&](const Shard& shard) {
    return shard.record.active && std::ranges::any_of(Everyone(*shard.record.active), is_it);
  });
}

void Membership::OnReport(Node& node, const CheckIn& check_in) {
  const bool leaves = check_in.report.leaving && !node.report.leaving;
  if (!node.reported() && node.info().role != Role::kWrite && check_in.report.deep.deep_bytes == 0)
    model_.NoteEmptyDisk(node.id());
  if (node.report.keyring != check_in.report.keyring) key_vetting_.Recount();
  node.Take(check_in, runtime_.Now());
  addresses_.OnReport(node);
  detector_.NoteStalls(node.id(), check_in.report.load.vitals.stalls);
  detector_.OnReport(node.id(), check_in.hears, check_in.report.suspects);
  detector_.Locate(check_in.hears);
  assessor_.OnReport(node.id(), check_in.report);
  if (const uint64_t rate = slow_node_detector().Of(node.id()).trial_bytes_per_second)
    peers_.Send(node.id(), LinkTrial{rate});
  if (leaves) Refresh(node);
}

auth::KeyringVerdict Membership::JudgeKeyring(Node& node, const auth::KeyringState& state) {
  const Role role = node.info().role;
  auth::KeyringVerdict verdict = key_vetting_.Judge(state, ServesClients(role), node.stayed_up);
  node.stayed_up = node.stayed_up && detector_.Of(node.id()).health != Detector::Health::kDown;
  const bool outdated = verdict.held_with != 0;
  if (std::exchange(node.outdated, outdated) != outdated) Refresh(node);
  if (role != Role::kWrite) verdict.admins.reset();
  return verdict;
}

void Membership::SetDraining(NodeId id, bool draining) {
  roster_.SetDraining(id, draining);
  Refresh(Of(id));
}

void Membership::TakeOrders(const OrderBook& orders) {
  for (const NodeId id : roster_.TakeOrders(orders)) OnChanged(id);
  roster_.NumberDrains();
}

void Membership::Remove(NodeId id, bool emptied) {
  roster_.Remove(id, emptied);
  OnDelisted(id);
}

void Membership::RecallRemoval(const NodeInfo& info) {
  const bool listed = roster_.Find(info.process.node) != nullptr;
  roster_.RecallRemoval(info);
  if (listed) OnDelisted(info.process.node);
}

void Membership::Expel(NodeId id) {
  roster_.Expel(id);
  OnDelisted(id);
}

void Membership::ExpelStrays(uint64_t cluster_id) {
  std::vector<NodeId> strays;
  for (const auto& [id, node] : roster_.nodes()) {
    if (node.cluster_id != 0 && node.cluster_id != cluster_id) strays.push_back(id);
  }
  for (const NodeId id : strays) Expel(id);
}

void Membership::Tick() {
  addresses_.Tick();
  detector_.Tick();
  // Going through thousands of nodes is too much for every tick. One that goes down or comes up is refreshed at once in
  // any case.
  constexpr Duration kGapPerNode = 100us;
  if (runtime_.Now() < assess_at_) return;
  assess_at_ = runtime_.Now() + kGapPerNode * static_cast<int64_t>(roster_.nodes().size());
  assessor_.Tick();
  key_vetting_.Recount();
  CountAbsences();
  for (const auto& [id, node] : roster_.nodes()) {
    roster_.SetRation(id, slow_node_detector().RationOf(id));
    Refresh(node);
  }
}

// The count is in etcd, so that neither a new leader nor a return that is too short to catch up starts the wait anew.
void Membership::CountAbsences() {
  constexpr Duration kStep = 10s;
  if (runtime_.Now() < absences_counted_at_ + kStep) return;
  absences_counted_at_ += kStep;
  for (const auto& [id, node] : roster_.nodes()) {
    if (node.info().role == Role::kWrite) continue;
    if (!model_.Of(id).alive()) {
      if (node.info().role == Role::kMerge && !IsAwaitedMerger(model_, id)) continue;
      roster_.SetAbsence(id, std::min(node.absence() + kStep, kLongestAbsence));
    } else if (node.reported() && node.report.deep.missing_bytes == 0 &&
               runtime_.Now() > detector_.Of(id).since + kStep) {
      roster_.SetAbsence(id, 0s);
    }
  }
}

void Membership::OnChanged(NodeId id) {
  key_vetting_.Recount();
  changed_.insert(id);
  refresh_.Request();
}

void Membership::ListAbsent(const NodeInfo& info) {
  if (info.role <= Role::kBackup && roster_.AddAbsent(info)) OnListed(info.process.node);
}

void Membership::ListAbsentees(const Placement& placement) {
  for (const Process& process : Everyone(placement)) {
    const Role holder = placement.HasBackup(process) ? Role::kBackup : Role::kMerge;
    const Role role = placement.HasHolder(process) ? holder : Role::kWrite;
    if (roster_.AddPlaceholder(process, role)) OnListed(process.node);
  }
}

void Membership::OnListed(NodeId id) {
  detector_.Track(Of(id).info().process);
  machines_.Track(Of(id));
  OnChanged(id);
}

void Membership::OnDelisted(NodeId id) {
  detector_.Forget(id);
  machines_.Forget(id);
  assessor_.Forget(id);
  model_.Forget(id);
  publisher_.RemoveNode(id);
  shards_.OnNodeChanged(id);
}

void Membership::RefreshChanged() {
  for (const NodeId id : std::exchange(changed_, {})) {
    shards_.OnFinding(id);
    if (Node* node = roster_.Find(id)) {
      if (detector_.Of(id).health == Detector::Health::kDown) node->stayed_up = false;
      Refresh(*node);
      publisher_.SetNode(InfoOf(*node));
    }
  }
}

void Membership::Refresh(const Node& node) {
  Condition condition = assessor_.Assess(node);
  // While the others could not do without it, it works like any other node.
  condition.draining = condition.draining && CheckRemoval(model_, node.info()).has_value();
  const bool was_alive = model_.Of(node.id()).alive();
  const bool changed = model_.SetCondition(condition);
  if (!changed && !assessor_.slow_node_detector().Of(node.id()).news) return;
  if (publisher_.started() && was_alive != model_.Of(node.id()).alive()) {
    runtime_.Log(was_alive ? Severity::kWarning : Severity::kInfo,
                 fmt::format("{} is {}", node.info().name, was_alive ? "down" : "up"));
  }
  publisher_.SetNode(InfoOf(node));
  shards_.OnNodeChanged(node.id());
}

NodeInfo Membership::InfoOf(const Node& node) const {
  NodeInfo info = node.info();
  info.up = detector_.Of(node.id()).health != Detector::Health::kDown && !node.record.placeholder;
  // This etcd may be a copy, and the address that of another cluster's node with the same name, id and secret.
  if (!detector_.Of(node.id()).located) info.address = {};
  info.health_fault = assessor_.slow_node_detector().Of(node.id()).current();
  info.keeps_last_copies = !model_.Of(node.id()).draining;
  return info;
}

}  // namespace tercet::control
