#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/units.h"
#include "posix/tls_options.h"
#include "runtime/network.h"

namespace tercet::bench {

enum class Mix : uint8_t { kState, kHistory, kLarge };
enum class Surge : uint8_t { kNone, kScattered, kContiguous };
// What another store needs after a pipeline before its writes are on two machines.
enum class Barrier : uint8_t { kNone, kWait, kWaitAof };

// Writes come first.
enum class Op : uint8_t {
  kSet,
  kDel,
  kIfNewer,
  kIncr,
  kMset,
  kMulti,
  kGet,
  kGetHot,
  kGetAbsent,
  kScan,
  kRange,
  kGetCounter,
  kSurvey
};
// The operations that a workload may name.
inline constexpr std::array<std::string_view, 11> kOpNames = {"set", "del",     "ifnewer",    "incr", "mset", "multi",
                                                              "get", "get-hot", "get-absent", "scan", "range"};
inline bool IsWrite(Op op) { return op < Op::kGet; }

// Weights, by Op.
using Shares = std::array<double, kOpNames.size()>;

inline constexpr uint32_t kMaxKeysPerMeter = 64;
inline constexpr uint64_t kMaxMeters = 100'000'000;

// All that decides which keys there are and what their values are.
struct DataShape {
  uint64_t seed = 0;
  Mix mix = Mix::kState;
  uint32_t meters = 0;  // Of all parts together.
  uint32_t keys_per_meter = 50;
  uint32_t part = 0;  // From 0.
  uint32_t parts = 1;
  bool parts_by_slot = false;  // A part has the meters of one range of slots, and not every Nth group.
};

inline uint32_t PartOfSlot(Slot slot, uint32_t parts) { return uint64_t{slot} * parts / kSlotCount; }

struct Options {
  std::vector<Address> seeds;
  std::string password;
  std::optional<TlsOptions> tls;
  Barrier barrier = Barrier::kNone;
  bool scan_with_mget = false;

  DataShape data;
  bool preload = true;
  bool load = true;
  bool read_back = true;
  uint32_t expected_backups = 0;  // The read-back waits until each slot lists this many.
  std::string state_path;

  uint64_t traffic_seed = 0;
  Shares shares = {88, 2, 0, 0, 0, 0, 6, 2, 1, 1, 0};
  uint32_t batch = 4;         // Keys in one MSET or MULTI.
  double large_share = 0.1;   // Of writes in the history mix.
  double backup_share = 0.3;  // Of reads.
  bool local_reads = false;   // Backups are read after READONLY LOCAL.
  Duration backup_staleness{};
  bool sets_apart = false;  // SET and MSET have connections of their own.

  double rate = 0;  // Writes a second, of all parts; reads if there are no writes. Zero: a closed loop.
  uint32_t threads = 1;
  uint32_t connections = 32;
  uint32_t depth = 100;
  Duration tick = 1ms;  // How often an open loop sends what has come due.
  Duration timeout = 10s;

  uint32_t warmup_seconds = 0;
  uint32_t seconds = 10;  // After the warm-up.
  uint64_t start_at = 0;  // Unix time at which the warm-up starts. Zero: as soon as possible.

  Surge surge = Surge::kNone;
  double surge_factor = 3.3;
  double hot_share = 0.05;  // Of meters.
  Duration surge_start{};   // From the start of the warm-up.
  Duration surge_length{};
  Duration surge_move = 5s;
};

}  // namespace tercet::bench
