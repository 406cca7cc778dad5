#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "cluster/relay.h"

namespace tercet {

// The way through the leading controller to nodes that this one can't reach. The map does not tell which of them run,
// since it calls a node down that most of its peers have lost.
class Relays {
 public:
  Relays(Runtime& runtime, Peers& peers, const ClusterMap& map) : runtime_(runtime), peers_(peers), map_(map) {}

  // Whether the node is out of reach, and has answered that way since it has been.
  bool Works(NodeId node) const {
    const auto path = paths_.find(node);
    return HasLeader() && path != paths_.end() && path->second.answered_at &&
           runtime_.Now() - *path->second.answered_at < peers_.SuspectedFor(node);
  }
  // Thousands of shards may wait for a dead node, so one call a second finds out for them all.
  bool WorthTrying(NodeId node) {
    return HasLeader() && peers_.Suspected(node) && (Works(node) || runtime_.Now() - paths_[node].tried_at >= 1s);
  }

  template <class M>
  void Call(NodeId node, const M& question, Duration timeout, Callback<Result<typename M::Reply>> done) {
    paths_[node].tried_at = runtime_.Now();
    auto note = [this, node, done = std::move(done)](Result<typename M::Reply> reply) mutable {
      if (reply) paths_[node].answered_at = runtime_.Now();
      done(std::move(reply));
    };
    CallThroughLeader(peers_, map_.leader, node, question, timeout, life_.Bind(std::move(note)));
  }

 private:
  struct Path {
    Instant tried_at;
    std::optional<Instant> answered_at;
  };

  bool HasLeader() const { return map_.leader != NodeId{} && !peers_.Suspected(map_.leader); }

  Runtime& runtime_;
  Peers& peers_;
  const ClusterMap& map_;
  std::map<NodeId, Path> paths_;
  Lifetime life_;
};

}  // namespace tercet
