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
    turn_ = patience_.Now();
    end_turn_.Request();
    patience_.OnWaiting(shard, index);
  }
  patience_.LookSoon();
  waits_.push_back({shard, index, partner, *turn_});
  if (late_partners_.contains(partner)) hooks_.call_spare(shard);
}

void Hedge::Look() {
  const Instant now = patience_.Now();
  Partners overdue;
  for (; !waits_.empty(); waits_.pop_front()) {
    const Wait& wait = waits_.front();
    if (!hooks_.awaits(wait.shard, wait.index)) {
      if (!overdue.contains(wait.partner)) late_partners_.erase(wait.partner);
    } else if (now - wait.began < patience_.limit()) {
      break;
    } else {
      overdue.insert(wait.partner);
    }
    if (overdue.contains(wait.partner)) hooks_.call_spare(wait.shard);
  }
  for (const NodeId partner : overdue) {
    if (late_partners_.insert(partner).second) runtime_.Count("log.hedged");
  }
  for (const Wait& wait : waits_) {
    if (overdue.contains(wait.partner)) hooks_.call_spare(wait.shard);
  }
  if (!waits_.empty()) patience_.LookSoon();
}

}  // namespace tercet
