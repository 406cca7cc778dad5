#pragma once

#include <map>
#include <set>

#include "cluster/purge.h"
#include "control/admin/operation.h"

namespace tercet::control {

struct Purge {
  static constexpr std::string_view kName = "admin.purge";
  using Reply = AdminReply;
  uint64_t id = 0;  // Drawn by the command when it starts. Not zero.
};

// Carries out `tercet purge`, by asking every listed node again and again. It stores nothing: the shards' manifests say
// how far their merges have come, and the next leader has the nodes look at their files again.
class Purger final : public Operation {
 public:
  explicit Purger(const OperationContext& context) : context_(context) {}

  Result<AdminReply> Handle(const Purge& request);
  void Tick() override;

 private:
  struct Run {
    uint64_t id = 0;
    std::set<uint64_t> commands;  // All began before any shard was cut for `id`.
    Instant wanted_at;
    std::map<NodeId, std::vector<ShardId>> kept;
    std::map<NodeId, PurgeProgress> answers;  // In this round.
    size_t unanswered = 0;
    Instant next_round;
    std::map<ShardId, PurgeGoal> goals;  // The last that was heard of each.
    uint64_t sweep = 0;                  // As in PurgeNode.
    std::string progress = "Waiting for the nodes to report.";
    Lifetime life;
  };

  void Ask(NodeId node, uint64_t listed);
  void EndRound();
  // Returns how many shards are merged, by the answers of this round.
  size_t TakeGoals();
  std::string Describe(size_t merged) const;
  // What a purge could not reach, and the cure. Empty if there is nothing.
  std::string Unreached() const;
  Result<AdminReply> Outcome() const;

  const OperationContext& context_;
  bool heard_nodes_ = false;
  std::unique_ptr<Run> run_;
  std::set<uint64_t> finished_;  // The commands of the last run that ended,
  Result<AdminReply> outcome_;   // and what they are told.
};

}  // namespace tercet::control
