#include "shard/write/purge_cut.h"

#include "shard/write/early_hand_offs.h"

namespace tercet {

void PurgeCut::Advance(const Shard& shard) {
  Top& top = shard.top;
  if (!cut_) {
    // The reply to a GETDEL has the value, and each checkpoint repeats it until its gateway has settled the write.
    if (top.applied() < last_ || shard.receipts.KeepsAnyUpTo(last_)) return;
    cut_ = shard.leader.last();
  }
  if (top.applied() < *cut_) return;
  if (top.Shed(*cut_) && shard.manifests.latest().covered >= *cut_) {
    Manifest next = shard.manifests.latest();
    BeginErasure(next, purge_, shard.leader.epoch(), *cut_);
    shard.manifests.Restate(std::move(next));
  } else if (!top.empty()) {
    HandOverEarly(shard.runtime, top, HandOffReason::kPurge);
  } else if (shard.manifests.latest().covered < *cut_ && shard.receipts.MayCover(top.applied())) {
    shard.manifests.SkipTo(top.applied(), top.time());
  }
}

}  // namespace tercet
