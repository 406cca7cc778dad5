#pragma once

#include "log/wal/wal.h"

namespace tercet {

// Reads the whole log now and then, and condemns the segments that are damaged. Nothing else reads a quiet node's log
// before its next start, when the damage would cost it its word on every shard.
//
// Every second it also looks for what shows at a glance: a file that is gone, and a disk whose reads fail or hang.
class LogScrubber {
 public:
  LogScrubber(Runtime& runtime, Wal& wal, Duration every);

  // Reads all that is synced now, with no rests.
  void Demand();
  // Whether that has been read, and no damaged segment is left in the log.
  bool verified() const { return !hurried_ && !wal_.HasCondemned(); }
  // Looks at once whether a file is gone or cut short. If the disk is slow to say, `done` hears that none is.
  void Glance(Callback<bool> done);

 private:
  struct Findings {
    std::vector<SegmentId> missing;
    Result<> read;
  };

  void Look();
  void EndGlance(bool missing);
  void Condemn(SegmentId segment, std::string_view fault);
  void Start();
  void Step(uint32_t offset);

  Runtime& runtime_;
  Wal& wal_;
  SegmentEnds left_;
  bool demanded_ = false;  // Another round must follow the one that is under way.
  bool hurried_ = false;   // Until that has ended.
  bool looking_ = false;
  bool glancing_ = false;
  std::vector<Callback<bool>> await_glance_;
  bool readable_ = true;  // At the last look.
  Ticker ticker_;
  Ticker look_ticker_;
  Lifetime glance_timer_;
  Lifetime life_;
};

}  // namespace tercet
