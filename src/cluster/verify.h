#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/slot.h"

namespace tercet {

struct VerifyProgress {
  uint32_t shards_left = 0;  // Those whose files have yet to be read, or to be repaired.
  uint32_t shards_stuck =
      0;  // Of those, the ones that lack a file which no node gives, or that no owner has told it of.
  std::vector<ShardId> sound;  // Those of which it has a verified copy.
};

// Operator to holder: read all deep files from the disk, and repair the bad ones. A repeat only asks for the progress.
struct VerifyFiles {
  static constexpr std::string_view kName = "deep.verify_files";
  using Reply = VerifyProgress;
  uint64_t id = 0;
};

}  // namespace tercet
