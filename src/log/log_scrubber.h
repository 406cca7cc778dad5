#pragma once

#include "log/wal.h"

namespace tercet {

// Reads the whole log now and then, and condemns the segments that are damaged. Nothing else reads a quiet node's log
// before its next start, when the damage would cost it its word on every shard.
class LogScrubber {
 public:
  LogScrubber(Runtime& runtime, Wal& wal, Duration every);

 private:
  void LookForMissing();
  void Condemn(SegmentId segment, std::string_view fault);
  void Start();
  void Step(uint32_t offset);

  Runtime& runtime_;
  Wal& wal_;
  SegmentEnds left_;
  bool looking_ = false;
  Ticker ticker_;
  Ticker look_ticker_;
  Lifetime life_;
};

}  // namespace tercet
