#pragma once

// A small file that often changes may have a spare: room that is taken in advance, for a disk with no byte free.
//
// The spare has two halves, which are written in place and in turn, so a power cut spoils at most the newer. They count
// only beside the very content of the file that they succeed, so a content must not recur. All of these block.

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "runtime/disk.h"

namespace tercet {

struct FileWithSpare {
  const char* folder;
  const char* name;
  uint32_t version;

  // As WriteSmallFile. It fails with kNoSpace only if the spare is missing, or `content` has outgrown it.
  // The spare gets room for the content to double, and for at least `foreseen_bytes`.
  Result<> Write(Disk& disk, std::string_view content, uint64_t foreseen_bytes = 0) const;
  // As ReadSmallFile.
  Result<Bytes> Read(Disk& disk) const;
};

}  // namespace tercet
