#pragma once

#include "deep/owner/manifest_owner.h"
#include "runtime/turn_share.h"
#include "scan/scans.h"
#include "shard/common/outcomes.h"
#include "shard/common/role.h"
#include "shard/read/read_stage.h"
#include "shard/write/budget.h"
#include "shard/write/group_commit.h"
#include "shard/write/open_batches.h"
#include "shard/write/pending_write.h"
#include "shard/write/site_fences.h"
#include "shard/write/step_back_check.h"
#include "shard/write/traffic.h"
#include "time/clock_check.h"
#include "top/top.h"

namespace tercet {

// Tells, from a few cache lines, that no write of a slot waits in a lane of its shard's queue.
class HeldSlots {
 public:
  void Hold(Slot slot) { ++lanes_[slot % lanes_.size()]; }
  void Release(Slot slot) {
    auto& holds = lanes_[slot % lanes_.size()];
    TERCET_CHECK(holds > 0);
    --holds;
  }
  bool MayHold(Slot slot) const { return lanes_[slot % lanes_.size()] > 0; }
  const void* AddressOf(Slot slot) const { return &lanes_[slot % lanes_.size()]; }

 private:
  std::array<uint32_t, 2048> lanes_{};
};

// What the shards of one write node share.
struct WriteContext {
  NodeContext& node;
  Logs& logs;
  Tops& tops;
  ManifestOwners& manifest_owners;
  ScanParticipant& scans;
  Outcomes& outcomes;
  Budget& budget;
  GroupCommit& group_commit;
  OpenBatches& open;
  Traffic& traffic;
  ClockCheck& clock_check;
  StepBackCheck& step_back_check;
  SiteFences& fences;
  Callback<ShardId> on_progress;  // That queue should be advanced later in this turn of the loop.

  HeldSlots held_slots;
  // For what requests need as they arrive, and for the writes that have waited. With one, the first could take it all.
  TurnShare share_of_arriving{node.runtime};
  TurnShare share_of_waiting{node.runtime};
  std::shared_ptr<bool> long_lookups = std::make_shared<bool>();  // Each lookup of a long range holds a copy.
  PendingWrites spare_writes;
  NodeLoad totals;
  uint64_t receipt_bytes = 0;
  ReadStage reads{
      node.runtime,
      node.settings.request_timeout,
      tops,
      node.reads,
      &logs.read_index(),
      [this](std::span<deep::KeyAsker* const> askers) { manifest_owners.Read(askers, node.control.version()); }};

  // For a request that starts to wait now.
  Instant Deadline() const { return node.runtime.Now() + node.settings.request_timeout; }
};

}  // namespace tercet
