#pragma once

#include <set>

#include "cluster/cluster_map.h"
#include "log/replication/fetcher.h"
#include "log/replication/log_listener.h"
#include "log/replication/log_progress.h"
#include "log/replication/outbox.h"
#include "log/replication/read_index.h"
#include "log/replication/slicer.h"
#include "log/replication/watermark_store.h"
#include "log/wal/gleaner.h"
#include "log/wal/log_store.h"

namespace tercet {

// What the shards of one node share.
struct LogContext {
  Runtime& runtime;
  Peers& peers;
  const ClusterMap& map;
  LogStore& store;
  Outbox& outbox;
  ReadIndex& echoes;
  Fetcher& fetcher;
  WatermarkStore& marks;
  LogListener& listener;
  uint64_t unapplied_bytes = 0;  // Records that feeds keep in memory.
  Instant members_spent_until;   // The latest of any leader.
  ShardArray<LogProgress> tracks;
  Slicer slicer{runtime};
  Gleaner gleaner{runtime, store};
  uint64_t epochs_stamp = runtime.Random() | 1;  // Changes whenever the node may have joined or left an epoch.
  std::set<ShardId> news;                        // The shards whose new phase the controller has yet to be told.
  Buffer scratch;                                // For expanding a small record while it is applied.
};

}  // namespace tercet
