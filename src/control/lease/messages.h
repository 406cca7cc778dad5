#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/owner_lease.h"
#include "cluster/shared_settings.h"
#include "control/state/order_book.h"

namespace tercet::control {

// What each controller keeps in its folder, against an etcd that is emptied or goes back.
struct ControllerState {
  uint64_t cluster_id = 0;
  EpochFloors marks;
  // As a leader last listed them. One that is recalled is a placeholder with no address, so a copy of the folder takes
  // no node of the original. Only a salvage calls these addresses.
  std::vector<NodeInfo> nodes;
  OrderBook orders;
};

// A controller's last vote for the lease of one process.
struct LastVote {
  Process holder;
  std::string name;
  Duration age{};
};

// From the leader to each controller, once a second.
struct Confer {
  static constexpr std::string_view kName = "control.confer";

  // It is sent once the controller's controller state is on its disk.
  struct Reply {
    uint64_t stamp = 0;  // Of its controller state.
    uint64_t marks_stamp = 0;
    std::optional<ControllerState> had;  // What it had before the request, if that was not the leader's.
    std::vector<LastVote> votes;         // Those that may still count.
    Duration running_for{};              // It does not know for whom it voted before that.
  };

  uint64_t stamp = 0;  // Of the leader's controller state.
  std::optional<ControllerState> news;
  // The leader's ClusterMemory::nodes_settings. Release 0.5.0 sends neither, and confers only once a node has reported.
  bool heard_no_node = false;
  SharedSettings nodes_settings;
};

}  // namespace tercet::control
