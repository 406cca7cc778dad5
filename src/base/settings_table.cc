#include "base/settings_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace tercet {
namespace {

using enum Setting::Unit;
using enum Setting::Safer;
using enum Setting::Source;
using S = Settings;
using Shared = Setting::Shared;

constexpr uint64_t kLeastBytes = 256 * kKiB;
constexpr uint64_t kMostBytes = 1024 * 1024 * kGiB;

constexpr uint64_t Number(uint64_t value) { return value; }
constexpr uint64_t Number(Duration time) { return static_cast<uint64_t>(time.count()); }

// A setting is shared if it decides what a client is told, or how many copies its data has and how large they are. The
// others decide only how fast one process is, and how much of its machine it takes.
constexpr auto kSettings = std::to_array<Setting>({
    {"keep_versions_for", &S::keep_versions_for, kTime, 0, Number(3650 * 24h),
     "How long a deleted key remembers its version.", Shared{kHigher, kWriteNodes}},
    {"backup_copies", &S::backup_copies, kCount, 1, 8, "Backups of each shard.", Shared{kHigher, kControllers}},
    {"least_zones", &S::least_zones, kCount, 1, 2, "At 1, a cluster of several zones may go on inside one.",
     Shared{kHigher, kControllers}},
    {"direct_clients", &S::direct_clients, kTruth, 0, 1, "Whether nodes serve clients themselves, beside gateways.",
     Shared{kLower, kAlwaysTrue}},
    {"open_metrics", &S::open_metrics, kTruth, 0, 1, "Whether other machines may read /metrics with no password.",
     Shared{kLower, kAlwaysTrue}},
    {"garbage_percent", &S::garbage_percent, kCount, 25, 100,
     "Garbage that holders keep beside the live data. More saves disk writes.", Shared{kLower, kControllers}},
    {"trust_disks", &S::trust_disks, kTruth, 0, 1,
     "Whether shards go on without a member that may have the last copy of a write.", Shared{kLower, kControllers}},

    {"memtable_bytes", &S::memtable_bytes, kBytes, kLeastBytes, kMostBytes,
     "Memory for recent writes. Unless set, it follows --memory."},
    {"cache_bytes", &S::cache_bytes, kBytes, kLeastBytes, kMostBytes,
     "Cache of blocks and rows. Unless set, it follows --memory."},
    {"top_bytes", &S::top_bytes, kBytes, kLeastBytes, kMostBytes,
     "Size of a node's top levels at which it hands runs over."},
    {"debt_limit_bytes", &S::debt_limit_bytes, kBytes, kLeastBytes, kMostBytes,
     "Debt at which a write node refuses writes."},
    {"large_value_bytes", &S::large_value_bytes, kBytes, 64, kMaxValueBytes,
     "Values from this size up go in value files."},
    {"log_segment_bytes", &S::log_segment_bytes, kBytes, kLeastBytes, kGiB, "Size of one file of the log."},
    {"copy_bytes_per_second", &S::copy_bytes_per_second, kBytes, kLeastBytes, kMostBytes,
     "Cap on copying old files, at each end."},
    {"merge_bytes_per_second", &S::merge_bytes_per_second, kBytes, 0, kMostBytes, "Cap on heavy merges; 0 is none."},
    {"merge_threads", &S::merge_threads, kCount, 1, 256, "Threads for heavy merges."},
    {"hand_off_after", &S::hand_off_after, kTime, Number(10ms), Number(24h),
     "Age at which even a small top is handed over."},
    {"suspect_after", &S::suspect_after, kTime, Number(50ms), Number(10min), "Silence after which a peer is reported."},
    {"request_timeout", &S::request_timeout, kTime, Number(50ms), Number(10min),
     "How long a request may wait before it is refused."},
    {"scrub_every", &S::scrub_every, kTime, Number(1s), Number(365 * 24h),
     "Time in which every file is read and checked once."},
});

struct Multiple {
  uint64_t size;
  std::string_view name;
};

constexpr auto kSizeMultiples = std::to_array<Multiple>({{kGiB, "GiB"}, {kMiB, "MiB"}, {kKiB, "KiB"}, {1, ""}});
constexpr auto kTimeMultiples = std::to_array<Multiple>({{Number(24h), "d"},
                                                         {Number(1h), "h"},
                                                         {Number(1min), "m"},
                                                         {Number(1s), "s"},
                                                         {Number(1ms), "ms"},
                                                         {Number(1us), "us"}});

std::string InLargest(std::span<const Multiple> multiples, uint64_t value) {
  if (value == 0) return "0";
  const Multiple& fit = *std::ranges::find_if(multiples, [value](auto each) { return value % each.size == 0; });
  return fmt::format("{}{}", value / fit.size, fit.name);
}

}  // namespace

uint64_t Setting::Of(const Settings& settings) const {
  return std::visit([&](auto member) { return Number(settings.*member); }, field);
}

void Setting::Set(Settings& settings, uint64_t value) const {
  std::visit([&]<class T>(T Settings::*member) { settings.*member = static_cast<T>(value); }, field);
}

std::string Setting::Show(uint64_t value) const {
  if (unit == kTruth) return value != 0 ? "true" : "false";
  if (unit == kCount) return std::to_string(value);
  return unit == kTime ? InLargest(kTimeMultiples, value - value % Number(1us)) : InLargest(kSizeMultiples, value);
}

std::span<const Setting> AllSettings() { return kSettings; }

const Setting* FindSetting(std::string_view name) {
  const auto* found = std::ranges::find(kSettings, name, &Setting::name);
  return found == kSettings.end() ? nullptr : found;
}

GivenSettings Given(const Settings& settings) {
  const Settings defaults;
  GivenSettings given;
  for (const Setting& setting : kSettings) {
    if (setting.Of(settings) != setting.Of(defaults) || std::ranges::count(settings.named, setting.name) > 0)
      given.push_back({std::string(setting.name), setting.Of(settings)});
  }
  return given;
}

std::optional<uint64_t> ValueIn(const GivenSettings& given, std::string_view name) {
  const auto found = std::ranges::find(given, name, &SettingValue::name);
  return found == given.end() ? std::nullopt : std::optional(found->value);
}

}  // namespace tercet
