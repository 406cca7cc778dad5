#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "control/placement/cluster_model.h"
#include "control/placement/pick.h"

namespace tercet::control {

enum class Readiness : uint8_t {
  kChanging,      // Between epochs, or its owner is replaying.
  kCopyingLog,    // Serving, while a member catches up or something is missing.
  kCopyingFiles,  // Only a holder is catching up.
  kSettled,
};

// Holds moves back from write nodes that are busy for a while.
struct Brake {
  std::function<bool(NodeId)> holds = [](NodeId) { return false; };
  // Told of each move as it is made, which may make nodes busy.
  std::function<void(ShardId)> on_move = [](ShardId) {};
};

// One duty of one shard passes between two nodes of a role.
struct Move {
  ShardId shard = 0;
  Duty duty = Duty::kOwner;
  const Worker* from = nullptr;
  const Worker* to = nullptr;
};

// The moves of one call of Balance or of one Plan, and the rules that each must keep.
class Round {
 public:
  enum class Kind : uint8_t {
    kReal,   // No shard moves twice.
    kDraft,  // A shard that has moved is as ready as before.
  };

  Round(ClusterModel& model, std::vector<Readiness> readiness, const Brake& brake, Kind kind = Kind::kReal);

  const ClusterModel& model() const { return model_; }
  const Placement& PlacementOf(ShardId shard) const { return model_.placement(shard).value(); }
  const Worker& OwnerOf(ShardId shard) const { return model_.Of(PlacementOf(shard).owner().node); }
  const std::set<ShardId>& moved() const { return moved_; }
  bool Changes(ShardId shard) const { return moved_.contains(shard); }
  size_t moves() const { return moves_; }
  // It has made as many moves, or weighed as many, as one call has time for.
  bool full() const;
  // Only for a search that ended in a move or at the brake, so that those that never can don't shut others out.
  void NoteWeighed(size_t moves) { weighed_ += moves; }

  // Whether the shard has caught up enough for this duty to move.
  bool Ready(ShardId shard, Duty duty) const;
  // Whether only a merge node that stands in for a backup lacks files. It may never take the old ones, so a backup may
  // move to where it ends the need for it.
  bool WaitsOnlyForStandIn(ShardId shard) const;
  // Whether the rules about zones and standbys let the shard go there.
  bool Suits(const Move& move) const;
  // Whether they do, and it is ready.
  bool Allows(const Move& move) const;
  // Whether the brake puts the move off.
  bool Holds(const Move& move) const;
  bool Holds(const Worker& node) const { return brake_.holds(node.id()); }
  // Whether the node has room, in its work and on its disk, for one more shard that must catch up.
  bool HasIntake(const Worker& node, Duty duty) const;
  // The shard's placement after the move. Empty if Repair would undo it, or it would drag another node along.
  std::optional<Placement> Outcome(const Move& move) const;
  // Returns false, and changes nothing, if there is no such outcome.
  bool Make(const Move& move);
  // Gives the duty of `from` to the node that suits it best, if that need not wait. Returns whether it did.
  bool PassOn(ShardId shard, Duty duty, const Worker& from, const std::function<Penalty(const Worker&)>& judge);
  // A change that was decided elsewhere.
  void Assume(ShardId shard, const Placement& next);

 private:
  // The node that gives the duty should have none of it.
  bool Rescues(const Move& move) const { return model_.Capacity(*move.from, move.duty) == 0; }
  // It has yet to get the shard's files, and has been given more than it has room for.
  bool EndsHopelessCopy(const Move& move) const;
  bool RelievesStandIn(const Move& move) const;
  Placement Wanted(const Move& move) const;

  ClusterModel& model_;
  std::vector<Readiness> readiness_;
  const Brake& brake_;
  Kind kind_;
  std::set<ShardId> moved_;
  size_t moves_ = 0;
  size_t weighed_ = 0;
};

}  // namespace tercet::control
