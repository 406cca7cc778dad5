#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "log/wal/segment.h"

namespace tercet {

// A copy of the last records of a node's log. When an owner dies, its last commits may be on one other node alone, and
// that one's reads may hang.
class LastRecords {
 public:
  // Requires: locations rise.
  void Add(Location location, std::string_view record) {
    if (record.size() > kHalfBytes) return;
    if (halves_[0].bytes.size() + record.size() > kHalfBytes) {
      std::swap(halves_[0], halves_[1]);
      halves_[0].bytes.clear();
      halves_[0].starts.clear();
    }
    halves_[0].starts.emplace_back(location, halves_[0].bytes.size());
    halves_[0].bytes += record;
  }

  std::optional<Record> Find(Location location) const {
    for (const Half& half : halves_) {
      const auto found = std::ranges::lower_bound(half.starts, location, {}, &Start::first);
      if (found == half.starts.end() || found->first != location) continue;
      if (auto record = Record::Parse(Bytes(half.bytes.substr(found->second, location.bytes))))
        return std::move(*record);
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kHalfBytes = 512 * kKiB;

  using Start = std::pair<Location, uint32_t>;
  struct Half {
    std::string bytes;
    std::vector<Start> starts;
  };

  std::array<Half, 2> halves_;  // The first is being filled.
};

}  // namespace tercet
