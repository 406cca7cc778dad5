#pragma once

#include <compare>
#include <cstdlib>
#include <memory>
#include <optional>
#include <string>

#include "base/callback.h"
#include "log/wal/record.h"
#include "log/wal/sector.h"

// The format of the physical log: numbered segment files, each a sequence of chunks. A chunk is one write and one sync.

namespace tercet {

inline constexpr uint32_t kLogFormatVersion = 2;
inline constexpr uint32_t kChunkMagic = 0x4c574354;  // "TCWL"
inline constexpr const char* kLogFolder = "log";

constexpr size_t PaddedToBlock(size_t bytes) {
  return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

std::string SegmentPath(SegmentId segment);
// Of a file in the log's folder.
std::optional<SegmentId> SegmentNamed(std::string_view name);

struct Location {
  SegmentId segment = 0;  // Zero: nowhere.
  uint32_t offset = 0;
  uint32_t bytes = 0;  // Without the stamps that lie among them.

  friend auto operator<=>(const Location&, const Location&) = default;
};

// A chunk under construction, in memory that suits direct I/O.
class Chunk {
 public:
  // `previous_end` is how much of the segment before this one was written, so that recovery can tell if it lost its
  // end.
  void Start(SegmentId segment, uint32_t offset, uint32_t previous_end);
  Location Add(std::string_view record);
  // Fills in the header, the stamps and the padding.
  std::string_view Finish();

  bool empty() const;
  size_t size() const { return size_; }
  SegmentId segment() const { return segment_; }
  uint32_t offset() const { return offset_; }
  uint32_t end_offset() const;
  // What has been added, with gaps for the header and the stamps.
  std::string_view unfinished() const { return {buffer_.get(), size_}; }
  // Requires: it is finished.
  std::string_view first_sector() const { return {buffer_.get(), kDiskSectorBytes}; }

 private:
  void Reserve(size_t bytes);

  std::unique_ptr<char, decltype(&std::free)> buffer_{nullptr, &std::free};
  size_t capacity_ = 0;
  size_t size_ = 0;
  SegmentId segment_ = 0;
  uint32_t offset_ = 0;
  uint32_t previous_end_ = 0;
};

struct SegmentScan {
  uint32_t version = kLogFormatVersion;
  uint32_t last_chunk = 0;    // Where the last good chunk starts.
  uint32_t end = 0;           // Of that chunk.
  uint32_t previous_end = 0;  // As its chunks state it.
  bool damaged = false;       // It has a fault that a torn write can't explain.
  bool reusable = false;      // If a write over its old sectors is torn, none of them will look damaged.
};

// Returns false for a record that makes no sense, which counts as damage.
using RecordSink = Function<bool(Location, const Record&)>;

// Passes on the records of a chunk, from `at` on. `locate` maps a place in it to one in the file. Returns whether all
// were good.
template <class Locate>
bool PassRecords(SegmentId segment, const Bytes& chunk, size_t at, const Locate& locate, RecordSink& on_record) {
  bool good = true;
  while (at < chunk.size()) {
    const auto record = Record::Parse(chunk, at);
    if (!record) return false;
    const auto bytes = static_cast<uint32_t>(record->bytes().size());
    good &= on_record(Location{segment, static_cast<uint32_t>(locate(at)), bytes}, *record);
    at += bytes;
  }
  return good;
}

// Scans a segment of the present format, a window at a time.
class SegmentScanner {
 public:
  SegmentScanner(SegmentId segment, size_t file_bytes, size_t offset = 0)
      : segment_(segment), file_bytes_(file_bytes), offset_(offset) {}

  // `window` is the file from offset() on. Passes on the records of every good chunk that ends in it.
  Result<> Scan(std::string_view window, RecordSink& on_record);
  bool done() const { return offset_ + kDiskSectorBytes > file_bytes_; }
  size_t offset() const { return offset_; }
  // The next window is of no use unless it is this long.
  size_t wanted_bytes() const { return wanted_bytes_; }
  const SegmentScan& scan() const { return scan_; }

 private:
  const SegmentId segment_;
  const size_t file_bytes_;
  size_t offset_;
  size_t wanted_bytes_ = 0;
  SegmentScan scan_{.reusable = true};
};

// Whether a file that begins so is certainly not of version 1.
bool StartsStamped(SegmentId segment, std::string_view beginning);

// Passes on the records of every good chunk in `content`. Fails if the segment has a later format version.
Result<SegmentScan> ScanSegment(SegmentId segment, const Bytes& content, RecordSink& on_record);

// Reads the chunk at `offset` of a segment that was synced up to `end`. Returns where the next starts, if it is good.
std::optional<uint32_t> VerifyChunk(File& file, SegmentId segment, uint32_t offset, uint32_t end);

}  // namespace tercet
