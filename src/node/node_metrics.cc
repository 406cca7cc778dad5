#include "node/node_metrics.h"

#include "runtime/damage.h"
#include "web/metrics.h"

namespace tercet {

HttpResponse NodeMetrics(Runtime& runtime, const NodeReport& report, size_t connections, const Build& build,
                         Version version, const OwnerLease& lease, std::span<const CommandFigures> commands) {
  Metrics metrics;
  const auto gauge = [&](std::string_view name, std::string_view help, auto value) {
    metrics.Gauge(name, help, static_cast<double>(value));
  };
  const auto counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    metrics.Counter(name, help, static_cast<double>(value));
  };
  const NodeLoad& load = report.load;
  const DeepLoad& deep = report.deep;
  counter("tercet_node_writes_total", "Writes acknowledged.", load.writes);
  counter("tercet_node_write_bytes_total", "Bytes of writes acknowledged.", load.write_bytes);
  counter("tercet_node_refused_writes_total", "Writes refused, other than by a redirect.", load.refused_writes);
  counter("tercet_node_reads_total", "Reads taken.", load.reads);
  counter("tercet_node_hand_offs_total", "Hand-offs installed.", deep.hand_offs_installed);
  counter("tercet_node_merges_total", "Heavy merges installed.", deep.merges_installed);
  counter("tercet_node_merged_bytes_total", "Bytes of heavy merges.", deep.merged_bytes);
  counter("tercet_node_copied_bytes_total", "Bytes of old files pulled.", deep.copied_bytes);
  gauge("tercet_node_commit_p99_seconds", "Commit latency over the last second.",
        static_cast<double>(load.commit_p99_us) / 1e6);
  gauge("tercet_node_connections", "Open client connections.", connections);
  gauge("tercet_node_owned_shards", "Shards owned, or being taken over.", report.shards.size());
  gauge("tercet_node_kept_shards", "Shards of which it keeps log or files.", report.shards_kept);
  gauge("tercet_node_shards_with_lost_writes", "Shards that went on without its records that may have committed.",
        load.loss_notes);
  gauge("tercet_node_debt_bytes", "Bytes not yet handed over.", load.debt_bytes);
  gauge("tercet_node_debt_limit_bytes", "Debt at which writes are refused.", load.debt_limit_bytes);
  gauge("tercet_node_merge_debt_bytes", "Bytes that wait for a heavy merge.", deep.merge_debt_bytes);
  gauge("tercet_node_missing_bytes", "Bytes of deep files that it has yet to copy.", deep.missing_bytes);
  gauge("tercet_node_backup_lag_seconds", "How far behind its slowest shard is.",
        static_cast<double>(StalenessMs(load)) / 1e3);
  gauge("tercet_node_log_bytes", "Size of the log on disk.", load.log_bytes);
  gauge("tercet_node_top_bytes", "Size of the top levels.", load.top_bytes);
  gauge("tercet_node_deep_bytes", "Size of the deep files.", deep.deep_bytes);
  gauge("tercet_node_disk_free_bytes", "Free space on its disk.", load.disk_free_bytes);
  gauge("tercet_node_disk_total_bytes", "Size of its disk.", load.disk_total_bytes);
  if (lease.renewed)
    gauge("tercet_node_lease_seconds", "How long a write node may serve with no renewal.", lease.Left(runtime) / 1s);
  metrics.Commands(commands);
  metrics.Versions(build, version);
  metrics.Event("tercet_node_damaged_files_total", "Damaged files found and repaired.", runtime, kDamageEvent);
  metrics.Certificates(runtime.network());
  metrics.Events(runtime);
  return metrics.Response();
}

}  // namespace tercet
