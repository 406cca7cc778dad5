#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "deep/holder/holder_parts.h"

namespace tercet::deep {

// The files that a holder had of one shard when it learned of a salvage. Those that the shard
// goes on without may be the only copy of what was lost, so they are set aside rather than deleted.
class OrphanFiles {
 public:
  // `on_done` runs whenever pending() has become false.
  OrphanFiles(HolderParts& parts, ShardId shard, Task on_done)
      : parts_(parts), shard_(shard), on_done_(std::move(on_done)) {}

  // Notes every file that is here. `last` is the holder's manifest until now, and is set aside with them.
  // They are only deleted if the labels of their tables show them to end within the log that is kept, up to `kept_log`.
  // Only labels with `stamp` tell of that log.
  void Note(const Manifest& last, LogIndex kept_log = 0, uint64_t stamp = 0);
  // The shard goes on with these.
  void Forget(const Manifest& manifest);
  // If the file is a remnant, takes it out of the store and returns true.
  bool Take(FileId id);
  // Moves what was taken. To be repeated, in case the disk refuses.
  void Advance();
  // While this holds, a restart must find the old manifest, or it would delete the orphan files.
  bool pending() const { return pending_; }

 private:
  void ReadLabels();

  HolderParts& parts_;
  const ShardId shard_;
  Task on_done_;
  std::unique_ptr<Manifest> last_;  // Set while pending.
  std::set<FileId> files_;
  LogIndex kept_log_ = 0;  // Zero once they must be set aside.
  uint64_t stamp_ = 0;
  std::map<FileId, std::shared_ptr<StoredFile>> unread_;
  std::vector<std::string> taken_;  // Paths.
  bool pending_ = false;
  bool moving_ = false;
  Lifetime life_;
};

}  // namespace tercet::deep
