#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/units.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// Decides what each shard weighs on its owner. The weights are a snapshot, taken anew only when the owners' measured
// loads have been uneven for a while, so that noise in an even load never moves a shard.
class SkewWatch {
 public:
  // `served` gives each shard's requests a second. To be called about once a second. Returns whether the weights
  // changed.
  bool Observe(const ClusterModel& model, const std::vector<double>& served, Instant now);

  // For Balance.
  const std::vector<double>& weights() const { return weights_; }

 private:
  bool SharpSkewHasLasted(const ClusterModel& model, const std::vector<double>& rates, Instant now);
  bool MildSkewHasLasted(const ClusterModel& model, const std::vector<double>& rates, Instant now);
  void Weigh(const std::vector<double>& loads);

  std::vector<double> weights_;
  std::vector<double> sums_;  // Of the rates since the sharp skew began.
  std::optional<Instant> sharp_since_;
  std::vector<double> smoothed_;
  std::map<NodeId, Instant> busy_since_;  // The owners that are mildly overloaded.
  Instant hot_at_;                        // When a shard was last hot, under a load that matters.
};

}  // namespace tercet::control
