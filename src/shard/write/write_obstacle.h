#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "base/result.h"

namespace tercet {

// What a write may have to wait for.
enum class WriteWait : uint8_t {
  // These hold up all of its shard's writes.
  kBudget,
  kNextTurn,    // This turn of the loop is long already.
  kClockCheck,  // Of its group.
  // These hold up only its connection and slot.
  kRest,        // The slot's last decision took long.
  kTime,        // The cluster's, which may be known a round trip later.
  kLookupTurn,  // Too many lookups of ranges are under way.
  kNewLookup,
  kRows,  // Its lookup is under way.
};

// Why a write does not enter the log now: it waits, or is refused. Nothing if it enters.
using WriteObstacle = std::optional<std::variant<WriteWait, Error>>;

}  // namespace tercet
