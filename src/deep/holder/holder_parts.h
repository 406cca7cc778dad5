#pragma once

#include <memory>
#include <set>

#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "deep/copy/puller.h"
#include "deep/holder/saved_manifests.h"
#include "deep/merge/hand_off_throttle.h"
#include "deep/merge/merge_pool.h"
#include "deep/read/remote_reader.h"
#include "deep/scrub/audit.h"

namespace tercet::deep {

// What the shards of one holder share.
struct HolderParts {
  Runtime& runtime;
  const Settings& settings;
  Peers& peers;
  const ClusterMap& map;
  std::shared_ptr<FileStore> store;
  DiskRoom& room;
  Puller& puller;
  MergePool& merges;
  HandOffThrottle& intake;
  RemoteReader& remote;
  SavedManifests& saved;
  Auditor& auditor;
  Callback<ShardId> on_tree;
  DeepLoad totals;             // Only the counts of installs.
  std::set<ShardId> restless;  // Those that need the next tick. The others may wait for their turn.
  Instant purged_at;           // When the last merge for a purge began.
  uint64_t purged_beside = 0;  // The bytes of all files then.
};

}  // namespace tercet::deep
