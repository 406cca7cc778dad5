#include "shard/write/batches.h"

#include "base/check.h"
#include "base/slot.h"
#include "top/entry_index.h"

namespace tercet {
namespace {

constexpr size_t kLeastPackedBytes = 256;   // Setting LZ4 up costs more than less could save.
constexpr size_t kMostSearchedBatches = 8;  // More are indexed.
constexpr Duration kAskAgain = 5ms;
constexpr Duration kOverdueAfter = 200ms;

}  // namespace

Batches::Batches(WriteContext& context, ShardId shard)
    : context_(context), shard_(shard), log_(context.logs.Of(shard)) {}

void Batches::Stamp(const ShardTime& time) {
  timed_ |= time.wall == 0;
  for (const auto kind : ShardTime::Kinds()) {
    if (time.*kind <= stamped_.*kind) continue;
    stamp_.*kind = stamped_.*kind = time.*kind;
    context_.open.Open(shard_);
  }
}

void Batches::AddNoOps(std::string_view no_ops) {
  no_ops_ += no_ops;
  context_.budget.Take(no_ops.size());
  if (QuietKeys& quiet = context_.outcomes.listener().watches().quiet_keys(); !quiet.empty())
    TakeStamps(no_ops, [&quiet](const NoOp& no_op) { quiet.OnWritten(no_op); });
}

Batch* Batches::Unflushed() const {
  Batch* open = context_.open.Find(shard_);
  return open != nullptr && (!open->tickets.empty() || !open->open_entries().empty() || stamp_ != ShardTime())
             ? open
             : nullptr;
}

uint64_t Batches::uncommitted_bytes() const {
  const Batch* open = context_.open.Find(shard_);
  return logged_bytes_ + no_ops_.size() + (open != nullptr ? open->open_entries().size() : 0);
}

void Batches::Flush() {
  Batch* open = Unflushed();
  if (open == nullptr) return;
  TERCET_CHECK(context_.logs.serves(shard_));
  ++flushed_;
  std::string stamp;
  if (stamp_ != ShardTime()) {
    stamp = EncodeStamps(std::exchange(stamp_, {}));
    context_.node.runtime.Count("time.stamps");
  }
  const auto no_op_bytes = static_cast<uint32_t>(no_ops_.size());
  if (no_op_bytes != 0) stamp += std::exchange(no_ops_, {});
  const std::string_view whole = open->Stamped(stamp);
  const uint32_t keys = open->index.size();
  // Large values are compressed already, so a batch that is mostly theirs is left alone.
  const bool pack = whole.size() >= kLeastPackedBytes &&
                    whole.size() - no_op_bytes <= keys * context_.node.settings.large_value_bytes / 2;
  // Deletions pass a full disk, but their replies may be as large as the values.
  const size_t room = context_.node.out_of_room() ? 0 : kMostRecordBytes - std::min(kMostRecordBytes, whole.size());
  const std::string_view receipts =
      context_.outcomes.listener().ReceiptsOf({open->tickets.data(), open->tickets.size()}, room);
  // Stamps alone do not lie in the batch, but are too few to be packed.
  const Record& record =
      context_.logs.AppendWrites(shard_, whole, pack, receipts, pack ? context_.open.Share(shard_) : nullptr);
  open->logged = {.epoch = record.epoch(),
                  .index = record.index(),
                  .whole = record.batch(),
                  .entries = record.batch().substr(stamp.size()),
                  .opened = context_.group_commit.began(),
                  .timed_from = context_.group_commit.timed_from(),
                  .timed = std::exchange(timed_, false),
                  .dated = std::exchange(context_.open.line(shard_).dated, false),
                  .no_op_bytes = no_op_bytes};
  logged_bytes_ += open->logged.charged_bytes();
  in_log_.push_back(context_.open.Take(shard_, record.packed()));
  context_.group_commit.OnAppended();
}

std::optional<std::string_view> Batches::Find(std::string_view key, uint32_t hash) {
  if (Batch* open = context_.open.Find(shard_)) {
    if (const auto entry = open->index.Find(open->open_entries(), key, hash)) return entry->state;
  }
  for (size_t i = ReachOf(hash); i-- > 0;) {
    Batch& batch = *in_log_[i];
    if (const auto entry = batch.index.Find(batch.logged.entries, key, hash)) return entry->state;
  }
  return std::nullopt;
}

size_t Batches::ReachOf(uint32_t hash) {
  if (flushed_ - settled_ <= kMostSearchedBatches) return flushed_ - settled_;
  for (indexed_ = std::max(indexed_, settled_); indexed_ < flushed_; ++indexed_) {
    for (const Place& place : PlacesOf(indexed_ - settled_)) newest_with_[place.hash] = indexed_ + 1;
  }
  const auto newest = newest_with_.find(hash);
  return newest != newest_with_.end() ? newest->second - settled_ : 0;
}

void Batches::Unindex(const Batch& batch) {
  if (settled_ == indexed_) {
    newest_with_ = decltype(newest_with_)();
    return;
  }
  for (const Place& place : batch.index.places()) {
    const auto newest = newest_with_.find(place.hash);
    if (newest != newest_with_.end() && newest->second == settled_) newest_with_.erase(newest);
  }
}

// A connection's commands take effect in order within a slot, so the slot's other keys wait too.
bool Batches::LeavesInDoubt(std::string_view key) const { return in_doubt() && doubted_slots_.contains(SlotOf(key)); }

bool Batches::LeavesInDoubt(const Query& query) const {
  if (!in_doubt()) return false;
  if (query.range) {
    const std::optional<std::string_view> tag = EntryIndex::GroupOf(*query.range);
    return !tag || LeavesInDoubt(*tag);
  }
  for (size_t i = 0; i < query.keys.size(); ++i) {
    if (LeavesInDoubt(query.keys[i])) return true;
  }
  return false;
}

void Batches::Doubt(const Batch& batch, uint64_t number) {
  if (!in_doubt()) doubted_slots_.clear();
  given_up_ = std::max(given_up_, number);
  VisitBatch(batch.logged.entries, kSkipStamps,
             [this](const Entry& entry) { doubted_slots_.insert(SlotOf(entry.key)); });
}

void Batches::Settle(const Batch& batch) {
  TERCET_CHECK(settled_ < flushed_ && batch.logged.charged_bytes() <= logged_bytes_);
  if (++settled_ <= indexed_) Unindex(batch);
  logged_bytes_ -= batch.logged.charged_bytes();
  context_.budget.Settle(batch.logged.charged_bytes());
  context_.group_commit.OnSettled();
}

void Batches::OnCommitted(const Record& record) {
  TERCET_CHECK(!in_log_.empty() && in_log_.front()->logged.index == record.index());
  Batch& batch = *in_log_.front();
  stalled_ = false;
  Settle(batch);
  Acknowledge(batch);
  context_.traffic.OnCommitted(batch.tickets.size(), batch.logged.timed_from, context_.node.runtime);
  writes_ += batch.tickets.size();
  write_bytes_ += batch.logged.entries.size();
  context_.totals.writes += batch.tickets.size();
  context_.totals.write_bytes += batch.logged.entries.size();
  context_.open.GiveBack(std::move(in_log_.front()));
  in_log_.erase(in_log_.begin());
  if (!awaited_) return;
  waiting_.Release(settled_);
  awaited_ = !waiting_.empty();
}

void Batches::OnSealed() {
  Flush();
  for (std::shared_ptr<Batch>& batch : std::exchange(in_log_, {})) {
    context_.scans.OnLeftInDoubt(shard_, batch->logged.whole);
    Settle(*batch);
    batch->logged.whole = batch->logged.entries = {};
    orphans_.push_back(std::move(batch));
  }
  stamped_ = {};
  stalled_ = false;
  waiting_.FailAll({Code::kUnavailable, "the slot is changing hands"});
  AskSuccessor();
}

void Batches::Resolve(Epoch successor, const Lineage& lineage) {
  for (; !orphans_.empty() && orphans_.front()->logged.epoch < successor; orphans_.pop_front()) {
    Batch& batch = *orphans_.front();
    if (!lineage.Includes(batch.logged.epoch, batch.logged.index)) {
      GiveUp(batch);
      continue;
    }
    context_.node.runtime.Count("write.resolved_by_successor", batch.tickets.size());
    Acknowledge(batch);
  }
}

void Batches::Acknowledge(Batch& batch) {
  if (!context_.fences.MayAcknowledge(shard_)) GiveUp(batch, "the source's lease ran out, so a standby may lack it");
  context_.outcomes.Succeed(shard_, batch.logged.index, {batch.tickets.data(), batch.tickets.size()});
}

void Batches::GiveUp(Batch& batch, std::string_view why) {
  if (batch.tickets.empty()) return;
  context_.node.runtime.Count("write.uncertain", batch.tickets.size());
  for (const Ticket ticket : batch.tickets) context_.outcomes.listener().OnGivingUp(ticket);
  context_.outcomes.Fail({batch.tickets.data(), batch.tickets.size()},
                         {Code::kUncertain, std::string("the write may or may not be applied: ").append(why)});
  batch.tickets.clear();
}

void Batches::AskSuccessor() {
  if (orphans_.empty() || std::exchange(asking_, true)) return;
  context_.logs.AskOwner(shard_, life_.Bind([this](const Result<EpochStatus>& standing) {
    if (standing) Resolve(standing->placement.epoch, standing->lineage);
    context_.node.runtime.After(kAskAgain, life_.Bind([this] {
      asking_ = false;
      AskSuccessor();
    }));
  }));
}

void Batches::Tick() {
  const Instant now = context_.node.runtime.Now();
  const Duration timeout = context_.node.settings.request_timeout;
  for (size_t i = 0; i < in_log_.size() && now - in_log_[i]->logged.opened > kOverdueAfter; ++i) {
    if (!in_log_[i]->logged.dated) continue;
    overdue_ = settled_ + i + 1;
    if (Leader* leader = log_.serving()) leader->AnswerBackupsAfter(in_log_[i]->logged.index);
  }
  uint64_t number = settled_;
  for (const std::shared_ptr<Batch>& each : in_log_) {
    Batch& batch = *each;
    ++number;
    // A large record waits for as long as it moves, and then has the usual time.
    const Leader* leader = batch.logged.timed ? nullptr : log_.serving();
    if (leader != nullptr && leader->Carries(batch.logged.index)) batch.logged.moved_at = now;
    if (batch.logged.moved_at && now - *batch.logged.moved_at < timeout) continue;
    if (now - batch.logged.opened < timeout) break;
    stalled_ = true;
    if (now - batch.logged.opened <= 2 * timeout) break;
    // A large record may be given up after the batches behind it.
    if (number > given_up_ || !batch.tickets.empty()) Doubt(batch, number);
    GiveUp(batch);
  }
  for (; !orphans_.empty() && now - orphans_.front()->logged.opened > 2 * timeout; orphans_.pop_front())
    GiveUp(*orphans_.front());
  if (!waiting_.empty()) waiting_.Expire(now, {Code::kUnavailable, WhyStalled().message});
}

Error Batches::WhyStalled() const {
  if (context_.node.map().lease.ending) return LeaseRanOut();
  if (context_.node.disk.spent || context_.logs.store().wal().full())
    return {Code::kUnavailable, "this write node's disk is too full for its log; free some space"};
  if (context_.node.no_room_for_log) return {Code::kUnavailable, NoRoomToLog().message};
  if (in_log_.empty() || !in_log_.front()->logged.moved_at || in_log_.front()->tickets.empty()) return Down();
  return {Code::kOverloaded, "a large write to this shard is still crossing a slow link"};
}

void Batches::WhenCommitted(Instant deadline, Callback<Result<>> done) {
  const uint64_t batch = flushed_ + (Unflushed() != nullptr ? 1 : 0);
  if (batch <= settled_) return done({});
  if (batch > flushed_) context_.group_commit.Hurry();
  awaited_ = true;
  waiting_.Add(batch, deadline, std::move(done));
}

}  // namespace tercet
