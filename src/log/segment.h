#pragma once

#include <compare>
#include <cstdlib>
#include <memory>
#include <optional>
#include <string>

#include "base/callback.h"
#include "log/record.h"
#include "runtime/disk.h"

// The format of the physical log: numbered segment files, each a sequence of chunks. A chunk is one write and one sync.

namespace tercet {

inline constexpr uint32_t kLogFormatVersion = 1;
inline constexpr const char* kLogFolder = "log";

using SegmentId = uint32_t;

std::string SegmentPath(SegmentId segment);

struct Location {
  SegmentId segment = 0;  // Zero: nowhere.
  uint32_t offset = 0;
  uint32_t bytes = 0;

  friend auto operator<=>(const Location&, const Location&) = default;
};

// A chunk under construction, in memory that suits direct I/O.
class Chunk {
 public:
  // `previous_end` is how much of the segment before this one was written, so that recovery can tell if it lost its
  // end.
  void Start(SegmentId segment, uint32_t offset, uint32_t previous_end);
  Location Add(std::string_view record);
  // Fills in the header and the padding.
  std::string_view Finish();

  bool empty() const;
  size_t size() const { return size_; }
  SegmentId segment() const { return segment_; }
  uint32_t offset() const { return offset_; }
  uint32_t end_offset() const;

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
  uint32_t end = 0;           // Of the last good chunk.
  uint32_t previous_end = 0;  // As its chunks state it.
  bool damaged = false;       // A bad chunk lies before a good one, which a torn write can't explain.
};

// Passes on the records of every good chunk in `content`. Fails if the segment has another format version.
Result<SegmentScan> ScanSegment(SegmentId segment, const Bytes& content, Callback<Location, const Record&>& on_record);

// Reads the chunk at `offset` of a segment that was synced up to `end`. Returns where the next starts, if it is good.
std::optional<uint32_t> VerifyChunk(File& file, SegmentId segment, uint32_t offset, uint32_t end);

}  // namespace tercet
