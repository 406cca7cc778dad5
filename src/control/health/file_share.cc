#include "control/health/file_share.h"

#include <algorithm>

namespace tercet::control {
namespace {

// Files that fit into a packet still cross a link that drops large ones, each time that it is opened again.
constexpr uint64_t kLeastFileGain = 16 * kKiB;
constexpr double kBusyWithRoom = 0.6;

bool Behind(const Symptoms& symptoms) {
  return symptoms.Has(Symptom::kHoldingHandOffs) || symptoms.Has(Symptom::kStaleBackup);
}

// As behind a link that drops large packets, which no probe shows. Only a backup that lacks more than it has is judged,
// so a wrong verdict at most doubles the copying that was due.
bool GetsNoFiles(const Patient& patient, size_t withholders, Instant now) {
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  // A large file counts as it is copied, and a new one once it is held.
  const uint64_t got = node.report.deep.deep_bytes + node.report.deep.copied_bytes;
  chart.fed_bytes = std::min(chart.fed_bytes, got);
  const bool gains = got - chart.fed_bytes >= kLeastFileGain;
  const bool excused = withholders > 1 || chart.diagnosis.disabled() || node.info().role != Role::kBackup;
  if (gains || excused || !LacksMostFiles(node)) {
    chart.fed_at = now;
    chart.fed_bytes = got;
  }
  return now - chart.fed_at > kFileGrace;
}

}  // namespace

bool HasRoomForFiles(const Node& node, const Diagnosis& diagnosis) {
  return !node.record.draining && !diagnosis.disabled() && !Behind(diagnosis.symptoms) &&
         !node.report.deep.refusing_hand_offs && node.report.deep.merge_busy < kBusyWithRoom;
}

bool LacksMostFiles(const Node& node) { return node.report.deep.missing_bytes > node.report.deep.deep_bytes; }

void RationFiles(const Patient& patient, const Norm& norm, const FileFacts& facts, Instant now) {
  Chart& chart = *patient.chart;
  Diagnosis& diagnosis = chart.diagnosis;
  const bool merges = patient.node->info().role == Role::kMerge;
  const bool behind = Behind(diagnosis.symptoms);
  const bool lags = Shows(patient.node->report, Symptom::kStaleBackup);
  if (lags) {
    chart.backlog.Note(now, patient.node->report.load.backup_backlog);
  } else if (!behind) {
    chart.backlog = {};
  }
  // Moving files would be more work than what is left, and they would only come back.
  const bool catching_up = !merges && behind && (!lags || !chart.backlog.stuck() || facts.newly_back);
  // Only its files draw readers to a backup. A distant one that keeps up is a good one.
  const bool weak = chart.slow_since && now - *chart.slow_since > kFileGrace && Harms(patient.wait, norm.wait) &&
                    diagnosis.health_fault == HealthFault::kSlowCpu && facts.restraint == Restraint::kNone;
  // Its link has cost it every file, and copying them back at once is what would break the link again.
  const bool flaps = !merges && diagnosis.health_fault == HealthFault::kSlowLink && facts.outages > 1 &&
                     patient.node->report.shards_kept == 0 && facts.cut_off;
  if (GetsNoFiles(patient, facts.withholders, now)) {
    chart.files.Cut(now, true);
    if (diagnosis.recovering) Blame(diagnosis, HealthFault::kSlowLink, "none of the files that it lacks get through");
  } else if (flaps || (chart.stalled_since && now - *chart.stalled_since > kFileGrace)) {
    chart.files.Cut(now, true);
  } else if (!behind && !weak) {
    const bool link_broken = facts.cut_off && diagnosis.health_fault == HealthFault::kSlowLink;
    link_broken ? chart.files.Hold(now) : chart.files.Climb(now);
  } else if (catching_up || facts.overload || now - norm.files_tight_at < kFilePace.step) {
    // The last moves must have had time to tell. A newcomer has room only until its share reaches it.
    chart.files.Hold(now);
  } else {
    chart.files.Cut(now, false);
    if (diagnosis.recovering) Blame(diagnosis, merges ? HealthFault::kSlowMerges : HealthFault::kTrailingLog);
  }
}

}  // namespace tercet::control
