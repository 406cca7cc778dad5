#include "control/status/gauges.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/status/archive_view.h"
#include "control/status/restore_view.h"
#include "web/metrics.h"

namespace tercet::control {
namespace {

using Json = nlohmann::ordered_json;

struct Figure {
  const char* field;
  const char* name;
  const char* help;
  double scale = 1;
};

constexpr Figure kTotals[] = {
    {"version", "tercet_cluster_version", "The version of the formats that the cluster writes."},
    {"attainable_version", "tercet_cluster_attainable_version", "The newest version that all its processes speak."},
    {"zones", "tercet_cluster_zones", "The zones that its nodes name."},
    {"debt_bytes", "tercet_cluster_debt_bytes", "What write nodes have not handed over."},
    {"merge_debt_bytes", "tercet_cluster_merge_debt_bytes", "What merge nodes have not merged."},
    {"backup_debt_bytes", "tercet_cluster_backup_debt_bytes", "The files that backups still lack."},
    {"deep_bytes", "tercet_cluster_deep_bytes", "The deep files on merge nodes."},
    {"writes_per_second", "tercet_cluster_writes_per_second", "Writes acknowledged."},
    {"reads_per_second", "tercet_cluster_reads_per_second", "Reads answered."},
    {"refused_writes_per_second", "tercet_cluster_refused_writes_per_second", "Writes refused."},
    {"commit_p99_us", "tercet_cluster_commit_p99_seconds", "The worst write node's 99th percentile.", 1e-6},
    {"backup_lag_ms", "tercet_cluster_backup_lag_seconds", "How far the slowest backup is behind the log.", 1e-3},
};

constexpr Figure kShards[] = {
    {"total", "tercet_cluster_shards", "All shards."},
    {"serving", "tercet_cluster_shards_serving", "Shards that take reads and writes."},
    {"fully_copied", "tercet_cluster_shards_fully_copied", "Shards with all the copies that the live machines allow."},
    {"single_copy", "tercet_cluster_shards_single_copy", "Shards whose log or files are on under two live machines."},
    {"single_zone", "tercet_cluster_shards_single_zone", "Shards whose log or files are in under two live zones."},
    {"zone_exposed", "tercet_cluster_shards_zone_exposed", "Shards that the loss of one zone could stop, or worse."},
    {"moving", "tercet_cluster_shards_moving", "Shards between epochs, or replaying."},
    {"stuck", "tercet_cluster_shards_stuck", "Shards that wait for a node or for the operator."},
};

double Ratio(uint64_t part, uint64_t whole, double otherwise) {
  return whole > 0 ? static_cast<double>(part) / static_cast<double>(whole) : otherwise;
}

void AddRole(Metrics& metrics, const std::vector<NodeRow>& rows, const std::string& role) {
  double least_free = 1;
  double full = 0;
  for (const std::string state : {"up", "catching-up", "draining", "down"}) {
    double count = 0;
    for (const NodeRow& row : rows) {
      if (row.state != state || RoleName(row.role()) != role) continue;
      ++count;
      least_free = std::min(least_free, Ratio(row.load().disk_free_bytes, row.load().disk_total_bytes, 1));
      full += row.load().disk_full ? 1 : 0;
    }
    metrics.Gauge("tercet_cluster_nodes", "Nodes by role and state.", count, {{"role", role}, {"state", state}});
  }
  metrics.Gauge("tercet_cluster_disk_free_ratio", "The free share of the fullest disk.", least_free, {{"role", role}});
  metrics.Gauge("tercet_cluster_disks_full", "Nodes that take no new data.", full, {{"role", role}});
}

}  // namespace

std::string RenderGauges(const Json& status, const std::vector<NodeRow>& rows) {
  Metrics metrics;
  metrics.Gauge("tercet_cluster_healthy", "1 if every shard serves, is fully copied and is not being moved.",
                status["healthy"].get<bool>() ? 1 : 0);
  for (const std::string kind : {"node", "role", "controller", "etcd", "archive", "restore"}) {
    const Json& troubles = status["troubles"];
    const auto count = std::count_if(troubles.begin(), troubles.end(), [&kind](const Json& trouble) {
      return trouble["kind"] == kind && trouble["gravity"] != "past";
    });
    metrics.Gauge("tercet_cluster_troubles",
                  "Nodes, roles, controllers and etcd members that status names as in trouble.",
                  static_cast<double>(count), {{"kind", kind}});
  }
  for (const Figure& figure : kTotals) {
    metrics.Gauge(figure.name, figure.help, status[figure.field].get<double>() * figure.scale);
  }
  for (const Figure& figure : kShards) {
    metrics.Gauge(figure.name, figure.help, status["shards"][figure.field].get<double>());
  }
  double debt_ratio = 0;
  for (const NodeRow& row : rows) {
    debt_ratio = std::max(debt_ratio, Ratio(row.debt_bytes(), row.load().debt_limit_bytes, 0));
  }
  metrics.Gauge("tercet_cluster_debt_ratio", "The highest debt of a write node, against its limit.", debt_ratio);
  for (const char* role : {"write", "merge", "backup"}) {
    AddRole(metrics, rows, role);
    metrics.Gauge("tercet_cluster_add_role", "1 for the role of which another node would help.",
                  status["add_role"] == role ? 1 : 0, {{"role", role}});
  }
  AddArchiveGauges(status["archive"], metrics);
  AddRestoreGauges(status["restore"], metrics);
  return metrics.Text();
}

}  // namespace tercet::control
