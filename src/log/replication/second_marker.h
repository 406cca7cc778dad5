#pragma once

#include <optional>
#include <vector>

#include "cluster/archive_order.h"
#include "cluster/control_link.h"
#include "cluster/features.h"
#include "log/wal/second.h"
#include "time/cluster_clock.h"

namespace tercet {

// Makes the records that begin the seconds of an owner's logs. See log/wal/second.h.
class SecondMarker {
 public:
  enum class Occasion : uint8_t { kWrites, kTick };

  void Follow(ControlLink& control, const ClusterClock& clock) {
    control_ = &control;
    order_ = &control.archive().order();
    clock_ = &clock;
  }
  bool on() const { return order_ != nullptr && order_->on(); }

  // A write of the shard's next record has found a key live that has this deadline. Readers of the archive let
  // deadlines pass by the seconds, so none may pass it before that record.
  void NoteLive(ShardId shard, UnixMs deadline) {
    UnixMs& until = MarkOf(shard).live_until;
    if (until + kNoteLastsMs <= clock_->OfArchive() || deadline < until) until = deadline;
  }

  // The record that must stand at `index`, if any. Requires: on().
  std::optional<Record> Due(ShardId shard, Epoch epoch, LogIndex index, Occasion occasion) {
    Mark& last = MarkOf(shard);
    UnixMs now = clock_->OfArchive();
    if (now > last.live_until && now < last.live_until + kNoteLastsMs) now = last.live_until;
    if (occasion == Occasion::kWrites) last.live_until = 0;
    // As for deadlines, a millisecond counts once it is over.
    const UnixMs second = (std::max<UnixMs>(now, 1) - 1) / kSecondMs * kSecondMs;
    // New writes wait meanwhile, so these came before the silence.
    if (last.epoch == epoch && second == kUnknownSecond && clock_->awaits_witnesses()) return std::nullopt;
    const ClockEra era = second == kUnknownSecond ? last.era : clock_->era();
    if (last.epoch == epoch && last.era == era && second <= last.second && !SetBack(last.second, second))
      return std::nullopt;
    if (second == kUnknownSecond && occasion == Occasion::kTick) return std::nullopt;
    last = {epoch, era, second, last.live_until};
    return MakeSecond({era, second}, shard, epoch, index, features::kNoOps.In(control_->version()));
  }

 private:
  // So no confirmed step of a running time sets whole seconds back without beginning an era.
  static_assert(ClusterClock::kLeastEraStep / 1ms + kSecondMs <= kLeastSetBackMs);

  // A batch waits that long only in a silence, after which no second begins until there are witnesses.
  static constexpr UnixMs kNoteLastsMs = 2 * kSecondMs;

  struct Mark {
    Epoch epoch;
    ClockEra era = 0;
    UnixMs second = 0;
    UnixMs live_until = 0;  // The least of NoteLive.
  };

  Mark& MarkOf(ShardId shard) {
    if (shard >= marks_.size()) marks_.resize(shard + 1);
    return marks_[shard];
  }

  const ArchiveOrder* order_ = nullptr;
  const ClusterClock* clock_ = nullptr;
  const ControlLink* control_ = nullptr;
  std::vector<Mark> marks_;  // The last of each shard.
};

}  // namespace tercet
