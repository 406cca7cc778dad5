#pragma once

#include <string>
#include <vector>

#include "base/slot.h"
#include "feed/id.h"
#include "resp/commands/command.h"

namespace tercet::feed {

struct Cursor {
  Id at;
  bool owed_gap = false;  // For all of the stream's slots.
  bool demoted = false;   // As in the last Second that it has passed.
};

// What an XREAD or an XINFO STREAM asks for.
struct Xread {
  static constexpr size_t kMostStreams = 256;
  static constexpr size_t kMostPatternBytes = 1 * kKiB;

  enum class Start : uint8_t { kPresent, kTime, kCursor };
  struct Stream {
    std::string name;
    Slots slots;
    std::string pattern;  // Empty for all keys.
    Start start = Start::kPresent;
    Cursor cursor;      // A time is in its `point`.
    uint64_t mark = 0;  // Of the cluster whose feed gave the id. A time has none.
  };
  enum class Wanted : uint8_t { kEntries, kEnds };

  std::vector<Stream> streams;
  uint64_t count = UINT64_MAX;  // For each stream.
  Duration block{};
  Wanted wanted = Wanted::kEntries;
};

resp::Parse<Xread> ParseXread(resp::Args args);
resp::Parse<Xread> ParseXinfo(resp::Args args);

}  // namespace tercet::feed
