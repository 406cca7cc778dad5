#include "control/nodes/assessor.h"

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
// Most nodes do not die at once. More likely the network has split, and copying would be wasted.
constexpr Duration kMassGrace = 60s;

constexpr Duration kLagProbation = 60s;
// A disk near its limit is full and not full by turns.
constexpr Duration kFullProbation = 3s;

constexpr Duration kRefusingAfter = 3s;
// A merger at its limit refuses in spells, and shorter gaps than this do not end one.
constexpr Duration kRefusalGap = 2s;
constexpr Duration kReliefInterval = 10s;
constexpr Duration kRestoreInterval = 60s;
constexpr double kReliefStep = 0.7;
constexpr double kLeastShare = 0.05;
constexpr double kBusyWithRoom = 0.6;

bool HasRoom(const Node& node) {
  const NodeReport& report = node.report;
  return !report.deep.refusing_hand_offs && !report.load.disk_full && report.deep.merge_busy < kBusyWithRoom;
}

}  // namespace

Assessor::Assessor(Runtime& runtime, const Roster& roster, const Detector& detector)
    : runtime_(runtime), roster_(roster), detector_(detector), mergers_moved_at_(runtime.Now()) {}

void Assessor::Tick() {
  size_t down = 0;
  mergers_have_room_ = false;
  for (const auto& [id, node] : roster_.nodes()) {
    const Health health = detector_.Of(id).health;
    if (health == Health::kDown) ++down;
    if (health == Health::kUp && node.info().role == Role::kMerge && !node.record.draining && HasRoom(node)) {
      mergers_have_room_ = true;
    }
  }
  most_are_down_ = 2 * down > roster_.nodes().size();
}

Condition Assessor::Assess(const Node& node) {
  const Instant now = runtime_.Now();
  const Detector::Finding& finding = detector_.Of(node.id());
  History& history = history_[node.id()];
  if (node.report.load.disk_full) history.full_until = now + kFullProbation;
  if (node.info().role == Role::kMerge) WeighMerger(node, history);
  return {.process = node.info().process,
          .role = node.info().role,
          .presence = PresenceOf(node),
          .unheard = !finding.seen,
          .draining = node.record.draining,
          .leaving = node.report.leaving,
          .disk_full = now < history.full_until,
          .shaky = now < finding.shaky_until || now < history.lagged_until,
          .refusing_hand_offs = history.refusing_since && now - *history.refusing_since > kRefusingAfter,
          .throttling = node.report.load.throttling,
          .file_capacity = history.merge_share,
          .unreachable = finding.unreachable};
}

void Assessor::NoteLagging(NodeId node) { history_[node].lagged_until = runtime_.Now() + kLagProbation; }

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
  return absence < kBackupGrace && !replaced ? Presence::kDown : Presence::kGone;
}

void Assessor::WeighMerger(const Node& node, History& history) {
  const Instant now = runtime_.Now();
  const bool up = detector_.Of(node.id()).health == Health::kUp;
  if (up && (node.report.deep.refusing_hand_offs || node.report.load.disk_full)) {
    history.refused_at = now;
    if (!history.refusing_since) history.refusing_since = now;
  } else if (now - history.refused_at > kRefusalGap) {
    history.refusing_since.reset();
  }

  // The last moves must have had time to tell. A newcomer has room only because its share has yet to reach it.
  const Instant joined = newcomer_at_[static_cast<size_t>(Role::kMerge)];
  const Duration unchanged = now - std::max({history.share_changed_at, mergers_moved_at_, joined});
  if (history.refusing_since) {
    if (now - *history.refusing_since < kRefusingAfter || !mergers_have_room_ || unchanged < kReliefInterval) return;
    runtime_.Count("control.merger_relieved");
    history.merge_share = std::max(history.merge_share * kReliefStep, kLeastShare);
    history.share_changed_at = now;
  } else if (history.merge_share < 1 && up && HasRoom(node) &&
             std::min(unchanged, now - history.refused_at) > kRestoreInterval) {
    history.merge_share = std::min(history.merge_share / kReliefStep, 1.0);
    history.share_changed_at = now;
  }
}

}  // namespace tercet::control
