#pragma once

#include <map>
#include <vector>

#include "control/placement/band.h"
#include "control/placement/round.h"
#include "control/placement/ties.h"

namespace tercet::control {

// Brings the nodes of a role into their band for one duty, which follows their capacity, by the moves that leave them
// the fewest peers.
//
// The moves end: each either brings nodes nearer to their shares, or leaves them as near and loosens their ties.
class Leveller {
 public:
  // `weights` as for Plan.
  Leveller(Round& round, Role role, Duty duty, const std::vector<double>& weights);

  // Returns false if a move that is needed has had to wait.
  bool Level();

 private:
  struct Node {
    const Worker* worker = nullptr;
    double load = 0;
    double share = 0;
    Band band;
    bool takes = false;

    double pressure(double more = 0) const { return Pressure(load + more, share); }
  };
  struct Option {
    ShardId shard = 0;
    Node* from = nullptr;
    Node* to = nullptr;
  };

  enum class Harm : uint8_t { kBringsBackFiles, kKeepsBands, kLeavesBand };

  bool few() const { return nodes_.size() <= kFewNodes; }
  double Weight(ShardId shard) const { return weights_.empty() ? 1 : weights_[shard]; }
  Move MoveOf(const Option& option) const { return {option.shard, duty_, option.from->worker, option.to->worker}; }
  bool Helps(double weight, const Node& from, const Node& to) const;
  bool Takes(const Worker& worker) const;
  bool Feed(Node& to);
  bool Relieve(Node& from);
  std::vector<Node*> Near(ShardId shard);
  bool GivesLater(const Node& from, const Node& to) const;
  Harm HarmOf(const Option& option) const;
  double TieChange(const Partners& partners, const Worker& from, const Worker& to) const;
  double Cost(const Option& option) const;
  bool MakeBest(const std::vector<Option>& options);
  bool Make(const Option& option);
  // Moves shards to nodes that have their like already, where that costs no evenness.
  void Gather();
  void Gather(ShardId shard, Node& from);
  bool MayGather(const Option& option) const;

  Round& round_;
  Duty duty_;
  const std::vector<double> weights_;
  std::map<NodeId, Node> nodes_;
  bool waiting_ = false;
};

}  // namespace tercet::control
