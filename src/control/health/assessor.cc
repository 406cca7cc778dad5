#include "control/health/assessor.h"

#include <algorithm>

namespace tercet::control {
namespace {

using Health = Detector::Health;

// Long enough for a supervisor to restart a crashed process.
constexpr Duration kCrashGrace = 1500ms;
// For a node that the leader has never seen up, as when the whole cluster is starting.
constexpr Duration kStartGrace = 5s;
constexpr Duration kBackupGrace = 20s;
constexpr Duration kLeavingGrace = 30s;
constexpr Duration kShardsReturnWithin = 20s;  // To a merge node that is back, and no longer shaky.
// Most nodes do not die at once. More likely the network has split, and copying would be wasted.
constexpr Duration kMassGrace = 60s;

}  // namespace

Assessor::Assessor(Runtime& runtime, const Roster& roster, const Detector& detector, const ClusterModel& model)
    : runtime_(runtime), roster_(roster), detector_(detector), slow_node_detector_(runtime, roster, detector, model) {}

void Assessor::Tick() {
  const auto down = std::ranges::count_if(
      roster_.nodes(), [this](const auto& entry) { return detector_.Of(entry.first).health == Health::kDown; });
  most_are_down_ = 2 * static_cast<size_t>(down) > roster_.nodes().size();
  slow_node_detector_.Tick();
}

Condition Assessor::Assess(const Node& node) const {
  const Detector::Finding& finding = detector_.Of(node.id());
  const Diagnosis& diagnosis = slow_node_detector_.Of(node.id());
  const auto at_fault = [&](NodeId other) {
    return roster_.Find(other) == nullptr || Suspicion(other) > Suspicion(node.id());
  };
  return {.process = node.info().process,
          .role = node.info().role,
          .presence = PresenceOf(node),
          .unheard = !finding.seen,
          .draining = node.record.draining,
          .leaving = node.report.leaving,
          .disk_full = diagnosis.disk_full,
          .newly_full = diagnosis.newly_full,
          .shaky = runtime_.Now() < finding.shaky_until || slow_node_detector_.Unproven(node),
          .just_back = node.info().role == Role::kMerge &&
                       runtime_.Now() < std::max(finding.since, finding.shaky_until) + kShardsReturnWithin,
          .throttling = node.report.load.throttling,
          .stalled = diagnosis.stalled || !node.record.address_fault.empty() ||
                     (node.outdated && node.info().role == Role::kWrite),
          .capacity = diagnosis.capacity,
          .file_capacity = diagnosis.file_capacity,
          .room_bytes = diagnosis.room_bytes,
          .usual_room_bytes = diagnosis.usual_room_bytes,
          .unreachable = finding.unreachable,
          .blameless = !finding.unreachable.empty() && std::ranges::all_of(finding.unreachable, at_fault),
          .files_left = node.report.files_left};
}

int Assessor::Suspicion(NodeId node) const {
  const Detector::Finding& finding = detector_.Of(node);
  const Diagnosis& diagnosis = slow_node_detector_.Of(node);
  if (diagnosis.current() != HealthFault::kNone || diagnosis.link_stands_out) return 3;
  if (runtime_.Now() < finding.in_question_until) return 2;
  return runtime_.Now() < finding.tardy_until ? 1 : 0;
}

Presence Assessor::PresenceOf(const Node& node) const {
  const Detector::Finding& finding = detector_.Of(node.id());
  if (finding.health != Health::kDown) return finding.health == Health::kUp ? Presence::kUp : Presence::kSilent;

  const Duration absence = runtime_.Now() - finding.since;
  Duration grace = finding.seen ? kCrashGrace : kStartGrace;
  if (node.report.leaving) grace = kLeavingGrace;
  if (most_are_down_) grace = kMassGrace;
  if (absence < grace) return Presence::kAway;
  // A node that joins after a death is most likely the replacement.
  const bool replaced = newcomer_at_[static_cast<size_t>(node.info().role)] > finding.since - kCrashGrace;
  if (replaced || node.absence() >= kLongestAbsence) return Presence::kGone;
  if (absence < kBackupGrace) return Presence::kDown;
  if (node.info().role == Role::kWrite || node.record.placeholder) return Presence::kGone;
  return node.info().role == Role::kBackup ? Presence::kAwaited : Presence::kDown;
}

}  // namespace tercet::control
