#include "scan/gathering.h"

#include <fmt/format.h>

#include <algorithm>

#include "scan/limits.h"
#include "store/key.h"
#include "store/paging.h"

namespace tercet::scan {
namespace {

// A hold normally ends at the check. This limit matters when the coordinator is slow or gone, and doubles with each
// conflict in case round trips are long.
constexpr Duration kFirstHold = 20ms;
constexpr int kRoundsPerHold = 2;
// An attempt needs an answer from every owner, so one lost message is repeated rather than waited out. Repeats of the
// bulk steps may cost an owner disk reads.
constexpr Duration kRepeatLiveAfter = 40ms;
constexpr Duration kRepeatBulkAfter = 100ms;
// One loop asks all the owners and takes their answers, so a round takes longer the more there are.
constexpr Duration kRoundPerOwner = 250us;
// Asking hundreds of owners at once, and above all opening links to them, would keep this node's heartbeats waiting.
constexpr size_t kMostAsked = 64;
constexpr uint32_t kMostDoublings = 6;
constexpr uint64_t kFirstSpareRows = 8;
constexpr uint32_t kTellingRows = 256;  // Enough to show how many rows a tag has.
// A survey keeps the keys of the page, so it gives up on a longer one.
constexpr size_t kMostSurveyedKeys = 32768;
// Past this many bytes in the replies that a node is gathering, one that needs further steps is refused.
constexpr uint64_t kMostPageBytes = 256 * kMiB;
// After this many failed attempts a scan reads on the owners, in case a backup is the cause.
constexpr uint32_t kMostTriesOnBackups = 2;
constexpr Duration kAskHeirsEvery = 3ms;
constexpr Duration kWatchEvery = 20ms;
constexpr Duration kCalmAfter = 1s;

Duration Doubled(Duration duration, uint32_t times) { return duration * (1 << std::min(times, kMostDoublings)); }

Duration RoundOf(size_t owners) { return kRoundPerOwner * static_cast<int64_t>(owners); }

bool IsTooLong(const Error& error) { return error.message == ScanTooLong().message; }

double RowsPerTag(const std::vector<Row>& rows) {
  size_t tags = 0;
  std::string_view last;
  for (const Row& row : rows) {
    if (!last.empty() && row.key.starts_with(last)) continue;
    last = TagPrefix(row.key);
    if (last.empty()) return 0;
    ++tags;
  }
  return static_cast<double>(rows.size()) / static_cast<double>(tags);
}

void StepSoon(Coordination& shared) {
  if (shared.long_steps.empty() || std::exchange(shared.steps_soon, true)) return;
  shared.runtime.After({}, shared.life.Bind([&shared] {
    shared.steps_soon = false;
    shared.long_steps.extract(shared.long_steps.begin()).mapped()();
    StepSoon(shared);
  }));
}

Result<NodeId> OwnerOf(const ClusterMap& map, ShardId shard) {
  if (shard < map.shards.size() && map.shards[shard].active) return map.shards[shard].active->owner().node;
  return Fail(Code::kUnavailable, fmt::format("shard {} has no owner", shard));
}

}  // namespace

Gathering::Gathering(Coordination& shared, Query query, Task on_moment, AnswerCallback done)
    : shared_(shared),
      query_(std::move(query)),
      on_moment_(std::move(on_moment)),
      done_(std::move(done)),
      arrived_at_(shared.runtime.Now()),
      on_backups_(shared.reads_on_backups),
      round_(shared.round) {
  const Duration deadline = kTimeoutsPerScan * shared_.settings.request_timeout;
  shared_.runtime.After(deadline, life_.Bind([this, deadline] {
    shared_.runtime.Count("scan.gave_up");
    // One that has spent its time behind others is overloaded, unless those were held up.
    if (shared_.obstacle && began_at_ == Instant()) last_error_ = {Code::kUnavailable, *shared_.obstacle};
    if (IsTooLong(last_error_)) {
      if (setback_) last_error_.message = "the scan ran out of time after it had to start again: " + *setback_;
      return Finish(Fail(last_error_));
    }
    const bool served = last_error_.code == Code::kOverloaded || last_error_.code == Code::kStale;
    Finish(Fail(
        served ? Code::kOverloaded : Code::kUnavailable,
        fmt::format("the scan got no snapshot of all shards in {:g} s: {}", Seconds(deadline), last_error_.message)));
  }));
  AwaitTurn();
}

void Gathering::AwaitTurn() {
  turn_ = shared_.turns.Await([this] {
    const bool waited = shared_.runtime.Now() - arrived_at_ > shared_.settings.request_timeout;
    if (began_at_ == Instant() && (!waited || shared_.obstacle))
      last_error_ = {Code::kTimeout, "the owners were too slow"};
    Begin();
  });
}

Result<> Gathering::FindOwners() {
  const ClusterMap& map = shared_.map;
  if (map.shards.empty()) return Fail(Code::kUnavailable, "this node has not heard from a controller yet");
  if (shared_.owners_version != map.version) {
    shared_.owners.clear();
    shared_.owners_version.reset();
    uint64_t sum = 0;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const Result<NodeId> owner = OwnerOf(map, shard);
      if (!owner) return Fail(owner.error());
      PartyOf(shared_.owners, *owner).shards.push_back(shard);
      sum += map.shards[shard].active->epoch.number + (map.shards[shard].proposal ? uint64_t{1} << 32 : 0);
    }
    if (std::exchange(shared_.sum_of_epochs, sum) != sum) shared_.calm_from = shared_.runtime.Now() + kCalmAfter;
    shared_.owners_version = map.version;
  }
  // An attempt that can't succeed would cost every other owner a survey or a cut.
  for (const Party& owner : shared_.owners) {
    if (!IsDown(owner.node)) continue;
    shared_.runtime.Count("scan.owner_down");
    return Fail(Code::kUnavailable,
                fmt::format("{}, the owner of shard {}, is down", map.Find(owner.node)->name, owner.shards[0]));
  }
  owners_ = shared_.owners;
  return {};
}

// A range that is being written meets a write in doubt at most moves, so it does not wait long in the hope of a gap. A
// lull stops no move that has begun, and with slow disks those take 3.5 s more.
bool Gathering::held_up() const {
  const Duration waited = shared_.runtime.Now() - arrived_at_;
  const Duration timeout = shared_.settings.request_timeout;
  return (met_a_move_ && waited > timeout) || (written_at_a_move_ && waited > timeout / 3);
}

Result<NodeId> Gathering::SourceOf(ShardId shard) {
  Result<NodeId> owner = OwnerOf(shared_.map, shard);
  return owner && on_backups_ ? BackupOf(shard).value_or(*owner) : owner;
}

std::optional<NodeId> Gathering::BackupOf(ShardId shard) const {
  const std::vector<NodeId>& readers = shared_.map.shards[shard].readers;
  if (Contains(readers, shared_.peers.self().node)) return shared_.peers.self().node;
  for (size_t i = 0; i < readers.size(); ++i) {
    const NodeId reader = readers[(shard + i) % readers.size()];
    if (!shared_.peers.Suspected(reader)) return reader;
  }
  return std::nullopt;
}

bool Gathering::IsDown(NodeId node) const {
  const NodeInfo* info = shared_.map.Find(node);
  if (info == nullptr || info->up) return false;
  // Only a watched node is suspected for its silence.
  const auto owns = [node](const ShardEntry& shard) { return shard.active && shard.active->owner().node == node; };
  return shared_.peers.Suspected(node) || std::ranges::none_of(shared_.map.shards, owns);
}

// Its shards have new owners long before a request to it would time out.
void Gathering::WatchParties() {
  shared_.runtime.After(kWatchEvery, attempt_life_.Bind([this] {
    for (const auto& [node, requests] : awaited_) {
      if (requests > 0 && IsDown(node)) return Retry({Code::kUnavailable, shared_.map.Find(node)->name + " is down"});
    }
    WatchParties();
  }));
}

template <class M>
void Gathering::Ask(NodeId node, M request, Lane lane, Duration patience, Responder<M> done) {
  ++awaited_[node];
  Repeat(node, std::move(request), lane, patience,
         std::make_shared<Responder<M>>([this, node, done = std::move(done)](Result<typename M::Reply> reply) mutable {
           --awaited_[node];
           done(std::move(reply));
         }));
}

template <class M>
void Gathering::Repeat(NodeId node, M request, Lane lane, Duration patience, std::shared_ptr<Responder<M>> done) {
  if (!*done) return;
  // The node's own reads give up after `request_timeout`, and only their error can tell an outage from an overload.
  const Duration timeout = shared_.settings.request_timeout;
  shared_.peers.Call(
      node, request, lane == Lane::kBulk ? timeout + timeout / 4 : timeout,
      attempt_life_.Bind([this, node, lane, done, sent_at = shared_.runtime.Now()](Result<typename M::Reply> reply) {
        if (*done) slowest_reply_ = std::max(slowest_reply_, shared_.runtime.Now() - sent_at);
        // The node has just answered on the live lane. If it is gone now, the next attempt finds out.
        if (lane == Lane::kBulk && !reply && reply.error().code == Code::kTimeout && !shared_.peers.Suspected(node))
          reply = Fail(Code::kOverloaded, "a node's reads were too slow");
        if (*done) std::exchange(*done, nullptr)(std::move(reply));
      }),
      lane);
  shared_.runtime.After(patience, attempt_life_.Bind([=, this, request = std::move(request)]() mutable {
    if (*done) shared_.runtime.Count("scan.question_repeated");
    Repeat(node, std::move(request), lane, 2 * patience, done);
  }));
}

template <class Make, class Take>
void Gathering::AskAll(std::vector<Party>& parties, Lane lane, Make make, Take take, Step next) {
  using M = std::invoke_result_t<Make, Party&>;
  auto ask = [this, &parties, lane, make, take](size_t i, Done done) {
    auto on_reply = [&party = parties[i], take, done = std::move(done)](Result<typename M::Reply> reply) mutable {
      done(reply ? take(party, std::move(*reply)) : Fail(reply.error()));
    };
    Ask<M>(parties[i].node, make(parties[i]), lane,
           (lane == Lane::kLive ? kRepeatLiveAfter : kRepeatBulkAfter) + RoundOf(parties.size()), std::move(on_reply));
  };
  // Writes wait for a cut and its check. Those are small, and use the links that locating has opened.
  const bool held = lane == Lane::kLive && attempt_;
  FanOut(
      parties.size(), ask, [this, next](Result<> result) { result ? (this->*next)() : Retry(result.error()); },
      held ? kWidestFanOut : kMostAsked);
}

void Gathering::Begin() {
  began_at_ = shared_.runtime.Now();
  if (const Result<> found = FindOwners(); !found) return Retry(found.error());
  WatchParties();
  located_.clear();
  few_tags_ = true;
  first_tags_.emplace();
  // Twice an owner's share, and a few more.
  const size_t tags = TagsInPage();
  const auto tags_wanted = static_cast<uint32_t>(std::min(tags, 2 * tags / owners_.size() + 4));
  std::optional<Cut> cut;
  if (calm() && shared_.few_tags && sizing_ == Sizing::kNone && !must_survey_ && owners_.size() <= kMostAsked)
    cut = BeginCut();
  AskAll(
      owners_, Lane::kLive,
      [this, tags_wanted, cut](const Party& owner) {
        return Locate{*NarrowedQuery().range, owner.shards, query_.reverse, tags_wanted, true, spares_replays(), cut};
      },
      [this](Party& owner, Locate::Reply reply) -> Result<> {
        if (std::ranges::any_of(reply.shards, [this](ShardId shard) { return shard >= shared_.map.shards.size(); }))
          return Fail(Code::kCorrupt, "an owner named other shards");
        located_.insert(located_.end(), reply.shards.begin(), reply.shards.end());
        owner.holdings = std::move(reply.holdings);
        few_tags_ &= reply.few_tags;
        if (!reply.first_tags) first_tags_.reset();
        if (first_tags_) first_tags_->insert(first_tags_->end(), reply.first_tags->begin(), reply.first_tags->end());
        cut_after_ = std::max(cut_after_, shared_.runtime.Now() + reply.rest);
        if (reply.cut && attempt_) TakeCut(owner, std::move(*reply.cut));
        return {};
      },
      &Gathering::OnLocated);
}

size_t Gathering::TagsInPage() const {
  if (sizing_ != Sizing::kNone || must_survey_ || shared_.rows_per_tag.value_or(0) == 0) return 0;
  const double tags = 1.25 * query_.limit / *shared_.rows_per_tag + 2;
  return tags <= kMostTags ? static_cast<size_t>(tags) : 0;
}

void Gathering::OnLocated() {
  shared_.round = round_ = std::max(shared_.runtime.Now() - began_at_, RoundOf(owners_.size()));
  shared_.few_tags = few_tags_;
  if (owners_cut_ == owners_.size()) {
    shared_.runtime.Count("scan.cut_when_located");
    return OnAllCut();
  }
  if (owners_cut_ == 0) attempt_.reset();
  ReleaseCuts();
  if (const Result<> chosen = ChooseOwners(owners_, shared_.map); !chosen) return Retry(chosen.error());
  if (sizing_ != Sizing::kNone) return CutInTurn();
  if (const size_t tags = TagsInPage(); tags > 0 && first_tags_ && first_tags_->size() >= tags) {
    std::ranges::sort(*first_tags_, [this](const auto& a, const auto& b) { return Precedes(a, b, query_.reverse); });
    const std::string& last = (*first_tags_)[tags - 1];
    narrowed_ = Overlap(*query_.range, query_.reverse ? KeyRange{last} : KeyRange{"", RangeOfPrefix(last).end});
    sizing_ = Sizing::kByTags;
    return CutInTurn();
  }
  const bool worth_survey = !few_tags_ && !query_.counts && !(samples() && query_.limit > kMostSurveyedKeys);
  if ((!worth_survey && !must_survey_) || located_.empty() || survey_stopped_) return CutInTurn();
  // Two nodes may name a shard that is moving.
  std::ranges::sort(located_);
  located_.erase(std::unique(located_.begin(), located_.end()), located_.end());
  shared_.runtime.Count(samples() ? "scan.sampled" : "scan.surveyed");
  reach_.emplace(samples() ? Reach::BySample(query_, *shared_.rows_per_tag, located_, shared_.runtime.Random())
                           : Reach(query_, query_.limit + spare_rows_, located_));
  AskSurvey();
}

void Gathering::AskSurvey() {
  sources_.clear();
  for (const ShardId shard : reach_->open_shards()) {
    const Result<NodeId> source = SourceOf(shard);
    if (!source) return Retry(source.error());
    PartyOf(sources_, *source).shards.push_back(shard);
  }
  AskAll(
      sources_, Lane::kBulk,
      [this](const Party& source) {
        Survey survey = reach_->Request(source.shards);
        survey.may_stop = !must_narrow_;
        survey.id = shared_.runtime.Random() | 1;
        return survey;
      },
      [this](const Party& source, Survey::Reply reply) {
        survey_stopped_ |= reply.stopped;
        return reach_->Add(source.shards, std::move(reply));
      },
      &Gathering::OnSurveyed);
}

void Gathering::OnSurveyed() {
  reach_->EndRound();
  survey_stopped_ |= !must_narrow_ && reach_->key_count() > kMostSurveyedKeys && !reach_->open_shards().empty();
  // Narrowing only spares writes. The whole range is cut instead, and the fetch passes what is in the way.
  if (survey_stopped_) {
    shared_.runtime.Count("scan.survey_stopped");
    reach_.reset();
    return CutInTurn();
  }
  if (!reach_->open_shards().empty()) return AskSurvey();
  // The keys of a sample may all lie past the page.
  if (reach_->too_large() && !samples()) return Finish(Fail(ReplyTooLarge()));
  narrowed_ = reach_->narrowed();
  reach_.reset();
  sizing_ = samples() ? Sizing::kSampled : Sizing::kSurveyed;
  CutInTurn();
}

void Gathering::CutInTurn() {
  const Duration wait = cut_after_ - shared_.runtime.Now();
  if (wait <= Duration::zero()) return AskCut();
  shared_.runtime.After(wait, attempt_life_.Bind([this] { AskCut(); }));
}

Query Gathering::NarrowedQuery() const {
  Query query = query_;
  if (narrowed_) query.range = narrowed_;
  return query;
}

void Gathering::SurveyNextTime() {
  must_survey_ = true;
  sizing_ = Sizing::kNone;
  narrowed_.reset();
}

Cut Gathering::BeginCut() {
  attempt_ = shared_.runtime.Random();
  cut_at_ = shared_.runtime.Now();
  slowest_reply_ = {};
  sources_.clear();
  return {.attempt = *attempt_,
          .query = NarrowedQuery(),
          .for_backups = on_backups_,
          .keep_for = kTimeoutsPerScan * shared_.settings.request_timeout,
          .hold_for = shared_.slowest_cut > kLongestHold ? Duration()
                                                         : Doubled(kFirstHold + kRoundsPerHold * round_, conflicts_),
          .surveyed = sizing_ == Sizing::kSurveyed,
          .reports_stamps = !holds_stamps_,
          .outlasts_epochs = true,
          .spares_replays = spares_replays(),
          .takes_witnesses = calm()};
}

void Gathering::TakeCut(Party& owner, Cut::Reply reply) {
  ++owners_cut_;
  owner.ticket = reply.ticket;
  owner.pinned = reply.pinned;
  owner.pieces = std::move(reply.pieces);
  owner.holdings = std::move(reply.holdings);
  if (reply.epochs_begun) vouches_since_[owner.node] = *reply.epochs_begun;
  witnesses_.insert(reply.witnesses.begin(), reply.witnesses.end());
}

void Gathering::AskCut() {
  AskAll(
      owners_, Lane::kLive,
      [cut = BeginCut()](const Party& owner) {
        Cut own = cut;
        own.shards = owner.shards;
        return own;
      },
      [this](Party& owner, Cut::Reply reply) {
        TakeCut(owner, std::move(reply));
        return Result<>();
      },
      &Gathering::OnAllCut);
}

bool Gathering::spares_replays() const { return failures_on_backups_ < kMostTriesOnBackups; }

void Gathering::OnAllCut() {
  shared_.slowest_cut = slowest_reply_;
  if (const Result<> chosen = ChooseOwners(owners_, shared_.map); !chosen) return Retry(chosen.error());
  for (Party& owner : owners_) {
    if (owner.pinned) sources_.push_back({.node = owner.node, .ticket = owner.ticket, .without = owner.without});
    for (Piece& piece : owner.pieces) {
      if (piece.shard >= shared_.map.shards.size()) return Retry({Code::kCorrupt, "an owner named other shards"});
      if (Contains(owner.without, piece.shard)) continue;
      const std::optional<NodeId> backup = BackupOf(piece.shard);
      // A node keeps one set of snapshots for each attempt.
      if (!backup && owner.pinned) {
        failures_on_backups_ = kMostTriesOnBackups;
        return Retry(ChangingHands(piece.shard).value());
      }
      if (!on_backups_) shared_.runtime.Count("scan.replay_spared");
      PartyOf(backups_, backup.value_or(owner.node)).pieces.push_back(std::move(piece));
    }
  }
  backups_.empty() ? AskCheckAndFetch() : AskPin();
}

void Gathering::AskPin() {
  AskAll(
      backups_, Lane::kLive,
      [this](Party& source) {
        return Pin{*attempt_, std::move(source.pieces), query_, kTimeoutsPerScan * shared_.settings.request_timeout,
                   sizing_ == Sizing::kSurveyed};
      },
      [](Party& source, Pin::Reply reply) {
        source.ticket = reply.ticket;
        return Result<>();
      },
      &Gathering::AskCheckAndFetch);
}

void Gathering::AskCheckAndFetch() {
  on_moment_();
  steps_left_ = 2;
  stamped_ = 0;
  checked_at_ = shared_.runtime.Now();
  sources_.insert(sources_.end(), backups_.begin(), backups_.end());
  AskAll(
      owners_, Lane::kLive,
      [this](const Party& owner) {
        return Check{*attempt_, owner.ticket, owner.without};
      },
      [this](const Party&, Check::Reply reply) {
        written_ = reply.written;
        written_at_a_move_ |= written_ && !reply.ended.empty();
        stamped_ = std::max(stamped_, reply.stamped);
        ended_.insert(ended_.end(), reply.ended.begin(), reply.ended.end());
        return written_ ? Fail(Code::kOverloaded, "writes kept landing in the range") : Result<>();
      },
      &Gathering::AskVouch);
  AskWitnesses();
  std::vector<Merge::Source> sources;
  for (Party& source : sources_) {
    auto step = [this, &source](StepSize size, AnswerCallback done) {
      auto on_reply = [done = std::move(done)](Result<Fetch::Reply> reply) mutable {
        done(std::move(reply).map([](Fetch::Reply&& fetched) { return Answer{std::move(fetched.rows)}; }));
      };
      Ask<Fetch>(source.node, Fetch{*attempt_, source.ticket, size, source.fetches++, source.without}, Lane::kBulk,
                 kRepeatBulkAfter + RoundOf(sources_.size()), std::move(on_reply));
    };
    sources.push_back({*NarrowedQuery().range, step});
  }
  merge_.emplace(shared_.runtime, query_, std::move(sources), kMostAsked, shared_.merge_bytes);
  page_.emplace(query_);
  FetchStep();
}

void Gathering::AskWitnesses() {
  if (witnesses_.empty()) return;
  ++steps_left_;
  for (const EpochWitness& witness : witnesses_) {
    shared_.peers.Call(witness.node, CallRoll{witness.stamp}, shared_.settings.request_timeout,
                       attempt_life_.Bind([this, witness](const Result<CallRoll::Reply>& roll) {
                         if (!roll || roll->stamp != witness.stamp) return OnWitnessFailed();
                         witnesses_.erase(witness);
                         if (!witnesses_.empty()) return;
                         shared_.runtime.Count("scan.witnessed");
                         OnCheckedOrFetched();
                       }));
  }
  shared_.runtime.After(kRepeatLiveAfter + round_, attempt_life_.Bind([this] {
    if (!witnesses_.empty()) OnWitnessFailed();
  }));
}

// The owners know other members to ask, and learn the new stamps by asking.
void Gathering::OnWitnessFailed() {
  shared_.runtime.Count("scan.witness_failed");
  shared_.calm_from = shared_.runtime.Now() + kCalmAfter;
  EndAttempt();
  Begin();
}

void Gathering::AskVouch() {
  if (ended_.empty()) return OnCheckedOrFetched();
  if (shared_.runtime.Now() - checked_at_ >= kLongestChange)
    return Retry(
        {Code::kUnavailable, fmt::format("shard {} is changing hands, and no new owner serves it", ended_[0].shard)});
  heirs_.clear();
  for (const ShardEpoch& ended : ended_) {
    const Result<NodeId> owner = OwnerOf(shared_.map, ended.shard);
    if (!owner) return Retry(owner.error());
    const std::optional<Proposal>& proposal = shared_.map.shards[ended.shard].proposal;
    const NodeId heir = proposal ? proposal->next.owner().node : *owner;
    // An owner of release 0.5.0 can't vouch.
    if (!vouches_since_.contains(heir) && std::ranges::binary_search(owners_, heir, {}, &Party::node))
      return Retry(ChangingHands(ended.shard).value());
    PartyOf(heirs_, heir).ended.push_back(ended);
  }
  AskAll(
      heirs_, Lane::kLive,
      [this](const Party& heir) {
        const auto since = vouches_since_.find(heir.node);
        return Vouch{heir.ended, since != vouches_since_.end() ? std::optional(since->second) : std::nullopt};
      },
      [this](const Party& heir, const Vouch::Reply& reply) {
        vouches_since_[heir.node] = reply.since;
        std::erase_if(ended_, [&reply](const ShardEpoch& ended) { return Contains(reply.shards, ended.shard); });
        return Result<>();
      },
      &Gathering::OnVouched);
}

void Gathering::OnVouched() {
  if (!ended_.empty()) return shared_.runtime.After(kAskHeirsEvery, attempt_life_.Bind([this] { AskVouch(); }));
  shared_.runtime.Count("scan.outlasted_epoch");
  OnCheckedOrFetched();
}

void Gathering::FetchStep() {
  merge_->Step({kStepBytes, true}, [this](Result<Answer> step) { OnFetched(std::move(step)); });
}

void Gathering::OnFetched(Result<Answer> step) {
  if (!step) return Retry(std::move(step.error()));
  const bool more = TakeStop(step->rows).has_value();
  if (page_->count() == 0 && !query_.counts && step->rows.size() >= std::min(query_.limit, kTellingRows))
    shared_.rows_per_tag = RowsPerTag(step->rows);
  const uint64_t before = page_->bytes();
  const Result<> added = page_->Add(std::move(step->rows), !more);
  shared_.page_bytes += page_->bytes() - before;
  if (!added) return Finish(Fail(added.error()));
  if (!more) return OnCheckedOrFetched();
  if (shared_.page_bytes > std::max(shared_.runtime.Fitted(kMostPageBytes), page_->bytes()) &&
      page_->bytes() > kStepBytes) {
    shared_.runtime.Count("scan.refused");
    return Finish(Fail(Code::kOverloaded, "this node is gathering too many large scans"));
  }
  last_error_ = ScanTooLong();
  if (page_->bytes() <= kStepBytes) return FetchStep();
  shared_.long_steps.emplace(arrived_at_, attempt_life_.Bind([this] { FetchStep(); }));
  StepSoon(shared_);
}

void Gathering::OnCheckedOrFetched() {
  if (--steps_left_ > 0) return;
  std::vector<Row> rows = page_->Take();
  if (std::ranges::any_of(rows, [this](const Row& row) { return row.live && HasPassed(row.expires_at, stamped_); })) {
    written_ = holds_stamps_ = true;
    return Retry({Code::kOverloaded, "keys kept expiring in the range"});
  }
  for (size_t i = 0; i < sources_.size(); ++i) {
    if (!merge_->Drained(i)) shared_.peers.Send(sources_[i].node, Release{*attempt_});
  }
  attempt_.reset();
  shared_.turns.OnSuccess();
  const uint64_t count = page_->count();
  if (count == query_.limit || !narrowed_) return Finish(Answer{std::move(rows)});
  shared_.runtime.Count("scan.widened");
  if (sizing_ == Sizing::kSurveyed) {
    spare_rows_ = std::min<uint64_t>(4 * (spare_rows_ + query_.limit - count) + kFirstSpareRows, UINT32_MAX);
  }
  SurveyNextTime();
  last_error_ = {Code::kOverloaded, "keys kept being deleted from the range"};
  EndAttempt();
  Begin();
}

void Gathering::EndAttempt() {
  attempt_life_.Reset();
  merge_.reset();
  if (page_) shared_.page_bytes -= page_->bytes();
  page_.reset();
  ReleaseCuts();
  ended_.clear();
  awaited_.clear();
}

void Gathering::ReleaseCuts() {
  if (attempt_) {
    for (const Party& owner : owners_) shared_.peers.Send(owner.node, Release{*attempt_});
    for (const Party& backup : backups_) shared_.peers.Send(backup.node, Release{*attempt_});
  }
  attempt_.reset();
  backups_.clear();
  vouches_since_.clear();
  witnesses_.clear();
  owners_cut_ = 0;
}

void Gathering::Retry(Error why) {
  if (why.code == Code::kLoading) return Finish(Fail(std::move(why)));
  // Release 0.2.0 reads each piece whole, and one can be too large when the page is not, unless a survey has narrowed
  // it.
  if (why.code == Code::kInvalid) {
    if (must_narrow_ || sizing_ == Sizing::kSurveyed) return Finish(Fail(std::move(why)));
    must_narrow_ = true;
    survey_stopped_ = false;
    SurveyNextTime();
  }
  const Duration cut_for = attempt_ ? shared_.runtime.Now() - cut_at_ : Duration();
  if (!backups_.empty() && !written_) ++failures_on_backups_;
  EndAttempt();
  if (why.code == Code::kUnavailable || why.code == Code::kTimeout) shared_.obstacle = why.message;
  if (IsTooLong(last_error_) && !written_ && why.code != Code::kInvalid) setback_ = why.message;
  met_a_move_ |= IsChangingHands(why);
  last_error_ = std::move(why);
  const bool conflict = std::exchange(written_, false);
  shared_.runtime.Count(conflict ? "scan.conflict" : "scan.retried");
  shared_.calm_from = shared_.runtime.Now() + kCalmAfter;
  ++(conflict ? conflicts_ : failures_);
  on_backups_ &= conflicts_ + failures_ < kMostTriesOnBackups;
  shared_.turns.OnFailure(began_at_, round_, cut_for);
  AwaitTurn();
}

void Gathering::Finish(Result<Answer> answer) {
  EndAttempt();
  if (answer) shared_.obstacle.reset();
  life_.Reset();
  std::exchange(done_, nullptr)(std::move(answer));
}

}  // namespace tercet::scan
