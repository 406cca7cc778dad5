#include "control/status/status.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "base/slot.h"
#include "control/status/bottleneck.h"
#include "control/status/gateway_rows.h"
#include "control/status/gauges.h"
#include "control/status/health.h"
#include "control/status/node_row.h"
#include "control/status/restore_view.h"
#include "control/status/rulings.h"
#include "control/status/salvage.h"
#include "control/status/shard_tally.h"
#include "control/status/sizing.h"
#include "control/status/troubles.h"

namespace tercet::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kHottestListed = 10;

uint64_t Whole(double rate) { return static_cast<uint64_t>(std::llround(rate)); }

Json ToJson(const std::vector<Trouble>& troubles) {
  constexpr std::array kGravities = {"past", "covered", "blocking"};
  Json list = Json::array();
  for (const Trouble& trouble : troubles) {
    list.push_back({{"kind", trouble.kind},
                    {"subject", trouble.subject},
                    {"cause", trouble.cause},
                    {"gravity", kGravities.at(static_cast<size_t>(trouble.gravity))},
                    {"text", trouble.words}});
  }
  return list;
}

Json ToJson(const Sizing& sizing) {
  return {{"write_nodes_needed", sizing.write_nodes_needed ? Json(*sizing.write_nodes_needed) : Json()},
          {"tops_spill_on", sizing.tops_spill_on},
          {"advice", sizing.advice}};
}

// All of the status but its list of nodes.
class Summary {
 public:
  Summary(const StatusInput& status_input, const ShardTally& tally, const std::vector<NodeRow>& rows)
      : status_input_(status_input), tally_(tally), rows_(rows) {}

  Json Build(bool with_tags) const {
    Json stuck = Stuck();
    const Bottleneck bottleneck = FindBottleneck(status_input_);
    const std::vector<Trouble> troubles = ListTroubles(status_input_);
    const std::vector<std::string> reasons = WhyNotHealthy(status_input_, tally_, rows_);
    Json status = {{"healthy", reasons.empty()},
                   {"not_healthy_because", reasons},
                   {"degraded", !troubles.empty() && troubles.front().gravity != Trouble::Gravity::kPast},
                   {"cluster_id", fmt::format("{:016x}", status_input_.cluster_id)},
                   {"version", status_input_.version},
                   {"attainable_version", status_input_.attainable_version},
                   {"waiting_for", status_input_.waiting_for},
                   {"zones", tally_.zones},
                   {"shards",
                    {{"total", status_input_.shard_count},
                     {"serving", tally_.serving},
                     {"reads_only", tally_.reads_only},
                     {"fully_copied", tally_.fully_copied},
                     {"single_copy", tally_.single_copy},
                     {"single_zone", tally_.single_zone},
                     {"zone_exposed", tally_.zone_exposed},
                     {"moving", tally_.moving},
                     {"stuck", stuck.size()}}}};
    AddTotals(status);
    status["bottleneck"] = bottleneck.words;
    status["add_role"] = bottleneck.add ? Json(RoleName(*bottleneck.add)) : Json();
    status["sizing"] = ToJson(AdviseOnSize(rows_));
    status["troubles"] = ToJson(troubles);
    status["machines_on_one_kernel"] = status_input_.machines.OnOneKernel();
    status["controllers"] = Controllers();
    status["gateways"] = ListGateways(rows_);
    status["archive"] = ArchiveJson(status_input_.archive);
    status["restore"] = RestoreView(status_input_).ToJson();
    status["stuck_shards"] = std::move(stuck);
    status["copies"] = Copies();
    status["hottest_shards"] = HottestShards();
    if (with_tags) status["hottest_tags"] = HottestTags();
    return status;
  }

 private:
  // Over the nodes of a role, or of all.
  template <class Figure>
  uint64_t Sum(std::optional<Role> role, Figure figure) const {
    uint64_t sum = 0;
    for (const NodeRow& row : rows_) sum += role.value_or(row.role()) == row.role() ? figure(row) : 0;
    return sum;
  }

  template <class Figure>
  uint64_t Most(Role role, Figure figure) const {
    uint64_t most = 0;
    for (const NodeRow& row : rows_) most = std::max(most, row.role() == role ? std::invoke(figure, row.load()) : 0);
    return most;
  }

  void AddTotals(Json& status) const {
    const auto rate = [](Meter Node::*meter) {
      return [meter](const NodeRow& row) { return (row.figures->*meter).whole_rate(); };
    };
    const auto deep = [](uint64_t DeepLoad::*figure) {
      return [figure](const NodeRow& row) { return row.deep().*figure; };
    };
    status["debt_bytes"] = Sum(Role::kWrite, std::mem_fn(&NodeRow::debt_bytes));
    status["writes_per_second"] = Sum(Role::kWrite, rate(&Node::writes));
    status["write_bytes_per_second"] = Sum(Role::kWrite, rate(&Node::write_bytes));
    status["refused_writes_per_second"] = Sum(Role::kWrite, rate(&Node::refused_writes));
    status["merge_debt_bytes"] = Sum(Role::kMerge, deep(&DeepLoad::merge_debt_bytes));
    status["deep_bytes"] = Sum(Role::kMerge, deep(&DeepLoad::deep_bytes));
    status["hand_off_bytes_per_second"] = Sum(Role::kMerge, rate(&Node::hand_off_bytes));
    status["merged_bytes_per_second"] = Sum(Role::kMerge, rate(&Node::merged_bytes));
    status["reads_per_second"] = Sum(std::nullopt, rate(&Node::reads));
    status["commit_p99_us"] = Most(Role::kWrite, &NodeLoad::commit_p99_us);
    status["backup_debt_bytes"] = Sum(Role::kBackup, deep(&DeepLoad::missing_bytes));
    status["backup_lag_ms"] = Most(Role::kBackup, StalenessMs);
  }

  Json Controllers() const {
    Json list = Json::array();
    for (const auto& [address, build] : status_input_.watch.builds()) {
      list.push_back({{"address", address}, {"release", build.release}, {"newest_version", build.versions.newest}});
    }
    return list;
  }

  Json Stuck() const {
    Json list = Json::array();
    for (const StuckShard& shard : StuckShards(status_input_)) {
      list.push_back({{"shard", shard.id},
                      {"slots", SlotsOf(status_input_, shard.id)},
                      {"waiting_for", shard.cause},
                      {"may_lose_writes", shard.cost == SalvageCost::kMayLoseWrites}});
    }
    return list;
  }

  Json Copies() const {
    Json list = Json::array();
    for (const NodeRow& row : rows_) {
      const Node* node = row.node;
      const auto left = tally_.catching_up.find(node->id());
      if (left == tally_.catching_up.end() || node->info().role == Role::kWrite) continue;
      const DeepLoad& deep = node->report.deep;
      const double rate = node->copy_pace.bytes_per_second();
      const auto missing = static_cast<double>(deep.missing_bytes);
      list.push_back({{"node", node->info().name},
                      {"shards_left", left->second},
                      {"missing_bytes", deep.missing_bytes},
                      {"progress", 1 - missing / std::max(missing + static_cast<double>(deep.deep_bytes), 1.0)},
                      {"bytes_per_second", Whole(rate)},
                      {"seconds_left", rate > 0 ? Json(Whole(std::ceil(missing / rate))) : Json()}});
    }
    return list;
  }

  Json HottestShards() const {
    const std::vector<Shard>& shards = status_input_.shards.all();
    std::vector<std::pair<double, ShardId>> ranked;
    for (ShardId id = 0; id < shards.size(); ++id) {
      const double rate = shards[id].writes.rate() + shards[id].reads.rate();
      if (rate >= 1 && status_input_.shards.Serves(id)) ranked.emplace_back(-rate, id);
    }
    std::ranges::sort(ranked);
    ranked.resize(std::min(ranked.size(), kHottestListed));
    Json list = Json::array();
    for (const auto& [rate, id] : ranked) {
      list.push_back({{"shard", id},
                      {"slots", SlotsOf(status_input_, id)},
                      {"owner", status_input_.roster.NameOf(shards[id].record.active->owner().node)},
                      {"writes_per_second", shards[id].writes.whole_rate()},
                      {"reads_per_second", shards[id].reads.whole_rate()}});
    }
    return list;
  }

  std::string OwnerOf(std::string_view tag) const {
    const std::vector<Shard>& shards = status_input_.shards.all();
    if (shards.empty()) return {};
    const auto& active = shards[ShardOf(SlotOf(tag), shards.size())].record.active;
    return active ? std::string(status_input_.roster.NameOf(active->owner().node)) : "";
  }

  Json HottestTags() const {
    struct Heat {
      HotTag sum;
      const Node* owner = nullptr;  // Null if only backups have named the tag.
    };
    std::map<std::string_view, Heat> heats;
    for (const NodeRow& row : rows_) {
      for (const auto* tags : {&row.load().hot_tags, &row.load().hot_read_tags}) {
        for (const HotTag& tag : *tags) {
          auto& [sum, owner] = heats[tag.tag];
          sum = {tag.tag, sum.writes_per_second + tag.writes_per_second, sum.reads_per_second + tag.reads_per_second};
          if (row.node->info().role == Role::kWrite) owner = row.node;
        }
      }
    }
    std::vector<const Heat*> ranked;
    ranked.reserve(heats.size());
    for (const auto& [tag, heat] : heats) ranked.push_back(&heat);
    std::ranges::stable_sort(ranked, std::greater<>(),
                             [](const Heat* heat) { return heat->sum.writes_per_second + heat->sum.reads_per_second; });
    ranked.resize(std::min(ranked.size(), kHottestListed));
    Json list = Json::array();
    for (const Heat* heat : ranked) {
      list.push_back({{"tag", heat->sum.tag},
                      {"owner", heat->owner != nullptr ? heat->owner->info().name : OwnerOf(heat->sum.tag)},
                      {"writes_per_second", heat->sum.writes_per_second},
                      {"reads_per_second", heat->sum.reads_per_second}});
    }
    return list;
  }

  const StatusInput& status_input_;
  const ShardTally& tally_;
  const std::vector<NodeRow>& rows_;
};

}  // namespace

std::string RenderStatus(const StatusInput& status_input, Format format) {
  const ShardTally tally = TallyShards(status_input);
  if (format == Format::kHealth) {
    const size_t idle = status_input.acting ? status_input.shard_count - tally.serving : 0;
    const std::string but = tally.reads_only > 0 ? fmt::format(", though {} take reads", tally.reads_only) : "";
    // Where there is no second machine for files, one copy is all that a shard can have.
    const size_t exposed = std::min(tally.single_copy, tally.serving - tally.fully_copied);
    return (idle > 0 ? fmt::format("{} of {} shards do not serve{}.\n", idle, status_input.shard_count, but) : "") +
           (exposed > 0 ? fmt::format("{} shards are down to one copy.\n", exposed) : "") +
           RenderHealth(ListTroubles(status_input));
  }
  const std::vector<NodeRow> rows = ListNodes(status_input, tally);
  const Json summary = Summary(status_input, tally, rows).Build(format == Format::kOperatorJson);
  if (format == Format::kMetrics) return RenderGauges(summary, rows);
  // Tags and names are any bytes.
  std::string text = summary.dump(-1, ' ', false, Json::error_handler_t::replace);
  text.back() = ',';
  text += "\"nodes\":";
  AppendJson(status_input, rows, text);
  text += '}';
  return text;
}

}  // namespace tercet::control
