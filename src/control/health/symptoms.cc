#include "control/health/symptoms.h"

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

constexpr Duration kEvidenceNeeded = 3s;
// So a symptom that shows a third of the time or more stays.
constexpr int kFadesSlowerBy = 2;

constexpr Duration kLoadGoneAfter = 5s;

// Latency comes and goes in longer spells than debt does, and only status goes by it.
Duration MostEvidence(Symptom symptom) { return symptom >= Symptom::kSlowCommits ? 30s : kEvidenceNeeded; }

constexpr double kMergersSaturated = 0.85;
// The staleness that backups promise.
constexpr uint64_t kBackupLagMs = 2000;
// The latency that writes aim for. A commit waits for several turns of a loop, and for a round trip and a sync or two.
constexpr uint64_t kSlowCommitUs = 25'000;

}  // namespace

bool Shows(const NodeReport& report, Symptom symptom) {
  const NodeLoad& load = report.load;
  switch (symptom) {
    case Symptom::kInDebt:
      return load.throttling || (load.debt_limit_bytes > 0 && 2 * load.debt_bytes > load.debt_limit_bytes);
    case Symptom::kSlowCommits:
      return load.commit_p99_us > kSlowCommitUs;
    case Symptom::kHoldingHandOffs:
      return report.deep.refusing_hand_offs;
    case Symptom::kMergesBusy:
      return report.deep.merge_busy > kMergersSaturated;
    case Symptom::kStaleBackup:
      return load.backup_lag_ms > kBackupLagMs;
    case Symptom::kBusyLoop:
      return load.vitals.loop_delay_us > kSlowCommitUs / 16;
    case Symptom::kSlowSyncs:
      return load.vitals.disk_delay_us > kSlowCommitUs / 4;
    case Symptom::kSlowRoundTrips:
      return load.vitals.link_delay_us > kSlowCommitUs / 4;
  }
  return false;
}

bool Symptoms::LoadHasGone(const NodeReport& report, Duration elapsed) {
  const uint64_t total = report.load.writes + report.load.reads;
  const uint64_t before = std::exchange(requests_, total);
  // A first report counts all since the node's start.
  const auto requests = static_cast<double>(before == 0 || total < before ? 0 : total - before);
  if (Shows(report, Symptom::kSlowCommits)) {
    // A moving average, since reports come at their own pace.
    const Duration span = std::max(elapsed, kEvidenceNeeded);
    slow_rate_ += (requests - slow_rate_ * Seconds(elapsed)) / Seconds(span);
    fast_for_ = {};
    fast_requests_ = 0;
    return false;
  }
  fast_for_ += elapsed;
  fast_requests_ += requests;
  return fast_for_ >= kLoadGoneAfter && 2 * fast_requests_ < slow_rate_ * Seconds(fast_for_);
}

void Symptoms::Note(const NodeReport& report, Duration elapsed) {
  // Its long memory is for a steady load. After a surge it would go on advising nodes that nobody needs.
  if (LoadHasGone(report, elapsed)) latches_[static_cast<size_t>(Symptom::kSlowCommits)] = {};
  for (size_t i = 0; i < latches_.size(); ++i) {
    Latch& latch = latches_[i];
    const auto symptom = static_cast<Symptom>(i);
    latch.evidence += Shows(report, symptom) ? elapsed : -elapsed / kFadesSlowerBy;
    latch.evidence = std::clamp(latch.evidence, Duration::zero(), MostEvidence(symptom));
    // With no more than it took to begin, a symptom at its threshold would end and begin again every few seconds.
    if (!latch.on && latch.evidence >= kEvidenceNeeded) latch.evidence = MostEvidence(symptom);
    latch.on = latch.evidence >= kEvidenceNeeded || (latch.on && latch.evidence > Duration::zero());
  }
}

}  // namespace tercet::control
