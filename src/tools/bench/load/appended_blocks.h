#pragma once

#include <span>
#include <vector>

#include "tools/bench/load/dataset.h"

namespace tercet::bench {

enum class Outcome : uint8_t { kAcknowledged, kRefused, kUncertain };

// The blocks that meters have appended, each under a key of its own that is named by its deadline. A block is
// forgotten once it has expired, so memory follows the live data. A meter belongs to one thread.
class AppendedBlocks {
 public:
  // How far the generator's clock may be from the cluster's.
  static constexpr UnixMs kClockErrorMs = 2000;

  struct Block {
    UnixMs deadline = 0;
    UnixMs acknowledged = 0;  // Unless zero, when that was.
    bool doubtful = false;    // An attempt had an unknown outcome.
  };
  using Table = std::vector<std::vector<Block>>;  // By meter, and then by deadline.

  // A read's first and last moments. The first is earlier by the staleness that it allows.
  struct ReadSpan {
    UnixMs from = 0;
    UnixMs upto = 0;
  };

  // Both come before any thread begins. A load that appends nothing need not pay for the table.
  void Enable(uint32_t meters) { table_.resize(meters); }
  void SetClock(Instant now, UnixMs time_of_day) { clock_offset_ = time_of_day - now.time_since_epoch() / 1ms; }

  bool enabled() const { return !table_.empty(); }
  Table& table() { return table_; }
  const Table& table() const { return table_; }
  UnixMs TimeOfDay(Instant time) const { return clock_offset_ + time.time_since_epoch() / 1ms; }

  // A deadline about `lifetime` from now that none of the meter's blocks has.
  UnixMs NewDeadline(Meter meter, Instant now, Duration lifetime);
  // May be repeated, since each attempt writes the same key and value.
  void BeginWrite(Meter meter, UnixMs deadline);
  void EndWrite(Meter meter, UnixMs deadline, Outcome outcome, Instant now);

  bool MayShow(Meter meter, UnixMs deadline, ReadSpan read) const;
  // The deadlines of the blocks that the read can't lack, in order.
  std::vector<UnixMs> MustShow(Meter meter, ReadSpan read) const;

 private:
  Table table_;
  UnixMs clock_offset_ = 0;
};

}  // namespace tercet::bench
