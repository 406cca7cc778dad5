#pragma once

#include "deep/steward.h"
#include "roles/common/outcomes.h"
#include "roles/common/role.h"
#include "roles/write/budget.h"
#include "roles/write/pacer.h"
#include "roles/write/pending_write.h"
#include "roles/write/traffic.h"
#include "scan/scans.h"
#include "top/top.h"

namespace tercet {

// What the shards of one write node share.
struct WriteContext {
  NodeContext& node;
  Logs& logs;
  Tops& tops;
  Stewards& stewards;
  ScanParticipant& scans;
  Outcomes& outcomes;
  Budget& budget;
  Pacer& pacer;
  Traffic& traffic;
  // The node keeps lists of the shards that have work, so that idle ones cost nothing.
  Callback<ShardId> on_opened;    // It has an open batch.
  Callback<ShardId> on_arrival;   // A write has entered its queue. This may advance the queues at once.
  Callback<ShardId> on_progress;  // Its queue should be advanced later in this turn of the loop.

  PendingWrites spare_writes;
  NodeLoad totals;

  // For a request that starts to wait now.
  Instant Deadline() const { return node.runtime.Now() + node.settings.request_timeout; }
};

}  // namespace tercet
