#pragma once

#include <set>
#include <vector>

#include "control/placement/skew.h"
#include "control/shards/shards.h"

namespace tercet::control {

// Makes the moves that no fault forces: for shares that follow capacity, and for measured load.
class Balancer {
 public:
  Balancer(Runtime& runtime, ClusterModel& model, Shards& shards);

  // Starts every move that is due. Cheap when nothing has changed.
  void Run();
  // Whether it has yet to look at something that may call for a move, or has one that must wait.
  bool Behind() const;

 private:
  bool WeighShards();
  void MeasureShards();
  std::vector<Readiness> Readinesses() const;
  void Replan(bool reweighed);
  void Spread(bool reweighed);
  // The write nodes of the shards that have yet to replay or copy their log after a fault.
  std::set<NodeId> Recovering(const std::vector<Readiness>& readiness) const;

  Runtime& runtime_;
  ClusterModel& model_;
  Shards& shards_;
  SkewWatch skew_;
  Plan plan_;
  Instant weigh_at_;
  Instant near_peak_at_;  // The mean size of the shards.
  // What Balance was last given.
  std::vector<Readiness> readiness_;
  uint64_t model_version_ = 0;  // Zero if it has more to do in any case.
};

}  // namespace tercet::control
