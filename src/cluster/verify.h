#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "peer/process.h"

namespace tercet {

// How far one node is with one shard, in positions of its log.
struct ShardCopy {
  ShardId shard = 0;
  // What it has heard that the log has committed, and that the deep files cover.
  LogIndex commit = 0;
  LogIndex covered = 0;
  // What it should have, by its map, and how far that is whole.
  bool member = false;
  LogIndex log_upto = 0;
  bool holder = false;
  LogIndex files_upto = 0;
};

struct VerifyProgress {
  uint32_t shards_left = 0;  // Those whose files have yet to be read, or to be repaired.
  // Those that lack a file or a record which no node gives, or that no owner has told it of.
  uint32_t shards_stuck = 0;
  std::vector<ShardId> sound;  // Those of whose files it has a verified copy.
  // Release 0.3.0 leaves out the rest, and its write nodes do not answer.
  std::string name;
  bool log_left = false;  // The log, or a file that describes it, has yet to be read or repaired.
  std::string lost_file;  // One without which the node's next start would not vouch for its log.
  std::vector<ShardCopy> copies;
  bool lacks_room = false;  // It stands in for a backup, and has stopped short of files that would make its disk full.
};

// Operator to node: read the log and all deep files from the disk, and repair what is bad. A repeat only asks for the
// progress.
struct VerifyFiles {
  static constexpr std::string_view kName = "deep.verify_files";
  static constexpr uint64_t kOnlyLook = 0;  // As the id. Nothing is read.
  using Reply = VerifyProgress;
  uint64_t id = 0;
};

// From the leader to each node, before it tells an operator how the cluster stands.
struct AskPresence {
  static constexpr std::string_view kName = "control.ask_presence";
  struct Reply {
    Process process;
    bool lacks_log = false;  // A file of its log is gone or cut short.
  };
};

}  // namespace tercet
