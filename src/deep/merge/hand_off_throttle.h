#pragma once

#include <deque>
#include <set>

#include "base/callback.h"
#include "base/ids.h"

namespace tercet::deep {

// Gears the hand-offs that a merge node takes to the progress of its merges, once its levels are out of shape.
//
// Each merged byte earns room for some bytes of hand-offs: without limit at a strain of 0, and none at 1. So the strain
// settles where the node takes exactly what it can merge, whatever its speed, and hand-offs come as steadily as merges
// advance. They are admitted in the order in which they were offered. The gear engages only midway, and then holds for
// as long as it keeps a hand-off waiting.
class HandOffThrottle {
 public:
  // `on_turn` runs when a shard that was told to wait may ask again.
  explicit HandOffThrottle(Callback<ShardId> on_turn) : on_turn_(std::move(on_turn)) {}

  // Whether the shard's hand-off may begin. If not, it waits in line.
  bool Ask(ShardId shard, uint64_t bytes);
  void Withdraw(ShardId shard);
  // Call it every kTick, with the bytes merged since the last call.
  void Tick(double strain, uint64_t merged_bytes);
  // Of the hand-offs that have begun lately.
  double bytes_per_second() const { return bytes_per_second_; }

 private:
  struct Waiting {
    ShardId shard = 0;
    uint64_t bytes = 0;
  };

  bool open() const { return !engaged_ || credit_ > 0; }
  void Take(uint64_t bytes);

  Callback<ShardId> on_turn_;
  std::deque<Waiting> line_;  // Holds each shard at most once.
  std::set<ShardId> called_;
  double bytes_per_second_ = 0;
  bool engaged_ = false;
  double credit_ = 0;  // One hand-off may take more than is left, and later ones wait until that is paid off.
};

}  // namespace tercet::deep
