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
  void Add(const Chunk& chunk) {
    const std::string_view end = chunk.unfinished().substr(chunk.size() - std::min(chunk.size(), kHalfBytes));
    if (halves_[0].bytes.size() + end.size() > kHalfBytes) {
      std::swap(halves_[0], halves_[1]);
      halves_[0].bytes.clear();
      halves_[0].pieces.clear();
    }
    const auto offset = static_cast<uint32_t>(chunk.offset() + chunk.size() - end.size());
    halves_[0].pieces.push_back({chunk.segment(), offset, static_cast<uint32_t>(end.size())});
    halves_[0].bytes += end;
  }

  std::optional<Record> Find(Location location) const {
    // A record that ends with its sector's payload is followed by a stamp, which its chunk includes too.
    const size_t end = OffsetAfter(location.offset, location.bytes);
    for (const Half& half : halves_) {
      std::string_view rest = half.bytes;
      for (const Location& piece : half.pieces) {
        if (piece.segment == location.segment && piece.offset <= location.offset && end <= piece.offset + piece.bytes) {
          const std::string_view raw = rest.substr(location.offset - piece.offset);
          auto record = Record::Parse(Bytes(PayloadOf(raw, location.offset, location.bytes)));
          return record ? std::optional(std::move(*record)) : std::nullopt;
        }
        rest.remove_prefix(piece.bytes);
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kHalfBytes = 512 * kKiB;

  struct Half {
    std::string bytes;
    std::vector<Location> pieces;  // Where those lie in the log.
  };

  std::array<Half, 2> halves_;  // The first is being filled.
};

}  // namespace tercet
