#pragma once

#include <map>
#include <set>

#include "runtime/schedule.h"
#include "store/query.h"

namespace tercet::scan {

bool Touches(std::string_view batch, const KeyRange& range);

// The ranges in which an owner puts off commits. Holds serve progress only: a scan is checked with or without one.
//
// Time in which a commit was actually put off is paid from a credit that refills, so scans can't starve writes.
class Holds {
 public:
  static constexpr Duration kLongest = 80ms;

  // `resume` is called for each shard that was blocked, once a hold has ended, and never inside a call.
  Holds(Runtime& runtime, Callback<ShardId> resume);

  bool Blocks(ShardId shard, std::string_view batch);
  // How long scans are asked to wait before they cut. All coordinators heed all owners, so their holds overlap rather
  // than add up.
  Duration rest() const { return std::max(rested_ - runtime_.Now(), Duration::zero()); }

  // Holds nothing if holds have had their share of time. A scan may overdraw the credit a little for each of its
  // `refusals`, so that newer scans can't starve it. The hold ends by itself after `duration`.
  void Begin(uint64_t id, const KeyRange& range, Duration duration, uint32_t refusals);
  void End(uint64_t id);

 private:
  static constexpr Duration kFullCredit = 100ms;

  void Settle();

  Runtime& runtime_;
  Deferred resume_;
  std::map<uint64_t, KeyRange> ranges_;  // At most one for each cut.
  std::set<ShardId> blocked_;
  Duration credit_ = kFullCredit;
  Instant settled_;
  Instant rested_;
  Lifetime life_;
};

}  // namespace tercet::scan
