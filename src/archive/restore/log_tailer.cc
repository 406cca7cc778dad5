#include "archive/restore/log_tailer.h"

#include <fmt/core.h>

#include "archive/read/staleness.h"
#include "base/calendar.h"
#include "cluster/source_lease.h"

namespace tercet::restore {
namespace {

constexpr Duration kTick = 200ms;
// A shard that gets no step is asked all the same, to hear of a promotion.
constexpr Duration kLongestQuiet = 1300ms;
constexpr uint64_t kMostQueuedBytes = 64 * kMiB;
// If another follower is further ahead, this one starts again from there.
constexpr UnixMs kMostRepeatedMs = 60 * kSecondMs;
// A source that reads the place finds a fence within two seconds, so a confirmation is not awaited for longer than this
// after the archive's last new second. That silence proves nothing.
constexpr Duration kConfirmsWithin = 10s;
// While its sources end their seconds, a shard soon has no rest. One that it took now would cost it two rounds.
constexpr Duration kRestAfter = 3s;

bool TakesOver(const ShardState& state) { return state.fence && !state.planned; }

// What a follower knows of a take-over, from a read of the whole archive that began after its fence was there.
struct Evidence {
  Tail::Ending sources;
  bool rival = false;
  bool deaf = false;  // The fence does not bind the source.
  bool switched_off = false;
  Duration fence_age{};
  bool quiet = false;  // For kConfirmsWithin.
};

// A standby opens only on its source's confirmation, the end of its lease, or the operator's word. Even that word waits
// while the archive shows that the source runs. Empty while nothing can be said.
std::optional<SourceEnd> Judge(const Evidence& known) {
  const Duration lease = std::chrono::milliseconds(known.sources.lease_ms);
  const bool bound = !known.rival && !known.deaf;
  if (bound && known.sources.demoted) return SourceEnd::kDemoted;
  if (bound && lease != 0s && known.fence_age >= SourceLeaseWait(lease)) return SourceEnd::kLeaseEnded;
  if (known.switched_off)
    return known.quiet || known.sources.demoted ? std::optional(SourceEnd::kSwitchedOff) : std::nullopt;
  if (!bound) return known.rival ? SourceEnd::kRival : SourceEnd::kDeaf;
  if (lease != 0s) return SourceEnd::kLeased;
  return known.quiet ? std::optional(SourceEnd::kSilent) : std::nullopt;
}

uint64_t BytesOf(const Apply& step) { return sizeof(Apply) + step.entries.size(); }

}  // namespace

LogTailer::LogTailer(const Context& context, const States& states, const std::vector<ShardId>& shards,
                     Callback<Result<Times>> done)
    : context_(context), done_(std::move(done)), ticker_(context.runtime, kTick, [this] { Tick(); }) {
  for (const ShardId shard : shards) targets_[shard] = {states[shard], states[shard].time.wall};
  tail_ = std::make_shared<Tail>(context.place, states, shards, context.most_step_bytes);
  Read();
}

std::string LogTailer::Progress() const {
  UnixMs least = UINT64_MAX;
  for (const auto& [shard, target] : targets_) least = std::min(least, target.state.time.wall);
  return fmt::format("Applied up to {}.", FormatTime(least));
}

void LogTailer::Tick() {
  if (!done_) return;
  Read();
  for (const auto& [shard, target] : targets_) {
    // A promotion that was heard of long ago may have been given up.
    // A take-over from a source that heeds no fence is refused, and must not close that at its upgrade.
    if (target.state.fence && (heeded_ || target.state.planned || target.state.switched_off) &&
        context_.runtime.Now() - target.answered_at < kLongestQuiet)
      Fence(FenceFor(target.state));
    if (!target.sending && context_.runtime.Now() - target.answered_at >= kLongestQuiet) Queue({.shard = shard});
  }
}

archive::PromotionFence LogTailer::FenceFor(const ShardState& state) const {
  if (state.planned) return {.standby = context_.owners.cluster_id(), .term = term_};
  return {.standby = context_.owners.cluster_id(), .attempt = state.asked};
}

void LogTailer::Fence(const archive::PromotionFence& fence) {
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

void LogTailer::Read() {
  if (queued_bytes_ >= kMostQueuedBytes || std::exchange(reading_, true)) return;
  std::map<ShardId, Ask> asks;
  for (const auto& [shard, target] : targets_) {
    const ShardState& state = target.state;
    if (state.asked == 0 || (state.asked == state.drained && state.source != SourceEnd::kLeased)) continue;
    const auto fenced = fenced_at_.find(FenceFor(state).Path());
    if (state.planned && fenced == fenced_at_.end()) continue;
    Ask& ask = asks[shard] = {state.asked, state.restoration.round};
    if (fenced == fenced_at_.end()) continue;
    ask.fence_age = context_.runtime.Now() - fenced->second;
    ask.quiet = std::min(*ask.fence_age, context_.runtime.Now() - target.advanced_at);
  }
  const auto read = [tail = tail_, now = context_.runtime.Now(), standby = context_.owners.cluster_id(),
                     promoting = !asks.empty()] { return tail->Read(now, standby, promoting); };
  context_.runtime.Compute(Pool::kArchive, read, life_.Bind([this, asks = std::move(asks)](Result<Tail::News> news) {
    reading_ = false;
    if (!news && !MayPass(news.error())) return End(Fail(news.error()));
    OnNews(news ? std::move(*news) : Tail::News{.trouble = news.error().message}, asks);
  }));
}

void LogTailer::OnNews(Tail::News news, const std::map<ShardId, Ask>& asks) {
  if (!news.cut_off.empty()) return End(std::move(news.cut_off));
  if (std::exchange(trouble_, news.trouble) != news.trouble && !trouble_.empty())
    context_.notice("Waiting: " + trouble_);
  const Instant now = context_.runtime.Now();
  for (Apply& step : news.steps) {
    targets_.at(step.shard).advanced_at = now;
    Queue(std::move(step));
  }
  // The fence that it had left would not bind the source in a new term.
  const bool same_term = news.demoted.empty() || std::exchange(term_, news.term) == news.term;
  const bool demoted = news.demoted.size() == targets_.size();
  if (std::exchange(told_of_demotion_, demoted) != demoted && demoted)
    context_.notice(std::string(Explain(archive::Standing::kDemoted)));
  heeded_ = news.heeds_fences || demoted;
  const bool blocked = std::ranges::any_of(
      news.blocked, [&](ShardId shard) { return now - targets_.at(shard).advanced_at >= kConfirmsWithin; });
  for (const auto& [shard, ask] : asks) {
    const ShardState& state = targets_.at(shard).state;
    if (state.asked != ask.id || !same_term) continue;
    TakesOver(state) ? AnswerTakeOver(shard, ask, news, blocked) : AnswerSwitch(shard, ask, news);
  }
  if (news.more) Read();
}

void LogTailer::AnswerSwitch(ShardId shard, const Ask& ask, const Tail::News& news) {
  if (news.drained) Answer(shard, ask, news.demoted.contains(shard) ? SourceEnd::kDemoted : SourceEnd::kOpen);
}

void LogTailer::AnswerTakeOver(ShardId shard, const Ask& ask, const Tail::News& news, bool blocked) {
  const Target& target = targets_.at(shard);
  const ShardState& state = target.state;
  if (!ask.fence_age && (heeded_ || state.switched_off)) return;
  if (blocked) return Answer(shard, ask, SourceEnd::kUneven);  // It would wait for ever.
  // The rest is queued anew for each answer, so the last one must have arrived.
  const auto is_answer = [](const Apply& step) { return step.drained != 0 || step.rest != 0; };
  if (!news.drained || std::ranges::any_of(target.steps, is_answer)) return;
  const Tail::Ending& sources = news.endings.at(shard);
  const std::optional<SourceEnd> end = Judge({
      .sources = sources,
      .rival = news.rival,
      .deaf = !heeded_ || news.overruled,
      .switched_off = state.switched_off,
      .fence_age = ask.fence_age.value_or(0s),
      .quiet = ask.quiet >= kConfirmsWithin && target.advanced_at != context_.runtime.Now(),
  });
  if (!end || (state.drained == ask.id && (end == state.source || state.source != SourceEnd::kLeased))) return;
  const bool needs_rest = Stopped(*end) && sources.rest.rest != 0;
  // The command of release 0.5.0 would take any answer that it does not know for a proof.
  if (!state.takes_rest && (needs_rest || *end > SourceEnd::kUneven)) {
    if (ask.quiet >= kConfirmsWithin) Answer(shard, ask, SourceEnd::kUnknown);
    return;
  }
  if (!needs_rest || QueueRest(sources.rest, ask)) Answer(shard, ask, *end, sources.lease_ms);
}

bool LogTailer::QueueRest(const Apply& rest, const Ask& ask) {
  const Target& target = targets_.at(rest.shard);
  const Restoration& shard = target.state.restoration;
  // The shard must be where the rest begins, and the read must have begun in its round.
  if (target.state.time.wall != rest.from || shard.round != ask.round || ask.quiet < kRestAfter) return false;
  if (shard.rest != rest.rest) {
    Queue(rest);
    return false;
  }
  for (Apply& part : tail_->RestOf(rest.shard)) Queue(std::move(part));
  return true;
}

void LogTailer::Answer(ShardId shard, const Ask& ask, SourceEnd end, uint64_t lease_ms) {
  const UnixMs time = targets_.at(shard).queued_upto;
  Queue({.shard = shard,
         .from = time,
         .to = time,
         .drained = ask.id,
         .source = end,
         .term = term_,
         .lease_ms = lease_ms});
}

void LogTailer::Queue(Apply step) {
  const ShardId shard = step.shard;
  Target& target = targets_.at(shard);
  step.round = target.state.restoration.round;
  if (step.rest == 0) target.queued_upto = std::max(target.queued_upto, step.to);
  queued_bytes_ += BytesOf(step);
  target.steps.push_back(std::move(step));
  if (!target.sending) Send(shard);
}

// One at a time, so a second's last part follows the commit of its others.
void LogTailer::Send(ShardId shard) {
  Target& target = targets_.at(shard);
  target.sending = !target.steps.empty();
  if (!target.sending) return;
  sending_bytes_ += target.steps.front().entries.size();
  auto on_answer = [this, shard, &target](Result<ShardState> state) {
    if (!state) return End(Fail(state.error()));
    const Apply& step = target.steps.front();
    const Restoration& now = state->restoration;
    const bool began_round = step.rest != 0 && step.entries.empty() && now.round == step.round + 1 &&
                             now.rest == step.rest && now.stage == Stage::kFollowing;
    if ((now.round != step.round && !began_round) || state->salvaged ||
        state->time.wall < (step.last ? step.to : step.from))
      return End(Times());
    if (step.last && state->time.wall > step.to + kMostRepeatedMs) return End(Times());
    target.state = std::move(*state);
    target.answered_at = context_.runtime.Now();
    const bool was_full = queued_bytes_ >= kMostQueuedBytes;
    queued_bytes_ -= BytesOf(step);
    sending_bytes_ -= step.entries.size();
    target.steps.pop_front();
    Send(shard);
    if (was_full) Read();
  };
  context_.owners.Ask(target.steps.front(), life_.Bind(std::move(on_answer)), sending_bytes_);
}

void LogTailer::End(Result<Times> outcome) {
  life_.Reset();
  std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace tercet::restore
