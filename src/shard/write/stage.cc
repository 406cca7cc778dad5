#include "shard/write/stage.h"

#include "base/hash.h"
#include "base/slot.h"
#include "shard/common/shard_clock.h"
#include "top/memory_search.h"

namespace tercet {

WriteStage::WriteStage(WriteContext& context, Host& host)
    : context_(context),
      host_(host),
      open_(context.open),
      versions_(context.tops.versions()),
      advance_(context.node.runtime, [this] { Advance(); }) {}

inline StagedWrite& WriteStage::Begin(Slot slot, Ticket ticket) {
  if (newest_->count == 0) advance_.Request();
  if (newest_->count == 0 || shard_count_ == 0) shard_count_ = context_.node.map().shards.size();
  StagedWrite& write = newest_->room[newest_->count++];
  write.ticket = ticket;
  write.slot = slot;
  write.shard = ShardOf(slot, shard_count_);
  write.keys = write.bytes = 0;
  write.if_newer.reset();
  write.clock_round = 0;
  write.expires_at = 0;
  write.from_now = false;
  newest_->wanted.Add(&open_.line(write.shard));
  newest_->wanted.Add(context_.held_slots.AddressOf(slot));
  return write;
}

inline void WriteStage::Encode(StagedWrite& write, const Mutation& mutation, uint64_t hash) {
  const size_t before = newest_->entries.size();
  AppendMutation(newest_->entries, mutation, context_.node.settings.large_value_bytes);
  newest_->places.push_back({static_cast<uint32_t>(hash), write.bytes});
  if (mutation.expires_at != 0) {
    TERCET_CHECK(write.keys == 0);
    newest_->clock_round = write.clock_round = context_.clock_check.Begin();
    write.expires_at = mutation.expires_at;
    write.from_now = mutation.from_now;
  }
  ++write.keys;
  write.bytes += static_cast<uint32_t>(newest_->entries.size() - before);
}

inline void WriteStage::End() {
  // With no map it has no shard, and must be refused before one arrives.
  if (shard_count_ == 0) return Drain();
  if (newest_->count == kMostWrites || newest_->entries.size() >= kMostBytes) Advance();
}

void WriteStage::Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) {
  StagedWrite& write = Begin(slot, ticket);
  for (const Mutation& mutation : mutations) {
    const uint64_t hash = Hash(mutation.key);
    if (mutation.version) versions_.Raise(hash, *mutation.version);
    Encode(write, mutation, hash);
  }
  if (!mutations.empty()) context_.traffic.OnWrite(mutations.front().key);
  End();
}

void WriteStage::WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket) {
  StagedWrite& write = Begin(slot, ticket);
  write.key_hash = Hash(mutation.key);
  write.if_newer = mutation.version;
  newest_->wanted.Add(versions_.AddressOf(write.key_hash));
  Encode(write, mutation, write.key_hash);
  context_.traffic.OnWrite(mutation.key);
  End();
}

void WriteStage::Update(Slot slot, Change change, Ticket ticket) {
  if (!change.reads.keys.empty()) context_.traffic.OnWrite(change.reads.keys[0]);
  StagedWrite& write = Begin(slot, ticket);
  if (change.counts_from_now) newest_->clock_round = write.clock_round = context_.clock_check.Begin();
  write.change = std::make_unique<Change>(std::move(change));
  End();
}

void WriteStage::FetchRows(Group& group) {
  KeyGroup<Sought> sought;
  const auto seek = [&](ShardId shard, std::string_view key) {
    if (Top* top = host_.CurrentTop(shard)) sought.push_back({key, top});
    if (sought.size() < sought.capacity()) return;
    SeekInMemtables({sought.data(), sought.size()});
    sought.clear();
  };
  std::string_view entries = group.entries.view();
  for (const StagedWrite& write : group.writes()) {
    if (write.change && write.change->reads.keys.size() <= kKeysAtOnce) {
      for (const std::string_view key : write.change->reads.keys) seek(write.shard, key);
    } else if (write.if_newer && versions_.BoundOf(write.key_hash) >= *write.if_newer) {
      seek(write.shard, FirstEntry(entries).key);
    }
    entries.remove_prefix(write.bytes);
  }
  if (sought.size() > 1) SeekInMemtables({sought.data(), sought.size()});
}

inline bool WriteStage::TryToEnter(const StagedWrite& write, std::string_view entries, std::span<const Place> places,
                                   const TimeOfDay& now) {
  const ShardLine& line = open_.line(write.shard);
  if (write.change || !line.passable || (line.has_lanes && context_.held_slots.MayHold(write.slot)) ||
      !context_.budget.Admits() || context_.outcomes.UnheardRefusal(write.slot) != nullptr ||
      context_.outcomes.listener().Bars(write.slot, write.ticket)) {
    return false;
  }
  if (write.expires_at != 0) {
    if (context_.clock_check.Of(write.clock_round) != ClockCheck::Verdict::kRight || !now.known()) return false;
    const std::optional<UnixMs> logged = host_.LoggedWallOf(write.shard);
    if (!logged || *logged > now.latest) return false;
    if (write.from_now ? !now.Measures(write.expires_at)
                       : write.expires_at <= now.latest + context_.step_back_check.NearMs())
      return false;
  }
  if (write.if_newer) {
    const Ceiling& unseen = line.unseen_versions;
    const std::string_view key = unseen.outliers.empty() ? "" : FirstEntry(entries).key;
    if (!unseen.IsBelow(*write.if_newer, key) || !versions_.RaiseIfBelow(write.key_hash, *write.if_newer)) return false;
  }
  if (write.from_now) {
    dated_.Clear();
    AppendExpiring(dated_, FirstEntry(entries), write.DeadlineFrom(now.latest));
    entries = dated_.view();
    open_.line(write.shard).dated = true;
  }
  open_.Enter(write.shard, write.ticket, entries, places);
  return true;
}

bool WriteStage::AwaitsClock(const Group& group) const {
  return group.clock_round != 0 && context_.clock_check.Of(group.clock_round) == ClockCheck::Verdict::kAwaited;
}

void WriteStage::PassOn(size_t most_held_bytes) {
  if (newest_->count > 0) {
    if (held_.empty() && !AwaitsClock(*newest_)) return PassOn(*newest_);
    if (spare_.empty()) spare_.push_back(std::make_unique<Group>());
    held_bytes_ += newest_->bytes();
    held_.push_back(std::exchange(newest_, std::move(spare_.back())));
    spare_.pop_back();
    LimitHold();
  }
  while (!held_.empty() && (held_bytes_ > most_held_bytes || !AwaitsClock(*held_.front()))) {
    Group& group = *spare_.emplace_back(std::move(held_.front()));
    held_.pop_front();
    held_bytes_ -= group.bytes();
    PassOn(group);
  }
}

void WriteStage::LimitHold() {
  if (held_.empty() || std::exchange(hold_limited_, true)) return;
  context_.node.runtime.After(kLongestHold, life_.Bind([this, round = held_.front()->clock_round] {
    hold_limited_ = false;
    context_.clock_check.Of(round) == ClockCheck::Verdict::kAwaited ? Drain() : Advance();
    LimitHold();
  }));
}

void WriteStage::PassOn(Group& group) {
  group.wanted.Fetch();
  FetchRows(group);
  boost::container::static_vector<ShardId, kMostWrites> shards;
  Ticket marks = 0;
  for (const StagedWrite& write : group.writes()) {
    shards.push_back(write.shard);
    marks |= write.ticket;
  }
  if ((marks & kAtFarBeat) != 0) context_.group_commit.rounds().OnArrival(context_.node.runtime.Now());
  open_.PrefetchEnds({shards.data(), shards.size()});
  const bool all_queue = context_.node.map().lease.ending || context_.logs.members_spent() ||
                         context_.fences.LeaseLapsed() || AwaitsSecond(context_.node) ||
                         context_.node.runtime.Chaos("write.look_up_needlessly");
  const TimeOfDay now = group.clock_round != 0 ? TimeOfDayAt(context_.node) : TimeOfDay();
  const Place* next_place = group.places.data();
  const char* next_entry = group.entries.data();
  for (StagedWrite& write : std::span(group.room).first(std::exchange(group.count, 0))) {
    const std::span places(std::exchange(next_place, next_place + write.keys), write.keys);
    const std::string_view entries(std::exchange(next_entry, next_entry + write.bytes), write.bytes);
    if (!all_queue && TryToEnter(write, entries, places, now)) continue;
    host_.Queue(std::move(write), entries);
  }
  const bool none_arrived_meanwhile = newest_->count == 0;
  TERCET_CHECK(none_arrived_meanwhile);
  group.places.clear();
  group.clock_round = 0;
  // There may be hundreds of spare groups.
  if (group.entries.capacity() > (&group == newest_.get() ? 2 * kMiB : 2 * kMostBytes)) {
    group.entries = {};
    group.places.shrink_to_fit();
  }
  group.entries.Clear();
  if (dated_.capacity() > kMostBytes) dated_ = {};
}

}  // namespace tercet
