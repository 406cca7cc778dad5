#include "shard/write/shard_receipts.h"

namespace tercet {
namespace {

// A checkpoint travels in every change of epoch. With more, a hand-off waits until the gateways have their replies.
constexpr size_t kMostCarriedBytes = 1 * kMiB;
// A gateway that is in touch has asked by then.
constexpr Duration kLongestHoldUp = 3s;
// A Moment is up to 200 ms old, which is about so many records of a far stream. Clients wait while an heir fetches
// them.
constexpr LogIndex kFirstWindow = 32;
constexpr LogIndex kLargestWindow = 4096;
constexpr Duration kFetchAgain = 20ms;
constexpr Duration kLongestTick = 2s;

}  // namespace

void ForgetReceipts(Checkpoint& checkpoint) {
  checkpoint.receipts = Bytes(Encode(CarriedReceipts{.forgotten = Moment::Before(checkpoint.salvaged.number)}));
}

Moment ShardReceipts::Add(const Record& record) {
  const RecordReceipts receipts = RecordReceipts::Parse(record.receipts());
  const Moment logged{record.epoch().number, receipts.time};
  if (!receipts.runs.empty()) book_.Add(record.index(), logged, receipts.runs);
  return logged;
}

Moment ShardReceipts::Inherit(const Record& record) {
  std::string_view runs = RecordReceipts::Parse(record.receipts()).runs;
  while (const auto run = ReceiptRun::Take(runs)) senders().NoteAllBelow(run->sender, run->settled_below);
  return Add(record);
}

void ShardReceipts::OnServing(const Opening& opening) {
  const Checkpoint& checkpoint = opening.checkpoint;
  const CarriedReceipts carried = Decode<CarriedReceipts>(checkpoint.receipts).value();
  book_.ForgetUpTo(carried.forgotten);
  if (gap_after_ < checkpoint.covered && !carried.runs.empty()) {
    context_.node.runtime.Count("receipts.from_checkpoint");
    book_.Add(checkpoint.covered, carried.latest, carried.runs);
  }
  gap_after_ = std::max(gap_after_, checkpoint.covered);
  gap_before_ = opening.index();
  gap_ends_ = Moment::Before(opening.placement.epoch.number);
  window_ = kFirstWindow;
  serving_since_ = Awake();
  FetchWindow();
}

void ShardReceipts::OnSealing(LogIndex commit) {
  if (whole()) gap_after_ = commit;
  gap_before_ = UINT64_MAX;
  serving_since_.reset();
  asked_.reset();
  wants_all_ = fetching_ = false;
  fetches_.Reset();
}

void ShardReceipts::OnReplayed(const Record& record) {
  if (whole() || record.index() != gap_after_ + 1) return;
  ++gap_after_;
  Inherit(record);
}

void ShardReceipts::Clear() {
  book_.Clear();
  gap_after_ = 0;
}

void ShardReceipts::GiveUpGap() {
  if (whole()) return;
  book_.ForgetUpTo(gap_ends_);
  gap_after_ = gap_before_;
}

Instant ShardReceipts::Awake() {
  const Instant now = context_.node.runtime.Now();
  return awake_ += std::min(now - std::exchange(looked_at_, now), kLongestTick);
}

void ShardReceipts::Tick() {
  if (book_.empty() && whole()) return;
  const Instant now = Awake();
  if (book_.Tick(senders(), context_.node.runtime, now)) context_.node.runtime.Count("receipts.forgotten");
  if (serving_since_ && now - *serving_since_ >= kReceiptsKeptFor) GiveUpGap();
}

Fate ShardReceipts::FateOf(WriteId id, const Moment& since) {
  using enum Fate::Kind;
  if (id.number < senders().Of(id.sender).BelowIn(shard_)) return {kForgotten};
  if (!book_.PrepareToFind(context_.share_of_arriving)) return {kNotKnownYet};
  if (const std::optional<std::string_view> reply = book_.Find(id)) return {kApplied, *reply};
  if (whole() || gap_ends_ < since) return {since <= book_.forgotten() ? kForgotten : kNotApplied};
  asked_ = std::min(asked_.value_or(since), since);
  FetchWindow();
  return {kNotKnownYet};
}

bool ShardReceipts::MayCover(LogIndex covered) {
  const bool known = whole() || covered <= gap_after_;
  if (known && book_.BytesUpTo(senders(), covered) <= kMostCarriedBytes) {
    holding_since_.reset();
    return true;
  }
  // The replay passes over some records when it finds the last process's runs.
  wants_all_ |= !known;
  FetchWindow();
  const Instant now = context_.node.runtime.Now();
  if (!holding_since_) holding_since_ = now;
  return now - *holding_since_ >= kLongestHoldUp && (context_.budget.throttling() || context_.node.out_of_room());
}

Bytes ShardReceipts::Carry(LogIndex covered) {
  if (covered > gap_after_) GiveUpGap();
  const CarriedReceipts carried = book_.Carry(senders(), covered, kMostCarriedBytes);
  return carried.runs.empty() && carried.forgotten == Moment() ? Bytes() : Bytes(Encode(carried));
}

void ShardReceipts::FetchWindow() {
  if (fetching_ || whole() || window_ == 0) return;
  const Lineage& lineage = context_.logs.Of(shard_).follower()->opening().lineage;
  // An heir that was no member gets the first window over the network, so it begins before the gateways have found it.
  const LogIndex back = gap_before_ - kFirstWindow;
  const bool foreseen = window_ == kFirstWindow && gap_before_ - gap_after_ > kFirstWindow &&
                        context_.logs.store().FindReadable(shard_, lineage.At(back).epoch, back) == nullptr;
  if (!foreseen && !wants_all_ && !awaited()) return;
  const Span& span = lineage.At(gap_before_ - 1);
  if (span.lost()) {
    gap_before_ = span.first < gap_before_ ? span.first : 0;
    return FetchWindow();
  }
  const LogIndex first = std::max({gap_after_ + 1, span.first, gap_before_ - std::min(gap_before_, window_)});
  window_ = std::min(2 * window_, kLargestWindow);
  fetching_ = true;
  Fetch(first, first, gap_ends_);
}

void ShardReceipts::Fetch(LogIndex first, LogIndex next, Moment earliest) {
  if (whole()) return;
  if (next == gap_before_) {
    gap_before_ = first;
    gap_ends_ = earliest;
    fetching_ = false;
    return FetchWindow();
  }
  const Lineage& lineage = context_.logs.Of(shard_).follower()->opening().lineage;
  auto fetched = [this, first, next, earliest](const std::vector<Record>& records, const Fetcher::Place&) mutable {
    Runtime& runtime = context_.node.runtime;
    runtime.Count("receipts.records_fetched", records.size());
    for (const Record& record : records) earliest = std::min(earliest, Inherit(record));
    next += records.size();
    runtime.After(records.empty() ? kFetchAgain : Duration(),
                  fetches_.Bind([this, first, next, earliest] { Fetch(first, next, earliest); }));
  };
  context_.logs.fetcher().Fetch(shard_, {lineage.At(next).epoch, next, gap_before_ - 1}, lineage.KeepersOf(next),
                                wants_all_ && !awaited() ? Fetcher::Purpose::kReplay : Fetcher::Purpose::kTail,
                                fetches_.Bind(std::move(fetched)));
}

}  // namespace tercet
