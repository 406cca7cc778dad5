#include "control/status/node_row.h"

#include <fmt/format.h>

#include <algorithm>
#include <concepts>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

namespace tercet::control {
namespace {

constexpr size_t kBytesOfRow = 1024;

// Writes one JSON object.
class ObjectWriter {
 public:
  explicit ObjectWriter(std::string& out) : out_(out) {}

  template <class Value>
  void Add(std::string_view name, const Value& value) {
    out_.append(std::exchange(separator_, ",\"")).append(name).append("\":");
    if constexpr (std::same_as<Value, bool>) {
      out_ += value ? "true" : "false";
    } else if constexpr (std::integral<Value>) {
      const fmt::format_int digits(value);
      out_.append(digits.data(), digits.size());
    } else {
      // Names are any bytes.
      out_ += nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    }
  }
  void Close() { out_ += '}'; }

 private:
  std::string& out_;
  std::string_view separator_ = "{\"";
};

void AppendRow(const StatusInput& status_input, const NodeRow& row, std::string& out) {
  const Node& node = *row.node;
  const Node& live = *row.figures;
  const NodeLoad& load = row.load();
  const DeepLoad& deep = row.deep();
  const NodeInfo& info = node.info();
  const Worker& worker = status_input.model.Of(node.id());
  const Duty holding = info.role == Role::kMerge ? Duty::kMerger : Duty::kBackup;
  std::vector<std::string> unreachable;
  unreachable.reserve(worker.unreachable.size());
  for (const NodeId id : worker.unreachable) unreachable.push_back(status_input.roster.NameOf(id));

  ObjectWriter object(out);
  object.Add("name", info.name);
  object.Add("role", RoleName(info.role));
  object.Add("state", row.state);
  object.Add("machine", info.machine);
  object.Add("zone", info.zone.empty() ? info.machine : info.zone);
  object.Add("address", node.record.placeholder ? "" : ToString(info.address));
  object.Add("release", node.record.build.release);
  object.Add("newest_version", node.record.build.versions.newest);
  object.Add("reporting", worker.presence == Presence::kUp);
  object.Add("unreachable", unreachable);
  const Diagnosis& diagnosis = status_input.slow_node_detector.Of(node.id());
  const HealthFault health_fault =
      row.down() && !diagnosis.explains_silence ? HealthFault::kNone : diagnosis.health_fault;
  object.Add("ailment", TextOf(health_fault).name);
  object.Add("relief", TextOf(row.down() ? Relief::kSound : diagnosis.relief).name);
  object.Add("client_wait_us", row.down() ? 0 : diagnosis.wait / 1us);
  object.Add("capacity", worker.stalled ? 0.0 : worker.capacity);
  object.Add("file_capacity", worker.stalled ? 0.0 : worker.file_capacity);
  object.Add("loop_delay_us", load.vitals.loop_delay_us);
  object.Add("loop_busy_percent", load.vitals.loop_busy_percent);
  object.Add("stolen_percent", load.vitals.stolen_percent);
  object.Add("link_delay_us", load.vitals.link_delay_us);
  object.Add("disk_delay_us", std::max(load.vitals.disk_delay_us, load.vitals.disk_wait_us));
  object.Add("shards", worker.shards(info.role == Role::kWrite ? Duty::kOwner : holding).size());
  object.Add("log_shards", worker.shards(Duty::kMember).size());
  object.Add("shards_kept", live.report.shards_kept);
  object.Add("writes_per_second", live.writes.whole_rate());
  object.Add("write_bytes_per_second", live.write_bytes.whole_rate());
  object.Add("reads_per_second", live.reads.whole_rate());
  object.Add("refused_writes_per_second", live.refused_writes.whole_rate());
  object.Add("refused_writes", load.refused_writes);
  object.Add("commit_p99_us", load.commit_p99_us);
  object.Add("throttling", load.throttling);
  object.Add("write_limit", TextOf(load.write_limit).name);
  object.Add("debt_bytes", row.debt_bytes());
  object.Add("debt_limit_bytes", load.debt_limit_bytes);
  object.Add("log_bytes", load.log_bytes);
  object.Add("top_bytes", load.top_bytes);
  object.Add("backup_lag_ms", StalenessMs(load));
  object.Add("deep_bytes", deep.deep_bytes);
  object.Add("missing_bytes", deep.missing_bytes);
  object.Add("merge_debt_bytes", deep.merge_debt_bytes);
  object.Add("merge_busy", deep.merge_busy);
  object.Add("refusing_hand_offs", deep.refusing_hand_offs);
  object.Add("hand_off_bytes_per_second", live.hand_off_bytes.whole_rate());
  object.Add("merged_bytes_per_second", live.merged_bytes.whole_rate());
  object.Add("copied_bytes_per_second", live.copied_bytes.whole_rate());
  object.Add("copied_bytes", deep.copied_bytes);
  object.Add("hand_offs_installed", deep.hand_offs_installed);
  object.Add("merges_installed", deep.merges_installed);
  object.Add("installs_refused", deep.installs_refused);
  object.Add("files_repaired", deep.files_repaired);
  object.Add("disk_total_bytes", load.disk_total_bytes);
  object.Add("disk_free_bytes", load.disk_free_bytes);
  object.Add("disk_full", load.disk_full);
  object.Add("set_aside_files", load.set_aside_files);
  object.Close();
}

}  // namespace

std::vector<NodeRow> ListNodes(const StatusInput& status_input, const ShardTally& tally) {
  static const Node kNoFigures;
  std::vector<NodeRow> rows;
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (status_input.detector.SeemsDown(id)) {
      rows.push_back({&node, &kNoFigures, "down"});
    } else if (node.record.draining) {
      rows.push_back({&node, &node, "draining"});
    } else {
      rows.push_back({&node, &node, tally.catching_up.contains(id) ? "catching-up" : "up"});
    }
  }
  // Shorter names first, so that write-9 comes before write-10.
  std::ranges::sort(rows, {}, [](const NodeRow& row) {
    const std::string_view name = row.node->info().name;
    return std::tuple(row.role(), name.size(), name);
  });
  return rows;
}

void AppendJson(const StatusInput& status_input, const std::vector<NodeRow>& rows, std::string& out) {
  out.reserve(out.size() + rows.size() * kBytesOfRow);
  out += '[';
  for (const NodeRow& row : rows) {
    if (&row != rows.data()) out += ',';
    AppendRow(status_input, row, out);
  }
  out += ']';
}

}  // namespace tercet::control
