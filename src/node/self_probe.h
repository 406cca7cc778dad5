#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "cluster/report.h"
#include "cluster/trial.h"
#include "node/burst_allowance.h"
#include "node/stall_meter.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet {

// Blocks. Fails if the disk can't be written in the way that the log writes it. A lack of room is no such failure.
Result<> CheckDirectWrites(Disk& disk);

// Measures a node's vitals with probes of a fixed size, so that a node with no duties can be compared with a busy one.
// The controllers do the comparing.
class SelfProbe {
 public:
  SelfProbe(Runtime& runtime, Peers& peers, const ClusterMap& map);

  // It pings these, and other nodes only if these are too few.
  void SetNeighbours(std::vector<NodeId> neighbours) { neighbours_ = std::move(neighbours); }
  Vitals vitals() const;

 private:
  // The last few readings of one delay.
  class Readings {
   public:
    void Add(Duration delay) { delays_[count_++ % delays_.size()] = delay; }
    // What all but one of them reach, so that neither a spike nor one lucky reading counts.
    uint64_t lasting_us() const;

   private:
    std::array<Duration, 5> delays_{};
    size_t count_ = 0;
  };

  // The failures of one disk's probes.
  struct Failures {
    unsigned in_a_row = 0;
    std::string last;

    void Note(const Result<>& written);
  };

  void SampleLoop();
  void AwaitBeat();
  void Beat();
  void NoteWork();
  void ProbeLogDisk();
  void ProbeDataDisk();
  void JudgeRealWork();
  std::string ProbeError() const;
  std::string DiskError() const;
  Duration ProbeWait() const;
  // Whether the event has been counted since `seen` was last set, which this does.
  bool Recurred(std::string_view event, uint64_t& seen) const;
  void PingPeers();
  void PingForLeader(NodeId node, Responder<PingFor> respond);
  std::vector<NodeId> ChoosePeers();

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  std::vector<NodeId> neighbours_;
  size_t next_neighbour_ = 0;

  Readings loop_, link_, disk_;
  std::array<Duration, 20> stalls_{};  // The worst lateness of the loop in each of the last beats.
  StallMeter stall_meter_;
  Readings work_;  // The loop's busy time in a beat.
  Instant beat_at_ = runtime_.Now();
  Duration worked_ = runtime_.LoopBusyTime();  // As of then.
  std::array<uint64_t, 4> stolen_percents_{};  // In each of the last beats.
  MachineTimes machine_times_ = runtime_.MachineCpuTimes();
  size_t beats_ = 0;
  // Since the last beat.
  Duration lateness_{};
  int64_t loop_samples_ = 0;
  std::vector<Duration> round_trips_;

  BurstAllowance bursts_;
  uint64_t detours_ = 0;  // As of the last beat.

  uint64_t trial_bytes_ = 0;  // For the pings of one beat.
  Instant trial_until_;

  std::optional<Instant> disk_probed_at_;  // While a probe is under way.
  size_t disk_probed_in_beat_ = 0;
  Failures log_disk_failures_, data_disk_failures_;
  bool probing_data_disk_ = false;
  // A disk may pass the probe and yet fail real work.
  uint64_t work_errors_ = 0;   // As of the last beat.
  std::bitset<20> bad_beats_;  // Those with such errors. The lowest is the last.
  bool failing_work_ = false;
  Duration work_wait_{};

  Lifetime pings_;
  Lifetime life_;
};

}  // namespace tercet
