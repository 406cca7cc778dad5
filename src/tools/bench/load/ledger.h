#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "tools/bench/load/appended_blocks.h"
#include "tools/bench/load/dataset.h"

namespace tercet::bench {

// What each key may hold, in 16 bytes a key. A meter belongs to one thread, and a key has one write in flight at most.
//
// A key is *settled* at the newest version known to be applied. A read must show a version that was settled at some
// time between its sending and its reply, or the write in flight, or a *doubt*: a write whose outcome was never
// learned, and which may therefore take effect at any later time.
class Ledger {
 public:
  // The floor of a key that this ledger has not written yet, and which may hold anything.
  static constexpr Version kUnknown = 0;

  // In place of the stamp that the store keeps with a key.
  static constexpr Stamp kNoStamp = 0;
  static constexpr Stamp kUnknownStamp = UINT32_MAX;

  // An INCR counter. Its value is `value` plus at most `doubts`.
  struct Counter {
    int64_t value = 0;
    uint32_t doubts = 0;
    uint16_t known = 0;
    uint16_t busy = 0;
  };

  explicit Ledger(const DataShape& shape);
  // Requires, of Save: no write is in flight. Load fails with kNotFound if there is no such file.
  Result<> Save(const std::string& path) const;
  static Result<std::unique_ptr<Ledger>> Load(const std::string& path);

  const Dataset& dataset() const { return dataset_; }
  // Whether every key was written before the load began.
  bool preloaded() const { return preloaded_; }
  void SetPreloaded() { preloaded_ = true; }

  // The stamp at which the next load starts. Meters' time passes only during a load.
  Stamp clock() const { return clock_; }
  void AdvanceClock(Duration load) { clock_ += load / 1ms; }

  bool Busy(Key key) const { return At(key).busy != 0; }
  // Requires: the key is not busy.
  void BeginWrite(Key key, bool deletes);
  Version InFlight(Key key) const { return At(key).issued; }
  // False if the write was refused after a read had shown it.
  [[nodiscard]] bool EndWrite(Key key, Outcome outcome, Instant now);

  // The oldest version that a read sent now may show.
  Version Floor(Key key) const { return At(key).settled; }
  Version StaleFloor(Key key, Instant now, Duration staleness) const;
  bool AllowsValue(Key key, Version floor, Version version) const;
  bool AllowsAbsent(Key key, Version floor) const;
  // Whether the DEL in flight may have found the key so.
  bool AllowsDeleted(Key key, bool existed) const;
  // The stamp of the key's version, by the writes that were acknowledged.
  Stamp StampOf(Key key) const { return At(key).stamp; }
  void SetStamp(Key key, Stamp stamp) { At(key).stamp = stamp; }
  // Whether the IFNEWER in flight may have ended so.
  bool AllowsNewer(Key key, Stamp stamp, bool applied) const;
  // A read showed this version, so no later read may show an older one.
  void Observe(Key key, Version version, Instant now);
  std::string Describe(Key key, Version floor) const;

  Counter& counter(Meter meter) { return counters_[meter]; }
  AppendedBlocks& blocks() { return blocks_; }

 private:
  struct State {
    uint32_t issued : 29;
    uint32_t busy : 1;
    uint32_t deleting : 1;
    uint32_t doubtful : 1;
    Version settled;
    uint16_t since_delete;  // `settled` less the last settled delete. It saturates, which only allows more.
    uint16_t settled_tick;  // It wraps, which only allows more.
    Stamp stamp = kUnknownStamp;
  };
  // One uncertain write, or several once a key has too many to list.
  struct Doubt {
    Version first = 0;
    Version last = 0;
    bool sets = false;
    bool deletes = false;
  };
  struct Stored;

  uint64_t Place(Key key) const { return uint64_t{key.meter} * dataset_.keys_per_meter() + key.index; }
  const State& At(Key key) const { return states_[Place(key)]; }
  State& At(Key key) { return states_[Place(key)]; }
  static void Settle(State& state, Instant now);
  void AddDoubt(Key key);
  template <class Test>
  bool AnyDoubt(Key key, Test test) const;

  Dataset dataset_;
  bool preloaded_ = false;
  Stamp clock_;
  std::vector<State> states_;
  std::vector<Counter> counters_;
  AppendedBlocks blocks_;
  mutable std::mutex doubts_mutex_;
  std::map<uint64_t, std::vector<Doubt>> doubts_;
};

}  // namespace tercet::bench
