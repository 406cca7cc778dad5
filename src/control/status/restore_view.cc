#include "control/status/restore_view.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/quantity.h"
#include "web/metrics.h"

namespace tercet::control {

RestoreView::RestoreView(const StatusInput& status_input) {
  for (const Shard& shard : status_input.shards.all()) {
    lease_lapsed_ |= shard.serving() != nullptr && shard.serving()->source_lease_lapsed;
    if (!shard.of_active) continue;
    if (shard.of_active->report.closure == Closure::kNone) {
      open_ += shard.serving() != nullptr ? 1 : 0;
      continue;
    }
    ++counts_[shard.of_active->report.closure];
    lag_ms_ = std::max(lag_ms_, shard.of_active->report.behind_ms);
    fenced_ |= shard.of_active->report.fenced;
  }
}

std::optional<Trouble> RestoreView::Complaint() const {
  constexpr Duration kTroublingLag = 1min;
  if (count(Closure::kLoading) > 0) {
    return Trouble{"restore", "shards", "loading", Trouble::Gravity::kBlocking,
                   fmt::format("Shards that answer -LOADING: {}. If `tercet restore` has stopped, run it again.",
                               count(Closure::kLoading))};
  }
  if (fenced_) {
    return Trouble{"restore", "shards", "taken-over", Trouble::Gravity::kBlocking,
                   "A standby has taken over, so this cluster takes no writes. It may have writes that the standby "
                   "lacks: save them with `tercet export`."};
  }
  if (open_ > 0 && !counts_.empty()) {
    return Trouble{"restore", "shards", "half-switched", Trouble::Gravity::kBlocking,
                   fmt::format("Only {} of the shards take writes, since `tercet demote` or `tercet promote` has not "
                               "finished. If it has stopped, run one of them again.",
                               open_)};
  }
  if (lease_lapsed_) {
    return Trouble{"restore", "shards", "source-lease", Trouble::Gravity::kBlocking,
                   "Writes are refused, since the source's lease has run out: no backup can read the archive's place. "
                   "Mend that, or if no standby has been or will be promoted, run `tercet archive stop --no-standby`."};
  }
  const Duration lag = std::chrono::milliseconds(lag_ms_);
  if (lag < kTroublingLag) return std::nullopt;
  return Trouble{"restore", "shards", "behind", Trouble::Gravity::kCovered,
                 fmt::format("The standby is {} behind. Check `tercet restore --follow`, and its source's archive.",
                             FormatDuration(lag))};
}

nlohmann::ordered_json RestoreView::ToJson() const {
  if (counts_.empty()) return nullptr;
  return {{"loading", count(Closure::kLoading)},
          {"standby", count(Closure::kStandby)},
          {"following", count(Closure::kFollowing)},
          {"demoted", count(Closure::kDemoted)},
          {"lag_ms", lag_ms_}};
}

void AddRestoreGauges(const nlohmann::ordered_json& restore, Metrics& metrics) {
  const auto figure = [&restore](const char* name) { return restore.is_object() ? restore[name].get<double>() : 0; };
  metrics.Gauge("tercet_cluster_loading_shards", "Shards that a restore has yet to fill.", figure("loading"));
  metrics.Gauge("tercet_cluster_standby_shards", "Shards that take no writes until `tercet promote`.",
                figure("standby") + figure("following") + figure("demoted"));
  metrics.Gauge("tercet_cluster_standby_lag_seconds",
                "How far the last of the shards that follow an archive is behind.", figure("lag_ms") / 1000);
}

}  // namespace tercet::control
