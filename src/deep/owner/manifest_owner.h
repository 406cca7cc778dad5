#pragma once

#include <memory>

#include "base/settings.h"
#include "base/version.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "deep/common/manifest.h"
#include "peer/peers.h"
#include "store/run.h"

namespace tercet {

namespace deep {
class KeyAsker;
}

// An owner's side of one shard's deep levels, for one epoch: it offers runs to the merge node, judges proposed
// installs, publishes committed manifests to the holders, and releases former holders. The owner makes it when the
// epoch starts to serve, and destroys it when the epoch is sealed.
class ManifestOwner {
 public:
  virtual ~ManifestOwner() = default;

  // The oldest manifest passed to `append` and not yet reported here has committed.
  virtual void OnCommitted(const Manifest& manifest) = 0;
  // Keeps offering `run` until a committed manifest covers it. Repeating the call is harmless.
  virtual void Offer(std::shared_ptr<const Run> run) = 0;
  // Offers carry Top::deletions() from now on, until a committed manifest covers them.
  virtual void OfferDeletions(std::shared_ptr<const Run> deletions) = 0;
  // No write lies in (covered, upto], so `covered` can advance with no run. `time` is the shard's at `upto`.
  virtual void SkipTo(LogIndex upto, const ShardTime& time) = 0;

  // The last manifest that was appended, committed or not.
  virtual const Manifest& latest() const = 0;
  // Appends `next`, which is latest() with another Restoration or Erasure, and perhaps with no runs.
  virtual void Restate(Manifest next) = 0;
  // Offers a run that is not from the log, and whose files `lender` has. Its install sets the Restoration to `then`.
  // Requires: loading() is false.
  virtual void Load(RunInfo run, NodeId lender, Restoration then) = 0;
  // Whether such a run can still be installed.
  virtual bool loading() const = 0;

  // The `covered` of the newest committed manifest that a holder in this epoch is known to hold whole, or 0. Until that
  // passes a run, the owner keeps the run in its top.
  virtual LogIndex readable() const = 0;
  // Whether the offer waits because the holders' disks have no room for it.
  virtual bool offer_lacks_room() const = 0;
  // Fills in files_copied, whole_holders and deep_bytes, and waiting_for if no holder can find a file.
  virtual void Describe(ShardReport& report) const = 0;
};

// A write node's manifest owners. It serves their messages and the files of their offers, and outlives them.
class ManifestOwners {
 public:
  ManifestOwners(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
                 std::shared_ptr<FileStore> scratch);
  ~ManifestOwners();

  struct Hooks {
    // Appends an install to the shard's log. It commits in order, or the manifest owner is destroyed.
    Callback<const Manifest&> append;
    Task on_readable;  // readable() rose, or what Describe says of the holders changed.
  };
  // `follows` is as in Publish.
  std::unique_ptr<ManifestOwner> Create(ShardId shard, Placement placement, Epoch follows, Manifest committed,
                                        Hooks hooks);
  // Whether the shard has a manifest owner, and either no files or a holder that has them all.
  bool FilesFound(ShardId shard) const;

  // Reads from the shard's holders: the merge node first, and a backup or a former holder if that is slow or lacks the
  // tree. It keeps trying, through changes of epoch, for `request_timeout`.
  DeepReader Reader(ShardId shard);
  // The same for small reads of keys. They go as flat batches if the cluster's `version` has those.
  void Read(std::span<deep::KeyAsker* const> askers, Version version);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
