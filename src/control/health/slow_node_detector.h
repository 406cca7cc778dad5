#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "control/health/backlog.h"
#include "control/health/detector.h"
#include "control/health/disturbance.h"
#include "control/health/load_share.h"
#include "control/health/symptoms.h"
#include "control/nodes/roster.h"

namespace tercet::control {

struct Diagnosis {
  Ailment ailment = Ailment::kNone;
  std::string evidence;           // In plain words. May be empty.
  bool recovering = false;        // The ailment no longer shows, and the node is getting its share back.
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
  // Of the only node of a role. Nobody could take its duties, so only status goes by these.
  Ailment lone_ailment = Ailment::kNone;
  std::string lone_evidence;

  bool disabled() const { return stalled || disk_full; }
  // What other nodes should go by. A slow node counts as slow until it has carried a full share again.
  Ailment current() const { return Disables(ailment) && !disabled() ? Ailment::kNone : ailment; }
};

// The cause and its evidence.
std::string Describe(const Diagnosis& diagnosis);

// Judges how much each node that is up can do, and why not more.
//
// A node is slow only by comparison with the others of its role, and after allowing for its load. So a surge or a busy
// disk that slows them all moves nothing, and at least half of a role always keeps its share. Near a cluster's limit
// the node that takes over a share is the next to look slow, so slowness may cost a role only so much.
class SlowNodeDetector {
 public:
  SlowNodeDetector(Runtime& runtime, const Roster& roster, const Detector& detector);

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
  static constexpr size_t kDelays = 3;

  struct Chart {
    Chart();

    Process process;
    Diagnosis diagnosis;
    LoadShare duties;
    LoadShare files;
    Backlog backlog;
    bool severe = false;  // Its last cut was for a severe delay.
    Instant examined_at;
    Instant usual_at;  // When it last did not stand out.
    Instant fed_at;    // When it last got a file, had most of them, or had an excuse.
    uint64_t deep_bytes = 0;
    std::optional<Instant> lone_slow_since;
    std::optional<Instant> slow_since;
    std::optional<Instant> stalled_since;
    Instant stalled_until;
    Instant full_until;
    Instant trailing_until;
    Instant probation_until;
    Instant replaying_since;
    Instant replaying_at;
    Instant replaying_until;
    uint64_t outage_link_delay_us = 0;  // The most that it reported in its last outage.
  };
  struct Patient {
    const Node* node;
    Chart* chart;
    std::array<double, kDelays> delays_us{};
  };
  // What is usual for the nodes of one role.
  struct Norm {
    std::array<double, kDelays> delays_us{};
    double requests = 0;
    double bytes = 0;
    double client_bytes = 0;
    size_t nodes = 0;
    size_t sound = 0;  // Those that show nothing, and have half a share or more.
    double lost = 0;   // The shares that slowness has taken, and that have not come back.
    double severely_lost = 0;
    Instant files_tight_at;  // When files last moved, or no node had room for more.
  };
  struct Sign {
    Ailment ailment = Ailment::kNone;
    double excess = 0;  // Against what is allowed, so over 1 if the node is slow.
    bool severe = false;
    std::string evidence;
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
  Sign WorstSign(const Patient& patient, const Norm& norm);
  // Takes duties from a slow node, as far as its role can spare them.
  void CutWithinBound(Chart& chart, bool severe, Norm& norm);
  void RationDuties(const Patient& patient, Norm& norm);
  void CheckLoneNode(const Patient& patient, const Norm& norm);
  // Whether the holder may be why another gets no files.
  bool MayWithholdFiles(const Node& node) const;
  bool GetsNoFiles(const Patient& patient);
  void RationFiles(const Patient& patient, const Norm& norm);
  void Conclude(const Patient& patient, const Norm& norm, Ailment before);

  Runtime& runtime_;
  const Roster& roster_;
  const Detector& detector_;
  NodeTable<Chart> charts_;
  std::array<Norm, 3> norms_;  // By role.
  Norm norm_of_all_;
  size_t withholders_ = 0;
  Disturbance disturbance_;
  double usual_disk_wait_us_ = 0;
  double surge_us_ = 0;  // How late the loops of the busiest role run, of those that have several nodes.
  Instant ticked_at_;
};

}  // namespace tercet::control
