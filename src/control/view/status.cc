#include "control/view/status.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <tuple>
#include <utility>

#include "control/view/bottleneck.h"
#include "control/view/gauges.h"
#include "control/view/rulings.h"
#include "control/view/shard_tally.h"

namespace tercet::control {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kHottestListed = 10;
constexpr size_t kFieldsOfNode = 40;

uint64_t Whole(double rate) { return static_cast<uint64_t>(std::llround(rate)); }

class Document {
 public:
  explicit Document(const Outlook& outlook) : outlook_(outlook), tally_(TallyShards(outlook)) {
    for (const auto& [id, node] : outlook.roster.nodes()) nodes_.push_back(&node);
    // Shorter names first, so that write-9 comes before write-10.
    std::ranges::sort(nodes_, {}, [](const Node* node) {
      return std::tuple(node->info().role, node->info().name.size(), std::string_view(node->info().name));
    });
  }

  Json Build(bool with_tags) const {
    Json nodes = Json::array();
    for (const Node* node : nodes_) nodes.push_back(Describe(*node));
    Json stuck = Stuck();
    const Bottleneck bottleneck = FindBottleneck(outlook_);
    Json status = {{"healthy", Healthy()},
                   {"cluster_id", fmt::format("{:016x}", outlook_.cluster_id)},
                   {"waiting_for", outlook_.waiting_for},
                   {"shards",
                    {{"total", outlook_.shard_count},
                     {"serving", tally_.serving},
                     {"fully_copied", tally_.fully_copied},
                     {"single_copy", tally_.single_copy},
                     {"moving", tally_.moving},
                     {"stuck", stuck.size()}}}};
    AddTotals(status, nodes);
    status["bottleneck"] = bottleneck.words;
    status["add_role"] = bottleneck.add ? Json(RoleName(*bottleneck.add)) : Json();
    status["stuck_shards"] = std::move(stuck);
    status["copies"] = Copies();
    status["hottest_shards"] = HottestShards();
    if (with_tags) status["hottest_tags"] = HottestTags();
    status["nodes"] = std::move(nodes);
    return status;
  }

 private:
  bool Down(const Node& node) const { return outlook_.detector.SeemsDown(node.id()); }

  bool Healthy() const {
    const size_t total = outlook_.shard_count;
    return outlook_.acting && tally_.serving == total && tally_.fully_copied == total && tally_.moving == 0 &&
           std::ranges::none_of(nodes_, [this](const Node* node) {
             // A node on probation is about to get its share back.
             const bool owed = !Down(*node) && outlook_.now < outlook_.detector.Of(node->id()).shaky_until;
             const bool handing_over = node->record.draining && !Down(*node) && node->report.shards_kept > 0;
             return owed || handing_over || outlook_.detector.InDoubt(node->id());
           });
  }

  std::string_view StateOf(const Node& node) const {
    if (Down(node)) return "down";
    if (node.record.draining) return "draining";
    return tally_.catching_up.contains(node.id()) ? "catching-up" : "up";
  }

  Json Describe(const Node& node) const {
    static const Node kNoFigures;
    const Node& live = Down(node) ? kNoFigures : node;
    const NodeLoad& load = live.report.load;
    const DeepLoad& deep = live.report.deep;
    const NodeInfo& info = node.info();
    const Worker& worker = outlook_.fleet.Of(node.id());
    const Duty holding = info.role == Role::kMerge ? Duty::kMerger : Duty::kBackup;
    Json unreachable = Json::array();
    for (const NodeId id : worker.unreachable) unreachable.push_back(outlook_.roster.NameOf(id));

    // Appends directly: an ordered object searches all its fields for each new one, and copies them as it grows.
    Json::object_t entry;
    entry.reserve(kFieldsOfNode);
    const auto add = [&entry](const char* name, auto value) { entry.emplace_back(name, std::move(value)); };
    add("name", info.name);
    add("role", RoleName(info.role));
    add("state", StateOf(node));
    add("machine", info.machine);
    add("address", node.record.placeholder ? "" : ToString(info.address));
    add("reporting", worker.presence == Presence::kUp);
    add("unreachable", std::move(unreachable));
    add("shards", worker.shards(info.role == Role::kWrite ? Duty::kOwner : holding).size());
    add("log_shards", worker.shards(Duty::kMember).size());
    add("shards_kept", live.report.shards_kept);
    add("writes_per_second", Whole(live.writes.rate()));
    add("write_bytes_per_second", Whole(live.write_bytes.rate()));
    add("reads_per_second", Whole(live.reads.rate()));
    add("refused_writes_per_second", Whole(live.refused_writes.rate()));
    add("refused_writes", load.refused_writes);
    add("commit_p99_us", load.commit_p99_us);
    add("throttling", load.throttling);
    add("debt_bytes", info.role == Role::kWrite ? load.debt_bytes : 0);
    add("debt_limit_bytes", load.debt_limit_bytes);
    add("log_bytes", load.log_bytes);
    add("top_bytes", load.top_bytes);
    add("backup_lag_ms", load.backup_lag_ms);
    add("deep_bytes", deep.deep_bytes);
    add("missing_bytes", deep.missing_bytes);
    add("merge_debt_bytes", deep.merge_debt_bytes);
    add("merge_busy", deep.merge_busy);
    add("refusing_hand_offs", deep.refusing_hand_offs);
    add("hand_off_bytes_per_second", Whole(live.hand_off_bytes.rate()));
    add("merged_bytes_per_second", Whole(live.merged_bytes.rate()));
    add("copied_bytes_per_second", Whole(live.copied_bytes.rate()));
    add("copied_bytes", deep.copied_bytes);
    add("hand_offs_installed", deep.hand_offs_installed);
    add("merges_installed", deep.merges_installed);
    add("installs_refused", deep.installs_refused);
    add("files_repaired", deep.files_repaired);
    add("disk_total_bytes", load.disk_total_bytes);
    add("disk_free_bytes", load.disk_free_bytes);
    add("disk_full", load.disk_full);
    return entry;
  }

  static void AddTotals(Json& status, const Json& nodes) {
    const auto fold = [&nodes](const char* field, std::string_view role, auto combine) {
      uint64_t total = 0;
      for (const Json& node : nodes) {
        if (role.empty() || node["role"].get_ref<const std::string&>() == role) {
          total = combine(total, node[field].get<uint64_t>());
        }
      }
      return total;
    };
    const auto most = [](uint64_t a, uint64_t b) { return std::max(a, b); };
    for (const char* field :
         {"debt_bytes", "writes_per_second", "write_bytes_per_second", "refused_writes_per_second"}) {
      status[field] = fold(field, "write", std::plus<>());
    }
    for (const char* field :
         {"merge_debt_bytes", "deep_bytes", "hand_off_bytes_per_second", "merged_bytes_per_second"}) {
      status[field] = fold(field, "merge", std::plus<>());
    }
    status["reads_per_second"] = fold("reads_per_second", "", std::plus<>());
    status["commit_p99_us"] = fold("commit_p99_us", "write", most);
    status["backup_debt_bytes"] = fold("missing_bytes", "backup", std::plus<>());
    status["backup_lag_ms"] = fold("backup_lag_ms", "backup", most);
  }

  Json Stuck() const {
    Json list = Json::array();
    for (ShardId id = 0; id < outlook_.shards.all().size(); ++id) {
      std::string cause = StuckOn(outlook_, id);
      if (cause.empty()) continue;
      list.push_back({{"shard", id}, {"slots", SlotsOf(outlook_, id)}, {"waiting_for", std::move(cause)}});
    }
    return list;
  }

  Json Copies() const {
    Json list = Json::array();
    for (const Node* node : nodes_) {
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
    const std::vector<Shard>& shards = outlook_.shards.all();
    std::vector<std::pair<double, ShardId>> ranked;
    for (ShardId id = 0; id < shards.size(); ++id) {
      const double rate = shards[id].writes.rate() + shards[id].reads.rate();
      if (rate >= 1 && outlook_.shards.Serves(id)) ranked.emplace_back(-rate, id);
    }
    std::ranges::sort(ranked);
    ranked.resize(std::min(ranked.size(), kHottestListed));
    Json list = Json::array();
    for (const auto& [rate, id] : ranked) {
      list.push_back({{"shard", id},
                      {"slots", SlotsOf(outlook_, id)},
                      {"owner", outlook_.roster.NameOf(shards[id].record.active->owner().node)},
                      {"writes_per_second", Whole(shards[id].writes.rate())},
                      {"reads_per_second", Whole(shards[id].reads.rate())}});
    }
    return list;
  }

  Json HottestTags() const {
    std::vector<std::pair<const HotTag*, const Node*>> ranked;
    for (const Node* node : nodes_) {
      if (Down(*node)) continue;
      for (const HotTag& tag : node->report.load.hot_tags) ranked.emplace_back(&tag, node);
    }
    std::ranges::stable_sort(ranked, std::greater<>(), [](const auto& hot) { return hot.first->writes_per_second; });
    ranked.resize(std::min(ranked.size(), kHottestListed));
    Json list = Json::array();
    for (const auto& [tag, node] : ranked) {
      list.push_back({{"tag", tag->tag}, {"owner", node->info().name}, {"writes_per_second", tag->writes_per_second}});
    }
    return list;
  }

  const Outlook& outlook_;
  ShardTally tally_;
  std::vector<const Node*> nodes_;
};

}  // namespace

std::string RenderStatus(const Outlook& outlook, Format format) {
  const Json status = Document(outlook).Build(format == Format::kOperatorJson);
  if (format == Format::kMetrics) return RenderGauges(status);
  // Tags and names are any bytes.
  return status.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tercet::control
