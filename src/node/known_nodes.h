#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/purge.h"
#include "peer/peers.h"

namespace tercet {

// Every node that this folder's maps have ever listed, kept in node/known. etcd and the controllers' folders may all be
// from before a node joined, and a purge must not pass over that node's disk.
//
// A node is forgotten only on the leader's word that its folders are erased.
class KnownNodes {
 public:
  struct File {
    uint64_t cluster_id = 0;
    std::vector<KnownNode> nodes;
  };

  // Blocks. A file that is missing, damaged or another cluster's counts as empty.
  KnownNodes(Runtime& runtime, Peers& peers, const ClusterMap& map);

  void OnMapChanged();
  // At least those that a leader does not list. `listed` is as in PurgeNode.
  std::vector<KnownNode> Besides(uint64_t listed) const;

 private:
  std::vector<KnownNode> Departed() const;
  std::vector<KnownNode> All() const;
  void AskLater();
  void Forget(const std::vector<KnownNode>& erased);
  void Save();

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  std::map<NodeId, KnownNode> nodes_;
  bool unsaved_ = false;
  bool saving_ = false;
  bool asking_ = false;
  Lifetime life_;
};

}  // namespace tercet
