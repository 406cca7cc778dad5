#include "control/status/archive_view.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/calendar.h"
#include "base/quantity.h"
#include "web/metrics.h"

namespace tercet::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kTroublingLag = 1min;

}  // namespace

std::string ArchiveView::Complaint() const {
  if (foreign) return "The archive has stopped: " + error + ".";
  const Duration lag = std::chrono::milliseconds(lag_ms);
  if (lag < kTroublingLag)
    return sweep_error.empty() ? "" : "The archive can't free all its room: " + sweep_error + ".";
  return fmt::format("The archive is {} behind: {}.", FormatDuration(lag),
                     error.empty() ? "a shard is down, has no backup that is up, or is still copying a base" : error);
}

Json ArchiveJson(const std::optional<ArchiveView>& view) {
  if (!view) return nullptr;
  Json holes = Json::array();
  for (const TimeSpan& hole : view->holes)
    holes.push_back({{"first", FormatTime(hole.first)}, {"last", FormatTime(hole.last)}});
  return {{"place", view->order.place},
          {"keep_for_ms", view->order.keep_for_ms},
          {"base_every_ms", view->order.base_every_ms},
          {"latest", view->latest != 0 ? Json(FormatTime(view->latest)) : Json()},
          {"lag_ms", view->lag_ms},
          {"holes", std::move(holes)},
          {"bytes_per_second", view->bytes_per_second},
          {"error", view->error},
          {"foreign", view->foreign},
          {"keeps_old_versions", view->keeps_old_versions},
          {"rounds", view->rounds},
          {"lease_ms", view->order.lease.lease.obeyed_ms}};
}

void AddArchiveGauges(const Json& archive, Metrics& metrics) {
  const bool on = archive.is_object();
  metrics.Gauge("tercet_cluster_archive_on", "1 if the cluster is being archived.", on ? 1 : 0);
  metrics.Gauge("tercet_cluster_archive_lag_seconds", "The age of the last second that the archive has of every shard.",
                on ? archive["lag_ms"].get<double>() / 1000 : 0);
  metrics.Gauge("tercet_cluster_archive_holes", "Recent spans of time that the archive can't give.",
                on ? static_cast<double>(archive["holes"].size()) : 0);
  metrics.Gauge("tercet_cluster_archive_failing", "1 if a backup can't use the archive's place.",
                on && !archive["error"].get<std::string>().empty() ? 1 : 0);
  metrics.Gauge("tercet_cluster_archive_bytes_per_second", "What the backups write to the archive, on average.",
                on ? archive["bytes_per_second"].get<double>() : 0);
}

}  // namespace tercet::control
