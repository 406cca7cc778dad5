#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/schedule.h"
#include "store/query.h"

namespace tercet::scan {

// What a cut takes for a write.
struct Concern {
  KeyRange range;
  bool stamps = true;  // Any stamp of the time of day, since it may expire keys.
};

bool Touches(std::string_view batch, const Concern& concern);

// The ranges in which an owner puts off commits. Holds serve progress only: a scan is checked with or without one.
class Holds {
 public:
  // `resume` is called for each shard that was blocked, once a hold has ended, and never inside a call.
  Holds(Runtime& runtime, Callback<ShardId> resume);

  bool Blocks(ShardId shard, std::string_view batch);
  size_t blocked_shards() const { return blocked_.size(); }

  // The hold ends by itself after `duration`. None begins while overlapping ones have kept commits waiting for long.
  void Begin(uint64_t id, const Concern& concern, Duration duration);
  void End(uint64_t id);

  // How long a scan should wait before it cuts, so that holds which meet writes stand for at most about two fifths of
  // the time. All who ask meanwhile are given the same moment, and their holds overlap rather than add up.
  Duration Rest();

 private:
  void Resume();
  void Settle();

  Runtime& runtime_;
  Callback<ShardId> resume_shard_;
  Deferred resume_;
  std::map<uint64_t, Concern> ranges_;  // At most one for each cut.
  std::set<ShardId> blocked_;
  std::optional<Instant> blocked_since_;
  Instant met_writes_until_;
  Duration excess_{};  // The time with no hold that it would take to get back to that share.
  Instant settled_;
  Instant next_turn_;
  Lifetime life_;
};

}  // namespace tercet::scan
