#pragma once

#include <array>
#include <memory>
#include <vector>

#include "runtime/schedule.h"
#include "store/query.h"

namespace tercet {

// Joins one shard's reads of keys that arrive in one turn of the loop into queries of a few dozen keys. Each of those
// is confirmed, pinned and sent to the deep levels once. Reads in one query share its position, and its failure.
class ReadBatcher {
 public:
  using Reader = Function<void(Query, Instant deadline, AnswerCallback)>;

  ReadBatcher(Runtime& runtime, Reader reader);

  // Ranges and long lists of keys are passed on at once.
  void Read(Query query, Instant deadline, AnswerCallback done);
  // Passes on the reads that wait for the end of the turn. Call it before destroying this, unless the node is ending.
  void Flush();

 private:
  struct Member {
    AnswerCallback done;
    uint32_t keys = 0;
  };
  struct Batch {
    std::vector<std::string> keys;
    std::vector<Member> members;
    Instant deadline = Instant::max();
    bool keys_only = false;
  };

  void Send(Batch batch);
  static void Share(Batch& batch, Result<Answer> answer);
  static void ReadApart(Batch& batch, Reader& reader);

  Runtime& runtime_;
  std::shared_ptr<Reader> reader_;  // Shared only so that a late answer can tell whether this is gone.
  std::array<Batch, 2> open_;       // By `keys_only`.
  Deferred flush_;
};

}  // namespace tercet
