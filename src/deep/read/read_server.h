#pragma once

#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "deep/common/trees.h"
#include "deep/read/cold_reads.h"
#include "deep/read/key_batch.h"
#include "deep/read/remote_reader.h"
#include "runtime/byte_budget.h"

namespace tercet::deep {

// Answers queries from a holder's trees: at once if the blocks are in memory, and else through ColdReads. A request
// that can't end in one turn reserves all that it may come to hold, and until then holds only its queries.
class ReadServer {
 public:
  struct Hooks {
    FindTree find_tree;
    Callback<ShardId> on_failure;  // A file may have been marked damaged.
  };

  // Nobody awaits a read for longer than `timeout`.
  ReadServer(Runtime& runtime, Peers& peers, RemoteReader& remote, Duration timeout, Hooks hooks);

  // For this node's own reads. Turns to other holders if it has no sound tree, or its disk is slow. May answer before
  // it returns.
  void Read(DeepQuery query, AnswerCallback done);
  // Likewise, but only from memory, and before it returns. An ask that needs more fails with kWouldBlock.
  void Read(std::span<KeyAsker* const> askers);
  uint64_t answered_bytes() const { return answered_bytes_; }

 private:
  struct Request;
  struct OwnRead;
  struct ColdSearch {
    size_t index = 0;
    std::shared_ptr<const Tree> tree;
    Misses misses;
  };
  using ReadId = std::tuple<NodeId, Incarnation, uint64_t>;

  void Serve(const Process& asker, std::vector<DeepQuery> queries, Responder<DeepQueries> respond);
  void ServeKeys(const Process& asker, const DeepKeys& message, Responder<DeepKeys> respond);
  void Run(const std::shared_ptr<Request>& request);
  // Returns the searches that memory can't finish.
  std::vector<ColdSearch> ReadFromMemory(Request& request);
  Result<Answer> TryOnLoop(const Tree& tree, const Query& query, Io io);
  // Returns whether the request may go on now. If not, it is run again or refused.
  bool Reserve(const std::shared_ptr<Request>& request, const std::vector<ColdSearch>& cold);
  void Conclude(const std::shared_ptr<Request>& request);
  bool Backlogged(const Request& request, uint64_t reply_bytes);
  void Reply(Request& request, Result<std::vector<DeepAnswer>> reply);
  void OnSlow(const std::shared_ptr<OwnRead>& read, Duration waited);
  void AskOthers(const std::shared_ptr<OwnRead>& read);

  Runtime& runtime_;
  Peers& peers_;
  RemoteReader& remote_;
  const Duration timeout_;
  Hooks hooks_;
  ByteBudget queries_;
  // Two lines, so that small reads never wait behind large ones.
  ByteBudget small_;
  ByteBudget large_;
  std::set<ReadId> under_way_;
  size_t long_ranges_ = 0;  // That have been tried in this turn of the loop.
  uint64_t answered_bytes_ = 0;
  ColdReads cold_;
  Lifetime life_;
};

}  // namespace tercet::deep
