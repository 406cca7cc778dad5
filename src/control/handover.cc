#include "control/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

constexpr Duration kHandoverTick = 1s;
// Doubles each time, since the other controller may answer and yet be unable to lead.
constexpr Duration kFirstPatience = 2s;
// Long enough for the second machine's controller to win and make way too.
constexpr Duration kAbstainAfterHandover = 10s;

}  // namespace

Handover::Handover(Runtime& runtime, Peers& peers, const ControlWatch& watch, const ControllerOptions& options,
                   const std::unique_ptr<ControlLeader>& leader, Election& election)
    : runtime_(runtime),
      peers_(peers),
      watch_(watch),
      address_(options.advertise.value_or(options.listen)),
      build_(options.build),
      leader_(leader),
      election_(election),
      patience_(kFirstPatience),
      calm_at_(runtime.Now()),
      ticker_(runtime, kHandoverTick, [this] { Tick(); }) {
  peers.Serve<AskAddress>([this](const Process&, AskAddress ask, Responder<AskAddress> respond) {
    AnswerIfFit(std::move(ask.nodes), std::move(respond));
  });
}

// The leader's memory is thrown away when it makes way, so a successor must be known to reach etcd and the nodes.
void Handover::AnswerIfFit(std::vector<Address> nodes, Responder<AskAddress> respond) {
  if (!election_.following()) return respond(Fail(Code::kUnavailable, "it does not follow the election"));
  if (nodes.empty()) return respond(address_);
  const NodeId next = peers_.Alias(nodes.back());
  nodes.pop_back();
  peers_.Call(
      next, Probe{}, kHandoverTick,
      life_.Bind([this, nodes = std::move(nodes), respond = std::move(respond)](const Result<Process>& answer) mutable {
        if (!answer) return respond(Fail(Code::kUnavailable, "it can't reach every node"));
        AnswerIfFit(std::move(nodes), std::move(respond));
      }));
}

void Handover::Tick() {
  if (!Exposed()) calm_at_ = runtime_.Now();
  if (runtime_.Now() - calm_at_ < patience_) return;
  AskAddress ask;
  for (const auto& [id, node] : leader_->roster().nodes()) {
    if (leader_->model().Of(id).available()) ask.nodes.push_back(node.info().address);
  }
  for (const Address& controller : watch_.Running(build_)) {
    peers_.Call(peers_.Alias(controller), ask, kHandoverTick, life_.Bind([this](const Result<Address>& other) {
      if (other) OnAnswer(*other);
    }));
  }
}

// A successor needs both machines to make the epochs its own, so nothing may be amiss.
bool Handover::Exposed() const {
  if (!leader_ || !leader_->shards().all_heard()) return false;
  const std::vector<Shard>& shards = leader_->shards().all();
  const auto on_two = [](const Shard& shard) { return shard.record.active && shard.record.active->OnTwoMachines(); };
  const auto steady = [this](const Shard& shard) {
    const auto up = [this](const Process& member) { return leader_->model().Of(member.node).available(); };
    return leader_->shards().ReadinessOf(shard.record.shard) != Readiness::kChanging &&
           std::ranges::all_of(shard.record.active->members, up);
  };
  return std::ranges::any_of(shards, on_two) && HasNodes(address_) && std::ranges::all_of(shards, steady);
}

bool Handover::HasNodes(const Address& controller) const {
  return std::ranges::any_of(leader_->roster().nodes(), [&](const auto& entry) {
    const NodeInfo& node = entry.second.info();
    return node.address.host == controller.host || node.machine == controller.host;
  });
}

void Handover::OnAnswer(const Address& other) {
  if (!Exposed() || HasNodes(other)) return;
  patience_ *= 2;
  runtime_.Count("control.handed_over");
  election_.StepDown(fmt::format("some logs lie on two machines, and the controller at {} would outlive either of them",
                                 ToString(other)),
                     kAbstainAfterHandover);
}

}  // namespace tercet::control
