#include "resp/memory_backend.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/hash.h"
#include "base/slot.h"
#include "store/counting.h"
#include "store/room.h"

namespace tercet::resp {

void MemoryBackend::Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) {
  calls.emplace_back("write");
  std::deque<std::string> text;
  std::vector<Mutation> copies;
  for (Mutation mutation : mutations) {
    mutation.key = text.emplace_back(mutation.key);
    if (mutation.value) mutation.value = text.emplace_back(*mutation.value);
    copies.push_back(mutation);
  }
  waiting_[slot].push_back({ticket, {}, [text = std::move(text), copies](std::span<const Row>) { return copies; }});
  ApplyLater(slot);
}

void MemoryBackend::WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket) {
  calls.emplace_back("write if newer");
  auto decide = [this, ticket, key = std::string(mutation.key), value = std::string(*mutation.value),
                 version = mutation.version](std::span<const Row> rows) -> std::vector<Mutation> {
    if (rows.front().version < version) return {{key, value, version}};
    listener_->OnTooOld(ticket);
    return {};
  };
  waiting_[slot].push_back({ticket, {.keys = {mutation.key}}, std::move(decide)});
  ApplyLater(slot);
}

void MemoryBackend::Update(Slot slot, Change change, Ticket ticket) {
  calls.emplace_back(change.reads.keys_only ? "update keys_only" : "update");
  waiting_[slot].push_back({ticket, std::move(change.reads), std::move(change.decide)});
  ApplyLater(slot);
}

void MemoryBackend::NoteRead(const Query& query, const ReadMode& mode) {
  calls.push_back(std::string("read") + (query.keys_only ? " keys_only" : "") + (mode.from_backup ? " backup" : "") +
                  (mode.local_since ? " local" : "") + (mode.through_owner ? " through_owner" : ""));
  last_mode = mode;
}

void MemoryBackend::Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) {
  NoteRead(query, mode);
  AnswerLater(shard, std::move(query), std::move(done));
}

void MemoryBackend::Get(ShardId shard, std::string_view key, const ReadMode& mode, ReadListener& listener,
                        Ticket ticket) {
  const Query query{.keys = {key}, .room = FirstRoom(1)};
  if (!hold_reads && !read_error && runtime_.Random() % 2 == 0) {
    const Answer early = Evaluate(shard, query);
    const Row& row = early.rows.front();
    if (!row.withheld &&
        listener.OnFoundEarly(ticket, row.live ? std::optional(row.value.view()) : std::nullopt, early.position)) {
      NoteRead(query, mode);
      return runtime_.After(RandomDelay(), [this, &listener, ticket] {
        read_error ? listener.OnRead({&ticket, 1}, Fail(*read_error)) : listener.OnConfirmed(ticket);
      });
    }
  }
  Read(shard, query, mode, [&listener, ticket](const Result<Answer>& answer) {
    listener.OnRead({&ticket, 1}, answer);
  });
}

void MemoryBackend::Gather(Query query, AnswerCallback done) {
  calls.emplace_back("gather");
  AnswerLater(std::nullopt, std::move(query), std::move(done));
}

void MemoryBackend::SetAccepting(bool accepting) {
  accepting_ = accepting;
  if (accepting) listener_->OnAccepting();
}

void MemoryBackend::Release(Slot slot) {
  held_.erase(slot);
  for (size_t i = 0; i < waiting_[slot].size(); ++i) ApplyLater(slot);
}

void MemoryBackend::FailWaiting(Slot slot, const Error& error) {
  held_.erase(slot);
  std::vector<Ticket> tickets;
  for (const Waiting& write : std::exchange(waiting_[slot], {})) tickets.push_back(write.ticket);
  listener_->OnWritten(tickets, &error);
}

void MemoryBackend::AnswerHeldRead(size_t index) {
  Task answer = std::move(held_reads.at(index));
  held_reads.erase(held_reads.begin() + static_cast<ptrdiff_t>(index));
  answer();
}

void MemoryBackend::Put(const std::string& key, const std::string& value) { Apply({key, value}); }

std::optional<std::string> MemoryBackend::Get(const std::string& key) const {
  const auto found = rows_.find(key);
  if (found == rows_.end() || !found->second.live) return std::nullopt;
  return std::string(found->second.value.view());
}

void MemoryBackend::ApplyLater(Slot slot) {
  runtime_.After(RandomDelay(), [this, slot] {
    std::deque<Waiting>& queue = waiting_[slot];
    if (held_.contains(slot) || queue.empty()) return;
    Waiting write = std::move(queue.front());
    queue.pop_front();
    for (const Mutation& mutation : write.decide(Evaluate(std::nullopt, write.reads).rows)) {
      TERCET_CHECK(SlotOf(mutation.key) == slot);
      if (!mutation.no_op) Apply(mutation);
    }
    listener_->OnWritten({&write.ticket, 1}, nullptr);
  });
}

void MemoryBackend::Apply(const Mutation& mutation) {
  ++position_;
  listener_->watches().OnWritten(Checksum(mutation.key));
  const std::string key(mutation.key);
  if (mutation.value) {
    rows_[key] = {"", true, Bytes::Copy(*mutation.value), mutation.value->size(), mutation.version};
  } else if (mutation.version) {
    rows_[key] = {.version = mutation.version};
  } else {
    rows_.erase(key);
  }
}

void MemoryBackend::AnswerLater(std::optional<ShardId> shard, Query query, AnswerCallback done) {
  Task answer = [this, shard, query = std::move(query), done = std::move(done)]() mutable {
    if (read_error) return done(Fail(*read_error));
    done(Evaluate(shard, query));
  };
  if (hold_reads) {
    held_reads.push_back(std::move(answer));
  } else if (runtime_.Random() % 4 == 0) {
    answer();
  } else {
    runtime_.After(RandomDelay(), std::move(answer));
  }
}

Answer MemoryBackend::Evaluate(std::optional<ShardId> shard, const Query& query) const {
  const auto in_shard = [&](const std::string& key) {
    return !shard || ShardOf(SlotOf(key), map_.shards.size()) == *shard;
  };
  Answer answer{.position = position_};
  for (const std::string_view name : query.keys) {
    const std::string key(name);
    TERCET_CHECK(in_shard(key));
    const auto found = rows_.find(key);
    answer.rows.push_back(found == rows_.end() ? Row{} : found->second);
  }
  if (query.range) {
    size_t entries = 0;
    for (const auto& [key, row] : rows_) {
      if (!query.range->Contains(key)) continue;
      if (query.step && ++entries > step_entries) {
        answer.rows.push_back({.key = key, .stops = true});
        break;
      }
      if (row.live && in_shard(key)) answer.rows.emplace_back(row).key = key;
    }
    if (query.reverse) std::ranges::reverse(answer.rows);
    answer.rows.resize(std::min<size_t>(answer.rows.size(), query.limit));
    if (query.counts) Fold(*query.counts, std::exchange(answer.rows, {}), answer.rows);
  }
  for (size_t i = 0; i < answer.rows.size(); ++i) {
    if (!query.WantsValue(i)) answer.rows[i].value = {};
  }
  return answer;
}

}  // namespace tercet::resp
