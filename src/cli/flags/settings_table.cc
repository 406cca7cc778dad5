#include "cli/flags/settings_table.h"

#include <algorithm>

#include "base/ids.h"
#include "cli/flags/config_file.h"
#include "cli/flags/suggest.h"
#include "cli/flags/values.h"

namespace tercet::cli {
namespace {

constexpr uint64_t kLeastBytes = 256 * kKiB;
constexpr uint64_t kMostBytes = 1024 * 1024 * kGiB;

Flag SetFlagWith(std::function<Result<>(std::string_view)> take) {
  return {std::string(kSetFlag),
          {.kind = "NAME=VALUE", .take = std::move(take), .repeats = true},
          "Changes one of the settings below. May be repeated."};
}

}  // namespace

std::vector<Flag> SettingsTable(Settings& s) {
  return {
      {"memtable_bytes", Size(s.memtable_bytes, kLeastBytes, kMostBytes), "Memtable budget of one node."},
      {"cache_bytes", Size(s.cache_bytes, kLeastBytes, kMostBytes), "Cache of blocks and rows on one node."},
      {"top_bytes", Size(s.top_bytes, kLeastBytes, kMostBytes),
       "Size of a node's top levels at which it hands runs over."},
      {"debt_limit_bytes", Size(s.debt_limit_bytes, kLeastBytes, kMostBytes),
       "Debt at which a write node refuses writes."},
      {"large_value_bytes", Size(s.large_value_bytes, 64, kMaxValueBytes),
       "Values from this size up go in value files."},
      {"log_segment_bytes", Size(s.log_segment_bytes, kLeastBytes, kGiB), "Size of one file of the log."},
      {"copy_bytes_per_second", Size(s.copy_bytes_per_second, kLeastBytes, kMostBytes),
       "Cap on copying old files, at each end."},
      {"merge_bytes_per_second", Size(s.merge_bytes_per_second, 0, kMostBytes), "Cap on heavy merges; 0 is none."},
      {"merge_threads", Count(s.merge_threads, 1, 256), "Threads for heavy merges."},
      {"backup_copies", Count(s.backup_copies, 1, 8), "Backups of each shard. Read by controllers."},
      {"least_zones", Count(s.least_zones, 1, 2), "At 1, several zones may go on inside one. Read by controllers."},
      {"hand_off_after", Time(s.hand_off_after, 10ms, 24h), "Age at which even a small top is handed over."},
      {"suspect_after", Time(s.suspect_after, 50ms, 10min), "Silence after which a peer is reported."},
      {"request_timeout", Time(s.request_timeout, 50ms, 10min), "How long a request may wait before it is refused."},
      {"scrub_every", Time(s.scrub_every, 1s, 365 * 24h), "Time in which every file is read and checked once."},
      {"longest_walk", Time(s.longest_walk, 1s, 365 * 24h),
       "Time for which a node's SCAN lists a shard that has moved. Read by write nodes, backups and controllers."},
      {"keep_versions_for", Time(s.keep_versions_for, 0s, 3650 * 24h), "How long a deleted key remembers its version."},
  };
}

Result<> ApplySetting(Settings& settings, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) {
    return Fail(Code::kInvalid, fmt::format("'{}' is not NAME=VALUE, such as memtable_bytes=64MiB", assignment));
  }
  std::string name(assignment.substr(0, equals));
  std::ranges::replace(name, '-', '_');
  std::vector<std::string> known;
  for (const Flag& setting : SettingsTable(settings)) {
    if (setting.name == name) {
      return setting.value.take(assignment.substr(equals + 1)).map_error([&](const Error& error) {
        return Error{error.code, fmt::format("{}: {}", name, error.message)};
      });
    }
    known.push_back(setting.name);
  }
  return Fail(Code::kInvalid, fmt::format("there is no setting '{}'{}", name, Suggest(name, known)));
}

Flag SetFlag(Settings& into) {
  return SetFlagWith([&into](std::string_view assignment) { return ApplySetting(into, assignment); });
}

Flag SetFlag(std::vector<std::string>& into) {
  return SetFlagWith([&into](std::string_view assignment) {
    Settings scratch;
    return ApplySetting(scratch, assignment).map([&] { into.emplace_back(assignment); });
  });
}

std::string SettingsHelp() {
  Settings defaults;
  std::string text = "Settings, with their defaults:";
  for (const Flag& setting : SettingsTable(defaults)) {
    text += fmt::format("\n  {:<24}{:<9}{}", setting.name, setting.value.shown_default, setting.help);
  }
  return text;
}

}  // namespace tercet::cli
