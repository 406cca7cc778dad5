#include "archive/history.h"

#include <algorithm>

#include "base/codec.h"
#include "log/wal/lineage.h"
#include "log/wal/second.h"

namespace tercet::archive {
namespace {

// Along a log, neither the second nor the epoch falls.
bool OutOfOrder(const Position& earlier, const Position& later) {
  if (earlier.index > later.index) return false;
  return earlier.second > later.second || (later.epoch != Epoch{} && earlier.epoch > later.epoch);
}

// The epoch of the record `index` in the log that leads to `point`. Zero if that is not known.
Epoch EpochBefore(const ChainPoint& point, LogIndex index) {
  const std::vector<EpochStart>& lineage = point.chain.lineage;
  const auto next = std::ranges::upper_bound(lineage, index, {}, &EpochStart::first);
  if (next == lineage.begin()) return {};
  const bool may_be_later = index > point.chain.timed_after && point.position.epoch != lineage.back().epoch;
  return may_be_later ? Epoch{} : std::prev(next)->epoch;
}

// The clocks can be set back between a chain and its successor, but not between two that succeed the same one.
bool OutOfOrder(const ChainPoint& earlier, const ChainPoint& later) {
  const auto& [one, at] = earlier;
  const auto& [other, then] = later;
  if (one.id == other.id || at.index > then.index || then.epoch == Epoch{} || at.epoch == then.epoch) return false;
  const Epoch own = EpochBefore(later, at.index);
  const bool is_foreign = at.epoch != Epoch{} && own != Epoch{} && own != at.epoch;
  return (one.salvaged == other.salvaged && (at.epoch > then.epoch || is_foreign)) ||
         (one.previous == other.previous && one.era == other.era && SetBack(at.second, then.second));
}

// The last second of `chain` that `other` goes on from. If it does not descend from `chain`, the last before that.
UnixMs LastShared(const Chain& chain, const Chain* other, std::span<const ChainPoint> points) {
  for (size_t steps = 0; steps < points.size(); ++steps) {
    if (other->previous == chain.id) return other->previous_last;
    const auto before = std::ranges::find(points, other->previous, [](const auto& point) { return point.chain.id; });
    if (before == points.end()) break;
    other = &before->chain;
  }
  return chain.previous_last;
}

}  // namespace

std::optional<UnixMs> FindFork(std::span<const ChainPoint> points) {
  std::optional<UnixMs> shared;
  for (const ChainPoint& earlier : points) {
    for (const ChainPoint& later : points) {
      if (!OutOfOrder(earlier, later)) continue;
      const UnixMs last =
          std::min(LastShared(earlier.chain, &later.chain, points), LastShared(later.chain, &earlier.chain, points));
      shared = std::min(shared.value_or(last), last);
    }
  }
  return shared;
}

std::optional<Manifest> ManifestIn(const Record& record) {
  if (record.kind() != RecordKind::kInstall) return std::nullopt;
  auto manifest = Decode<Checkpoint>(record.body()).and_then([](const Checkpoint& checkpoint) {
    return Decode<Manifest>(checkpoint.manifest);
  });
  return manifest ? std::optional(std::move(*manifest)) : std::nullopt;
}

bool Follows(const Record& record, Epoch before) {
  if (record.epoch() == before) return true;
  if (record.kind() != RecordKind::kOpen) return false;
  const Result<Opening> opening = Decode<Opening>(record.body());
  return opening && opening->well_formed() && opening->lineage.Includes(before, record.index() - 1);
}

void History::Note(const Position& position) {
  const auto contradicts = [&](const Position& known) {
    return OutOfOrder(known, position) || OutOfOrder(position, known);
  };
  forked_ = forked_ || contradicts(furthest_) || std::ranges::any_of(firsts_, contradicts);
  if (std::ranges::count(firsts_, position.epoch, &Position::epoch) == 0) firsts_.push_back(position);
  if (position.index > furthest_.index) furthest_ = position;
}

void History::Note(const Record& record) {
  const LogIndex index = record.index();
  bool known = false;
  for (Stretch& stretch : stretches_) {
    if (stretch.epoch == record.epoch()) {
      stretch = {stretch.epoch, std::min(stretch.first, index), std::max(stretch.last, index)};
      known = true;
    } else if (index == stretch.last + 1) {
      forked_ = forked_ || !Follows(record, stretch.epoch);
    } else {
      forked_ = forked_ || (stretch.first <= index && index <= stretch.last);
    }
  }
  if (!known) stretches_.push_back({record.epoch(), index, index});
}

}  // namespace tercet::archive
