#pragma once

#include <memory>

#include "log/wal/sync_watermark.h"
#include "runtime/disk.h"

// A last write that a disk has blanked looks just like one that a power cut tore. So each sync of the log leaves a
// second trace, outside the log: the position that it reached. A log that ends before that is damaged.
//
// The mark is written after the sync, so it may be behind the log and is never ahead. That is why it needs no sync of
// its own before the acknowledgement. All calls block.

namespace tercet {

// Zero if there is none that can be read.
LogPosition LoadEndMark(Disk& disk);
Result<> SyncEndMark(Disk& disk);
// With a new file, since one whose sync has failed may pass for clean.
Result<> ReplaceEndMark(Disk& disk, LogPosition position);

class EndMarkWriter {
 public:
  // Into the kernel's cache, which outlasts the process.
  Result<> Write(Disk& disk, LogPosition position);

 private:
  std::unique_ptr<File> file_;
};

}  // namespace tercet
