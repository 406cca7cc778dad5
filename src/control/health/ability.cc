#include "control/health/ability.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/quantity.h"

namespace tercet::control {
namespace {

// A disk near its limit is full and not full by turns.
constexpr Duration kFullProbation = 3s;
// Several merges of a large shard. What fills a disk for longer is unlikely to go by itself.
constexpr Duration kLongestPassingFullness = 2min;
constexpr Duration kLongestStallProbation = 1min;

}  // namespace

void CheckAbility(const Patient& patient, Duration usual_disk_wait, bool choked, Instant now) {
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  Diagnosis& diagnosis = chart.diagnosis;
  const Vitals& vitals = node.report.load.vitals;
  const Duration wait = FromMicroseconds(vitals.disk_wait_us);
  const bool hung = DiskHealthFault(vitals) == HealthFault::kHungDisk && StandsOut(wait, usual_disk_wait, {});

  if (node.report.load.disk_full) chart.full_until = now + kFullProbation;
  if (hung || !vitals.disk_error.empty()) {
    chart.duties.Cut(now, true);
    chart.relieved = false;
    chart.stalled_until = now + std::min(chart.duties.patience() / 4, kLongestStallProbation);
    hung ? Blame(diagnosis, HealthFault::kHungDisk,
                 fmt::format("a call to its disk has waited for {}", FormatDuration(wait)))
         : Blame(diagnosis, HealthFault::kFailingDisk, vitals.disk_error);
  } else if (!node.record.address_fault.empty()) {
    // A dial also times out on a link that is flooded, as a thin one is by its trial.
    const bool flooded =
        diagnosis.trial_bytes_per_second > 0 || choked || FromMicroseconds(vitals.link_delay_us) >= kReportInterval;
    Blame(diagnosis,
          flooded && diagnosis.health_fault == HealthFault::kSlowLink ? HealthFault::kSlowLink
                                                                      : HealthFault::kWrongAddress,
          node.record.address_fault);
  } else if (now < chart.full_until && now >= chart.stalled_until) {
    Blame(diagnosis, HealthFault::kFullDisk);
  }
  const uint64_t room = node.report.deep.room_bytes;
  if (std::max(room, diagnosis.room_bytes) - std::min(room, diagnosis.room_bytes) > diagnosis.room_bytes / 10) {
    diagnosis.room_bytes = room;
  }
  if (diagnosis.room_bytes >= diagnosis.usual_room_bytes || now - chart.usual_room_at > kLongestPassingFullness) {
    diagnosis.usual_room_bytes = diagnosis.room_bytes;
    chart.usual_room_at = now;
  }
  if (!diagnosis.disk_full) chart.full_since = now;
  diagnosis.disk_full = now < chart.full_until;
  // Files that are to go can't explain a disk that has no room at all, or far more than it holds. A holder whose
  // hand-offs have long waited reports none.
  const bool by_files = room > 1 && node.report.deep.deep_bytes >= room / 2;
  diagnosis.newly_full = diagnosis.disk_full && by_files && now - chart.full_since < kLongestPassingFullness;
  diagnosis.stalled = now < chart.stalled_until || !node.record.address_fault.empty();
  chart.stalled_since = diagnosis.stalled ? chart.stalled_since.value_or(now) : std::optional<Instant>();
}

}  // namespace tercet::control
