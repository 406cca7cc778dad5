#include "control/placement/ties.h"

namespace tercet::control {

Partners PartnersOf(const Placement& placement, Duty duty) {
  Partners partners;
  const auto add = [&](const std::vector<Process>& processes) {
    for (const Process& process : processes) partners.push_back(process.node);
  };
  if (duty != Duty::kOwner) partners.push_back(placement.owner().node);
  if (duty == Duty::kOwner || duty == Duty::kBackup) add(placement.mergers);
  if (duty == Duty::kOwner || duty == Duty::kMerger) add(placement.backups);
  return partners;
}

double TieCost(const Worker& node, Duty duty, const Partners& partners, uint32_t own) {
  double cost = 0;
  for (const NodeId partner : partners) cost += 1.0 / (node.TiesTo(partner, duty) + 1 - own);
  return cost;
}

}  // namespace tercet::control
