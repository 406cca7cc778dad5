#pragma once

// When a machine is too weak to have clients wait for it at all, as one is whose cores are mostly stolen.
//
// Its delays swing around the floors of relief.h and seldom stay above them, so that rule sees it only now and then.
// And a smaller share is no cure: a pipeline spans all owners, so it waits for this machine as long as any node there
// has one shard. So this rule demands less, for most of a longer time, and takes every shard and vote of the machine.
//
// A node shows weakness if its machine's time is stolen. Not every hypervisor tells that, so an owner also shows it if
// its probes are late and its clients wait. The floors are from runs on virtual machines. See journal/weak-machines.md.

#include <functional>
#include <string>
#include <vector>

#include "control/health/headroom.h"
#include "control/health/norm.h"

namespace tercet::control {

// Whether its machine gets far less of the CPU time that it asks for than its peers' do.
bool Starved(const Patient& patient, const Norm& peers);
// Whether it loses enough to account for a weakness that its probes have shown.
bool StolenTimeExplains(const Patient& patient, const Norm& peers);
std::string DescribeStolenTime(const Patient& patient, const Norm& peers);

// `load` is as in ReliefFacts.
void NoteWeakness(const Patient& patient, const Norm& norm, double load, Duration elapsed, Instant now);

struct WeakMachine {
  std::vector<const Patient*> nodes;
  bool loses_all = true;  // Or else half, since the others can take no more.
};

// Of the nodes of one role, those that must lose duties now.
WeakMachine FindWeakMachine(const std::vector<Patient>& patients, const Norm& norm, const Headroom& headroom,
                            const std::function<Restraint(const Patient&)>& restraint_on, Instant now);
void BlameWeakness(const Patient& patient, const Norm& norm);

}  // namespace tercet::control
