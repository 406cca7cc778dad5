#include "scan/gathering.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "scan/holds.h"
#include "store/paging.h"

namespace tercet::scan {
namespace {

// A hold normally ends at the check. This limit matters when the coordinator is slow or gone, and doubles with each
// conflict in case round trips are long.
constexpr Duration kFirstHold = 20ms;
// After holding for some time, a node's scans rest this many times as long.
constexpr int kRestPerHold = 3;
// An attempt needs an answer from every owner, so one lost message is repeated rather than waited out. Repeats of the
// bulk steps may cost an owner disk reads.
constexpr Duration kRepeatLiveAfter = 10ms;
constexpr Duration kRepeatBulkAfter = 100ms;
// One loop asks all the owners and takes their answers, so a round takes longer the more there are.
constexpr Duration kRoundPerOwner = 250us;
// Asking hundreds of owners at once, and above all opening links to them, would keep this node's heartbeats waiting.
constexpr size_t kMostAsked = 64;
constexpr Duration kFirstBackOff = 4ms;
constexpr uint32_t kMostDoublings = 6;
constexpr uint64_t kFirstSpareRows = 8;

Duration Doubled(Duration duration, uint32_t times) { return duration * (1 << std::min(times, kMostDoublings)); }

Duration RoundOf(size_t owners) { return kRoundPerOwner * static_cast<int64_t>(owners); }

}  // namespace

Gathering::Gathering(Coordination& shared, Query query, AnswerCallback done)
    : shared_(shared), query_(std::move(query)), done_(std::move(done)) {
  const Duration deadline = kTimeoutsPerScan * shared_.settings.request_timeout;
  shared_.runtime.After(deadline, life_.Bind([this, deadline] {
    shared_.runtime.Count("scan.gave_up");
    Finish(Fail(
        last_error_.code == Code::kOverloaded ? Code::kOverloaded : Code::kUnavailable,
        fmt::format("the scan got no snapshot of all shards in {:g} s: {}", Seconds(deadline), last_error_.message)));
  }));
}

void Gathering::Start() {
  started_ = true;
  last_error_ = {Code::kTimeout, "the owners were too slow"};
  shared_.runtime.Post(life_.Bind([this] { Begin(); }));
}

Result<> Gathering::FindOwners(const std::vector<ShardId>& shards) {
  std::map<NodeId, std::vector<ShardId>> by_owner;
  for (const ShardId shard : shards) {
    if (shard >= shared_.map.shards.size() || !shared_.map.shards[shard].active) {
      return Fail(Code::kUnavailable, fmt::format("shard {} has no owner", shard));
    }
    by_owner[shared_.map.shards[shard].active->owner().node].push_back(shard);
  }
  // An attempt that can't succeed would cost every other owner a survey or a snapshot.
  for (const auto& [node, owned] : by_owner) {
    const NodeInfo* info = shared_.map.Find(node);
    if (info != nullptr && !info->up && shared_.peers.Suspected(node)) {
      shared_.runtime.Count("scan.owner_down");
      return Fail(Code::kUnavailable, fmt::format("{}, the owner of shard {}, is down", info->name, owned.front()));
    }
  }
  owners_.clear();
  for (auto& [node, owned] : by_owner) owners_.push_back({node, std::move(owned)});
  return {};
}

template <class M>
void Gathering::Ask(NodeId node, M request, Lane lane, Duration patience, std::shared_ptr<Responder<M>> done) {
  if (!*done) return;
  shared_.peers.Call(node, request, shared_.settings.request_timeout,
                     attempt_life_.Bind([done](Result<typename M::Reply> reply) {
                       if (*done) std::exchange(*done, nullptr)(std::move(reply));
                     }),
                     lane);
  shared_.runtime.After(patience, attempt_life_.Bind([=, this, request = std::move(request)]() mutable {
    if (*done) shared_.runtime.Count("scan.question_repeated");
    Ask(node, std::move(request), lane, 2 * patience, done);
  }));
}

template <class Make, class Take>
void Gathering::AskOwners(Lane lane, Make make, Take take, void (Gathering::*next)()) {
  using M = std::invoke_result_t<Make, Owner&>;
  auto ask = [this, lane, make, take](size_t i, Done done) {
    auto on_reply = [this, i, take, done = std::move(done)](Result<typename M::Reply> reply) mutable {
      done(reply ? take(owners_[i], std::move(*reply)) : Fail(reply.error()));
    };
    Ask<M>(owners_[i].node, make(owners_[i]), lane,
           (lane == Lane::kLive ? kRepeatLiveAfter : kRepeatBulkAfter) + RoundOf(owners_.size()),
           std::make_shared<Responder<M>>(std::move(on_reply)));
  };
  // Writes wait for a held pin and its check. Those are small, and use the links that the attempt before has opened.
  const bool held = lane == Lane::kLive && conflicts_ > 0;
  FanOut(
      owners_.size(), ask, [this, next](Result<> result) { result ? (this->*next)() : Retry(result.error()); },
      held ? kWidestFanOut : kMostAsked);
}

void Gathering::Begin() {
  if (shared_.map.shards.empty()) return Retry({Code::kUnavailable, "this node has not heard from a controller yet"});
  if (!surveyed_) {
    reach_.emplace(query_, spare_rows_, shared_.map.shards.size());
    return AskSurvey();
  }
  const Duration wait = shared_.next_hold - shared_.runtime.Now();
  if (conflicts_ == 0 || wait <= Duration::zero()) return AskPin();
  shared_.runtime.After(wait, attempt_life_.Bind([this] { AskPin(); }));
}

void Gathering::AskSurvey() {
  if (const Result<> found = FindOwners(reach_->open_shards()); !found) return Retry(found.error());
  AskOwners(
      Lane::kBulk, [this](const Owner& owner) { return reach_->Request(owner.shards); },
      [this](const Owner& owner, Survey::Reply reply) { return reach_->Add(owner.shards, std::move(reply)); },
      &Gathering::OnSurveyed);
}

void Gathering::OnSurveyed() {
  reach_->EndRound();
  if (!reach_->open_shards().empty()) return AskSurvey();
  if (reach_->too_large()) return Finish(Fail(ReplyTooLarge()));
  narrowed_ = reach_->narrowed();
  reach_.reset();
  surveyed_ = true;
  Begin();
}

void Gathering::AskPin() {
  std::vector<ShardId> shards(shared_.map.shards.size());
  if (shards.empty()) return Begin();
  std::iota(shards.begin(), shards.end(), ShardId{0});
  if (const Result<> found = FindOwners(shards); !found) return Retry(found.error());

  attempt_ = shared_.runtime.Random();
  Pin pin{.attempt = *attempt_, .query = query_, .keep_for = 2 * shared_.settings.request_timeout};
  if (narrowed_) pin.query.range = narrowed_;
  if (conflicts_ > 0) {
    shared_.runtime.Count("scan.held");
    holding_since_ = shared_.runtime.Now();
    pin.hold_for = Doubled(kFirstHold + RoundOf(owners_.size()), conflicts_ - 1);
    pin.refusals = refusals_;
  }
  AskOwners(
      Lane::kLive,
      [pin](Owner& owner) {
        owner.asked_to_pin = true;
        Pin own = pin;
        own.shards = owner.shards;
        return own;
      },
      [](Owner& owner, Pin::Reply reply) {
        owner.ticket = reply.ticket;
        return Result<>();
      },
      &Gathering::AskCheck);
}

void Gathering::AskCheck() {
  PaceHolds();
  AskOwners(
      Lane::kLive,
      [this](const Owner& owner) {
        return Check{*attempt_, owner.ticket};
      },
      [this](const Owner&, Check::Reply reply) {
        written_ = reply.written;
        return written_ ? Fail(Code::kOverloaded, "writes kept landing in the range") : Result<>();
      },
      &Gathering::AskFetch);
}

void Gathering::AskFetch() {
  page_.emplace(query_);
  AskOwners(
      Lane::kBulk,
      [this](const Owner& owner) {
        return Fetch{*attempt_, owner.ticket};
      },
      [this](const Owner&, Fetch::Reply reply) {
        page_->Add(std::move(reply.rows));
        return Result<>();
      },
      &Gathering::OnFetched);
}

void Gathering::OnFetched() {
  attempt_.reset();
  Result<std::vector<Row>> rows = page_->Take();
  if (!rows) return Finish(Fail(rows.error()));
  if (rows->size() == query_.limit || !narrowed_) return Finish(Answer{std::move(*rows)});
  shared_.runtime.Count("scan.widened");
  spare_rows_ = std::min<uint64_t>(4 * (spare_rows_ + query_.limit - rows->size()) + kFirstSpareRows, UINT32_MAX);
  surveyed_ = false;
  last_error_ = {Code::kOverloaded, "keys kept being deleted from the range"};
  EndAttempt();
  Begin();
}

void Gathering::EndAttempt() {
  attempt_life_.Reset();
  page_.reset();
  PaceHolds();
  if (!attempt_) return;
  for (const Owner& owner : owners_) {
    if (owner.asked_to_pin) shared_.peers.Send(owner.node, Release{*attempt_});
  }
  attempt_.reset();
}

void Gathering::PaceHolds() {
  if (!holding_since_) return;
  const Instant now = shared_.runtime.Now();
  const Duration held = std::min(now - *std::exchange(holding_since_, std::nullopt), Holds::kLongest);
  shared_.next_hold = std::max(shared_.next_hold, now + kRestPerHold * held);
}

void Gathering::Retry(Error why) {
  if (why.code == Code::kInvalid) return Finish(Fail(std::move(why)));
  if (holding_since_ && why.code == Code::kOverloaded) ++refusals_;
  EndAttempt();
  if (why.code == Code::kUnavailable || why.code == Code::kTimeout) shared_.obstacle = why.message;
  last_error_ = std::move(why);
  if (std::exchange(written_, false)) {
    shared_.runtime.Count("scan.conflict");
    ++conflicts_;
    return Begin();
  }
  shared_.runtime.Count("scan.retried");
  const Duration longest = Doubled(kFirstBackOff, failures_++);
  shared_.runtime.After(longest / 2 + Duration(shared_.runtime.Random() % (longest.count() / 2)),
                        attempt_life_.Bind([this] { Begin(); }));
}

void Gathering::Finish(Result<Answer> answer) {
  EndAttempt();
  if (answer) shared_.obstacle.reset();
  life_.Reset();
  std::exchange(done_, nullptr)(std::move(answer));
}

}  // namespace tercet::scan
