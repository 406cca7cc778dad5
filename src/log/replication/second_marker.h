#pragma once

#include <optional>
#include <vector>

#include "cluster/archive_order.h"
#include "cluster/cluster_clock.h"
#include "log/wal/second.h"

namespace tercet {

// Makes the records that begin the seconds of an owner's logs. See log/wal/second.h.
class SecondMarker {
 public:
  enum class Occasion : uint8_t { kWrites, kTick };

  void Follow(const ArchiveOrder& order, const ClusterClock& clock) {
    order_ = &order;
    clock_ = &clock;
  }
  bool on() const { return order_ != nullptr && order_->on(); }

  // The record that must stand at `index`, if any. Requires: on().
  std::optional<Record> Due(ShardId shard, Epoch epoch, LogIndex index, Occasion occasion) {
    const UnixMs second = clock_->Certain() / kSecondMs * kSecondMs;
    if (shard >= marks_.size()) marks_.resize(shard + 1);
    Mark& last = marks_[shard];
    // New writes wait meanwhile, so these came before the silence.
    if (last.epoch == epoch && second == kUnknownSecond && clock_->awaits_witnesses()) return std::nullopt;
    if (last.epoch == epoch && second <= last.second && !SetBack(last.second, second)) return std::nullopt;
    if (second == kUnknownSecond && occasion == Occasion::kTick) return std::nullopt;
    last = {epoch, second};
    return Record::Finish(Record::Draft(RawBytes(second)), shard, RecordKind::kSecond, epoch, index);
  }

 private:
  struct Mark {
    Epoch epoch;
    UnixMs second = 0;
  };

  const ArchiveOrder* order_ = nullptr;
  const ClusterClock* clock_ = nullptr;
  std::vector<Mark> marks_;  // The last of each shard.
};

}  // namespace tercet
