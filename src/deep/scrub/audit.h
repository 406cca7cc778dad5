#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/placement.h"
#include "deep/common/manifest.h"
#include "deep/scrub/scrubber.h"
#include "peer/peers.h"

namespace tercet::deep {

// What one holder's audits share. They take turns, since to list all its files at once would hold up the loop.
class Auditor {
 public:
  // It waits in line, and then lasts, for as long as its caller keeps it.
  struct Turn {
    bool begun = false;
    Task on_begun;
  };

  // The last two are as for Scrubber.
  Auditor(Runtime& runtime, Peers& peers, std::shared_ptr<FileStore> store, Callback<ShardId> on_change,
          Function<uint64_t()> bytes_per_second);

  [[nodiscard]] std::shared_ptr<const Turn> AwaitTurn(Task on_begun);
  // To be called when a turn has ended.
  void Advance();

  Peers& peers() { return peers_; }
  const FileStore& store() const { return *store_; }
  Scrubber& scrubber() { return scrubber_; }

 private:
  void BeginNext();

  Runtime& runtime_;
  Peers& peers_;
  const std::shared_ptr<FileStore> store_;
  Scrubber scrubber_;
  std::deque<std::weak_ptr<Turn>> line_;
  std::vector<std::weak_ptr<Turn>> begun_;
  bool advancing_ = false;
  Lifetime life_;
};

// Makes sure of one holder's copy of one shard, before another copy is given up. It is over once the files in question
// have been read from the disk, and none is missing. Those that arrive meanwhile are checked as they do.
//
// A former holder's release can cost only the files that it has, so only those are read. If it does not say which, all
// are.
class Audit {
 public:
  // `on_change` asks for a call of Advance.
  Audit(Auditor& auditor, ShardId shard, Task on_change)
      : auditor_(auditor), shard_(shard), on_change_(std::move(on_change)) {}

  bool pending() const { return demanded_ || !releasing_.empty(); }
  bool demanded() const { return demanded_; }
  // The former holders that it has yet to cover.
  const std::vector<NodeId>& releasing() const { return releasing_; }

  // Of every file, from the beginning.
  void Demand();
  // Begins anew if a node has become a former holder. One that goes on through the change of epoch is not disturbed.
  void OnManifest(const Placement& placement, const Manifest& manifest);
  // Requires: it is pending. An install may name the `uncommitted` files at any moment, on the word that they are here.
  // `whole` says that no file of the manifest is missing or marked.
  void Advance(const Manifest& manifest, const std::vector<FileInfo>& uncommitted, bool whole);
  // Gives up what it has read so far. It stays pending.
  void Abandon();
  // The shard is no longer held here.
  void Reset();

 private:
  void AskFormerHolders();
  void BeginReading(const Manifest& manifest, const std::vector<FileInfo>& uncommitted);
  void EndTurn();

  Auditor& auditor_;
  ShardId shard_;
  Task on_change_;
  bool demanded_ = false;
  std::vector<NodeId> former_;
  std::vector<NodeId> releasing_;

  std::shared_ptr<const Auditor::Turn> turn_;
  size_t answers_due_ = 0;
  std::optional<std::set<FileId>> at_stake_;  // Nothing stands for all.
  std::shared_ptr<const Scrubber::Job> job_;
  Lifetime attempt_;
};

}  // namespace tercet::deep
