#pragma once

#include <set>

#include "archive/restore/context.h"
#include "archive/restore/load_batch.h"
#include "archive/restore/range_cache.h"
#include "deep/common/messages.h"

namespace tercet::restore {

// Gives merge nodes the files of the runs that are being loaded, as an owner gives those of a hand-off. Archived files
// pass straight through from the place, and the merge node checks their hashes.
class Lender {
 public:
  // `on_failure` hears of a file that is damaged or missing, or that can't be read for a minute.
  Lender(const Context& context, Callback<const Error&> on_failure);

  // Each shard has one load batch on offer at most. Null withdraws it.
  void Offer(ShardId shard, std::shared_ptr<const LoadBatch> load_batch);
  // A node can reach this process only over links that this has opened.
  void Call(NodeId merger, Task done);
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  void OnFetch(const deep::FetchChunk& fetch, Responder<deep::FetchChunk> respond);
  void OnDoubt(const deep::DoubtFile& doubt);
  void Judge(const Error& error);

  const Context& context_;
  Callback<const Error&> on_failure_;
  std::map<ShardId, std::shared_ptr<const LoadBatch>> batches_;
  RangeCache ranges_{context_.runtime, context_.place};
  std::set<FileId> doubted_;  // They are being read again.
  std::optional<Instant> failing_since_;
  uint64_t sent_bytes_ = 0;
  Lifetime life_;
};

}  // namespace tercet::restore
