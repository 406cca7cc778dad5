#pragma once

#include <array>
#include <string>
#include <vector>

#include "control/health/chart.h"
#include "control/health/detector.h"
#include "control/health/headroom.h"
#include "control/health/norm.h"
#include "control/health/relief_trial.h"
#include "control/nodes/roster.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// Judges how much each node that is up can do, and why not more.
// It gathers the facts for the rules of ability.h, relief.h, weak_machine.h and file_share.h, and carries out their
// verdicts.
class SlowNodeDetector {
 public:
  SlowNodeDetector(Runtime& runtime, const Roster& roster, const Detector& detector, const ClusterModel& model);

  void OnReport(NodeId node, const NodeReport& report);
  // To be called about ten times a second.
  void Tick();
  void Forget(NodeId node) { charts_.erase(node); }

  const Diagnosis& Of(NodeId node) const;
  // For the node's record, from which the next leader starts. Requires: the node was listed at the last tick.
  Ration RationOf(NodeId node) const;
  // Whether it is back from what may have been a flood of its link, and has yet to pass a trial.
  bool Unproven(const Node& node) const;
  // How long a small write and its sync take on most nodes.
  Duration usual_disk_wait() const { return usual_disk_wait_; }

 private:
  Chart& ChartOf(const Node& node);
  // Whether the node is down, or so lately back that its reports still tell of that time.
  bool InOutage(NodeId node) const;
  // Whether it came back so lately that it must be expected to have a log to work off.
  bool NewlyBack(NodeId node) const;
  // As in ReliefFacts.
  bool Returning(const Node& node) const;
  uint64_t LinkDelayOf(const Node& node, const Chart& chart) const;
  Patient Admit(const Node& node);
  void NoteOverload();
  void NoteGains(const Node& node, Chart& chart);
  // Those of its role, or all nodes if it is the only one.
  const Norm& PeersOf(const Patient& patient) const;
  void Examine(const Patient& patient, Norm& norm, const std::vector<Patient>& owners, Duration elapsed);
  void NoteTrial(Role role, const std::vector<Patient>& owners, bool owner_unheard, Duration elapsed);
  void BeginTrial(const Patient& patient, Duration its_part, const std::vector<Patient>& owners);
  Restraint RestraintOn(const Patient& patient) const;
  void BenchWeakMachine(const std::vector<Patient>& patients, const Norm& norm, const std::vector<Patient>& owners);
  // How much of their commits' time the owners may be waiting for this member.
  Duration WaitForVotes(const Node& node, Duration delay) const;
  // Empty until it has lasted.
  Slowness SlownessOf(const Patient& patient);
  ReliefFacts FactsOf(const Patient& patient, const Norm& norm, Duration elapsed);
  void Name(Chart& chart, HealthFault cause, std::string evidence);
  void RationDuties(const Patient& patient, Norm& norm, const std::vector<Patient>& owners, Duration elapsed);
  void RecallIfNeeded(const Patient& patient, const Slowness& slowness);
  bool TakeVotesOfTrailer(const Patient& patient, Norm& norm, bool spared);
  // Whether the holder may be why another gets no files.
  bool MayWithholdFiles(const Node& node) const;
  void Conclude(const Patient& patient, const Norm& norm);

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  const ClusterModel& model_;
  NodeTable<Chart> charts_;
  std::array<Norm, 3> norms_;  // By role.
  Norm norm_of_all_;
  size_t withholders_ = 0;
  ReliefTrials trials_;
  Headroom headroom_;
  Duration usual_disk_wait_{};
  Duration surge_{};          // How late the loops of the busiest role run, of those that have several nodes.
  bool overload_ = false;     // As in ReliefFacts.
  Instant late_owner_until_;  // The loop of some write node has lately been late enough to harm.
  Instant hot_shard_until_;   // Some owner has lately had far more than a fair load.
  bool laid_out_ = false;     // Shards had owners at the last tick.
  Instant ticked_at_;
};

}  // namespace tercet::control
