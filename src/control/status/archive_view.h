#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cluster/archive_order.h"

namespace tercet {
class Metrics;
}

namespace tercet::control {

inline constexpr const char* kOldVersionsWarning =
    "Warning: the bucket keeps old versions, so what the archive removes stays there, deleted values included. It "
    "needs "
    "a lifecycle rule that expires noncurrent versions and delete markers.";

// How an archive that is on is doing.
struct ArchiveView {
  ArchiveOrder order;
  UnixMs latest = 0;  // The last second at which every shard can be read. Zero until there is one.
  uint64_t lag_ms = 0;
  std::vector<TimeSpan> holes;  // The last of each shard.
  uint64_t bytes_per_second = 0;
  std::string error;
  bool foreign = false;             // As in ArchiveReport. `error` then tells of it.
  uint64_t rounds = 0;              // The sum of the shards' Restoration::round at `latest`, or less.
  std::string sweep_error;          // As in ArchiveReport.
  bool keeps_old_versions = false;  // Likewise.

  // What an operator should mend, in whole sentences, or nothing.
  std::string Complaint() const;
};

// The field "archive" of status, which is null while it is off.
nlohmann::ordered_json ArchiveJson(const std::optional<ArchiveView>& view);
void AddArchiveGauges(const nlohmann::ordered_json& archive, Metrics& metrics);

}  // namespace tercet::control
