#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cluster/saved_number.h"
#include "log/wal/segment.h"
#include "log/wal/segment_list.h"
#include "runtime/runtime.h"

namespace tercet {

// A record that a start has found and checked.
struct FoundRecord {
  Location location;
  ShardId shard = 0;
  Epoch epoch;
  LogIndex index = 0;
  std::unique_ptr<Record> whole;  // Null for writes and seconds, whose content a start does not need.
  UnixMs second = 0;              // Unless zero, the record begins it.
};

struct LoadedSegment {
  SegmentScan scan;
  std::vector<FoundRecord> records;
  uint64_t file_bytes = 0;
  uint32_t mark = 0;           // See SegmentList.
  bool partly_unread = false;  // Some blocks could not be read, and were taken for zeros.
  std::string unlisted_chunk;  // The last one, if the list of segments does not cover it.
};

// Blocks. Passes on all records that can be read of a segment that lies at `path`.
Result<SegmentScan> ScanFile(Disk& disk, const std::string& path, SegmentId id, RecordSink& on_record);

// Reads and checks every byte of a starting node's segments. Workers do that for several at once, ahead of the caller.
class SegmentLoader {
 public:
  // `segments` has the end that the list gives for each, or zero.
  SegmentLoader(Runtime& runtime, SegmentEnds segments);

  // Blocks. Gives the segments in order. All that it has found is then synced.
  Result<LoadedSegment> Next();

 private:
  class Job;

  Runtime& runtime_;
  SegmentEnds unstarted_;
  // Unless zero, read errors have failed every start since this millisecond of the boot clock. An outage passes, and
  // bad blocks don't. A reboot sets that clock back, so it never shows more time than has passed.
  SavedNumber unreadable_since_;
  const uint64_t now_ms_;
  std::deque<std::shared_ptr<Job>> started_;
};

}  // namespace tercet
