#include "control/status/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace tercet::control {
namespace {

// A loop that is fuller has no room to catch up after a stall, and its p99 climbs.
constexpr uint64_t kFullestLoopPercent = 70;
// Below this a loop mostly pays for its beats, so its work says little of what it could carry.
constexpr uint64_t kLeastTellingWritesPerSecond = 10'000;
// With fewer, one failure leaves no second write node to take over at the next.
constexpr size_t kFewestWriteNodes = 3;

size_t DivideUp(size_t amount, size_t by) { return (amount + by - 1) / by; }

uint64_t SettingOf(const NodeRow& row, std::string_view name) {
  return ValueIn(row.node->record.given, name).value_or(FindSetting(name)->Of(Settings()));
}

// The loops' work is taken to add up. On fewer nodes it would in fact shrink, so the count errs toward more.
void CountWriteNodes(const std::vector<NodeRow>& rows, Sizing& sizing) {
  std::map<std::string_view, size_t> by_zone;
  size_t present = 0;
  uint64_t busy_percent = 0;
  uint64_t writes = 0;
  for (const NodeRow& row : rows) {
    if (row.role() != Role::kWrite || row.down()) continue;
    busy_percent += row.load().vitals.loop_busy_percent;
    writes += row.node->writes.whole_rate();
    if (row.node->record.draining) continue;
    const NodeInfo& info = row.node->info();
    ++by_zone[info.zone.empty() ? info.machine : info.zone];
    ++present;
  }
  // Release 0.5.0 does not say how busy its loop is.
  if (writes < kLeastTellingWritesPerSecond || busy_percent == 0 || by_zone.size() < 2) return;

  const auto& largest = *std::ranges::max_element(by_zone, {}, [](const auto& zone) { return zone.second; });
  const size_t heirs = present - largest.second;
  const size_t carriers = DivideUp(busy_percent, kFullestLoopPercent);
  const size_t needed = std::max(DivideUp(carriers * present, heirs), std::min(present, kFewestWriteNodes));
  sizing.write_nodes_needed = needed;
  if (needed > present) {
    sizing.advice.push_back(
        fmt::format("If {} failed at this load, the other write nodes' loops would be full. Run {} write nodes, in "
                    "place of {}. A machine with idle cores can run several.",
                    largest.first, needed, present));
  } else if (4 * needed <= 3 * present) {
    sizing.advice.push_back(
        fmt::format("{} of the {} write nodes would carry this load and one failure, with less CPU for each write. "
                    "Remove some only if this is the load's peak.",
                    needed, present));
  }
}

void FindSpills(const std::vector<NodeRow>& rows, Sizing& sizing) {
  bool hand_offs_lag = false;
  for (const NodeRow& row : rows) {
    const uint64_t tops = row.load().top_bytes;
    if (tops > SettingOf(row, "memtable_bytes")) sizing.tops_spill_on.push_back(row.node->info().name);
    hand_offs_lag |= row.role() == Role::kWrite && tops > SettingOf(row, "top_bytes") / 2 * 3;
  }
  if (sizing.tops_spill_on.empty()) return;
  sizing.advice.push_back(fmt::format("Tops spill to disk on {}{}, which costs CPU and disk writes. {}",
                                      sizing.tops_spill_on.front(),
                                      sizing.tops_spill_on.size() > 1 ? " and others" : "",
                                      hand_offs_lag ? "Hand-offs are behind, so more memory would not end that."
                                                    : "Raise --memory, or memtable_bytes if it is set."));
}

}  // namespace

Sizing AdviseOnSize(const std::vector<NodeRow>& rows) {
  Sizing sizing;
  CountWriteNodes(rows, sizing);
  FindSpills(rows, sizing);
  return sizing;
}

}  // namespace tercet::control
