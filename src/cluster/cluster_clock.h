#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet {

struct AskWallClock {
  static constexpr std::string_view kName = "clock.ask";
  using Reply = UnixMs;
};

// The time of day by most machines' wall clocks. It runs on this machine's boot clock, and is moved only as far as a
// majority demands: forward to a time that most machines have reached, or back to one that most have not passed. So
// wrong clocks on up to half of them change nothing. It needs no controller.
//
// Each machine has one vote. In a large cluster a node asks only some, its neighbours first.
class ClusterClock {
 public:
  ClusterClock(Runtime& runtime, Peers& peers, const ClusterMap& map, Function<std::vector<NodeId>()> neighbours);

  // False until enough other machines have answered, and true from then on.
  bool known() const { return boot_time_.has_value(); }
  // Zero unless known().
  UnixMs Now() const;
  // How much later it may really be. Zero once a majority has agreed, which only an even split at the start prevents.
  Duration doubt() const { return doubt_; }
  void OnMapChanged();

 private:
  // Wall clocks are compared by the time at which they put the zero of this machine's boot clock.
  struct Vote {
    std::optional<Duration> boot_time;
    Instant heard;
    bool asking = false;
  };

  // Most machines have reached the first, and most have not passed the second, whatever the awaited ones say.
  struct Bounds {
    Duration reached{};
    Duration not_passed{};
  };

  std::vector<Process> Voters();
  void Poll();
  void Ask(const Process& voter);
  std::optional<Bounds> Count() const;
  void Begin();
  void Steer();
  bool agreed() const { return known() && doubt_ == 0s; }

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  Function<std::vector<NodeId>()> neighbours_;
  std::map<MachineId, Vote> votes_;  // Of other machines.
  Duration own_vote_{};
  std::optional<Duration> boot_time_;
  Duration doubt_{};
  std::optional<Bounds> last_count_;
  bool warned_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
