#include "roles/common/read_batcher.h"

#include <algorithm>
#include <iterator>

namespace tercet {
namespace {

// Enough to make the cost of a query small for each key. If they are on disk, one worker reads them one by one.
constexpr size_t kBatchKeys = 32;

// Moves the next `count` items out of a list.
template <class Iterator>
auto Take(Iterator& next, uint32_t count) {
  const auto first = std::make_move_iterator(std::exchange(next, next + count));
  return std::vector(first, first + count);
}

}  // namespace

ReadBatcher::ReadBatcher(Runtime& runtime, Reader reader)
    : runtime_(runtime), reader_(std::make_shared<Reader>(std::move(reader))), flush_(runtime, [this] { Flush(); }) {}

void ReadBatcher::Read(Query query, Instant deadline, AnswerCallback done) {
  if (query.range || query.keys.size() > kBatchKeys / 2) return (*reader_)(std::move(query), deadline, std::move(done));
  Batch& batch = open_[query.keys_only ? 1 : 0];
  if (batch.members.size() == 1) {
    batch.keys.reserve(kBatchKeys);
    batch.members.reserve(kBatchKeys);
  }
  batch.members.push_back({std::move(done), static_cast<uint32_t>(query.keys.size())});
  if (batch.keys.empty()) {
    batch.keys = std::move(query.keys);
  } else {
    std::ranges::move(query.keys, std::back_inserter(batch.keys));
  }
  batch.deadline = std::min(batch.deadline, deadline);
  batch.keys_only = query.keys_only;
  if (batch.keys.size() >= kBatchKeys) return Send(std::exchange(batch, {}));
  flush_.Request();
}

void ReadBatcher::Flush() {
  for (Batch& batch : open_) {
    if (!batch.members.empty()) Send(std::exchange(batch, {}));
  }
}

void ReadBatcher::Send(Batch batch) {
  if (batch.members.size() == 1) {
    return (*reader_)({.keys = std::move(batch.keys), .keys_only = batch.keys_only}, batch.deadline,
                      std::move(batch.members.front().done));
  }
  Query query{.keys = batch.keys, .keys_only = batch.keys_only};
  const Instant deadline = batch.deadline;
  (*reader_)(
      std::move(query), deadline,
      [&runtime = runtime_, weak = std::weak_ptr(reader_), batch = std::move(batch)](Result<Answer> answer) mutable {
        if (answer && answer->rows.size() != batch.keys.size()) {
          answer = Fail(Code::kUnavailable, "a read had a malformed answer");
        }
        if (answer || answer.error().code != Code::kInvalid) return Share(batch, std::move(answer));
        // Together their values are too large for one answer.
        runtime.Count("read.batch_split");
        if (const auto reader = weak.lock()) return ReadApart(batch, *reader);
        Share(batch, Fail(Code::kUnavailable, "the slot is changing hands"));
      });
}

void ReadBatcher::Share(Batch& batch, Result<Answer> answer) {
  if (!answer) {
    for (Member& member : batch.members) member.done(Fail(answer.error()));
    return;
  }
  auto next = answer->rows.begin();
  for (Member& member : batch.members) member.done(Answer{Take(next, member.keys), answer->position});
}

void ReadBatcher::ReadApart(Batch& batch, Reader& reader) {
  auto next = batch.keys.begin();
  for (Member& member : batch.members) {
    reader({.keys = Take(next, member.keys), .keys_only = batch.keys_only}, batch.deadline, std::move(member.done));
  }
}

}  // namespace tercet
