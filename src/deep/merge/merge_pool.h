#pragma once

#include <deque>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/settings.h"
#include "deep/common/disk_room.h"
#include "deep/common/pacing.h"
#include "deep/merge/merge_policy.h"
#include "runtime/schedule.h"
#include "store/run.h"

namespace tercet::deep {

// Shares a node's merge threads and merge rate among its shards. The most urgent plan starts first. Merges that include
// a shard's oldest run and those that don't have separate slots, and take turns on the threads a step at a time, so a
// long merge never holds up the merging of new runs. Together they keep to the node's MergePace.
class MergePool {
 public:
  class Client {
   public:
    virtual ~Client() = default;

    virtual const std::vector<MergePlan>& plans() const = 0;
    // Calls Add unless the plan has become impossible. Either way, plans() no longer has the plan afterwards.
    virtual void Start(MergePlan plan) = 0;
  };

  struct Job {
    ShardId shard = 0;
    bool includes_oldest = false;
    bool purges = false;
    bool begun = false;
    uint64_t bytes_left = 0;  // An estimate.
    std::shared_ptr<RunMerge> merge;
    Callback<Result<std::shared_ptr<const Run>>> done;  // Set it to null to abandon the merge.
  };

  // `on_end` runs when a job of the shard has ended in any way, and left the files alone.
  MergePool(Runtime& runtime, const Settings& settings, DiskRoom& room, Callback<ShardId> on_end);

  // The shard's plans are the client's, until Withdraw, and its part in bulk() is now `bulk`. `spare_bytes` is as in
  // ShardShape.
  void Update(ShardId shard, Client& client, const Bulk& bulk, uint64_t spare_bytes);
  void Withdraw(ShardId shard);
  double NextStagger() { return StaggerOf(arrivals_++); }
  void Add(std::shared_ptr<Job> job);
  // Call it every kTick.
  void Tick(double hand_off_bytes_per_second);

  // Whether a job, even an abandoned one, may be writing files of the shard.
  bool Writing(ShardId shard) const;
  const Bulk& bulk() const { return bulk_; }
  double busy() const { return busy_; }
  bool idle() const { return jobs_.empty(); }
  // The input of the steps begun since the last call.
  uint64_t TakeProgress() { return std::exchange(progress_bytes_, 0); }

 private:
  // In the expanded bytes that steps count. Zero is no limit.
  uint64_t Rate() const;
  void Schedule();
  bool StartMostUrgent();
  void Step(const std::shared_ptr<Job>& job, uint64_t bytes);
  void ChargeOverrun(Job& job);
  void End(const std::shared_ptr<Job>& job);
  void ChangeSteps(int change);

  Runtime& runtime_;
  const Settings& settings_;
  DiskRoom& room_;
  size_t threads_;
  Callback<ShardId> on_end_;
  std::map<ShardId, Client*> clients_;  // Those that have plans.
  std::map<ShardId, Bulk> bulks_;
  std::map<ShardId, uint64_t> spares_;
  uint64_t least_spare_ = UINT64_MAX;  // Of those, as of the last Tick.
  uint32_t arrivals_ = 0;
  Bulk bulk_;  // Their sum.
  std::vector<std::shared_ptr<Job>> jobs_;
  std::deque<std::shared_ptr<Job>> ready_;  // Waiting for a thread.
  size_t steps_ = 0;                        // Running.
  double hand_off_bytes_per_second_ = 0;
  RateLimiter limiter_;
  Instant inputs_stay_until_;  // Scans may keep those of the last long merge.
  Instant paced_until_;        // Steps have lately had to wait for it.
  Instant steps_changed_;
  Instant sampled_;
  Duration step_time_{0};  // Since `sampled_`, summed over threads.
  double busy_ = 0;
  uint64_t progress_bytes_ = 0;
  Deferred schedule_;
  Lifetime resting_;
  Lifetime life_;
};

}  // namespace tercet::deep
