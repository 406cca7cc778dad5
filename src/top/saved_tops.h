#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/schedule.h"
#include "store/run.h"

namespace tercet {

// The runs of one top. They tile the log from `floor`, or earlier, to the end of the newest.
struct SavedTop {
  ShardId shard = 0;
  LogIndex floor = 0;
  std::vector<RunInfo> runs;     // Newest first.
  std::vector<uint64_t> epochs;  // For each run, the nonce of the epoch that made its last record.
};

struct SavedTopList {
  std::vector<SavedTop> tops;
};

// Lets a node that restarts go on from the runs of its tops, and replay only the log behind them.
//
// It keeps a list of the runs on the disk, which is a little out of date. The files are never synced, so those that
// are found may be damaged. That shows when they are read, as in any top.
class SavedTops {
 public:
  // What the last process left of a top, as far as its files are here.
  struct Left {
    SavedTop saved;
    Runs runs;
  };

  // Blocks. The list is kept up only while it names `least_bytes` or more, since less is soon replayed.
  SavedTops(Runtime& runtime, FileStore& scratch, uint64_t least_bytes);

  // Gives it once.
  std::optional<Left> Take(ShardId shard);
  void Set(SavedTop top);
  void Drop(ShardId shard);

 private:
  void Load(FileStore& scratch);
  void Save();

  Runtime& runtime_;
  const uint64_t least_bytes_;
  std::map<ShardId, Left> left_;
  std::map<ShardId, std::shared_ptr<const SavedTop>> listed_;
  bool changed_ = false;
  bool saving_ = false;
  bool names_runs_ = false;  // The list on the disk does.
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
