#pragma once

#include <optional>
#include <vector>

#include "cluster/report.h"

namespace tercet::control {

// Who had one part of a shard, its log or its files, when the shard last served. It may not run any more.
struct Holding {
  std::vector<Process> whole;
  std::vector<Process> trailing;  // They had all but the newest, which two of `keepers` had.
  std::vector<Process> keepers;
};

// What a shard's owners have said of its copies. Only view/copy_count.h draws conclusions from it.
class Holdings {
 public:
  // `report` is from the owner of `active`, and says that it serves.
  void Take(const Placement& active, const ShardReport& report, Instant now);

  const Holding& log() const { return log_; }
  const Holding& files() const { return files_; }
  bool has_files() const { return has_files_; }
  // The owner has had time to hear from every keeper that works.
  bool roll_called() const { return roll_called_; }
  // Until then a node is taken to have the files, unless the last owner that had that time said otherwise.
  bool PresumesFilesOn(NodeId node) const { return !roll_called_ && (!last_whole_ || Names(*last_whole_, node)); }
  // An owner of release 0.2.0 calls a holder whole however far it has fallen behind since its epoch began.
  bool overstates_files() const { return overstates_files_; }

 private:
  Holding log_;
  Holding files_;
  std::optional<std::vector<Process>> last_whole_;
  bool has_files_ = false;
  bool roll_called_ = false;
  bool overstates_files_ = false;
  Epoch epoch_;
  Instant epoch_heard_at_;
};

}  // namespace tercet::control
