#include "log/replication/hedge.h"

namespace tercet {
namespace {

// The spare needs as long again, so it would seldom win if it were called sooner. See journal/tail-of-pipelines.md.
constexpr double kOverdueAfterMedians = 2;

}  // namespace

Hedge::Hedge(Runtime& runtime, Hooks hooks)
    : runtime_(runtime),
      hooks_(std::move(hooks)),
      patience_(runtime, kOverdueAfterMedians, [this] { Look(); }),
      end_turn_(runtime, [this] { turn_.reset(); }) {}

void Hedge::OnAppended(ShardId shard, LogIndex index, NodeId partner) {
  if (!turn_) {
    turn_ = runtime_.Now();
    end_turn_.Request();
    patience_.OnWaiting(shard, index);
  }
  if (waits_.empty()) patience_.Watch(turn_);
  waits_.push_back({shard, index, partner, *turn_});
  if (late_partners_.contains(partner)) CallSpare(waits_.back());
}

void Hedge::OnSynced() {
  for (; !waits_.empty() && !Awaited(waits_.front()); waits_.pop_front()) late_partners_.erase(waits_.front().partner);
  WatchOldest();
}

void Hedge::Look() {
  const Instant overdue_since = runtime_.Now() - patience_.limit();
  for (Wait& wait : waits_) {
    if (!Awaited(wait)) continue;
    if (wait.began <= overdue_since) late_partners_.insert(wait.partner);
    if (late_partners_.contains(wait.partner)) CallSpare(wait);
  }
  while (!waits_.empty() && waits_.front().began <= overdue_since) waits_.pop_front();
  WatchOldest();
}

void Hedge::CallSpare(Wait& wait) {
  if (std::exchange(wait.hedged, true)) return;
  runtime_.Count("log.hedged");
  hooks_.call_spare(wait.shard);
}

void Hedge::WatchOldest() { patience_.Watch(waits_.empty() ? std::nullopt : std::optional(waits_.front().began)); }

}  // namespace tercet
