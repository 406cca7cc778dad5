#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "tools/bench/load/options.h"

namespace tercet::bench {

// Neighbouring meters go to one thread of one part in groups of this size, so a scan across shards can cover a group
// and still be checked. The last group may be short.
inline constexpr uint32_t kGroupMeters = 10;

// One of this part's meters, numbered from 0 in key order.
using Meter = uint32_t;
// Counts the writes to one key, from 1.
using Version = uint32_t;
// When a meter sent a message, in milliseconds of load.
using Stamp = uint32_t;

struct Key {
  Meter meter = 0;
  uint32_t index = 0;
};

// How many of `meters` fall to the taker numbered `which`, when `takers` take a group each in turn.
uint32_t ShareOfGroups(uint32_t meters, uint32_t which, uint32_t takers);
// Which of all the meters is that taker's at `index`.
inline uint32_t PlaceInGroups(uint32_t index, uint32_t which, uint32_t takers) {
  return (index / kGroupMeters * takers + which) * kGroupMeters + index % kGroupMeters;
}

// A key's bytes, without an allocation.
class Name {
 public:
  Name& Add(std::string_view text);
  Name& AddDigits(uint64_t number, size_t digits);
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 47> bytes_{};
  uint8_t size_ = 0;
};

// The keys, and each one's value at each version: a pure function of the shape. Thread-safe.
//
// A value is random printable text in which each piece is written twice. So it compresses about 2x, alone or beside
// others, and shares nothing with any other value. Its first bytes give its version. A block may instead be a load
// profile, from its second pair of pieces on.
class Dataset {
 public:
  explicit Dataset(const DataShape& shape);

  const DataShape& shape() const { return shape_; }
  uint32_t groups() const { return (meters_ + kGroupMeters - 1) / kGroupMeters; }
  uint32_t meters() const { return meters_; }
  uint32_t keys_per_meter() const { return shape_.keys_per_meter; }
  // Keys of a meter from this index up hold history blocks.
  uint32_t small_keys() const { return small_keys_; }
  size_t MeanMeterBytes() const;

  Slot SlotOfMeter(Meter meter) const;
  Name Tag(Meter meter) const;     // {m00001234}
  Name Prefix(Meter meter) const;  // {m00001234}:reg:
  Name NameOf(Key key) const;      // {m00001234}:reg:07
  Name AbsentName(Key key) const;  // Never written. Sorts among the meter's keys.
  Name CounterName(Meter meter) const;
  // bench-block:{m00001234}:RUN:DEADLINE. No other run has the same prefix.
  Name BlockPrefix(Meter meter) const;
  Name BlockName(Meter meter, UnixMs deadline) const;
  // Whether `name` is one that a run with more keys for each meter could have left, among those of `meter`.
  bool IsSurplusKey(Meter meter, std::string_view name) const;

  // What the meter's own clock read then, which is the version that IFNEWER is given.
  uint64_t ClockOf(Meter meter, Stamp stamp) const;

  size_t ValueSize(Key key, Version version) const;
  void AppendValue(Key key, Version version, std::string& out) const;
  size_t BlockSize(Meter meter, UnixMs deadline) const;
  void AppendBlock(Meter meter, UnixMs deadline, std::string& out) const;
  // Empty unless `value` is, byte for byte, one of this key's values.
  std::optional<Version> VersionOf(Key key, std::string_view value, std::string& scratch) const;
  // Whether `value` has the form of those of any run, whatever its seed and mix.
  static bool LooksGenerated(std::string_view value);

 private:
  uint32_t Number(Meter meter) const;
  uint64_t Draw(Key key, Version version) const;
  uint64_t DrawBlock(Meter meter, UnixMs deadline) const;

  DataShape shape_;
  std::vector<uint32_t> numbers_;  // Of each meter, when parts go by slot.
  uint32_t meters_;
  uint32_t small_keys_;
  std::array<uint16_t, 1024> small_sizes_{};
};

}  // namespace tercet::bench
