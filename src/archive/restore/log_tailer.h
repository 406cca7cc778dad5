#pragma once

#include <deque>

#include "archive/restore/context.h"
#include "archive/restore/tail.h"

namespace tercet::restore {

// Keeps shards of a standby up to date. It stores nothing: each shard's logged time of day says where to go on.
class LogTailer {
 public:
  // `done` gets the shards that must be loaded again, if any. It runs once there are such, or a shard has been promoted
  // or otherwise changed, and may destroy this object.
  LogTailer(const Context& context, const States& states, const std::vector<ShardId>& shards,
            Callback<Result<Times>> done);

  std::string Progress() const;

 private:
  struct Target {
    ShardState state;
    UnixMs queued_upto = 0;
    std::deque<Apply> steps;
    bool sending = false;
    Instant answered_at;
    Instant advanced_at;  // When the archive last had a new second for it.
  };

  // A promotion that it had heard of before it read.
  struct Ask {
    uint64_t id = 0;
    uint64_t round = 0;
    std::optional<Duration> fence_age;  // For a take-over, empty if there was no fence yet.
    Duration quiet{};                   // Since then, for how long the archive had had no new second.
  };

  void Tick();
  void Read();
  archive::PromotionFence FenceFor(const ShardState& state) const;
  void Fence(const archive::PromotionFence& fence);
  void OnNews(Tail::News news, const std::map<ShardId, Ask>& asks);
  void AnswerSwitch(ShardId shard, const Ask& ask, const Tail::News& news);
  void AnswerTakeOver(ShardId shard, const Ask& ask, const Tail::News& news, bool blocked);
  // Returns whether the shard has all of it once it has taken what is queued.
  bool QueueRest(const Apply& rest, const Ask& ask);
  void Answer(ShardId shard, const Ask& ask, SourceEnd end, uint64_t lease_ms = 0);
  void Queue(Apply step);
  void Send(ShardId shard);
  void End(Result<Times> outcome);

  const Context& context_;
  Callback<Result<Times>> done_;
  std::map<ShardId, Target> targets_;
  std::shared_ptr<Tail> tail_;
  bool reading_ = false;
  bool fencing_ = false;
  bool heeded_ = false;                       // The source heeds fences, or is closed until it does.
  uint64_t term_ = 0;                         // That of the last demotion that it has found.
  std::map<std::string, Instant> fenced_at_;  // By the fence's path.
  std::string fence_trouble_;
  uint64_t queued_bytes_ = 0;
  uint64_t sending_bytes_ = 0;  // Of those.
  bool told_of_demotion_ = false;
  std::string trouble_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::restore
