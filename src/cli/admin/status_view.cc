#include "cli/admin/status_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/quantity.h"
#include "base/text.h"

namespace tercet::cli {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

// So that the view fits one screen, however large the cluster.
constexpr size_t kNodesPerRole = 8;
constexpr size_t kListItems = 5;
constexpr size_t kHotItems = 3;

std::string Word(const Json& value) { return Printable(value.is_string() ? value.get<std::string>() : value.dump()); }
std::string Count(const Json& value) { return FormatCount(value.get<double>()); }
std::string Size(const Json& value) { return FormatSize(value.get<double>()); }
std::string Time(const Json& value, Duration unit) { return FormatDuration(value.get<int64_t>() * unit); }

// A role's own columns. `debt` also ranks its nodes when not all are shown.
struct RoleView {
  const char* role;
  const char* title;
  const char* debt;
  Row headings;
  Row (*cells)(const Json& node);
};

const std::vector<RoleView>& RoleViews() {
  static const std::vector<RoleView> views = {
      {"write",
       "Write nodes",
       "debt_bytes",
       {"writes/s", "reads/s", "p99", "debt"},
       [](const Json& node) -> Row {
         return {Count(node.at("writes_per_second")), Count(node.at("reads_per_second")),
                 Time(node.at("commit_p99_us"), 1us), Size(node.at("debt_bytes"))};
       }},
      {"merge",
       "Merge nodes",
       "merge_debt_bytes",
       {"data", "merges", "busy", "debt"},
       [](const Json& node) -> Row {
         return {Size(node.at("deep_bytes")), Count(node.at("merges_installed")),
                 fmt::format("{:.0f}%", node.at("merge_busy").get<double>() * 100), Size(node.at("merge_debt_bytes"))};
       }},
      {"backup",
       "Backups",
       "missing_bytes",
       {"data", "reads/s", "lag", "debt"},
       [](const Json& node) -> Row {
         return {Size(node.at("deep_bytes")), Count(node.at("reads_per_second")), Time(node.at("backup_lag_ms"), 1ms),
                 Size(node.at("missing_bytes"))};
       }},
  };
  return views;
}

std::string Troubles(const Json& node) {
  std::vector<std::string> notes;
  if (node.at("disk_full") == true) {
    notes.emplace_back("disk full");
  } else if (std::string health_fault = Word(node.at("ailment")); !health_fault.empty()) {
    std::ranges::replace(health_fault, '-', ' ');
    notes.push_back(std::move(health_fault));
  }
  if (node.at("refused_writes_per_second") > 0) notes.emplace_back("refusing writes");
  if (const auto files = node.value("set_aside_files", uint64_t{0}); files > 0)
    notes.push_back(fmt::format("{} files set aside after a salvage", files));
  if (node.at("throttling") == true) {
    notes.emplace_back("slowing writers");
  } else if (std::string limit = Word(node.value("write_limit", "")); !limit.empty() && node.at("disk_full") != true) {
    std::ranges::replace(limit, '-', ' ');
    notes.push_back("limited by " + limit);
  }
  if (node.at("refusing_hand_offs") == true) notes.emplace_back("holding hand-offs back");
  if (const Json& lost = node.at("unreachable"); !lost.empty() && node.at("state") != "down") {
    notes.push_back(fmt::format("can't reach {}{}", Word(lost[0]),
                                lost.size() > 1 ? fmt::format(" and {} more", lost.size() - 1) : ""));
  }
  return fmt::to_string(fmt::join(notes, ", "));
}

std::string Headline(const Json& status) {
  const Json& shards = status.at("shards");
  const char* serving = status.at("degraded") == true ? "DEGRADED" : "Healthy";
  std::string text =
      fmt::format("{}: {} of {} shards serve, {} fully copied", status.at("healthy") == true ? serving : "NOT HEALTHY",
                  Word(shards.at("serving")), Word(shards.at("total")), Word(shards.at("fully_copied")));
  for (const auto& [field, words] : {std::pair("reads_only", "take only reads, and deletions while there is room"),
                                     {"single_copy", "down to one copy"},
                                     {"single_zone", "in one zone only"},
                                     {"zone_exposed", "at the mercy of one zone"},
                                     {"moving", "moving"},
                                     {"stuck", "stuck"}}) {
    if (shards.value(field, 0) > 0) text += fmt::format(", {} {}", Word(shards.at(field)), words);
  }
  const auto risky = std::ranges::count_if(status.at("stuck_shards"),
                                           [](const Json& shard) { return shard.value("may_lose_writes", false); });
  if (risky > 0) text += fmt::format(" ({} at risk of loss)", risky);
  return text + "\n";
}

std::string Line(std::string_view label, std::string_view text) {
  return text.empty() ? "" : fmt::format("{:<12}{}\n", label, text);
}

template <class Describe>
std::string Lines(std::string_view label, const Json& items, size_t most, Describe describe) {
  std::string text;
  for (size_t i = 0; i < std::min(most, items.size()); ++i) text += Line(i == 0 ? label : "", describe(items[i]));
  return items.size() > most ? text + Line("", fmt::format("and {} more", items.size() - most)) : text;
}

template <class Describe>
std::string Hottest(const Json& items, Describe describe) {
  std::vector<std::string> hot;
  for (size_t i = 0; i < std::min(kHotItems, items.size()); ++i) {
    const double rate = items[i].value("writes_per_second", 0.0) + items[i].value("reads_per_second", 0.0);
    hot.push_back(fmt::format("{} ({}/s)", describe(items[i]), FormatCount(rate)));
  }
  return fmt::to_string(fmt::join(hot, ", "));
}

// As in "2; processes: 5 on 0.2.0, 2 on 0.3.0".
std::string Versions(const Json& status) {
  std::map<std::string, size_t> releases;
  for (const char* kind : {"controllers", "nodes"}) {
    for (const Json& process : status.at(kind)) ++releases[Word(process.at("release"))];
  }
  std::vector<std::string> counts;
  counts.reserve(releases.size());
  for (const auto& [release, count] : releases)
    counts.push_back(fmt::format("{} on {}", count, release.empty() ? "an unknown release" : release));
  const Json& attainable = status.at("attainable_version");
  return fmt::format("{}{}; processes: {}", Word(status.at("version")),
                     attainable > status.at("version") && status.at("version") != 0
                         ? fmt::format(", and `tercet upgrade` can raise it to {}", Word(attainable))
                         : "",
                     counts.empty() ? "none" : fmt::to_string(fmt::join(counts, ", ")));
}

std::string Archive(const Json& archive, size_t most) {
  if (!archive.is_object()) return "";
  const std::string state =
      fmt::format("{}, {} behind, taking {} a day", Word(archive.at("place")), Time(archive.at("lag_ms"), 1ms),
                  FormatSize(archive.at("bytes_per_second").get<double>() * Seconds(24h)));
  const std::string error = Word(archive.at("error"));
  return Line("Archive", error.empty() ? state : state + "; " + error) +
         Line("", archive.value("keeps_old_versions", false) ? "Its bucket keeps old versions" : "") +
         Lines("Holes in it", archive.at("holes"), most,
               [](const Json& hole) { return Word(hole.at("first")) + " to " + Word(hole.at("last")); });
}

std::string ClosedShards(const Json& restore) {
  if (!restore.is_object()) return "";
  std::vector<std::string> counts;
  for (const char* state : {"loading", "standby", "demoted", "following"}) {
    if (restore.at(state) != 0) counts.push_back(fmt::format("{} {}", Word(restore.at(state)), state));
  }
  if (restore.at("following") != 0) counts.push_back(Time(restore.at("lag_ms"), 1ms) + " behind");
  return Line("No writes", fmt::format("shards: {}", fmt::join(counts, ", ")));
}

std::string Overview(const Json& status, size_t most) {
  std::string text = Lines("Because", status.value("not_healthy_because", Json::array()), most, Word);
  text += Line("Waiting for", Word(status.at("waiting_for")));
  text += Lines("Trouble", status.at("troubles"), most, [](const Json& trouble) { return Word(trouble.at("text")); });
  text += Lines("Stuck", status.at("stuck_shards"), most, [](const Json& shard) {
    return fmt::format("shard {} (slots {}){}: {}", Word(shard.at("shard")), Word(shard.at("slots")),
                       shard.value("may_lose_writes", false) ? ", where a salvage may lose writes" : "",
                       Word(shard.at("waiting_for")));
  });
  text += Line(
      "Load", fmt::format("{} writes/s ({}/s, p99 {}), {} refused/s, {} reads/s", Count(status.at("writes_per_second")),
                          Size(status.at("write_bytes_per_second")), Time(status.at("commit_p99_us"), 1us),
                          Count(status.at("refused_writes_per_second")), Count(status.at("reads_per_second"))));
  text += Line("Debt", fmt::format("{} to hand over, {} to merge, {} to copy to backups", Size(status.at("debt_bytes")),
                                   Size(status.at("merge_debt_bytes")), Size(status.at("backup_debt_bytes"))));
  text += Line("Deep levels",
               fmt::format("{}; {}/s handed over, {}/s merged", Size(status.at("deep_bytes")),
                           Size(status.at("hand_off_bytes_per_second")), Size(status.at("merged_bytes_per_second"))));
  text += Archive(status.value("archive", Json()), most);
  text += ClosedShards(status.value("restore", Json()));
  text += Line("Zones", status.value("zones", 0) > 0 ? Word(status.at("zones"))
                                                     : "unknown: no node has --zone, so all copies may share a rack");
  text += Lines("One host", status.value("machines_on_one_kernel", Json::array()), most, [](const Json& machines) {
    std::string names;
    for (const Json& machine : machines) names += (names.empty() ? "" : ", ") + Word(machine);
    return names + " share a kernel, yet count as apart: give their nodes the same --machine";
  });
  text += Line("Version", Versions(status));
  text += Line("Bottleneck", Word(status.at("bottleneck")));
  text += Lines("Sizing", status.value("sizing", Json::object()).value("advice", Json::array()), most, Word);
  text += Lines("Copying", status.at("copies"), most, [](const Json& copy) {
    const Json& left = copy.at("seconds_left");
    return fmt::format("to {}: {:.0f}% done, {} in {} shards to go, at {}/s{}", Word(copy.at("node")),
                       copy.at("progress").get<double>() * 100, Size(copy.at("missing_bytes")),
                       Word(copy.at("shards_left")), Size(copy.at("bytes_per_second")),
                       left.is_null() ? "" : ", " + Time(left, 1s) + " left");
  });
  text += Line("Hot shards", Hottest(status.at("hottest_shards"), [](const Json& shard) {
                 return fmt::format("{} on {}", Word(shard.at("shard")), Word(shard.at("owner")));
               }));
  return text + Line("Hot tags", Hottest(status.value("hottest_tags", Json::array()),
                                         [](const Json& tag) { return Word(tag.at("tag")); }));
}

std::string NodeTable(const RoleView& view, const Json& all_nodes, size_t most, size_t name_width) {
  std::vector<const Json*> nodes;
  std::map<std::string, size_t, std::greater<>> states;
  for (const Json& node : all_nodes) {
    if (node.at("role") != view.role) continue;
    nodes.push_back(&node);
    ++states[Word(node.at("state"))];
  }
  const auto row = [&](std::string_view name, std::string_view state, const Row& cells, std::string_view notes) {
    std::string line = fmt::format("{:<{}}  {:<11}{:>10}  {}", name, name_width, state, fmt::join(cells, ""), notes);
    return line.erase(line.find_last_not_of(' ') + 1) + "\n";
  };
  const auto framed = [](std::string first, Row cells, std::string last) {
    cells.insert(cells.begin(), std::move(first));
    cells.push_back(std::move(last));
    return cells;
  };
  if (nodes.empty()) return fmt::format("\n{}: none\n", view.title);

  std::string footer;
  if (nodes.size() > most) {
    footer = fmt::format("The {} that stand out, of {}:", most, nodes.size());
    for (const auto& [state, count] : states) footer += fmt::format(" {} {},", count, state);
    footer.back() = '.';
    footer += " --all lists every one.\n";
    std::ranges::stable_sort(nodes, std::greater<>(), [&](const Json* node) {
      return std::tuple(node->at("state") != "up", !Troubles(*node).empty(), node->at(view.debt).get<uint64_t>());
    });
    nodes.resize(most);
  }
  std::string text = "\n" + row(view.title, "state", framed("shards", view.headings, "disk free"), "");
  for (const Json* node : nodes) {
    const Row cells = framed(Word(node->at("shards")), view.cells(*node), Size(node->at("disk_free_bytes")));
    text += row(Word(node->at("name")), Word(node->at("state")), node->at("state") == "down" ? Row{cells[0]} : cells,
                Troubles(*node));
  }
  return text + footer;
}

// Those in trouble come first.
std::string Gateways(const Json& status, size_t most) {
  Json gateways = status.value("gateways", Json::array());
  std::ranges::stable_partition(gateways.get_ref<Json::array_t&>(), [](const Json& gateway) {
    return gateway.at("state") != "up" || !Word(gateway.at("trouble")).empty();
  });
  const std::string lines = Lines("Gateways", gateways, most, [](const Json& gateway) {
    const std::string who = fmt::format("{} at {}", Word(gateway.at("name")), Word(gateway.at("host")));
    if (gateway.at("state") != "up") return fmt::format("{}: silent for {}", who, Time(gateway.at("unheard_ms"), 1ms));
    const std::string trouble = Word(gateway.at("trouble"));
    return fmt::format("{}, on {}: {} clients, {} writes/s, {} reads/s, {} errors/s{}", who,
                       Word(gateway.at("release")), Count(gateway.at("clients")),
                       Count(gateway.at("writes_per_second")), Count(gateway.at("reads_per_second")),
                       Count(gateway.at("errors_per_second")), trouble.empty() ? "" : "; it says: " + trouble);
  });
  return lines.empty() ? "" : "\n" + lines;
}

}  // namespace

Result<std::string> RenderStatus(const Json& status, bool all) {
  try {
    size_t name_width = std::string_view("Write nodes").size();
    for (const Json& node : status.at("nodes")) name_width = std::max(name_width, Word(node.at("name")).size());
    std::string text = Headline(status) + Overview(status, all ? SIZE_MAX : kListItems);
    for (const RoleView& view : RoleViews()) {
      text += NodeTable(view, status.at("nodes"), all ? SIZE_MAX : kNodesPerRole, name_width);
    }
    return text + Gateways(status, all ? SIZE_MAX : kListItems);
  } catch (const Json::exception& error) {
    return Fail(Code::kCorrupt, fmt::format("can't read the controller's status ({}); try --json", error.what()));
  }
}

}  // namespace tercet::cli
