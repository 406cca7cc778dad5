#pragma once

#include <memory>
#include <vector>

#include "deep/remote_reader.h"
#include "deep/trees.h"

namespace tercet::deep {

// Answers queries from a holder's trees: on the loop if the blocks are in memory, and else on a worker.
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
  void ReadFromDisk(const std::shared_ptr<Request>& request, std::vector<size_t> indexes);
  void Reply(Request& request);
  void Conclude(DeepQuery query, Result<Answer> answer, AnswerCallback done);
  Result<Answer> ReadFromMemory(const Tree& tree, const Query& query);

  Runtime& runtime_;
  Peers& peers_;
  RemoteReader& remote_;
  Hooks hooks_;
  size_t disk_jobs_ = 0;
  Lifetime life_;
};

}  // namespace tercet::deep
