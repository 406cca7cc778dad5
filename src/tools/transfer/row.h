#pragma once

#include <fmt/core.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/slot.h"
#include "base/units.h"

// Moves rows into a cluster and out of it, as one of its clients. docs/export.md describes the files.
namespace tercet::transfer {

// It points into its source's buffer, and so lasts only for the call that gets it.
struct Row {
  std::string_view key;
  std::optional<std::string_view> value;  // None for a deletion.
  std::optional<uint64_t> version;
  UnixMs expires_at = 0;  // Zero for never.
};

// Why the cluster can't hold such a row, if it can't.
inline std::optional<std::string> Excess(std::string_view key, uint64_t value_bytes) {
  if (key.size() > kMaxKeyBytes) return fmt::format("a key may be at most {} KiB", kMaxKeyBytes / kKiB);
  if (value_bytes > kMaxValueBytes) return fmt::format("a value may be at most {} MiB", kMaxValueBytes / kMiB);
  return std::nullopt;
}

inline UnixMs TimeOfDayNow() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// A failure stops whoever calls it.
using RowSink = std::function<Result<>(const Row&)>;
// Tells the operator of something that does not stop the work.
using Notice = std::function<void(std::string_view)>;

}  // namespace tercet::transfer
