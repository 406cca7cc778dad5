#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "store/ceiling.h"
#include "store/shard_time.h"

namespace tercet {

// Unique in the cluster for all time, so a file keeps its name on every node.
struct FileId {
  uint64_t maker = 0;  // Drawn at random by each FileStore.
  uint64_t number = 0;

  friend auto operator<=>(const FileId&, const FileId&) = default;
};

struct FileInfo {
  FileId id;
  uint64_t bytes = 0;
  uint64_t hash = 0;  // Of the whole content.

  friend auto operator<=>(const FileInfo&, const FileInfo&) = default;
};

struct ValueFileUse {
  FileInfo file;
  uint64_t live_bytes = 0;  // How much of the file this run points at.
  UnixMs expires_by = 0;    // Unless zero, all of that has expired at this time of day.
  LogIndex written_at = 0;  // Unless zero, where the log was then. Otherwise it is as old as the run.

  // A salvage has given the file up, and left only its id. The keys that point into it count as deleted.
  bool lost() const { return file.bytes == 0; }

  // Release 0.3.0 drops `written_at` from a manifest, which is still the same one.
  friend bool operator==(const ValueFileUse& one, const ValueFileUse& other) {
    return one.file == other.file && one.live_bytes == other.live_bytes && one.expires_by == other.expires_by;
  }
};

// A sorted run: the net effect of the records (after, upto] of one shard's log. It is one table, and the value files
// that the table points into.
struct RunInfo {
  LogIndex after = 0;
  LogIndex upto = 0;
  FileInfo table;
  std::vector<ValueFileUse> values;
  uint64_t entries = 0;
  uint64_t tombstones = 0;
  uint64_t remembered = 0;  // Those of the tombstones that have a version.
  UnixMs forget_by = 0;     // The last of their deadlines.
  UnixMs time = 0;          // At least every stamp in the interval.
  Ceiling ceiling;
  UnixMs wall = 0;  // With `time`, these two make logged().
  UnixMs forgotten = 0;
  // About how many of its LiveBytes go when all its values have expired, and the times of day, in order, by each of
  // which another equal share of those has. The last is exact.
  uint64_t expiring_bytes = 0;
  std::vector<UnixMs> expiries;
  UnixMs remembers_expired_by = 0;  // The last State::expires_at of its tombstones.
  bool merged = false;              // It has a label, and a holder made it of the runs from `after` on.
  uint64_t stamp = 0;               // If it has a label, the Manifest::Stamp of the shard that made it.

  ShardTime logged() const { return {time, wall, forgotten}; }

  // About how many of its LiveBytes a merge at this logged time of day would drop as expired.
  uint64_t ExpiredBytes(UnixMs now) const {
    if (expiries.empty()) return 0;
    uint64_t whole_files = 0;
    for (const ValueFileUse& use : values) whole_files += HasPassed(use.expires_by, now) ? use.live_bytes : 0;
    const auto passed = std::ranges::count_if(expiries, [now](UnixMs expiry) { return expiry <= now; });
    return std::min(std::max(whole_files, expiring_bytes * passed / expiries.size()), LiveBytes());
  }

  std::vector<FileInfo> Files() const {
    std::vector<FileInfo> files{table};
    for (const ValueFileUse& use : values) {
      if (!use.lost()) files.push_back(use.file);
    }
    return files;
  }

  // The table and the values that it points at.
  uint64_t LiveBytes() const {
    uint64_t bytes = table.bytes;
    for (const ValueFileUse& use : values) bytes += use.live_bytes;
    return bytes;
  }

  // Whether its figures agree with each other.
  bool WellFormed() const {
    const auto fits = [](const ValueFileUse& use) { return use.live_bytes <= use.file.bytes; };
    return after < upto && remembered <= tombstones && tombstones <= entries && std::ranges::all_of(values, fits) &&
           ceiling.WellFormed();
  }

  friend bool operator==(const RunInfo&, const RunInfo&) = default;
};

}  // namespace tercet
