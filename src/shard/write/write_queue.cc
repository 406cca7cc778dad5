#include "shard/write/write_queue.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/hash.h"
#include "base/slot.h"
#include "cluster/features.h"
#include "store/paging.h"
#include "store/room.h"
#include "store/run.h"
#include "top/recent_versions.h"
#include "top/sorted_entries.h"

namespace tercet {
namespace {

constexpr Duration kLongDecision = 20ms;
constexpr Duration kLongestRest = 100ms;
constexpr uint64_t kPendingOverhead = 256;
// The memory of this many small writes is kept for the next ones.
constexpr size_t kMostSpareWrites = 1024;
constexpr size_t kMostSpareBatchBytes = 4 * kKiB;
// More values are left to a lookup, which expands them off the loop.
constexpr uint64_t kMostPeekedBytes = 1 * kMiB;
// A receipt may hold the values that its write has read, so these end their record.
constexpr uint64_t kLargeReplyBytes = 32 * kKiB;
constexpr size_t kFullNoOpBytes = 128 * kKiB;  // So many end their record too.
// The lookup of a range asks for so many more keys than are needed, in case some are deleted meanwhile.
constexpr uint64_t kSpareRangeKeys = 16;
// Its first try asks for no more than this. Longer ones take megabytes each, so a node runs few at once.
constexpr uint64_t kShortRangeKeys = 256;
constexpr int kMostLongLookups = 4;
// Each lookup of a range reads every batch that commits, so only the first few of a pipeline run together.
constexpr size_t kMostRangesAhead = 32;
// Of all pipelines of a shard. Half are kept for writes that are first in their lanes, which the others wait for.
constexpr int kMostRangeLookups = 128;
// A write that reads a range ends a record, and reads all that are uncommitted. With this many it waits for a commit.
constexpr size_t kMostRecordsUnderARange = 256;

Error LogIsCramped() {
  return {Code::kNoSpace,
          "this shard's log is full, and can't be trimmed until a holder has all its files; see `tercet status`"};
}

Error TooManyKeyBytes() { return {Code::kInvalid, "the keys to delete would pass 64 MiB: give a lower LIMIT"}; }

}  // namespace

WriteQueue::WriteQueue(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, Source& source)
    : context_(context),
      shard_(shard),
      log_(context.logs.Of(shard)),
      batches_(batches),
      clock_(clock),
      source_(source),
      deadlines_(context, shard, batches, clock) {}

void WriteQueue::Add(StagedWrite staged, std::string_view entries) {
  const bool first = arrivals_.empty();
  PendingWrites& spare = context_.spare_writes;
  if (spare.empty()) spare.emplace_back();
  arrivals_.splice(arrivals_.end(), spare, spare.begin());
  PendingWrite& write = arrivals_.back();
  static_cast<StagedWrite&>(write) = std::move(staged);
  write.arrived_before = context_.step_back_check.next_turn();
  write.batch.Append(entries);
  write.waiting_bytes = kPendingOverhead + entries.size();
  context_.budget.BeginWait(write.waiting_bytes);
  context_.open.line(shard_).passable = false;
  if (first && ready()) {
    ForgetStall();
    AdvanceArrivals(context_.share_of_arriving);
    OpenWayRound();
  }
  if (!arrivals_.empty() || !due_.empty()) context_.on_progress(shard_);
}

void WriteQueue::OpenWayRound() {
  ShardLine& line = context_.open.line(shard_);
  line.passable = !refusal_ && arrivals_.empty();
  line.has_lanes = !lanes_.empty();
  if (line.unseen_versions.known) return;
  // All later writes of this epoch are noted as they enter, so this holds whatever becomes of the top.
  if (Top* top = source_.CurrentTop()) line.unseen_versions = top->UnseenVersions();
}

void WriteQueue::SetRefusal(std::optional<Error> refusal) {
  refusal_ = std::move(refusal);
  if (refusal_) CancelLookups();
}

void WriteQueue::Tick() {
  DropEndedRanges();
  if (batches_.stalled()) CancelLookups();
  if (!ready()) context_.open.line(shard_).passable = false;
}

void WriteQueue::OnSealing() {
  const size_t shards = context_.node.map().shards.size();
  context_.outcomes.listener().watches().ForgetSlots(FirstSlotOf(shard_, shards), FirstSlotOf(shard_ + 1, shards));
  CancelLookups();
  context_.open.line(shard_).unseen_versions = {};
}

void WriteQueue::BarGatewaysWrites() {
  for (const PendingWrite& write : arrivals_) context_.outcomes.listener().OnRefusing(write.slot, write.ticket);
}

bool WriteQueue::Advance() {
  if (ready()) {
    ForgetStall();
    if (!due_.empty()) AdvanceLanes();
    AdvanceArrivals(context_.share_of_waiting);
    OpenWayRound();
  } else {
    CancelLookups();
  }
  // Most writes are gone by now, and need no deadline.
  for (PendingWrite& write : std::views::reverse(arrivals_)) {
    if (write.deadline) break;
    write.deadline = context_.Deadline();
  }
  if (!ready()) AwaitService();
  return !arrivals_.empty() || !due_.empty();
}

void WriteQueue::ForgetStall() {
  down_ = false;
  unready_since_.reset();
}

void WriteQueue::AwaitService() {
  if (arrivals_.empty()) return;
  const Instant now = context_.node.runtime.Now();
  // Time spent waiting for the debt says nothing of whether the shard is down.
  if (!unready_since_) unready_since_ = now;
  down_ |= std::max(*arrivals_.front().deadline, *unready_since_ + context_.node.settings.request_timeout) < now;
  if (down_) RefuseAll(batches_.WhyStalled());
}

void WriteQueue::AdvanceLanes() {
  std::vector<LaneId> due = std::exchange(due_, {});
  std::ranges::sort(due);
  due.erase(std::ranges::unique(due).begin(), due.end());
  // They take turns, since one turn of the loop may not be enough for all.
  std::ranges::rotate(due, std::ranges::upper_bound(due, last_served_));
  auto next = due.begin();
  for (; next != due.end() && !context_.share_of_waiting.spent(); ++next) AdvanceLane(last_served_ = *next);
  due_.insert(due_.end(), next, due.end());
}

void WriteQueue::AdvanceLane(LaneId id) {
  const auto lane = lanes_.find(id);
  if (lane == lanes_.end()) return;
  while (!lane->second.empty()) {
    const Step step = TryFirst(lane->second, context_.share_of_waiting);
    if (step == Step::kWaitsInLine || step == Step::kWaitsInLane) due_.push_back(id);
    if (step == Step::kWaitsForRows) LookAhead(lane->second);
    if (step != Step::kGone) return;
  }
  context_.held_slots.Release(static_cast<Slot>(id));
  lanes_.erase(lane);
}

void WriteQueue::AdvanceArrivals(TurnShare& share) {
  while (!arrivals_.empty()) {
    PendingWrite& write = arrivals_.front();
    const LaneId id = LaneOf(write);
    if (!lanes_.contains(id)) {
      const Step step = TryFirst(arrivals_, share);
      if (step == Step::kWaitsInLine) break;
      if (step == Step::kGone) continue;
      if (step == Step::kWaitsInLane) due_.push_back(id);
    } else if (share.spent()) {
      break;
    } else if (!write.reads_range() && !FindRows(write)) {
      LookUp(write);  // Now, so that a pipeline of them does not pay a round trip each.
    }
    if (!write.deadline) write.deadline = context_.Deadline();
    const auto [lane, fresh] = lanes_.try_emplace(id);
    if (fresh) context_.held_slots.Hold(write.slot);
    lane->second.splice(lane->second.end(), arrivals_, arrivals_.begin());
  }
  if (!refused_lanes_.empty()) RefuseRestOfLanes();
}

WriteQueue::Step WriteQueue::TryFirst(PendingWrites& writes, TurnShare& share) {
  PendingWrite& write = writes.front();
  const bool spent = members_spent();
  WriteDeadlines::Start start;
  WriteObstacle obstacle = Judge(write, spent, share, start);
  if (!obstacle) {
    if (Result<> entered = DecideAndAppend(write, start); !entered) obstacle = std::move(entered.error());
  }
  rows_.clear();
  if (!obstacle) {
    if (write.reads_range()) rows_.shrink_to_fit();
    if (spent) context_.budget.TakeFromMembers(write.batch.size());
    DropFirst(writes);
    return Step::kGone;
  }
  if (const Error* refusal = std::get_if<Error>(&*obstacle)) {
    RefuseFirst(writes, *refusal);
    return Step::kGone;
  }
  switch (std::get<WriteWait>(*obstacle)) {
    case WriteWait::kBudget:
    case WriteWait::kNextTurn:
    case WriteWait::kClockCheck:
      return Step::kWaitsInLine;
    case WriteWait::kRest:
    case WriteWait::kTime:
    case WriteWait::kLookupTurn:
      return Step::kWaitsInLane;
    case WriteWait::kNewLookup:
      LookUp(write);
      [[fallthrough]];
    case WriteWait::kRows:
      break;
  }
  return Step::kWaitsForRows;
}

// Refusals come first, so that no write waits only to be refused. Rows come last, since they hold only for this moment.
WriteObstacle WriteQueue::Judge(PendingWrite& write, bool spent, TurnShare& share, WriteDeadlines::Start& start) {
  Runtime& runtime = context_.node.runtime;
  Budget& budget = context_.budget;
  if (context_.outcomes.listener().Bars(write.slot, write.ticket)) return Barred();
  if (refusal_ || context_.fences.LeaseLapsed()) return refusal_.value_or(SourceLeaseRanOut());
  if (const Error* earlier = RefusalAhead(write)) return *earlier;
  if (write.lookup && !write.lookup->answered) return WriteWait::kRows;
  if (write.lookup && write.lookup->error) return *write.lookup->error;
  if (resting_slot_ == write.slot && runtime.Now() < rests_until_) return WriteWait::kRest;
  if (const Leader* leader = log_.serving(); leader != nullptr && leader->members_cramped()) return LogIsCramped();
  if (!budget.Admits(write.only_deletes(), spent)) {
    const auto refusal = budget.Refusal(write.deadline, write.only_deletes(), spent);
    return refusal ? WriteObstacle(*refusal) : WriteWait::kBudget;
  }
  if (share.spent()) return WriteWait::kNextTurn;
  if (WriteObstacle obstacle = deadlines_.JudgeClocks(write)) return obstacle;

  if (!FindRows(write)) {
    write.lookup.reset();  // One of a range that fell short gives up its turn.
    if (MayLookUp(write)) return WriteWait::kNewLookup;
    if (lookup_failure_ && write.overdue(runtime)) return Error{Code::kOverloaded, *lookup_failure_};
    return WriteWait::kLookupTurn;
  }
  if (row_bytes_ > kMaxRequestBytes) return ReplyTooLarge();
  if (WriteObstacle obstacle = deadlines_.JudgeRows(write, rows_, start)) return obstacle;
  if (const auto refusal = write.only_deletes() ? budget.RefusalOfSize(KeyBytes(write), spent) : std::nullopt)
    return *refusal;
  if (runtime.Chaos("write.wait_in_line_when_judged")) return WriteWait::kNextTurn;
  if (runtime.Chaos("write.wait_in_lane_when_judged")) return WriteWait::kTime;
  return std::nullopt;
}

bool WriteQueue::FindRows(PendingWrite& write) {
  rows_.clear();
  row_bytes_ = 0;
  // A deadline counts from the shard's time, which only a current top or a lookup can tell.
  if ((write.change || write.expires_at != 0) && (write.key_count() > 0 || write.reads_range()) && !clock_.started()) {
    const Top* top = source_.CurrentTop();
    if (top == nullptr) return false;
    clock_.Start(top->time());
  }
  if (write.blind()) return true;
  if (write.reads_range()) return FindRange(write);
  for (size_t i = 0; i < write.key_count() && row_bytes_ <= kMaxRequestBytes; ++i) {
    const std::string_view key = write.key(i);
    const uint64_t hash = write.hash(i);
    const Need need = write.need(i);
    if (const auto written = batches_.Find(key, hash)) {
      rows_.push_back(RowOf(*written, !need.value).value());
    } else if (write.lookup && write.lookup->rows[i]) {
      rows_.push_back(*write.lookup->rows[i]);
    } else {
      const bool looks_up = row_bytes_ > kMostPeekedBytes || context_.node.runtime.Chaos("write.look_up_needlessly");
      std::optional<Row> row = looks_up ? std::nullopt : Peek(key, hash, need);
      if (!row) return false;
      rows_.push_back(std::move(*row));
    }
    row_bytes_ += rows_.back().value.size();
    Spend(rows_.back().value.size());
  }
  return true;
}

std::optional<Row> WriteQueue::Peek(std::string_view key, uint64_t hash, const Need& need) {
  if (Top* top = source_.CurrentTop()) return top->Peek(key, hash, need);
  const bool newest = need.newer && context_.open.line(shard_).unseen_versions.IsBelow(*need.newer, key) &&
                      context_.tops.versions().BoundOf(hash) < *need.newer;
  return newest ? std::optional(Row()) : std::nullopt;
}

bool WriteQueue::FindRange(PendingWrite& write) {
  if (!write.lookup) return false;
  RangeRows& range = *write.lookup->range;
  batches_.Flush();
  for (size_t batch = 0; batch < batches_.logged(); ++batch) {
    range.Overlay(batches_.EntriesOf(batch));
    Spend(batches_.EntriesOf(batch).size());
  }
  rows_ = range.Known();
  Spend(rows_.size() * sizeof(Row));
  deadlines_.Age(rows_);
  std::erase_if(rows_, [](const Row& row) { return !row.live; });
  if (const size_t wanted = write.change->reads.limit; rows_.size() >= wanted) {
    rows_.resize(wanted);
  } else if (!range.whole()) {
    context_.node.runtime.Count("write.range_looked_up_again");
    write.room = std::max(2 * write.room, wanted + kSpareRangeKeys);
    rows_ = std::vector<Row>();
    return false;
  }
  return true;
}

uint64_t WriteQueue::KeyBytes(const PendingWrite& write) const {
  uint64_t bytes = 0;
  for (size_t i = 0; i < rows_.size(); ++i) bytes += write.reads_range() ? rows_[i].key.size() : write.key(i).size();
  return bytes;
}

// A decision holds only at this place in the log, so it enters the log at once. One that changes nothing still joins
// the batch, whose commit confirms what it read.
Result<> WriteQueue::DecideAndAppend(PendingWrite& write, const WriteDeadlines::Start& start) {
  if (!write.reads_range()) deadlines_.Age(rows_);
  if (write.change) {
    const Instant began = context_.node.runtime.Now();
    const Leader& leader = *log_.serving();
    context_.outcomes.listener().watches().quiet_keys().SetPlace(leader.epoch().nonce, leader.last());
    std::vector<Mutation> mutations = write.change->decide(rows_);
    // It has no earlier time to fall back on, if another stall has come since `start` was read.
    if (write.change->lacks_time && !TimeOfDayAt(context_.node).known()) return Fail(TimeUnknown());
    const Duration took = context_.node.runtime.Now() - began;
    if (took > kLongDecision) {
      resting_slot_ = write.slot;
      rests_until_ = began + took + std::min(took, kLongestRest);
    }
    for (const Mutation& mutation : mutations) {
      if (mutation.no_op && features::kNoOps.In(context_.node.control.version())) AppendNoOpOf(write.batch, mutation);
    }
    for (Mutation& mutation : mutations) {
      if (mutation.no_op) continue;
      if (const auto refusal = deadlines_.RefusalOf(write, mutation.expires_at, start)) return Fail(*refusal);
      if (!mutation.value && mutation.version) {
        mutation.forget_at = clock_.NewDeadline();
        Stamp();
      }
      if (mutation.value) Spend(mutation.value->size());
      AppendMutation(write.batch, mutation, context_.node.settings.large_value_bytes);
      if (write.batch.size() > kMostRecordBytes) {
        return Fail(write.reads_range()
                        ? TooManyKeyBytes()
                        : Error{Code::kInvalid, "a transaction may write at most 64 MiB of keys and values"});
      }
    }
  } else if (write.if_newer && rows_.front().version >= write.if_newer) {
    write.batch.Clear();
    context_.outcomes.listener().OnTooOld(write.ticket);
  } else if (Result<> dated = deadlines_.Date(write, start); !dated) {
    return dated;
  }
  std::string_view entries = write.batch.view();
  TakeStamps(entries);
  if (entries.size() < write.batch.size()) batches_.AddNoOps({write.batch.data(), entries.data()});
  if (!entries.empty()) deadlines_.NoteRead(rows_);
  rows_.clear();
  context_.tops.versions().Note(entries);
  context_.open.line(shard_).dated |= write.counts_from_now() && !entries.empty();
  context_.open.Enter(shard_, write.ticket, entries);
  if (row_bytes_ >= kLargeReplyBytes || batches_.no_op_bytes() >= kFullNoOpBytes) batches_.Flush();
  return {};
}

void WriteQueue::Stamp() { batches_.Stamp({.measured = clock_.Now()}); }

bool WriteQueue::HasRoomForRange(int most_lookups) const {
  return range_turn_.use_count() <= most_lookups && batches_.logged() < kMostRecordsUnderARange;
}

bool WriteQueue::MayLookUp(const PendingWrite& write) const {
  const bool waits =
      write.reads_range() && write.room > kShortRangeKeys && context_.long_lookups.use_count() > kMostLongLookups;
  if (waits) context_.node.runtime.Count("write.long_lookup_put_off");
  return !waits && (!write.reads_range() || HasRoomForRange(kMostRangeLookups));
}

void WriteQueue::LookAhead(PendingWrites& lane) {
  for (PendingWrite& write : lane | std::views::take(kMostRangesAhead)) {
    if (write.reads_range() && write.room == 0 && HasRoomForRange(kMostRangeLookups / 2)) LookUp(write);
  }
}

void WriteQueue::LookUp(PendingWrite& write) {
  context_.node.runtime.Count("write.lookups");
  write.lookup = std::make_shared<Lookup>();
  write.lookup->rows.resize(write.key_count());
  Query query = write.MakeQuery();
  if (write.room == 0)
    write.room = query.range ? std::min(query.limit + kSpareRangeKeys, kShortRangeKeys) : FirstRoom(write.key_count());
  if (query.range) {
    query.limit = static_cast<uint32_t>(write.room);
    write.lookup->range = std::make_unique<RangeRows>(query);
    ranges_.push_back(write.lookup);
    if (!range_turn_) range_turn_ = std::make_shared<bool>();
    write.lookup->range_turn = range_turn_;
    if (write.room > kShortRangeKeys) write.lookup->turn = context_.long_lookups;
  } else {
    query.room = write.room;
    if ((write.ticket & kAtFarBeat) != 0) write.lookup->round = context_.group_commit.rounds().HoldForLookup();
    write.lookup->sought.reserve(write.key_count());
    for (size_t i = 0; i < write.key_count(); ++i)
      write.lookup->sought.push_back(sought_.Add(write.hash(i), {&write, i}));
  }
  source_.LookUp(std::move(query), (write.ticket & kAtFarBeat) != 0,
                 [this, &write, lookup = std::weak_ptr(write.lookup)](Result<Answer> answer) {
                   if (!lookup.expired()) OnLookedUp(write, std::move(answer));
                 });
}

void WriteQueue::DropEndedRanges() {
  std::erase_if(ranges_, [](const auto& lookup) { return lookup.expired(); });
}

void WriteQueue::OnLookedUp(PendingWrite& write, Result<Answer> answer) {
  write.lookup->answered = true;
  write.lookup->round.reset();
  due_.push_back(LaneOf(write));
  context_.on_progress(shard_);
  if (answer && !write.reads_range() && answer->rows.size() != write.key_count())
    answer = Fail(Code::kUnavailable, "a lookup had a malformed answer");
  if (write.reads_range() && IsTooLarge(answer)) answer = Fail(TooManyKeyBytes());
  lookup_failure_.reset();
  if (!answer) {
    if (answer.error().code != Code::kInvalid) lookup_failure_ = answer.error().message;
    const Code code = answer.error().code;
    const bool only_this_write = code == Code::kInvalid || code == Code::kOverloaded;
    write.lookup->error = Error{only_this_write ? code : Code::kUnavailable, answer.error().message};
    return;
  }
  if (write.reads_range()) return write.lookup->range->OnAnswer(std::move(answer->rows));
  clock_.Start({answer->time, answer->wall});
  // It asks for large values only when it is first in its lane, so a pipeline reads them one at a time.
  if (const uint64_t room = NextRoom(write.room, answer->rows); room != 0) {
    context_.node.runtime.Count("write.lookup_lacked_room");
    write.room = room;
    return write.lookup.reset();
  }
  for (size_t i = 0; write.lookup && i < answer->rows.size(); ++i) {
    if (write.lookup->sought[i] && !write.lookup->rows[i]) Keep(write, i, std::move(answer->rows[i]));
  }
}

void WriteQueue::OnCommitting() {
  // A stall ends here, and no write need be waiting to notice that.
  ForgetStall();
  const std::string_view entries = batches_.EntriesOf(0);
  DropEndedRanges();
  if (!ranges_.empty()) {
    const std::vector<Entry> sorted = SortBatch(entries, [](const Entry&) { return true; });
    for (const std::weak_ptr<Lookup>& lookup : ranges_) lookup.lock()->range->Overlay(sorted);
  }
  if (sought_.empty()) return;
  for (const Place& place : batches_.PlacesOf(0)) {
    if (sought_.Has(place.hash)) Overtake(FirstEntry(entries.substr(place.offset)), place.hash);
  }
}

// Only the first write of a lane keeps its row up to date. One that follows lets go of the key, and asks memory in its
// turn. So a commit's work for a key grows with the connections, and not with the depth of their pipelines.
void WriteQueue::Overtake(const Entry& entry, uint32_t hash) {
  // A later write of the key hides this one until it commits in its turn.
  if (batches_.Find(entry.key, hash).value().data() != entry.state.data()) return;
  std::array<std::optional<Row>, 2> expanded;  // With and without the value. Many writes may wait for a large one.
  for (const auto& [write, key] : sought_.Find(hash)) {
    if (!write->lookup || write->key(key) != entry.key) continue;
    context_.node.runtime.Count("write.lookup_overtaken");
    if (Follows(*write)) {
      write->lookup->sought[key] = {};
      write->lookup->rows[key].reset();
      continue;
    }
    const bool keys_only = !write->need(key).value;
    if (!expanded[keys_only]) expanded[keys_only] = RowOf(entry.state, keys_only).value();
    Keep(*write, key, *expanded[keys_only]);
  }
}

bool WriteQueue::Follows(const PendingWrite& write) const {
  const auto lane = lanes_.find(LaneOf(write));
  return lane != lanes_.end() && &lane->second.front() != &write;
}

// Values count as waiting. With no room for them, a write that can't go on at once asks again when it can.
void WriteQueue::Keep(PendingWrite& write, size_t key, Row row) {
  if (!row.value.empty() && (Follows(write) || !context_.budget.Admits(write.only_deletes(), members_spent())) &&
      (!context_.budget.accepting() || context_.node.runtime.Chaos("write.drop_early_rows"))) {
    due_.push_back(LaneOf(write));
    context_.on_progress(shard_);
    return write.lookup.reset();
  }
  write.waiting_bytes += row.value.size();
  context_.budget.BeginWait(row.value.size());
  write.lookup->rows[key] = std::move(row);
}

void WriteQueue::CancelLookups() {
  context_.open.line(shard_).passable = false;
  if (lanes_.empty()) return;
  due_.clear();
  for (auto& [id, lane] : std::exchange(lanes_, {})) {
    for (PendingWrite& write : lane) write.ForgetLookup();
    arrivals_.splice(arrivals_.begin(), lane);
    context_.held_slots.Release(static_cast<Slot>(id));
  }
  context_.on_progress(shard_);
}

void WriteQueue::RefuseAll(const Error& error) {
  CancelLookups();
  while (!arrivals_.empty()) RefuseFirst(arrivals_, error);
  refused_lanes_.clear();
}

const Error* WriteQueue::RefusalAhead(const PendingWrite& write) const {
  if (refused_lanes_.empty()) return nullptr;
  const auto refused = refused_lanes_.find(LaneOf(write));
  return refused != refused_lanes_.end() ? &refused->second : nullptr;
}

// Those that arrive from now on meet Outcomes::UnheardRefusal, or their connection's fence.
void WriteQueue::RefuseRestOfLanes() {
  PendingWrites rest;
  rest.splice(rest.end(), arrivals_);
  while (!rest.empty()) {
    const Error* earlier = RefusalAhead(rest.front());
    earlier != nullptr ? RefuseFirst(rest, Error(*earlier)) : arrivals_.splice(arrivals_.end(), rest, rest.begin());
  }
  refused_lanes_.clear();
}

void WriteQueue::RefuseFirst(PendingWrites& writes, const Error& error) {
  if (error.code == Code::kUnavailable) refused_lanes_.try_emplace(LaneOf(writes.front()), error);
  context_.outcomes.Refuse(writes.front().slot, writes.front().ticket, error);
  DropFirst(writes);
}

void WriteQueue::DropFirst(PendingWrites& writes) {
  PendingWrite& write = writes.front();
  context_.budget.EndWait(write.waiting_bytes);
  PendingWrites& spare = context_.spare_writes;
  if (spare.size() >= kMostSpareWrites || write.batch.capacity() > kMostSpareBatchBytes) return writes.pop_front();
  write.Clear();
  spare.splice(spare.begin(), writes, writes.begin());
}

}  // namespace tercet
