#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "control/health/backlog.h"
#include "control/health/detector.h"
#include "control/health/load_share.h"
#include "control/health/relief.h"
#include "control/health/relief_trial.h"
#include "control/health/symptoms.h"
#include "control/health/weak_machine.h"
#include "control/nodes/roster.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

struct Diagnosis {
  HealthFault health_fault = HealthFault::kNone;
  std::string evidence;           // In plain words. May be empty.
  bool recovering = false;        // The health fault no longer shows, and the node is getting its share back.
  bool news = false;              // The last tick changed current().
  bool explains_silence = false;  // It holds even if the node seems down, as one behind a flooded link does.
  // As in Condition.
  bool disk_full = false;
  bool stalled = false;
  double capacity = 1;
  double file_capacity = 1;
  uint64_t room_bytes = 0;
  Symptoms symptoms;
  uint64_t trial_bytes_per_second = 0;  // See LinkTrial. Zero for none.
  Relief relief = Relief::kSound;
  Duration wait{};               // As in ReliefFacts.
  bool link_stands_out = false;  // Perhaps by too little to be a health fault.

  bool disabled() const { return stalled || disk_full; }
  // What other nodes should go by. A slow node counts as slow until it has carried a full share again.
  HealthFault current() const { return Disables(health_fault) && !disabled() ? HealthFault::kNone : health_fault; }
};

// The cause and its evidence.
std::string Describe(const Diagnosis& diagnosis);

// Judges how much each node that is up can do, and why not more.
// It gathers the facts for JudgeRelief, carries out its verdicts, and has the rules for disks that can't work and for
// holders that fall behind.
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

 private:
  struct Chart {
    Chart();

    Process process;
    Diagnosis diagnosis;
    LoadShare duties;
    LoadShare files;
    Backlog backlog;
    WeakMachine weakness;
    Instant lagging_until;  // See WeakMachine::Lags.
    Instant examined_at;
    Instant usual_at;  // When it last did not stand out.
    Instant named_until;
    Duration name_lasts{};              // It grows for a node that is named again and again.
    Instant late_loop_until;            // Its loop explains its link's delay.
    Instant fed_at;                     // When it last got files, had most of them, or had an excuse.
    uint64_t fed_bytes = 0;             // What it had got by then.
    std::optional<Instant> slow_since;  // While it is named.
    bool relieved = false;              // Its last cut was for slowness.
    Instant clients_until;              // It counts as having clients.
    Duration harmed_for{};
    Instant harmed_at;
    size_t shards = 0;  // That it owns, merges or backs up.
    // It has been gaining shards since then, and is working them in until then.
    Instant gaining_since;
    Instant gaining_until;
    std::optional<Instant> stalled_since;
    Instant stalled_until;
    Instant full_until;
    Instant trailing_until;
    Instant probation_until;
    Instant swamped_until;              // Work has lately stopped its loop.
    uint64_t outage_link_delay_us = 0;  // The most that it reported in its last outage.
  };
  struct Patient {
    const Node* node;
    Chart* chart;
    Delays delays;
    Duration wait{};  // Of its own clients.
  };
  // What is usual for the nodes of one role.
  struct Norm {
    Delays delays;
    Duration wait{};
    double busy = 0;
    double requests = 0;
    double bytes = 0;
    double client_bytes = 0;
    size_t nodes = 0;
    size_t sound = 0;        // Those that show nothing, and have half a share or more.
    size_t relieved = 0;     // Those that lack a part of their share.
    size_t trailing = 0;     // Those that have lost their votes for it.
    Instant files_tight_at;  // When files last moved, or no node had room for more.
  };

  Chart& ChartOf(const Node& node);
  // Whether the node is down, or so lately back that its reports still tell of that time.
  bool InOutage(NodeId node) const;
  // Whether it came back so lately that it must be expected to have a log to work off.
  bool NewlyBack(NodeId node) const;
  uint64_t LinkDelayOf(const Node& node, const Chart& chart) const;
  Patient Admit(const Node& node);
  void CheckAbility(const Patient& patient);
  void Survey(const std::vector<Patient>& patients, Duration elapsed, Norm& norm);
  void NoteOverload();
  void NoteGains(const Node& node, Chart& chart);
  // The sum that a ReliefTrial goes by. It leaves out other owners that were slow before the relief of `node`.
  Duration Harm(const std::vector<Patient>& owners, NodeId node, Instant relieved_at) const;
  // How much of their commits' time the owners may be waiting for this member.
  Duration WaitForVotes(const Node& node, Duration delay) const;
  // Empty until it has lasted.
  Slowness SlownessOf(const Patient& patient, const Norm& norm);
  ReliefFacts FactsOf(const Patient& patient, const Norm& norm, Duration elapsed);
  bool IsTooWeak(const Patient& patient, const Norm& norm, const ReliefFacts& facts, Duration elapsed);
  void Name(Chart& chart, const Slowness& slowness);
  void RationDuties(const Patient& patient, Norm& norm, const std::vector<Patient>& owners, Duration elapsed);
  bool TakeVotesOfTrailer(const Patient& patient, Norm& norm, bool spared);
  // Whether the holder may be why another gets no files.
  bool MayWithholdFiles(const Node& node) const;
  bool GetsNoFiles(const Patient& patient);
  void RationFiles(const Patient& patient, const Norm& norm);
  void Conclude(const Patient& patient, const Norm& norm, HealthFault before);

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  const ClusterModel& model_;
  NodeTable<Chart> charts_;
  std::array<Norm, 3> norms_;  // By role.
  Norm norm_of_all_;
  size_t withholders_ = 0;
  ReliefTrial trial_;
  Duration usual_disk_wait_{};
  Duration surge_{};       // How late the loops of the busiest role run, of those that have several nodes.
  bool overload_ = false;  // As in ReliefFacts.
  bool laid_out_ = false;  // Shards had owners at the last tick.
  Instant ticked_at_;
};

}  // namespace tercet::control
