#pragma once

#include <memory>
#include <vector>

#include "deep/cold_reads.h"
#include "deep/remote_reader.h"
#include "deep/trees.h"

namespace tercet::deep {

// Answers queries from a holder's trees: at once if the blocks are in memory, and else through ColdReads.
class ReadServer {
 public:
  struct Hooks {
    Function<Result<std::shared_ptr<const Tree>>(const DeepQuery&)> find_tree;
    Callback<ShardId> on_failure;  // A file may have been marked damaged.
  };

  ReadServer(Runtime& runtime, Peers& peers, RemoteReader& remote, Hooks hooks);

  // For this node's own reads. Turns to other holders if it has no sound tree. May answer before it returns.
  void Read(DeepQuery query, AnswerCallback done);

 private:
  struct Request;

  void Serve(NodeId asker, std::vector<DeepQuery> queries, Responder<DeepQueries> respond);
  void Reply(Request& request);
  void Conclude(DeepQuery query, Result<Answer> answer, AnswerCallback done);
  Result<Answer> ReadFromMemory(const Tree& tree, const Query& query, Misses& misses);

  Runtime& runtime_;
  Peers& peers_;
  RemoteReader& remote_;
  Hooks hooks_;
  ColdReads cold_;
  Lifetime life_;
};

}  // namespace tercet::deep
