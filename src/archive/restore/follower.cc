#include "archive/restore/follower.h"

#include <fmt/core.h>

#include "base/calendar.h"

namespace tercet::restore {
namespace {

constexpr Duration kTick = 200ms;
// A shard that gets no step is asked all the same, to hear of a promotion.
constexpr Duration kLongestQuiet = 1300ms;
constexpr uint64_t kMostQueuedBytes = 64 * kMiB;
// If another follower is further ahead, this one starts again from there.
constexpr UnixMs kMostRepeatedMs = 60 * kSecondMs;
// A source that reads the place finds a fence within two seconds. One that is silent for this long is gone or cut off.
constexpr Duration kFenceTakes = 10s;

uint64_t BytesOf(const Apply& step) { return sizeof(Apply) + step.entries.size(); }

}  // namespace

Follower::Follower(const Context& context, const States& states, const std::vector<ShardId>& shards,
                   Callback<Result<Times>> done)
    : context_(context), done_(std::move(done)), ticker_(context.runtime, kTick, [this] { Tick(); }) {
  for (const ShardId shard : shards) targets_[shard] = {states[shard], states[shard].time.wall};
  tail_ = std::make_shared<Tail>(context.place, states, shards);
  Read();
}

std::string Follower::Progress() const {
  UnixMs least = UINT64_MAX;
  for (const auto& [shard, target] : targets_) least = std::min(least, target.state.time.wall);
  return fmt::format("Applied up to {}.", FormatTime(least));
}

void Follower::Tick() {
  if (!done_) return;
  Read();
  for (const auto& [shard, target] : targets_) {
    // A promotion that was heard of long ago may have been given up.
    // A take-over from a source that heeds no fence is refused, and must not close that at its upgrade.
    if (target.state.fence && (heeded_ || target.state.planned) &&
        context_.runtime.Now() - target.answered_at < kLongestQuiet)
      Fence(FenceFor(target.state));
    if (!target.sending && context_.runtime.Now() - target.answered_at >= kLongestQuiet) Queue({.shard = shard});
  }
}

archive::Fence Follower::FenceFor(const ShardState& state) const {
  if (state.planned) return {.standby = context_.owners.cluster_id(), .term = term_};
  return {.standby = context_.owners.cluster_id(), .attempt = state.asked};
}

void Follower::Fence(const archive::Fence& fence) {
  if (fenced_at_.contains(fence.Path()) || std::exchange(fencing_, true)) return;
  context_.runtime.Compute(
      Pool::kArchive, [place = context_.place, fence] { return place->WriteFence(fence); },
      life_.Bind([this, fence](const Result<bool>& written) {
        fencing_ = false;
        if (written) fenced_at_[fence.Path()] = context_.runtime.Now();
        if (!written && std::exchange(fence_trouble_, written.error().message).empty())
          context_.notice("The promotion waits, since the source can't be fenced: " + fence_trouble_);
      }));
}

void Follower::Read() {
  if (queued_bytes_ >= kMostQueuedBytes || std::exchange(reading_, true)) return;
  std::map<ShardId, Ask> asks;
  for (const auto& [shard, target] : targets_) {
    const ShardState& state = target.state;
    if (state.asked == 0 || state.asked == state.drained) continue;
    const auto fenced = fenced_at_.find(FenceFor(state).Path());
    if (state.fence && fenced == fenced_at_.end()) {
      if (!state.planned) asks[shard] = {.id = state.asked, .lacks_fence = true};
      continue;
    }
    asks[shard] = {state.asked,
                   state.fence && context_.runtime.Now() - std::max(fenced->second, target.advanced_at) < kFenceTakes};
  }
  const auto standby = asks.empty() ? std::nullopt : std::optional(context_.owners.cluster_id());
  const auto read = [tail = tail_, now = context_.runtime.Now(), standby] { return tail->Read(now, standby); };
  context_.runtime.Compute(Pool::kArchive, read, life_.Bind([this, asks = std::move(asks)](Result<Tail::News> news) {
    reading_ = false;
    if (!news && !MayPass(news.error())) return End(Fail(news.error()));
    OnNews(news ? std::move(*news) : Tail::News{.trouble = news.error().message}, asks);
  }));
}

void Follower::OnNews(Tail::News news, const std::map<ShardId, Ask>& asks) {
  if (!news.cut_off.empty()) return End(std::move(news.cut_off));
  if (std::exchange(trouble_, news.trouble) != news.trouble && !trouble_.empty())
    context_.notice("Waiting: " + trouble_);
  const Instant now = context_.runtime.Now();
  for (Apply& step : news.steps) {
    targets_.at(step.shard).advanced_at = now;
    Queue(std::move(step));
  }
  const SourceEnd open = news.heeds_fences && !news.overruled ? SourceEnd::kOpen : SourceEnd::kDeaf;
  // The fence that it had left would not bind the source in a new term.
  const bool same_term = news.demoted.empty() || std::exchange(term_, news.term) == news.term;
  heeded_ = news.heeds_fences || news.demoted.size() == targets_.size();
  const bool blocked = std::ranges::any_of(
      news.blocked, [&](ShardId shard) { return now - targets_.at(shard).advanced_at >= kFenceTakes; });
  for (const auto& [shard, ask] : asks) {
    if (ask.lacks_fence && heeded_) continue;
    const Target& target = targets_.at(shard);
    // A take-over would wait for ever, so it is refused.
    const bool refused = blocked && target.state.asked == ask.id && target.state.fence && !target.state.planned;
    // With no fence that binds it, the source could take its demotion back.
    const bool unbound = news.overruled && target.state.fence && !target.state.planned;
    const bool demoted = news.demoted.contains(shard) && !unbound;
    const bool may_write = ask.needs_demotion || (target.state.fence && target.advanced_at == now);
    const bool waits = may_write && !demoted && open == SourceEnd::kOpen && !target.state.planned;
    if (!refused && (!news.drained || !same_term || waits)) continue;
    const SourceEnd end = refused || news.uneven.contains(shard) ? SourceEnd::kUneven : open;
    Queue({.shard = shard,
           .from = target.queued_upto,
           .to = target.queued_upto,
           .drained = ask.id,
           .source = demoted && !refused ? SourceEnd::kDemoted : end,
           .term = term_});
  }
  if (news.more) Read();
}

void Follower::Queue(Apply step) {
  const ShardId shard = step.shard;
  Target& target = targets_.at(shard);
  step.round = target.state.restoration.round;
  target.queued_upto = std::max(target.queued_upto, step.to);
  queued_bytes_ += BytesOf(step);
  target.steps.push_back(std::move(step));
  if (!target.sending) Send(shard);
}

// One at a time, so a second's last part follows the commit of its others.
void Follower::Send(ShardId shard) {
  Target& target = targets_.at(shard);
  target.sending = !target.steps.empty();
  if (!target.sending) return;
  context_.owners.Ask(target.steps.front(), life_.Bind([this, shard, &target](Result<ShardState> state) {
    if (!state) return End(Fail(state.error()));
    const Apply& step = target.steps.front();
    if (state->restoration.round != step.round || state->salvaged ||
        state->time.wall < (step.last ? step.to : step.from))
      return End(Times());
    if (step.last && state->time.wall > step.to + kMostRepeatedMs) return End(Times());
    target.state = std::move(*state);
    target.answered_at = context_.runtime.Now();
    const bool was_full = queued_bytes_ >= kMostQueuedBytes;
    queued_bytes_ -= BytesOf(step);
    target.steps.pop_front();
    Send(shard);
    if (was_full) Read();
  }));
}

void Follower::End(Result<Times> outcome) {
  life_.Reset();
  std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace tercet::restore
