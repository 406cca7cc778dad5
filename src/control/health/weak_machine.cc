#include "control/health/weak_machine.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/quantity.h"

namespace tercet::control {
namespace {

constexpr uint64_t kLeastStolenPercent = 40;
constexpr uint64_t kTellingStolenPercent = 25;
constexpr uint64_t kStolenFactor = 2;
constexpr Duration kLeastLag = 25ms;
constexpr int kLagFactor = 3;
constexpr int kLagsPerPromptLoop = 20;
constexpr Duration kLeastWait = 100ms;
// The probes are means, and the wait is a p99.
constexpr int kLagsPerWait = 8;
constexpr size_t kMachinesForEachRelieved = 8;

// A lack of CPU shows in the two probes by turns.
Duration LagOf(const Delays& delays) { return delays.loop + delays.link; }

bool Lags(const Delays& own, const Delays& usual) {
  return LagOf(own) > std::max<Duration>(kLeastLag, kLagFactor * LagOf(usual));
}

// A node whose loop has next to no part in its lag is far away, or on a bad link.
HealthFault CauseOfLag(const Delays& own) {
  return kLagsPerPromptLoop * own.loop < LagOf(own) ? HealthFault::kSlowLink : HealthFault::kSlowCpu;
}

// Whether clients wait longer for it than for its peers, and its lag accounts for that. Where all lag, work is why.
bool Drags(const Patient& patient, const Norm& norm) {
  return LagOf(norm.delays) < 2 * kLeastLag && patient.wait > std::max<Duration>(kLeastWait, norm.wait * 3 / 2) &&
         kLagsPerWait * LagOf(patient.delays) >= patient.wait - norm.wait;
}

// The nodes of one role on one machine.
using Siblings = std::vector<const Patient*>;

bool LacksShare(const Patient* patient) { return !patient->chart->duties.full(); }
bool LacksMostOfShare(const Patient* patient) { return patient->chart->duties.share() < 0.5; }

// One node's proof serves for all, and so does its relief by the rule of relief.h.
bool ProvenWeak(const Siblings& siblings) {
  return std::ranges::any_of(siblings, [](const Patient* patient) {
    const Chart& chart = *patient->chart;
    return chart.weakness.proven() || (chart.relieved && chart.duties.share() == 0);
  });
}

// One process may be slow by itself, so a node that has shown nothing stays.
bool HasDutiesToLose(const Patient* patient) {
  return patient->chart->weakness.suspected() && patient->chart->duties.share() > 0;
}

// A relief that failed was a wrong guess, which stolen time is not. And a share that has come back may go again.
bool MayLoseDuties(const Patient& patient, Restraint restraint, Instant now) {
  if (restraint != Restraint::kQuiet) return restraint == Restraint::kNone;
  return patient.starved || LacksShare(&patient) || patient.chart->duties.benched(now);
}

// How much of the work of the `leaving` nodes of this machine the other machines are to take.
Room RoomElsewhere(const std::map<MachineId, Siblings>& machines, const Siblings& leaving, const Norm& norm,
                   const Headroom& headroom, Instant now) {
  size_t relieved_machines = 0;
  size_t sound = 0;
  for (const auto& [machine, siblings] : machines) {
    if (machine != leaving.front()->machine() && std::ranges::any_of(siblings, LacksMostOfShare)) ++relieved_machines;
    for (const Patient* patient : siblings) sound += !Contains(leaving, patient) && patient->sound(now) ? 1 : 0;
  }
  if (sound < std::max<size_t>(norm.nodes / 2, 1)) return Room::kNone;
  const bool may_be_emptied = relieved_machines * kMachinesForEachRelieved < machines.size();
  return headroom.RoomFor(leaving, may_be_emptied ? Room::kForAll : Room::kForHalf);
}

}  // namespace

bool Starved(const Patient& patient, const Norm& peers) {
  return patient.vitals().stolen_percent >= std::max(kLeastStolenPercent, kStolenFactor * peers.stolen_percent);
}

bool StolenTimeExplains(const Patient& patient, const Norm& peers) {
  return patient.vitals().stolen_percent >= std::max(kTellingStolenPercent, kStolenFactor * peers.stolen_percent);
}

std::string DescribeStolenTime(const Patient& patient, const Norm& peers) {
  return fmt::format("{}% of its machine's CPU time is stolen, against {}% for its peers",
                     patient.vitals().stolen_percent, peers.stolen_percent);
}

void NoteWeakness(const Patient& patient, const Norm& norm, double load, Duration elapsed, Instant now) {
  Chart& chart = *patient.chart;
  const bool benched = chart.duties.benched(now);
  const bool lags = patient.role() == Role::kWrite && Lags(patient.delays, norm.delays);
  // A far node always lags, so that holds its share back only if it has been seen to drag.
  if (patient.starved || (lags && (benched || CauseOfLag(patient.delays) == HealthFault::kSlowCpu)))
    chart.lagging_until = now + (benched || patient.starved ? kWorkingIn : kDutyPace.step);
  if (chart.duties.share() == 0) return;
  const bool excused = load > kFairLoad || (now < chart.gaining_until && chart.duties.full() && !benched);
  chart.weakness.Note(patient.starved || (lags && !excused && Drags(patient, norm)), elapsed);
}

WeakMachine FindWeakMachine(const std::vector<Patient>& patients, const Norm& norm, const Headroom& headroom,
                            const std::function<Restraint(const Patient&)>& restraint_on, Instant now) {
  // A merge node has nothing but files, which are dear to move. Readers go around it once it is named.
  const auto urges = [&](const Patient* patient) {
    return patient->role() != Role::kMerge && patient->chart->weakness.shows() && HasDutiesToLose(patient) &&
           MayLoseDuties(*patient, restraint_on(*patient), now);
  };
  if (std::ranges::none_of(patients, [&urges](const Patient& patient) { return urges(&patient); })) return {};
  std::map<MachineId, Siblings> machines;
  for (const Patient& patient : patients) {
    if (patient.counts()) machines[patient.machine()].push_back(&patient);
  }
  for (const auto& [machine, siblings] : machines) {
    if (!ProvenWeak(siblings) || std::ranges::none_of(siblings, urges)) continue;
    Siblings leaving;
    std::ranges::copy_if(siblings, std::back_inserter(leaving), HasDutiesToLose);
    const Room room = RoomElsewhere(machines, leaving, norm, headroom, now);
    if (room != Room::kNone) return {leaving, room == Room::kForAll};
  }
  return {};
}

void BlameWeakness(const Patient& patient, const Norm& norm) {
  Diagnosis& diagnosis = patient.chart->diagnosis;
  if (StolenTimeExplains(patient, norm))
    return Blame(diagnosis, HealthFault::kSlowCpu, DescribeStolenTime(patient, norm));
  Blame(diagnosis, CauseOfLag(patient.delays),
        fmt::format("its loop and its link have long been late, by {} against {} for its peers",
                    FormatDuration(LagOf(patient.delays)), FormatDuration(LagOf(norm.delays))));
}

}  // namespace tercet::control
