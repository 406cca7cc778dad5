#include "roles/write/write_queue.h"

#include <algorithm>
#include <ranges>

#include "store/run.h"

namespace tercet {
namespace {

constexpr uint64_t kPendingOverhead = 256;
// Updates that wait for one slot share one lookup, so that a pipeline of them does not pay a round trip each.
constexpr size_t kWritesPerLookup = 256;
// Once debt has made one write wait in vain, others are refused this many times sooner. If all waited in full, the
// queues would fill, and the rest of the overload would pile up in sockets, with no answer. The wait shrinks
// gradually, since refusing most of the queue in one turn would hold up reads.
constexpr int kSheddingHaste = 5;
constexpr Duration kSheddingLasts = 500ms;

}  // namespace

WriteQueue::WriteQueue(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, Lookup lookup)
    : context_(context),
      log_(context.logs.Of(shard)),
      batches_(batches),
      clock_(clock),
      lookup_(std::move(lookup)),
      by_slot_(kSlotCount / context.node.map().shards.size()) {}

void WriteQueue::Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) {
  const auto encode = [&](std::string& batch) {
    for (const Mutation& mutation : mutations)
      AppendMutation(batch, mutation, context_.node.settings.large_value_bytes);
  };
  if (gate_.empty() && ready() && context_.admitting() && !context_.scans.holding() && !Locked(slot)) {
    return batches_.Add(slot, ticket, encode);
  }
  Pending pending{.slot = slot, .ticket = ticket};
  encode(pending.batch);
  Enqueue(std::move(pending));
}

void WriteQueue::Update(Slot slot, Query reads, Decide decide, Ticket ticket) {
  Enqueue({.slot = slot, .ticket = ticket, .reads = std::move(reads), .decide = std::move(decide)});
}

void WriteQueue::Enqueue(Pending pending) {
  pending.deadline = context_.Deadline();
  pending.bytes = kPendingOverhead + pending.batch.size();
  context_.queued_bytes += pending.bytes;
  gate_.push_back(std::move(pending));
  if (down_ && !ready()) return RefuseAll(Down());
  context_.on_queued();
}

bool WriteQueue::Held(const Pending& pending) const {
  if (!context_.scans.holding()) return false;
  std::string_view rest = pending.batch;
  while (const auto entry = TakeEntry(rest)) {
    if (context_.scans.Holds(entry->key)) return true;
  }
  return std::ranges::any_of(pending.reads.keys, [this](std::string_view key) { return context_.scans.Holds(key); });
}

void WriteQueue::Append(const Pending& pending) {
  context_.queued_bytes -= pending.bytes;
  batches_.Add(pending.slot, pending.ticket, [&](std::string& batch) { batch += pending.batch; });
}

void WriteQueue::Refuse(const Pending& pending, const Error& error) {
  context_.queued_bytes -= pending.bytes;
  context_.outcomes.Refuse(pending.slot, pending.ticket, error);
}

void WriteQueue::RefuseAll(const Error& error) {
  Unlock();
  for (const Pending& pending : std::exchange(gate_, {})) Refuse(pending, error);
}

void WriteQueue::Unlock() {
  lookups_.Reset();
  due_.clear();
  if (std::exchange(locked_slots_, 0) == 0) return;
  for (Queue& queue : by_slot_) gate_.splice(gate_.begin(), queue);
}

void WriteQueue::Advance() {
  if (ready()) {
    down_ = false;
    unready_since_.reset();
  }
  if (idle() || std::exchange(advancing_, true)) return;
  while (!gate_.empty() && ready() && context_.admitting()) {
    Pending& next = gate_.front();
    if (!Locked(next.slot)) {
      if (!next.decide && !Held(next)) {
        Append(next);
        gate_.pop_front();
        continue;
      }
      ++locked_slots_;
      due_.push_back(next.slot);
    }
    Queue& queue = QueueOf(next.slot);
    queue.splice(queue.end(), gate_, gate_.begin());
  }
  for (const Slot slot : std::exchange(due_, {})) AdvanceSlot(slot);
  RefuseLate();
  advancing_ = false;
}

void WriteQueue::RefuseLate() {
  const Instant now = context_.node.runtime.Now();
  const Duration timeout = context_.node.settings.request_timeout;
  if (!ready()) {
    Unlock();
    // Time spent waiting for the debt says nothing of whether the shard is down.
    if (!unready_since_) unready_since_ = now;
    if (gate_.empty() || std::max(gate_.front().deadline, *unready_since_ + timeout) >= now) return;
    down_ = true;
    return RefuseAll(Down());
  }
  const bool in_debt = !context_.admission.open();
  if (now >= context_.shedding_until) context_.shedding_since = now;
  const Duration cut =
      in_debt ? std::min((now - context_.shedding_since) * kSheddingHaste, timeout - timeout / kSheddingHaste) : 0s;
  for (; !gate_.empty() && gate_.front().deadline - cut < now; gate_.pop_front()) {
    if (in_debt) context_.shedding_until = now + kSheddingLasts;
    Refuse(gate_.front(),
           {Code::kOverloaded, in_debt ? "this write node is at its debt limit; see `tercet status` for the bottleneck"
                                       : "this write node can't keep up; add write nodes"});
  }
}

void WriteQueue::AdvanceSlot(Slot slot) {
  Queue& queue = QueueOf(slot);
  if (queue.empty()) return;
  for (; !queue.empty(); queue.pop_front()) {
    if (!ready() || Held(queue.front())) return due_.push_back(slot);
    if (!context_.admitting()) {
      // Back at the gate they wait for the debt, and are refused for it, as all others are.
      gate_.splice(gate_.begin(), queue);
      break;
    }
    if (queue.front().decide) break;
    Append(queue.front());
  }
  if (queue.empty()) {
    --locked_slots_;
    return;
  }
  batches_.WhenCommitted(slot, context_.Deadline(), lookups_.Bind([this, slot](const Result<>& committed) {
    if (!committed) return OnLookedUp(slot, 1, {}, Fail(committed.error()));
    LookUp(slot, kWritesPerLookup);
  }));
}

void WriteQueue::LookUp(Slot slot, size_t most_writes) {
  const Queue& queue = QueueOf(slot);
  const size_t count = std::min(queue.size(), most_writes);
  Query query{.keys_only = true};
  std::vector<std::string_view> keys;
  for (const Pending& pending : std::views::take(queue, static_cast<ptrdiff_t>(count))) {
    if (!pending.decide) continue;
    std::ranges::copy(pending.reads.keys, std::back_inserter(keys));
    query.keys_only &= pending.reads.keys_only;
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  query.keys.Append(keys);
  auto done = lookups_.Bind([this, slot, count, keys = query.keys](Result<Answer> answer) {
    OnLookedUp(slot, count, keys, std::move(answer));
  });
  // With only what the wait for the debt has left of a write's time, any hitch would look like an outage.
  lookup_(std::move(query), context_.Deadline(), std::move(done));
}

void WriteQueue::OnLookedUp(Slot slot, size_t count, const Strings& keys, Result<Answer> answer) {
  Queue& queue = QueueOf(slot);
  if (answer && answer->rows.size() != keys.size())
    answer = Fail(Code::kUnavailable, "a lookup had a malformed answer");
  if (!answer && answer.error().code == Code::kInvalid) {
    // Together their values are too large for one answer.
    if (count > 1) return LookUp(slot, 1);
    Refuse(queue.front(), answer.error());
    queue.pop_front();
  } else if (!answer && answer.error().code == Code::kOverloaded) {
    for (const Pending& pending : std::exchange(queue, {})) Refuse(pending, answer.error());
  } else if (!answer) {
    const Error error{Code::kUnavailable, answer.error().message};
    for (const Pending& pending : std::exchange(queue, {})) Refuse(pending, error);
    std::erase_if(gate_,
                  [&](const Pending& pending) { return pending.slot == slot && (Refuse(pending, error), true); });
  } else {
    clock_.Observe(answer->time);
    DecideAndAppend(queue, count, keys, answer->rows);
  }
  if (queue.empty()) {
    --locked_slots_;
  } else {
    due_.push_back(slot);
    context_.on_queued();
  }
}

// A decision holds only in this epoch and can't be made twice, so it enters the log at once.
void WriteQueue::DecideAndAppend(Queue& queue, size_t count, const Strings& keys, std::vector<Row>& rows) {
  const auto row_of = [&](std::string_view key) -> Row* {
    const auto key_of = [&](const Row& row) { return keys[static_cast<size_t>(&row - rows.data())]; };
    const auto found = std::ranges::lower_bound(rows, key, {}, key_of);
    return found != rows.end() && key_of(*found) == key ? &*found : nullptr;
  };
  const UnixMs now = clock_.Now();
  std::vector<Row> seen;
  for (; count > 0 && context_.admitting() && !Held(queue.front()); --count, queue.pop_front()) {
    Pending& pending = queue.front();
    if (pending.decide) {
      seen.clear();
      for (const std::string_view key : pending.reads.keys) seen.push_back(*row_of(key));
      bool depends_on_time = false;
      for (Row& row : seen) depends_on_time |= row.AgeTo(now);
      for (Mutation& mutation : pending.decide(seen)) {
        if (!mutation.value && mutation.version) {
          mutation.forget_at = clock_.After(context_.node.settings.keep_versions_for);
          depends_on_time = true;
        }
        AppendMutation(pending.batch, mutation, context_.node.settings.large_value_bytes);
      }
      if (depends_on_time) {
        clock_.Observe(now);
        batches_.Stamp(now);
      }
    }
    std::string_view rest = count > 1 ? std::string_view(pending.batch) : std::string_view();
    while (const auto entry = TakeEntry(rest)) {
      if (Row* row = row_of(entry->key)) *row = RowOf(entry->state, false).value();
    }
    Append(pending);
  }
}

}  // namespace tercet
