#include "log/replication/read_index.h"

#include <algorithm>
#include <limits>

namespace tercet {
namespace {

// The shard as which a wait for many is timed.
constexpr ShardId kManyShards = std::numeric_limits<ShardId>::max();
// An overdue echo costs a message for each shard.
constexpr double kEchoOverdueAfterMedians = 3;

}  // namespace

ReadIndex::ReadIndex(Runtime& runtime, Outbox& outbox, Hooks hooks)
    : runtime_(runtime),
      outbox_(outbox),
      hooks_(std::move(hooks)),
      patience_(runtime, kEchoOverdueAfterMedians, [this] { Look(); }),
      ask_(runtime, [this] { Ask(); }) {}

void ReadIndex::Await(NodeId partner, const Wait& wait) { Add(partner, {wait}); }

void ReadIndex::AwaitForAll(NodeId partner, Callback<const Echo*> done) {
  Add(partner, {{.shard = kManyShards, .round = ++rounds_for_all_}, std::move(done)});
}

void ReadIndex::Add(NodeId node, Waiting waiting) {
  Partner& partner = partners_[node];
  partner.waits.push_back(std::move(waiting));
  ++partner.unasked;
  ask_.Request();
}

void ReadIndex::Ask() {
  const bool can_wait = std::exchange(echoes_can_wait_, false);
  const Instant now = runtime_.Now();
  for (auto& [node, partner] : partners_) {
    if (partner.unasked == 0) continue;
    const bool waits = outbox_.AskForEcho(node, ++asked_, can_wait && !partner.slow);
    if (waits) runtime_.Count("log.echo_waited");
    // Only a shard's own round can end without the partner.
    const Waiting& last = partner.waits.back();
    if (!waits && (!last.for_all || !partner.slow)) patience_.OnWaiting(last.wait.shard, last.wait.round);
    partner.questions.push_back({asked_, waits ? now + kSlowBeat : now, std::exchange(partner.unasked, 0)});
    if (partner.slow) GiveUp(partner);
  }
  WatchOldest();
}

void ReadIndex::WatchOldest() {
  std::optional<Instant> oldest;
  for (const auto& [node, partner] : partners_) {
    for (const Question& question : partner.questions)
      oldest = std::min(oldest.value_or(Instant::max()), question.asked);
  }
  patience_.Watch(oldest);
}

void ReadIndex::OnEcho(const Process& from, const LogEcho& echo) {
  Partner& partner = partners_[from.node];
  while (!partner.questions.empty() && partner.questions.front().number <= echo.question) {
    const Question question = partner.questions.front();
    partner.questions.pop_front();
    partner.stamped_by = from.incarnation;
    partner.stamp = echo.stamp;
    partner.slow = partner.slow && runtime_.Now() - question.asked >= patience_.limit();
    for (size_t i = 0; i < question.waits; ++i) {
      auto [wait, for_all] = std::move(partner.waits.front());
      partner.waits.pop_front();
      if (for_all) {
        const Echo heard{from, echo.stamp};
        patience_.OnReached(kManyShards, wait.round);
        for_all(&heard);
      } else {
        hooks_.on_echo(wait, from, echo.stamp);
      }
    }
  }
  WatchOldest();
}

void ReadIndex::Look() {
  const Instant now = runtime_.Now();
  for (auto& [node, partner] : partners_) {
    const auto overdue = [&](const Question& each) { return now - each.asked >= patience_.limit(); };
    if (std::ranges::any_of(partner.questions, overdue)) {
      if (!std::exchange(partner.slow, true)) runtime_.Count("log.echo_overdue");
      GiveUp(partner);
      std::erase_if(partner.questions, overdue);
    }
  }
  WatchOldest();
}

void ReadIndex::GiveUp(Partner& partner) {
  for (Question& question : partner.questions) question.waits = 0;
  partner.unasked = 0;
  for (auto& [wait, for_all] : std::exchange(partner.waits, {})) for_all ? for_all(nullptr) : hooks_.on_overdue(wait);
}

}  // namespace tercet
