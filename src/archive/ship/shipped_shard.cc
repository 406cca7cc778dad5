#include "archive/ship/shipped_shard.h"

#include <fmt/core.h>

#include "archive/history.h"
#include "base/codec.h"
#include "log/committed_log.h"

namespace tercet::archive {
namespace {

constexpr Duration kFetchTimeout = 2s;
// A node that holds the records may be too busy to read them.
constexpr Duration kGiveUpAfter = 5s;
// Long enough for a machine to boot. The shard's later records wait meanwhile.
constexpr Duration kKeeperAwaitedFor = 5min;
// A log has a record each second. After a longer silence, another backup may have shipped the shard meanwhile.
constexpr Duration kLongestSilence = 4s;
constexpr Duration kStillFor = 3s;
constexpr int kMostMoves = 5;
constexpr size_t kMostSources = 12;

}  // namespace

ShippedShard::~ShippedShard() {
  while (!early_.empty()) DropEarly();
  if (writer_) context_.waiting_bytes -= writer_->waiting_bytes();
}

void ShippedShard::Resume(std::optional<ChainWriter> found) {
  found_.reset();
  if (!found) return Adopt(true);
  found_.emplace(std::move(*found));
  stage_ = Stage::kProving;
  freshening_ = {};
  freshening_life_.Reset();
  fresh_ = false;
  found_at_ = context_.runtime.Now();
  if (Follower* follower = log_.follower(); follower != nullptr && follower->commit() != 0) Prove(*follower);
}

void ShippedShard::Prove(Follower& follower) {
  const Position& end = found_->archived();
  const Epoch salvaged = follower.opening().checkpoint.salvaged;
  if (found_->chain().salvaged < salvaged) return AdoptOnceStill();
  if (end.epoch == follower.epoch()) return Adopt(true);
  if (found_->chain().salvaged > salvaged || end.index > follower.commit()) {
    // This node may only be behind the one that shipped it.
    foreign_ = foreign_ || fresh_;
    if (std::exchange(freshening_, follower.epoch()) != follower.epoch())
      follower.Freshen(freshening_life_.Bind([this] { fresh_ = true; }));
    return;
  }
  const Lineage& lineage = follower.opening().lineage;
  const bool known = end.epoch != Epoch{} && end.index >= lineage.spans.front().first;
  if (known) foreign_ = !lineage.Includes(end.epoch, end.index);
  if (foreign_) return;
  known || found_->chain().run == context_.run ? Adopt(known || end.epoch == Epoch{}) : AdoptOnceStill();
}

// The log can't prove a chain that a new one is to follow. But if that keeps growing, another cluster writes it.
void ShippedShard::AdoptOnceStill() {
  if (std::exchange(still_at_, found_->archived().index) != found_->archived().index) {
    still_since_ = found_at_;
    foreign_ = ++moves_ > kMostMoves || foreign_;
  }
  if (moves_ > kMostMoves) return;
  if (found_at_ - still_since_ >= kStillFor) return Adopt(true);
  if (context_.runtime.Now() - found_at_ >= kStillFor) Suspend();
}

void ShippedShard::Adopt(bool proven) {
  if (!writer_ || !writer_->Leads(found_)) {
    if (writer_) context_.waiting_bytes -= writer_->waiting_bytes();
    writer_.reset();
    if (found_) writer_.emplace(std::move(*found_));
    proven_ = proven;
    starved_since_.reset();
  }
  found_.reset();
  foreign_ = false;
  moves_ = 0;
  stage_ = writer_ && writer_->chain().run == context_.run ? Stage::kWriting : Stage::kBetweenChains;
}

std::optional<ArchivedShard> ShippedShard::Describe() const {
  return writer_ && proven_ ? std::optional(writer_->Describe()) : std::nullopt;
}

void ShippedShard::OnFlaw(const Flaw& flaw) {
  writer_->OnFlawed(flaw.from);
  Break(flaw.error.message);
}

const Follower* ShippedShard::Current() const {
  const Follower* follower = log_.follower();
  if (stage_ != Stage::kWriting || follower == nullptr) return nullptr;
  return follower->opening().checkpoint.salvaged == writer_->chain().salvaged ? follower : nullptr;
}

void ShippedShard::OnApplied(const Record& record) {
  if (Current() != nullptr && record.index() <= writer_->next() && context_.has_room()) return Take(record);
  const Epoch salvaged = log_.follower()->opening().checkpoint.salvaged;
  const bool follows = std::exchange(early_salvaged_, salvaged) == salvaged && !early_.empty() &&
                       early_.back().index() + 1 == record.index();
  const auto crowded = [&] { return context_.early_bytes + record.bytes().size() > context_.most_waiting_bytes / 4; };
  while (!early_.empty() && (!follows || crowded())) DropEarly();
  if (crowded()) return;
  context_.early_bytes += record.bytes().size();
  early_.push_back(record.Detached());
}

void ShippedShard::Take(const Record& record) {
  if (stage_ != Stage::kWriting || record.index() != writer_->next()) return;
  if (!proven_ && !Follows(record, writer_->archived().epoch)) {
    foreign_ = true;
    return Resume(writer_);
  }
  proven_ = true;
  if (!writer_->Take(record)) return Break("its time was unknown or has leapt, or its epoch fell");
  context_.waiting_bytes += record.bytes().size();
  starved_since_.reset();
}

void ShippedShard::TakeEarly() {
  while (Current() != nullptr && !early_.empty() && early_.front().index() <= writer_->next() && context_.has_room()) {
    if (early_salvaged_ == writer_->chain().salvaged) Take(early_.front());
    DropEarly();
  }
}

void ShippedShard::DropEarly() {
  context_.early_bytes -= early_.front().bytes().size();
  early_.pop_front();
}

void ShippedShard::Tick() {
  Follower* follower = log_.follower();
  if (follower == nullptr || follower->commit() == 0) return;
  NoteEpoch(*follower);
  overdue_ = std::exchange(commit_at_tick_, follower->commit());
  const Instant now = context_.runtime.Now();
  if (overdue_ != commit_at_tick_ && now - std::exchange(advanced_at_, now) > kLongestSilence) Suspend();
  if (stage_ == Stage::kProving) Prove(*follower);
  if (stage_ == Stage::kWriting && writer_->chain().salvaged < follower->opening().checkpoint.salvaged)
    Break("the shard has been salvaged");
  if (misses_ >= sources_.size()) GiveUpIfStarved(*follower);
  if (stage_ == Stage::kBetweenChains && context_.clock.Certain() != 0) BeginChain(*follower);
  if (Current() == nullptr) return;
  while (writer_->next() >= history_.spans.front().first && history_.At(writer_->next()).lost())
    writer_->PassOver(history_.SpanEnd(writer_->next()));
  TakeEarly();
}

void ShippedShard::GiveUpIfStarved(const Follower& follower) {
  const Instant now = context_.runtime.Now();
  misses_ = 0;
  if (!starved_since_) lacking_.clear();
  starved_since_ = starved_since_.value_or(now);
  const bool trimmed = Current() != nullptr && writer_->next() <= follower.covered();
  if (!trimmed || now - *starved_since_ < kGiveUpAfter) return;
  if (std::exchange(starved_at_, writer_->next()) != writer_->next()) {
    WidenSources();
    return Suspend();
  }
  if (!AwaitsKeeper() || now - *starved_since_ >= kKeeperAwaitedFor) Break("no node holds its log from that far back");
}

// Silence is no lack. The members of a record's epoch may have it, and so may those of the next, which copied it.
//
// But if a write node has had to let the record go, the outage has outlasted what nodes hold. A backup's word does not
// show that, since it has more shards and runs out of room first.
bool ShippedShard::AwaitsKeeper() {
  for (const auto& [id, expired] : lacking_) {
    const NodeInfo* node = context_.map.Find(id);
    if (expired && node != nullptr && node->role == Role::kWrite) return false;
  }
  const size_t at = history_.SpanAt(writer_->next());
  bool awaits = false;
  for (const Span& span : std::span(history_.spans).subspan(at, std::min<size_t>(history_.spans.size() - at, 2))) {
    for (const NodeId keeper : span.keepers) {
      if (lacking_.contains(keeper) || context_.map.Find(keeper) == nullptr) continue;
      awaits = true;
      if (std::ranges::count(sources_, keeper) == 0) sources_.push_back(keeper);
    }
  }
  return awaits;
}

void ShippedShard::Break(std::string_view why) {
  stage_ = Stage::kBetweenChains;
  context_.runtime.Count("archive.breaks");
  context_.runtime.Log(Severity::kWarning,
                       fmt::format("shard {}: the archive has a hole until its next base, since {}", shard_, why));
}

void ShippedShard::BeginChain(const Follower& follower) {
  Chain chain{.id = context_.runtime.Random() | 1,
              .run = context_.run,
              .salvaged = follower.opening().checkpoint.salvaged,
              .after = follower.covered(),
              .timed_after = follower.commit()};
  for (const Span& span : history_.spans) chain.lineage.push_back({span.epoch, span.first});
  if (writer_) {
    writer_->Precede(chain);
    context_.waiting_bytes -= writer_->waiting_bytes();
  }
  writer_.emplace(shard_, chain, context_.clock.Certain());
  stage_ = Stage::kWriting;
  proven_ = true;
  starved_since_.reset();
}

// Former members stay among the sources, since they may still hold what they dropped.
void ShippedShard::NoteEpoch(const Follower& follower) {
  if (!history_.spans.empty() && history_.spans.back().epoch == follower.epoch()) return;
  const Opening& opening = follower.opening();
  if (std::exchange(history_salvaged_, opening.checkpoint.salvaged) != opening.checkpoint.salvaged) history_ = {};
  history_ = opening.lineage.ReachingBack(history_, writer_ ? writer_->next() : follower.covered() + 1);
  std::vector<NodeId> fresh = opening.lineage.Keepers();
  std::ranges::reverse(fresh);
  fresh.push_back(context_.peers.self().node);
  for (const NodeId node : fresh) {
    std::erase(sources_, node);
    sources_.push_front(node);
  }
  sources_.resize(std::min(sources_.size(), std::max(kMostSources, fresh.size())));
}

// This process may have started after the shard left the nodes that hold its records.
void ShippedShard::WidenSources() {
  for (const auto& [id, node] : context_.map.nodes) {
    if (node.up && node.role != Role::kMerge && std::ranges::count(sources_, id) == 0) sources_.push_back(id);
  }
}

bool ShippedShard::wants_fetch() {
  return Current() != nullptr && !fetching_ && misses_ < sources_.size() && writer_->next() <= overdue_;
}

void ShippedShard::Fetch(Task done) {
  fetching_ = true;
  const NodeId source = sources_.front();
  FetchCommitted request{shard_, writer_->chain().salvaged, writer_->next()};
  // A record has committed if a later one of its epoch has, unless a salvage left a gap between them.
  const Span& span = history_.At(request.first);
  if (history_salvaged_ == request.salvaged && (request.first >= span.first || span.epoch >= request.salvaged)) {
    request.epoch = span.epoch;
    request.last = std::min(history_.SpanEnd(request.first), commit_at_tick_);
  }
  auto take = life_.Bind([this, source, chain = writer_->chain().id](const Result<std::vector<Bytes>>& reply) {
    fetching_ = false;
    const bool expired = !reply && reply.error().code == Code::kNotFound;
    if (reply || expired) lacking_[source] = expired;
    if (writer_ && writer_->chain().id == chain) OnFetched(reply.value_or(std::vector<Bytes>()));
  });
  context_.peers.Call(
      source, request, context_.peers.Suspected(source) ? kFetchTimeout / 20 : kFetchTimeout,
      [take = std::move(take), done = std::move(done)](const Result<std::vector<Bytes>>& reply) mutable {
        take(reply);
        done();
      },
      Lane::kBulk);
}

void ShippedShard::OnFetched(const std::vector<Bytes>& records) {
  size_t sound = 0;
  for (const Bytes& bytes : records) {
    const Result<Record> record = Record::Parse(bytes);
    if (!record || record->shard() != shard_) break;
    if (record->index() > writer_->next() && !ReachBackBy(*record)) break;
    Take(*record);
    ++sound;
  }
  if (sound == 0) {
    ++misses_;
    std::ranges::rotate(sources_, sources_.begin() + 1);
    return;
  }
  context_.runtime.Count("archive.records_fetched", sound);
  misses_ = 0;
  starved_since_.reset();
  TakeEarly();
}

// Returns whether the record is the opening of the first epoch that is known, and names earlier ones.
bool ShippedShard::ReachBackBy(const Record& record) {
  const Span first = history_.spans.front();
  if (record.kind() != RecordKind::kOpen || record.epoch() != first.epoch) return false;
  const Result<Opening> opening = Decode<Opening>(record.body());
  if (!opening || !opening->well_formed()) return false;
  history_ = history_.ReachingBack(opening->lineage, writer_->next());
  for (const NodeId keeper : history_.At(writer_->next()).keepers) {
    std::erase(sources_, keeper);
    sources_.push_front(keeper);
  }
  return history_.spans.front().first < first.first;
}

}  // namespace tercet::archive
