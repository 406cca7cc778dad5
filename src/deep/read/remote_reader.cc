#include "deep/read/remote_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "peer/frame.h"
#include "store/paging.h"
#include "store/room.h"

namespace tercet::deep {
namespace {

// A node that keeps answering earlier messages is only busy, and asking twice would add to the load.
constexpr Duration kHedgeBusyAfter = 100ms;
constexpr Duration kAvoidSlowFor = 1s;
// What is hoped of holders that have not been timed lately. A reader that asks only one would never find a quicker.
constexpr Duration kUntriedAnswerTime = 5ms;
constexpr Duration kRoundPause = 20ms;
constexpr Duration kAskAgainAfter = 200ms;  // The query or its answer may have been lost.
constexpr int kLateFactor = 3;              // Times a holder's usual time to answer.
constexpr size_t kMaxPending = 1 << 18;
constexpr uint64_t kBatchKeyBytes = 256 * kKiB;
// A message is about a millisecond of work for its receiver, so that both ends stay busy.
constexpr size_t kBatchWork = DeepQueries::kMaxQueries;
constexpr size_t kRangeWork = 8;
constexpr size_t kAskersAhead = 4;  // To prefetch.

// What speaks against asking a holder. They add up.
constexpr int kSlow = 1;
constexpr int kAiling = 2;
constexpr int kStuck = 4;  // Slow, and silent or full.
constexpr int kNotKnownWhole = 8;
constexpr int kSuspected = 16;

// A query of very many keys has reserved its room, and must not close the window to all others.
size_t WorkOf(const Query& query) {
  return query.range ? kRangeWork : std::clamp<size_t>(query.keys.size(), 1, kBatchWork / 4);
}

// A reply shares such a value, and would keep the answers to all other queries of the message alive with it.
void CopyLargeValues(std::vector<Row>& rows) {
  constexpr size_t kLeastSharedBytes = 16 * kKiB;
  for (Row& row : rows) {
    if (row.value.size() >= kLeastSharedBytes) row.value = Bytes::Copy(row.value.view());
  }
}

Error MovedPast() { return {Code::kStale, "the deep levels have moved past this read"}; }

}  // namespace

Duration TimeToRead(const Query& query) {
  constexpr Duration kForEachByte = 10ns;
  constexpr Duration kForEachKey = 5us;
  if (!IsLarge(query)) return {};
  return kForEachByte * MostAnswerBytes(query) + kForEachKey * query.keys.size();
}

RemoteReader::RemoteReader(Runtime& runtime, Peers& peers, const ClusterMap& map, Duration timeout)
    : runtime_(runtime), peers_(peers), map_(map), timeout_(timeout), flush_(runtime, [this] {
        for (auto& [node, batch] : std::exchange(unsent_, {})) Send(node, std::move(batch));
        for (const auto& [node, target] : targets_) {
          if (!target.unsent_keys.askers.empty()) SendKeys(node);
        }
      }) {}

void RemoteReader::SetDescent(ShardId shard, const Descent& descent) {
  descents_.erase(shard);
  if (descent.since != 0) descents_.emplace(shard, descent);
}

std::optional<Descent> RemoteReader::DescentOf(ShardId shard) const {
  const auto found = descents_.find(shard);
  return found == descents_.end() ? std::nullopt : std::optional(found->second);
}

void RemoteReader::Read(DeepQuery query, AnswerCallback done) {
  if (pending_count_ >= kMaxPending || runtime_.Chaos("deep.refuse_read")) {
    runtime_.Count("deep.reads_overloaded");
    done(Fail(Code::kOverloaded, "too many reads are waiting for the deep levels"));
    return;
  }
  ++pending_count_;
  auto read = std::make_shared<Pending>();
  read->query = std::move(query);
  read->done = std::move(done);
  read->query.id = ++last_id_;
  read->began = runtime_.Now();
  read->alone = IsLarge(read->query.query);
  Dispatch(std::move(read));
}

void RemoteReader::Read(std::span<KeyAsker* const> askers, bool flat) {
  struct Known {
    NodeId node;
    int penalty;
    Target* target;
  };
  const Instant now = runtime_.Now();
  boost::container::small_vector<Known, 8> known;
  const auto choose = [&](const ReadRoute& route) {
    Known best{.penalty = kNotKnownWhole};
    for (auto node = route.whole.begin(); node != route.whole.end() && best.penalty > 0; ++node) {
      auto found = std::ranges::find(known, *node, &Known::node);
      if (found == known.end()) found = known.insert(found, {*node, PenaltyOf(*node, now), &targets_[*node]});
      if (found->penalty < best.penalty) best = *found;
    }
    return best;
  };
  for (KeyAsker* asker : askers) {
    const KeyAsk& ask = asker->ask;
    const ReadRoute& route = routes_.Get(ask.shard);
    const bool usual = flat && !route.empty_at && !descents_.contains(ask.shard) && pending_count_ < kMaxPending &&
                       !runtime_.Chaos("deep.ask_by_query");
    const auto [node, penalty, target] = usual ? choose(route) : Known();
    if (target == nullptr || !target->line.empty() || !target->pace.HasRoom(now)) {
      DeepQuery query = QueryOf(ask);
      query.descent = DescentOf(ask.shard);
      Read(std::move(query), [asker](Result<Answer> answer) { asker->OnAnswer(std::move(answer)); });
      continue;
    }
    ++pending_count_;
    target->pace.OnAsked(ask.count);
    Batch& batch = target->unsent_keys;
    if (batch.askers.empty()) {
      batch.askers.reserve(kMostAskedKeys);
      batch.began = now;
      flush_.Request();
    }
    batch.askers.push_back(asker);
    batch.work += ask.count;
    AppendAsk(target->unsent_asks, ask);
    if (batch.work >= kBatchWork || target->unsent_asks.size() > kBatchKeyBytes) SendKeys(node);
  }
}

void RemoteReader::SendKeys(NodeId node) {
  Target& target = targets_[node];
  auto sent = std::make_shared<Batch>(std::exchange(target.unsent_keys, {}));
  sent->first_id = last_id_ + 1;
  last_id_ += sent->askers.size();
  repeats_.OnFirstAsk(sent->work);
  runtime_.Count("deep.key_batches");
  peers_.Call(node, DeepKeys{Bytes(nullptr, target.unsent_asks.view()), sent->first_id}, timeout_,
              life_.Bind([this, node, sent](Result<DeepKeys::Reply> reply) {
                OnStates(node, std::exchange(*sent, {}), std::move(reply));
              }));
  target.unsent_asks.Clear();
  Watch(node, {}, sent);
}

RemoteReader::Attempt RemoteReader::AttemptOf(const Batch& batch, size_t ask) {
  auto read = std::make_shared<Pending>();
  read->query = QueryOf(batch.askers[ask]->ask);
  read->query.id = batch.first_id + ask;
  read->done = [asker = batch.askers[ask]](Result<Answer> answer) { asker->OnAnswer(std::move(answer)); };
  read->began = read->asked_at = batch.began;
  read->attempt = 1;
  return {std::move(read), 1};
}

void RemoteReader::Unflatten(Batch& batch) {
  for (size_t i = 0; i < batch.askers.size(); ++i) batch.attempts.push_back(AttemptOf(batch, i));
  batch.askers.clear();
}

void RemoteReader::OnStates(NodeId node, Batch batch, Result<DeepKeys::Reply> reply) {
  const bool hedged = batch.askers.empty();
  std::vector<std::string_view> states(hedged ? batch.attempts.size() : batch.askers.size());
  std::string_view text = reply ? reply->states.view() : std::string_view();
  bool sound = reply.has_value();
  for (size_t i = 0; sound && i < states.size(); ++i) sound = TakeString(text, states[i]);
  if (!sound || std::ranges::count_if(states, &std::string_view::empty) != std::ssize(reply->others)) {
    Unflatten(batch);
    return OnReply(node, batch, batch.began, Fail(reply ? Error{Code::kUnavailable} : reply.error()));
  }

  targets_[node].keys_delay.Learn(runtime_.Now() - batch.began);
  Batch rest{.work = batch.work};
  std::vector<DeepAnswer> answers;
  auto other = reply->others.begin();
  for (size_t i = 0; i < states.size(); ++i) {
    if (!hedged && !states[i].empty()) {
      if (i + kAskersAhead < states.size()) PrefetchBytes(batch.askers[i + kAskersAhead], KeyAsker::kUsualBytes);
      --pending_count_;
      batch.askers[i]->OnStates(states[i]);
      continue;
    }
    rest.attempts.push_back(hedged ? batch.attempts[i] : AttemptOf(batch, i));
    const bool keys_only = rest.attempts.back().read->query.query.keys_only;
    answers.push_back(states[i].empty() ? std::move(*other++) : DeepAnswer{AnswerOf(states[i], keys_only)});
  }
  OnReply(node, rest, batch.began, std::move(answers));
}

void RemoteReader::Dispatch(std::shared_ptr<Pending> read) {
  if (EndsWithoutAsking(*read)) return;
  const Instant now = runtime_.Now();
  const bool expired = now >= read->began + timeout_;
  if (expired && !AnswerIsNear(*read, now)) {
    runtime_.Count("deep.reads_unanswered");
    return Finish(*read, Fail(WhyUnanswered(*read)));
  }
  const uint32_t number = ++read->attempt;
  // Going on from a holder that is gone, or lacks the tree, makes nobody work twice.
  const bool repeat = read->met_overload || read->given_up_once || IsQueued(*read);
  if (expired || (repeat && !repeats_.Allows(now))) return WaitForNextRound(std::move(read));
  const std::optional<NodeId> node = Choose(*read, now);
  if (!node && !read->moved_on.empty() && read->overdue.empty() && !read->met_overload)
    return Finish(*read, Fail(MovedPast()));
  if (!node) return WaitForNextRound(std::move(read));
  if (Target& target = targets_[*node]; !target.pace.HasRoom(now)) {
    read->held_for = node;
    if (repeat || !read->overdue.empty()) return WaitForNextRound(std::move(read));
    runtime_.Count("deep.reads_held_back");
    target.line.push_back(std::move(read));
    return ScheduleRound();
  }
  const size_t work = WorkOf(read->query.query);
  if (repeat) {
    runtime_.Count("deep.reads_repeated");
    repeats_.OnRepeat(work);
  } else if (read->asked_at == Instant()) {
    repeats_.OnFirstAsk(work);
  }
  read->asked_at = now;
  read->held_for.reset();
  Ask(*node, {std::move(read), number});
}

bool RemoteReader::EndsWithoutAsking(Pending& read) {
  const DeepQuery& query = read.query;
  const std::optional<LogIndex> empty_at = routes_.Get(query.shard).empty_at;
  if (!empty_at || *empty_at < query.oldest) return false;
  if (*empty_at > query.newest) {
    Finish(read, Fail(MovedPast()));
  } else {
    Finish(read, Answer{std::vector<Row>(query.query.range ? 0 : query.query.keys.size()), *empty_at});
  }
  return true;
}

// In an overload every read is sent shortly before its deadline. If none were waited for, holders would work in vain.
bool RemoteReader::AnswerIsNear(const Pending& read, Instant now) {
  return std::ranges::any_of(read.overdue, [&](NodeId node) {
    const Duration patience = std::min(kLateFactor * targets_[node].pace.usual_answer_time(), timeout_ / 3);
    return (now - read.asked_at < patience && peers_.InTouchSince(node, read.began)) || peers_.LongReplyArriving(node);
  });
}

bool RemoteReader::IsQueued(const Pending& read) const {
  return std::ranges::any_of(read.overdue, [this](NodeId node) { return !peers_.Suspected(node); });
}

Error RemoteReader::WhyUnanswered(const Pending& read) const {
  const ShardId shard = read.query.shard;
  const auto busy = [&](NodeId node) { return peers_.InTouchSince(node, read.began); };
  if (read.met_overload || (read.held_for && busy(*read.held_for)) || std::ranges::any_of(read.overdue, busy))
    return {Code::kOverloaded, fmt::format("the nodes with the files of shard {} can't keep up with reads", shard)};
  return {Code::kUnavailable, fmt::format("no node with the files of shard {} answers", shard)};
}

int RemoteReader::PenaltyOf(NodeId node, Instant now) {
  int penalty = 0;
  if (const Target& target = targets_[node]; target.slow_until > now)
    penalty += target.silent || !target.pace.HasRoom(now) ? kStuck : kSlow;
  if (const NodeInfo* info = map_.Find(node); info != nullptr && DelaysReads(info->health_fault)) penalty += kAiling;
  if (node == peers_.self().node || peers_.Suspected(node)) penalty += kSuspected;
  return penalty;
}

std::optional<NodeId> RemoteReader::Choose(const Pending& read, Instant now) {
  const ReadRoute& route = routes_.Get(read.query.shard);
  std::optional<NodeId> best;
  int best_penalty = 0;
  const bool queued = IsQueued(read);
  const auto consider = [&](NodeId node, int penalty) {
    if (best && best_penalty <= penalty) return;
    if (node == peers_.self().node || Contains(read.overdue, node) || Contains(read.refused, node)) return;
    if (Contains(read.moved_on, node)) return;
    // When all holders are busy, a place in a second one's queue only makes every queue longer.
    const Target& target = targets_[node];
    const Duration usual = target.pace.usual_answer_time();
    if (queued && target.slow_until > now && usual > kHedgeAfter && now - read.asked_at < kLateFactor * usual) return;
    penalty += PenaltyOf(node, now);
    if (best && best_penalty <= penalty) return;
    best = node;
    best_penalty = penalty;
  };
  for (const NodeId node : route.whole) consider(node, 0);
  for (const NodeId node : route.others) consider(node, kNotKnownWhole);
  if (best && best_penalty < kSuspected) return best;
  // The route may be from an epoch that has ended.
  if (read.query.shard < map_.shards.size()) {
    if (const auto& active = map_.shards[read.query.shard].active) {
      for (const Process& holder : active->Holders()) consider(holder.node, kNotKnownWhole);
    }
  }
  return best;
}

void RemoteReader::AdvanceLine(NodeId node) {
  Target& target = targets_[node];
  while (!target.line.empty()) {
    const Instant now = runtime_.Now();
    const Pending& first = *target.line.front();
    if (first.done && now < first.began + timeout_ && !target.pace.HasRoom(now) && Choose(first, now) == node) return;
    std::shared_ptr<Pending> read = std::move(target.line.front());
    target.line.pop_front();
    if (read->done) Dispatch(std::move(read));
  }
}

void RemoteReader::WaitForNextRound(std::shared_ptr<Pending> read) {
  next_round_.push_back(std::move(read));
  ScheduleRound();
}

void RemoteReader::ScheduleRound() {
  if (!std::exchange(round_scheduled_, true)) runtime_.After(kRoundPause, life_.Bind([this] { RunRound(); }));
}

void RemoteReader::RunRound() {
  round_scheduled_ = false;
  const Instant now = runtime_.Now();
  for (auto& read : std::exchange(next_round_, {})) {
    if (!read->done) continue;
    read->refused.clear();
    const auto seems_lost = [&](NodeId node) {
      const HolderPace& pace = targets_[node].pace;
      const Duration silence = now - std::max(read->asked_at, pace.answered_at());
      return silence >= kAskAgainAfter + kLateFactor * pace.usual_answer_time() && !peers_.LongReplyArriving(node);
    };
    if (const auto lost = std::ranges::find_if(read->overdue, seems_lost); lost != read->overdue.end()) {
      read->given_up_once = true;
      read->held_for = *lost;
      std::erase_if(read->overdue, seems_lost);
    }
    Dispatch(std::move(read));
  }
  for (const auto& [node, target] : targets_) {
    AdvanceLine(node);
    if (!target.line.empty()) ScheduleRound();
  }
}

void RemoteReader::Ask(NodeId node, Attempt attempt) {
  const size_t work = WorkOf(attempt.read->query.query);
  const uint64_t key_bytes = KeyBytes(attempt.read->query.query);
  targets_[node].pace.OnAsked(work);
  if (attempt.read->alone || key_bytes > kBatchKeyBytes) return Send(node, {{std::move(attempt)}, key_bytes, work});
  Batch& batch = unsent_[node];
  batch.attempts.push_back(std::move(attempt));
  batch.key_bytes += key_bytes;
  batch.work += work;
  if (batch.work >= kBatchWork || batch.key_bytes > kBatchKeyBytes) Send(node, std::exchange(batch, {}));
  flush_.Request();
}

void RemoteReader::Send(NodeId node, Batch batch) {
  std::erase_if(batch.attempts, [](const Attempt& attempt) { return !attempt.IsLatest(); });
  if (batch.attempts.empty()) return targets_[node].pace.OnEnded(batch.work);
  auto sent = std::make_shared<Batch>(std::move(batch));
  const Instant now = runtime_.Now();
  // The queries are lent to the message while it is encoded, which saves copying their keys.
  DeepQueries message;
  message.queries.reserve(sent->attempts.size());
  for (const Attempt& attempt : sent->attempts) message.queries.push_back(std::move(attempt.read->query));
  peers_.Call(node, message, timeout_, life_.Bind([this, node, sent, now](Result<std::vector<DeepAnswer>> answers) {
    OnReply(node, std::exchange(*sent, {}), now, std::move(answers));
  }));
  for (size_t i = 0; i < sent->attempts.size(); ++i) sent->attempts[i].read->query = std::move(message.queries[i]);
  const Duration reading = std::min(TimeToRead(sent->attempts.front().read->query.query), timeout_ / 2);
  Watch(node, reading, sent);
}

void RemoteReader::Watch(NodeId node, Duration reading, const std::shared_ptr<Batch>& batch) {
  batch->node = node;
  if (runtime_.Chaos("deep.hedge_at_once")) return runtime_.After(0ms, life_.Bind([this, batch] { Hedge(*batch); }));
  HedgeAfter(reading + kSoonestHedge, runtime_.Now() + reading, batch);
}

void RemoteReader::OnReply(NodeId node, const Batch& batch, Instant sent_at, Result<std::vector<DeepAnswer>> answers) {
  const std::vector<Attempt>& asked = batch.attempts;
  const bool whole = answers && answers->size() == asked.size();
  HolderPace& pace = targets_[node].pace;
  pace.OnEnded(batch.work);
  if (whole) {
    const bool refused = std::ranges::any_of(*answers, [](const DeepAnswer& one) { return one.error.has_value(); });
    const Instant now = runtime_.Now();
    pace.OnAnswered(refused ? 0 : batch.work, sent_at, now);
    targets_[node].silent = false;
    targets_[node].answered_ask_at = std::max(targets_[node].answered_ask_at, sent_at);
    std::optional<Duration> quickest;
    for (const auto& [other, target] : targets_) {
      if (other != node && target.pace.Timed(now))
        quickest = std::min(quickest.value_or(Duration::max()), target.pace.usual_answer_time());
    }
    // A later answer is left to the hedge. It may as well have waited for this node's own loop.
    const Duration took = now - sent_at;
    if (took < kHedgeAfter && pace.Trails(took, quickest.value_or(kUntriedAnswerTime)))
      targets_[node].slow_until = now + kAvoidSlowFor;
  }
  AdvanceLine(node);
  const Error failure = answers ? Error{Code::kUnavailable} : answers.error();
  for (size_t i = 0; i < asked.size(); ++i) {
    DeepAnswer answer;
    if (whole) {
      answer = std::move((*answers)[i]);
      if (asked.size() > 1) CopyLargeValues(answer.answer.rows);
    } else if (failure.code == Code::kInvalid && failure.message == peer::kReplyTooLarge) {
      answer = {.error = ReplyTooLarge(), .ask_alone = asked.size() > 1};
    } else {
      const Instant began = asked[i].read->began;
      const bool late =
          failure.code == Code::kTimeout && runtime_.Now() >= began + timeout_ && peers_.InTouchSince(node, began);
      answer.error = Error{late || failure.code == Code::kOverloaded ? Code::kOverloaded : Code::kUnavailable};
    }
    OnAnswer(node, asked[i], std::move(answer));
  }
}

void RemoteReader::HedgeAfter(Duration wait, Instant sent_at, const std::shared_ptr<Batch>& batch) {
  auto look = life_.Bind([this, sent_at, weak = std::weak_ptr(batch)] { HedgeIfDue(weak.lock(), sent_at); });
  runtime_.After(wait, BindTo(batch, std::move(look)));
}

void RemoteReader::HedgeIfDue(const std::shared_ptr<Batch>& batch, Instant sent_at) {
  if (batch->work == 0) return;
  const NodeId node = batch->node;
  const Instant now = runtime_.Now();
  Target& target = targets_[node];
  const bool flat = !batch->askers.empty();
  const Duration delay = flat ? target.keys_delay.get() : kHedgeAfter;
  // Keys that later asks have passed are in no queue, but wait for the holder's disk.
  const bool passed = flat && target.answered_ask_at > sent_at;
  const Instant quiet_since = passed ? sent_at : std::max(sent_at, target.pace.answered_at());
  const Instant due = std::min(quiet_since + delay, sent_at + kHedgeBusyAfter);
  if (due > now) return HedgeAfter(due - now, sent_at, batch);
  target.silent |= target.pace.answered_at() + delay <= now;
  // While no read may be repeated, a flat batch would only cost more as queries.
  if (flat && now < sent_at + kAskAgainAfter && !peers_.Suspected(node) && !repeats_.Allows(now)) {
    target.slow_until = now + kAvoidSlowFor;
    return HedgeAfter(kRoundPause, sent_at, batch);
  }
  Hedge(*batch);
}

void RemoteReader::Hedge(Batch& batch) {
  if (batch.work == 0) return;
  const NodeId node = batch.node;
  Unflatten(batch);
  runtime_.Count("deep.reads_hedged");
  targets_[node].slow_until = runtime_.Now() + kAvoidSlowFor;
  for (const Attempt& attempt : batch.attempts) {
    if (!attempt.IsLatest()) continue;
    attempt.read->overdue.push_back(node);
    Dispatch(attempt.read);
  }
}

// Only the holders that a scan has asked keep its tree, so they are asked for a step that can hold nothing.
void RemoteReader::HaveOthersKeepTree(const DeepQuery& step, NodeId server, LogIndex position) {
  const ShardId shard = step.shard;
  for (const NodeId node : routes_.Get(shard).whole) {
    if (node == peers_.self().node || peers_.Suspected(node)) continue;
    if (std::exchange(targets_[node].keeps[shard], position) == position || node == server) continue;
    DeepQueries message{{step}};
    message.queries[0].id = ++last_id_;
    message.queries[0].query = {.range = KeyRange{"", std::string(1, '\0')}, .keys_only = true, .step = StepSize{kKiB}};
    peers_.Call(node, message, timeout_,
                life_.Bind([this, node, shard, position](const Result<std::vector<DeepAnswer>>& answers) {
                  if (!answers || answers->empty() || answers->front().answer.position != position)
                    targets_[node].keeps.erase(shard);
                }));
  }
}

bool RemoteReader::AnotherMayKeepTree(const Pending& read, NodeId asked) {
  const auto may = [&](NodeId node) {
    return node != asked && node != peers_.self().node && !Contains(read.moved_on, node) && !peers_.Suspected(node);
  };
  const ReadRoute& route = routes_.Get(read.query.shard);
  return read.query.query.step && (std::ranges::any_of(route.whole, may) || std::ranges::any_of(route.others, may));
}

void RemoteReader::OnAnswer(NodeId node, const Attempt& attempt, DeepAnswer answer) {
  Pending& read = *attempt.read;
  if (!read.done) return;
  std::erase(read.overdue, node);
  if (answer.under_way) {
    read.overdue.push_back(node);
  } else if (answer.ask_alone) {
    read.alone = true;
  } else if (answer.error && answer.error->code == Code::kStale && AnotherMayKeepTree(read, node)) {
    read.moved_on.push_back(node);
  } else if (answer.error && (answer.error->code == Code::kStale || answer.error->code == Code::kInvalid)) {
    Finish(read, Fail(std::move(*answer.error)));
  } else if (answer.error || (!read.query.query.range && answer.answer.rows.size() != read.query.query.keys.size())) {
    read.refused.push_back(node);
    if (answer.error && answer.error->code == Code::kOverloaded) {
      read.met_overload = true;
      targets_[node].slow_until = runtime_.Now() + kAvoidSlowFor;
    }
  } else {
    if (read.query.query.step) HaveOthersKeepTree(read.query, node, answer.answer.position);
    Finish(read, std::move(answer.answer));
  }
  if (attempt.IsLatest()) Dispatch(attempt.read);
}

void RemoteReader::Finish(Pending& read, Result<Answer> result) {
  --pending_count_;
  AnswerCallback done = std::move(read.done);
  read.done = nullptr;
  done(std::move(result));
}

}  // namespace tercet::deep
