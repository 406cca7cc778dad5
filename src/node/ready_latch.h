#pragma once

#include <string>

#include "cluster/cluster_map.h"
#include "cluster/readiness.h"
#include "peer/peers.h"

namespace tercet {

// Asks the leader whether this process is ready, until it is. It then stays so: if readiness followed the cluster's
// health, one fault would make every node unready.
class ReadyLatch {
 public:
  ReadyLatch(Runtime& runtime, Peers& peers, const ClusterMap& map) : runtime_(runtime), peers_(peers), map_(map) {}

  void OnMapChanged();

  bool ready() const { return last_.ready; }
  const std::string& why_not() const { return last_.why_not; }

 private:
  void Ask();
  void AskForStatus(NodeId leader);
  void Take(Result<AskReady::Reply> reply);

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  bool begun_ = false;
  AskReady::Reply last_{.why_not = "the leader has yet to find the cluster healthy"};
  Lifetime life_;
};

}  // namespace tercet
