#pragma once

#include "archive/read/archived_state.h"
#include "archive/restore/lender.h"

namespace tercet::restore {

// Takes shards from kLoading to kLoaded. Workers pack a few of the archive's shards at a time, and each load batch's
// runs are then installed one by one. It goes on from the runs that an earlier command has loaded.
class Loader {
 public:
  // `done` may destroy this object. It also runs early if the shards must be asked anew what they lack.
  Loader(const Context& context, Lender& lender, archive::ArchivedState moment, States states,
         const std::vector<ShardId>& shards, Callback<Result<>> done);

  std::string Progress() const;

 private:
  // One shard of the archive, for some of the cluster's.
  struct Job {
    std::shared_ptr<const archive::Plan> plan;
    std::map<ShardId, ShardState> targets;
  };
  struct Delivery {
    std::shared_ptr<const LoadBatch> load_batch;
    std::shared_ptr<bool> job;  // Shared by its job's.
    size_t next_run = 0;
  };
  struct Target {
    size_t batches_left = 0;
    std::deque<Delivery> deliveries;  // The first is under way.
    // As in Restoration.
    ShardTime time;
    std::string base;
    uint64_t chains = 0;
  };

  void FindRoutes();
  void Advance();
  void Plan();
  void Pack(Job job);
  void Deliver(ShardId shard);
  void OnLoadAnswered(ShardId shard, const ShardState& state);
  void Close(ShardId shard);
  // Returns whether the shard is still this command's to fill. Otherwise all has ended.
  bool Stands(ShardId shard, const Result<ShardState>& state);
  void End(Result<> outcome);

  const Context& context_;
  Lender& lender_;
  const std::shared_ptr<const archive::ArchivedState> moment_;
  States states_;
  Callback<Result<>> done_;
  const size_t count_;
  std::map<ShardId, Target> targets_;  // Until they are loaded.
  const std::shared_ptr<std::deque<archive::Route>> unplanned_ = std::make_shared<std::deque<archive::Route>>();
  bool planning_ = true;  // A worker has `unplanned_`.
  std::deque<Job> jobs_;
  size_t jobs_under_way_ = 0;
  Lifetime life_;
};

}  // namespace tercet::restore
