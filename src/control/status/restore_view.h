#pragma once

#include "control/status/troubles.h"

namespace tercet::control {

// The shards that a restore or a switch of sites has closed to writes.
class RestoreView {
 public:
  explicit RestoreView(const StatusInput& status_input);

  std::optional<Trouble> Complaint() const;
  // Null if there are none.
  nlohmann::ordered_json ToJson() const;

 private:
  size_t count(Closure closure) const { return counts_.contains(closure) ? counts_.at(closure) : 0; }

  std::map<Closure, size_t> counts_;
  size_t open_ = 0;  // Those that serve, and are not among `counts_`.
  uint64_t lag_ms_ = 0;
  bool fenced_ = false;
  bool lease_lapsed_ = false;
};

void AddRestoreGauges(const nlohmann::ordered_json& restore, Metrics& metrics);

}  // namespace tercet::control
