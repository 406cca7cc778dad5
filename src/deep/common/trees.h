#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "deep/common/messages.h"
#include "store/run.h"

namespace tercet::deep {

// A committed manifest with all its runs open. Immutable, so workers may share it.
struct Tree {
  TreeVersion mark;
  Runs runs;
  ShardTime time;
  LogIndex readable_from = 0;  // As in Manifest.

  bool damaged() const;
  // Its manifest, as far as the tree keeps it.
  Manifest Outline() const;
  Result<Answer> Read(const Query& query, Io io) const;
};

// The whole trees of one shard on one holder: the newest, and those that it replaced a moment ago, which reads that
// began before the change may still ask for.
class Trees {
 public:
  Trees(FileStore& store, ShardId shard) : store_(store), shard_(shard) {}

  // Makes `manifest` the newest tree, or renews that tree after a repair. Requires: all its files are here and sound.
  void Adopt(const Manifest& manifest, Instant now);
  // Takes over an earlier process's tree, if all its files are here. One that can't be opened is not read, but keeps
  // its files like any other, since the errors may pass.
  void Restore(const Manifest& manifest, Instant now);
  // Stops reading from trees in which a file has been marked damaged. Nothing else looks, since that costs each file.
  void DropDamaged();
  // Returns whether any replaced tree went. One that a scan has read stays for as long as a scan may take.
  bool Expire(Instant now, Duration longest_scan);
  void Clear();

  const Tree* newest() const { return newest_.get(); }
  // Of the newest tree, open or not.
  std::optional<Manifest> LastWhole() const;
  std::optional<uint64_t> whole_version() const;
  bool has_replaced() const { return !replaced_.empty(); }
  bool sound() const { return sound_; }  // There is a newest tree, and it is not damaged.
  // The newest undamaged tree that the query allows. Fails with kStale if all are later, else with kUnavailable.
  Result<std::shared_ptr<const Tree>> Find(const DeepQuery& query) const;
  // The run, open, if the newest tree is sound and has it. Then all of its files are here.
  std::shared_ptr<const Run> Held(const RunInfo& info) const;
  void AddRunsTo(std::vector<const RunInfo*>& runs) const;

 private:
  struct Replaced {
    std::shared_ptr<const Tree> tree;
    Instant since;
    Instant read_at;
    mutable bool scanned = false;
    mutable bool read = false;  // Since the last Expire.
  };

  FileStore& store_;
  ShardId shard_;
  std::shared_ptr<const Tree> newest_;
  std::unique_ptr<Manifest> unopened_;  // In place of `newest_`.
  bool sound_ = false;
  mutable bool scanned_ = false;  // The newest tree, or one before it with the same `covered`.
  uint64_t damages_seen_ = 0;     // The store's, when the trees were last looked at.
  std::list<Replaced> replaced_;  // Newest first, and no two that answer alike.
};

}  // namespace tercet::deep
