#include "control/nodes/machines.h"

#include <fmt/core.h>

namespace tercet::control {
namespace {

const Node* FindOnKernel(const Roster& roster, const CheckIn& check_in) {
  for (const auto& [id, node] : roster.nodes()) {
    if (id != check_in.node.process.node && node.record.kernel == check_in.kernel) return &node;
  }
  return nullptr;
}

// Whether the node's recorded machine may have been rebooted, with more of its nodes still to come.
bool AwaitsOthers(const Roster& roster, const Detector& detector, const Node& returned) {
  bool any = false;
  for (const auto& [id, node] : roster.nodes()) {
    if (&node == &returned || node.info().process.machine != returned.info().process.machine) continue;
    if (node.reported() && detector.Of(id).health != Detector::Health::kDown) return false;
    any = true;
  }
  return any;
}

}  // namespace

std::optional<CheckInReply> CorrectMachine(const Roster& roster, const Detector& detector, const CheckIn& check_in) {
  const NodeInfo& info = check_in.node;
  const Node* known = roster.Find(info.process.node);
  const bool enrolled = known != nullptr && known->info().process == info.process;
  if (check_in.kernel == 0 || (enrolled && known->record.kernel == check_in.kernel)) return std::nullopt;

  // Placements name a process together with its machine, so one that has had a map can't change it.
  const bool placed = check_in.map_version.term != 0;
  const Node* model = FindOnKernel(roster, check_in);
  if (model == nullptr && !placed && known != nullptr && !known->record.placeholder &&
      AwaitsOthers(roster, detector, *known)) {
    model = known;
  }
  if (model == nullptr || model->info().machine == info.machine) return std::nullopt;
  if (!placed) return CheckInReply{.verdict = CheckInReply::Verdict::kAskAgain, .machine = model->info().machine};
  return CheckInReply{.verdict = CheckInReply::Verdict::kRefused,
                      .why = fmt::format("it shares a kernel with {}, which counts as the machine {} and not {}: start "
                                         "it again, and it will too",
                                         model->info().name, model->info().machine, info.machine)};
}

}  // namespace tercet::control
