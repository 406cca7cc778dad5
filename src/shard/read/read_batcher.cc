#include "shard/read/read_batcher.h"

#include <algorithm>
#include <iterator>

#include "base/prefetch.h"
#include "store/room.h"

namespace tercet {
namespace {

// Enough to make the cost of a query small for each key. If they are on disk, one worker reads them one by one.
constexpr size_t kBatchKeys = 32;
constexpr size_t kUsualKeyBytes = 24;
constexpr size_t kBusyKeys = 4;
constexpr Duration kLongestWait = 4ms;

void CheckRows(Result<Answer>& answer, size_t keys) {
  if (answer && answer->rows.size() != keys) answer = Fail(Code::kUnavailable, "a read had a malformed answer");
}

}  // namespace

ReadBatcher::ReadBatcher(Runtime& runtime, const Duration& timeout, Reader reader)
    : runtime_(runtime),
      timeout_(timeout),
      reader_(std::move(reader)),
      flush_(runtime, [this] { FlushUnlessBusy(); }) {}

void ReadBatcher::Read(Query query, AnswerCallback done) {
  if (query.range || query.keys.size() > kBatchKeys / 2 || !query.spares_value.empty() || query.room > kSmallRoom)
    return reader_(std::move(query), runtime_.Now() + timeout_, std::move(done));
  Batch& batch = Open(query.keys_only ? kKeysOnly : kValues);
  if (batch.wanted_room + query.room > kSmallRoom) Send(std::exchange(batch, {}));
  batch.wanted_room += query.room;
  // Reads that need less than they have asked for leave it to the others.
  batch.query.room = query.room != 0 && (batch.members.empty() || batch.query.room != 0) ? kSmallRoom : 0;
  Prepare(batch);
  if (batch.members.size() == 1) batch.members.reserve(kBatchKeys);
  batch.members.push_back({std::move(done), static_cast<uint32_t>(query.keys.size())});
  if (!query.newer.empty()) {
    batch.query.newer.resize(batch.query.keys.size());
    batch.query.newer.insert(batch.query.newer.end(), query.newer.begin(), query.newer.end());
  }
  batch.query.keys.Append(query.keys);
  batch.query.keys_only = query.keys_only;
  batch.query.shows_versions |= query.shows_versions;
  if (batch.query.keys.size() >= kBatchKeys) Send(std::exchange(batch, {}));
}

void ReadBatcher::Get(std::string_view key, ReadListener& listener, Ticket ticket) {
  Batch& batch = Open(kGets);
  listener_ = &listener;
  Prepare(batch);
  batch.tickets.reserve(kBatchKeys);
  batch.tickets.push_back(ticket);
  batch.query.keys.Add(key);
  if (batch.tickets.size() == kBatchKeys) SendGets();
}

ReadBatcher::Batch& ReadBatcher::Open(Kind kind) {
  if (!open_[kind]) open_[kind] = std::make_unique<Batch>();
  return *open_[kind];
}

void ReadBatcher::Prepare(Batch& batch) {
  const size_t reads = batch.members.size() + batch.tickets.size();
  if (reads == 1) batch.query.keys.Reserve(kBatchKeys, kBatchKeys * kUsualKeyBytes);
  if (reads > 0) return;
  batch.deadline = runtime_.Now() + timeout_;
  flush_.Request();
}

void ReadBatcher::FlushUnlessBusy() {
  if (keys_in_flight_ < kBusyKeys) return Flush();
  if (std::exchange(timer_set_, true)) return;
  AtNextBeat(runtime_, kLongestWait, life_.Bind([this] {
    timer_set_ = false;
    Flush();
  }));
}

void ReadBatcher::Flush() {
  for (const auto& batch : open_) {
    if (batch && !batch->members.empty()) Send(std::exchange(*batch, {}));
  }
  if (open_[kGets] && !open_[kGets]->tickets.empty()) SendGets();
}

void ReadBatcher::SendGets() {
  Batch& batch = Open(kGets);
  const size_t crowd = batch.tickets.size() > 1 ? batch.tickets.size() : 0;
  keys_in_flight_ += crowd;
  auto done = [weak = std::weak_ptr(self_), &listener = *listener_, crowd,
               tickets = std::exchange(batch.tickets, {})](Result<Answer> answer) {
    if (const auto self = weak.lock()) (*self)->OnAnswered(crowd);
    CheckRows(answer, tickets.size());
    // Together their values are too large for one answer, so each is asked for again.
    if (!answer && answer.error().code == Code::kInvalid && crowd > 0)
      answer = Answer{std::vector(crowd, Row{.withheld = true})};
    listener.OnRead(tickets, answer);
  };
  reader_({.keys = std::exchange(batch.query.keys, {}), .room = kSmallRoom}, batch.deadline, std::move(done));
}

void ReadBatcher::Send(Batch batch) {
  if (!batch.query.newer.empty()) batch.query.newer.resize(batch.query.keys.size());
  if (batch.members.size() == 1) {
    return reader_(std::move(batch.query), batch.deadline, std::move(batch.members.front().done));
  }
  keys_in_flight_ += batch.query.keys.size();
  Query query = batch.query;
  const Instant deadline = batch.deadline;
  reader_(std::move(query), deadline,
          [weak = std::weak_ptr(self_), batch = std::move(batch)](Result<Answer> answer) mutable {
            const auto self = weak.lock();
            if (self) (*self)->OnAnswered(batch.query.keys.size());
            CheckRows(answer, batch.query.keys.size());
            if (answer || answer.error().code != Code::kInvalid) return Share(batch, std::move(answer));
            if (self) return (*self)->ReadApart(batch);
            Share(batch, Fail(Code::kUnavailable, "the slot is changing hands"));
          });
}

void ReadBatcher::OnAnswered(size_t keys) {
  keys_in_flight_ -= keys;
  if (timer_set_ && keys_in_flight_ < kBusyKeys) flush_.Request();
}

void ReadBatcher::Share(Batch& batch, Result<Answer> answer) {
  if (!answer) {
    for (Member& member : batch.members) member.done(Fail(answer.error()));
    return;
  }
  PrefetchBytes(batch.members.data(), batch.members.size() * sizeof(Member));
  auto next = std::make_move_iterator(answer->rows.begin());
  for (Member& member : batch.members) {
    const auto first = std::exchange(next, next + member.keys);
    member.done(Answer{std::vector(first, next), answer->position, answer->time, answer->wall});
  }
}

// Together their values are too large for one answer.
void ReadBatcher::ReadApart(Batch& batch) {
  runtime_.Count("read.batch_split");
  size_t next = 0;
  for (Member& member : batch.members) {
    Query query{
        .keys_only = batch.query.keys_only, .shows_versions = batch.query.shows_versions, .room = batch.query.room};
    while (query.keys.size() < member.keys) query.keys.Add(batch.query.keys[next++]);
    reader_(std::move(query), batch.deadline, std::move(member.done));
  }
}

}  // namespace tercet
