#include "control/shards/shard.h"

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

// Doubles with each attempt, so that an epoch change that is merely slow gets through in the end.
constexpr Duration kStalledAfter = 2s;
// A change takes many turns of the new owner's loop and several syncs, and another proposal would only make it start
// again.
constexpr int kTurnsPerChange = 64;
constexpr int kSyncsPerChange = 8;
constexpr Duration kLongestChange = 8s;
constexpr Duration kFirstBackoff = 10ms;
// A member that returns in this time settles the matter for certain.
constexpr Duration kWaitForAbsent = 45s;
constexpr unsigned kStallDoublings = 4;
constexpr unsigned kBackoffDoublings = 8;

bool IsAbout(const ShardReport& report, const Process& from, const Placement& placement) {
  return report.epoch == placement.epoch && from == placement.owner();
}

}  // namespace

const ShardReport* Shard::serving() const {
  return Says(of_active, ShardPhase::kServing) ? &of_active->report : nullptr;
}

std::string Shard::waiting_for() const {
  const auto& word = record.proposal ? of_proposal : of_active;
  return word ? word->report.waiting_for : "";
}

Waiver Shard::needs() const { return record.proposal && of_proposal ? of_proposal->report.needs : Waiver::kLoss; }

std::optional<Instant> Shard::goes_on_at() const {
  const bool plain = waiver == Waiver::kNone && record.proposal && record.proposal->waiver == Waiver::kNone;
  if (!plain || !record.active || !of_proposal || !of_proposal->report.needs_no_operator) return std::nullopt;
  return confirmation.since() + kWaitForAbsent;
}

bool Shard::Stalled(Instant now) const {
  const unsigned doublings = std::min(std::max(attempts, 1U) - 1, kStallDoublings);
  return now - alive_at > kStalledAfter * (1U << doublings);
}

bool Shard::BackingOff(Instant now) const {
  return attempts > 2 && now - proposed_at < kFirstBackoff * (1U << std::min(attempts - 2, kBackoffDoublings));
}

void Shard::Succeed(Placement next) {
  record.active = std::move(next);
  record.proposal.reset();
  confirmation = {};
}

Shard::Heard Shard::Hear(const Process& from, const ShardReport& report, const Pace& pace, Instant now) {
  const uint64_t highest = std::max(report.highest_epoch, report.epoch.number);
  const bool known = highest <= std::exchange(highest_epoch, std::max(highest_epoch, highest));
  const bool serves = report.phase == ShardPhase::kServing;
  if (serves) reached = std::max(reached, CommitPoint{report.epoch, report.commit});
  const bool needs_time =
      now - changed_at < std::min(kTurnsPerChange * pace.turn + kSyncsPerChange * pace.sync, kLongestChange);

  if (record.proposal && IsAbout(report, from, record.proposal->next)) {
    of_proposal = {report, now};
    if (report.needs_no_operator) confirmation.Renew(now, std::chrono::milliseconds(report.confirmed_ms));
    if (!report.waiting_for.empty() || report.copying_tail || needs_time) alive_at = now;
    return {known, report.phase != ShardPhase::kSealing};
  }
  if (!record.active || !IsAbout(report, from, *record.active)) {
    return {.known = known && (!serves || (record.active && report.epoch.number <= record.active->epoch.number))};
  }

  const bool new_phase = !Says(of_active, report.phase);
  const std::vector<Process> former_readers = readers;
  of_active = {report, now};
  if (!record.proposal && (serves || !report.waiting_for.empty() || needs_time)) alive_at = now;
  if (serves) {
    writes.Note(report.writes, now);
    reads.Note(report.reads, now);
    readers = record.active->backups;
    std::erase_if(readers, [&](const Process& backup) { return !Contains(report.readers, backup.node); });
    holdings.Take(*record.active, report, now);
  }
  return {known, new_phase || readers != former_readers};
}

}  // namespace tercet::control
