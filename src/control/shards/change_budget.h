#pragma once

#include <array>
#include <map>

#include "base/units.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// How long a change of a shard's placement can wait.
enum class Priority : uint8_t {
  kSoon,       // It commits, but the loss of one more member would stop it.
  kAtLeisure,  // Its log has all its members.
  kNow,        // It may be unable to commit or read.
};

// Requires: the owner of `active` serves.
Priority PriorityOf(const ClusterModel& model, const Placement& active);

// When a change of epoch may begin. Every change is charged here, whatever its cause.
//
//  - Those at leisure share a few places in the whole cluster, each until its shard serves and has its log copied. So
//    they slow down by themselves, whatever is scarce. The places halve while commits take twice as long as usual,
//    and come back if that does not help.
//  - One that can wait at all makes its old and new owner send or replay a log, so it takes a turn on both.
//  - No owner has thousands under way. It would be too busy to be heard, and its fall would set off thousands more.
//
// A fault never waits for a change at leisure. See journal/one-plan.md.
class ChangeBudget {
 public:
  struct Change {
    ShardId shard = 0;
    Priority priority = Priority::kNow;
    NodeId from{};  // The owners before and after.
    NodeId to{};
    uint64_t log_bytes = 0;
    bool moves_log = false;  // Some node has to fetch or replay them.
  };

  explicit ChangeBudget(const ClusterModel& model) : model_(model) {}

  bool HasRoom(NodeId owner, Priority priority, Instant now) const;
  // The same for a change that makes up for a fault. It takes its turn, but waits for no place in the cluster.
  bool HasTurn(NodeId owner, Priority priority, Instant now) const;
  // Returns when its turn ends.
  Instant Spend(const Change& change, Instant now);
  // The shard serves. A change at leisure keeps its place in the cluster until Finish.
  void NoteServing(ShardId shard);
  // The change is complete, is being replaced, or waits for something other than the cluster's work.
  void Finish(ShardId shard);
  // To be called about ten times a second, with the commit p99 of the slowest owner.
  void Tick(Duration commit_p99, Instant now);
  // Changes that can't wait for a scan which they hold up get out of its way sooner, by as many places as a fault has.
  void Hurry(bool on) { hurried_ = on; }

  size_t places() const;
  // Each counts for a few seconds at most.
  bool any_at_leisure() const { return !at_leisure_.empty(); }
  size_t nodes_remembered() const { return accounts_.size(); }

 private:
  struct Account {
    std::map<ShardId, Instant> opening;  // The changes that are to make it serve, and when each began.
    std::array<Instant, 2> turns_end{};  // For each priority that can wait.
  };

  void Adapt(Duration commit_p99, Instant now);

  const ClusterModel& model_;
  std::map<NodeId, Account> accounts_;
  std::map<ShardId, NodeId> opened_by_;
  std::map<ShardId, Instant> at_leisure_;
  unsigned halvings_ = 0;
  bool hurried_ = false;
  Duration usual_p99_{};
  Instant calm_at_;  // From then on, no change can be why commits are slow.
  Instant adapt_at_;
};

}  // namespace tercet::control
