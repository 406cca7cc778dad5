#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "store/ceiling.h"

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

  // A salvage has given the file up, and left only its id. The keys that point into it count as deleted.
  bool lost() const { return file.bytes == 0; }

  friend bool operator==(const ValueFileUse&, const ValueFileUse&) = default;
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
