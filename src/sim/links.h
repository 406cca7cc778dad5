#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "sim/scheduler.h"
#include "sim/world.h"

namespace tercet::sim {

using HostId = uint32_t;

// Which hosts can reach which, and how fast.
class Links {
 public:
  explicit Links(Scheduler& scheduler) : scheduler_(scheduler) {}

  HostId AddHost();

  void SetCut(HostId from, HostId to, bool cut);
  void SetIsolated(HostId host, bool isolated);
  void BlockDials(HostId host) { hosts_[host].dials = false; }
  void SetPowered(HostId host, bool powered);
  void SetSlowness(HostId from, HostId to, Slowness slowness) { pairs_[{from, to}].slowness = slowness; }
  void SetSlowness(HostId host, Slowness slowness) { hosts_[host].slowness = slowness; }
  void LimitUplink(HostId host, uint64_t bytes_per_second) { hosts_[host].uplink_rate = bytes_per_second; }
  void HealAll();

  bool Passes(HostId from, HostId to) const;
  bool Connects(HostId from, HostId to) const { return hosts_[from].dials && Passes(from, to) && Passes(to, from); }
  // Runs `retry` shortly after the next time that any link is mended.
  void AwaitRepair(Task retry) { waiting_.push_back(std::move(retry)); }
  // What it adds to the ordinary latency, and its rate.
  Slowness SlownessOf(HostId from, HostId to) const;
  // Draws the latency of one packet, and gives the link's rate.
  Slowness Draw(HostId from, HostId to);
  // Queues bytes behind all that the host has sent to anyone. Returns how long they take to leave it.
  Duration Depart(HostId from, size_t bytes);

 private:
  struct HostState {
    bool isolated = false;
    bool powered = true;
    bool dials = true;
    Slowness slowness;
    uint64_t uplink_rate = 0;
    Instant uplink_free;
  };
  struct PairState {
    bool cut = false;
    Slowness slowness;
  };

  void Retry();

  Scheduler& scheduler_;
  std::vector<HostState> hosts_;
  std::map<std::pair<HostId, HostId>, PairState> pairs_;
  std::vector<Task> waiting_;
};

}  // namespace tercet::sim
