#pragma once

#include <array>
#include <memory>
#include <vector>

#include "api/backend.h"
#include "runtime/schedule.h"

namespace tercet {

// Joins one shard's reads of keys that arrive in one turn of the loop into queries of a few dozen keys. Each of those
// is confirmed, pinned and sent to the deep levels once. Reads in one query share its position, and its failure.
//
// While an earlier query of several reads is in flight, new reads would only queue behind it. So they wait here,
// where they can be joined, for its answer or a few milliseconds.
class ReadBatcher {
 public:
  using Reader = Function<void(Query, Instant deadline, AnswerCallback)>;

  // A read may take `timeout`, which outlives this.
  ReadBatcher(Runtime& runtime, const Duration& timeout, Reader reader);

  // Ranges, large values and long lists of keys are passed on at once.
  void Read(Query query, AnswerCallback done);
  // As Backend::Get.
  void Get(std::string_view key, ReadListener& listener, Ticket ticket);
  // Passes on the reads that wait. Call it before destroying this, unless the node is ending.
  void Flush();

 private:
  struct Member {
    AnswerCallback done;
    uint32_t keys = 0;
  };
  struct Batch {
    Query query;
    std::vector<Member> members;
    std::vector<Ticket> tickets;  // In place of members, one for each key.
    Instant deadline;
    uint64_t wanted_room = 0;
  };

  enum Kind : uint8_t { kValues, kKeysOnly, kGets, kKinds };

  Batch& Open(Kind kind);
  // Call it before each read is added.
  void Prepare(Batch& batch);
  void FlushUnlessBusy();
  void Send(Batch batch);
  void SendGets();
  void OnAnswered(size_t keys);
  static void Share(Batch& batch, Result<Answer> answer);
  void ReadApart(Batch& batch);

  Runtime& runtime_;
  const Duration& timeout_;
  Reader reader_;
  ReadListener* listener_ = nullptr;
  std::array<std::unique_ptr<Batch>, kKinds> open_;  // Most shards never need most of them.
  size_t keys_in_flight_ = 0;                        // In queries of several reads.
  bool timer_set_ = false;
  Deferred flush_;
  std::shared_ptr<ReadBatcher*> self_ = std::make_shared<ReadBatcher*>(this);
  Lifetime life_;
};

}  // namespace tercet
