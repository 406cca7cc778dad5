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
enum class BlockForm : uint8_t { kText, kBinary, kJson };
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
  kAppend,
  kGet,
  kGetHot,
  kGetAbsent,
  kMget,
  kScan,
  kRange,
  kBlocks,
  kGetCounter,
  kSurvey
};
// The operations that a workload may name.
inline constexpr std::array<std::string_view, 14> kOpNames = {"set",   "del",    "ifnewer", "incr",    "mset",
                                                              "multi", "append", "get",     "get-hot", "get-absent",
                                                              "mget",  "scan",   "range",   "blocks"};
inline bool IsWrite(Op op) { return op < Op::kGet; }

// Weights, by Op.
using Shares = std::array<double, kOpNames.size()>;

// The rollout mix, for each 100 keys written. An MSET writes six on average.
inline constexpr Shares kRolloutShares = {28, 2, 60, 0, 1.667, 0, 0, 2, 1.4, 0.2, 0.4, 0.2, 0.0025};

// Keys in one MSET, MULTI or MGET.
struct BatchSize {
  uint32_t least = 4;
  uint32_t most = 8;
};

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
  bool parts_by_slot = false;    // A part has the meters of one range of slots, and not every Nth group.
  uint64_t clock_origin_ms = 0;  // What a true clock reads at stamp 0.
  Duration clock_skew = 1s;      // Each meter's clock is off by up to this much.
  double ahead_share = 0.001;    // Of meters, whose clocks are years ahead.
  BlockForm block_form = BlockForm::kText;
  uint32_t block_keys = 0;  // Of a meter in the history mix. Zero: the usual share.
};

inline uint32_t PartOfSlot(Slot slot, uint32_t parts) { return uint64_t{slot} * parts / kSlotCount; }

struct Options {
  std::vector<Address> seeds;
  bool through_gateway = false;  // The one seed is a gateway, which stands for the backups too.
  std::string user;
  std::string password;
  std::optional<TlsOptions> tls;
  Barrier barrier = Barrier::kNone;
  bool scan_with_mget = false;
  bool del_keeps_version = true;

  DataShape data;
  bool preload = true;
  bool load = true;
  bool read_back = true;
  double sample_share = 1;        // Of the meters, in the survey and the read-back.
  uint32_t expected_backups = 0;  // The read-back waits until each slot lists this many.
  std::string state_path;

  uint64_t traffic_seed = 0;
  Shares shares = kRolloutShares;
  BatchSize batch;
  Duration expire_after{};              // Unless zero, each SET gets it as EX.
  std::vector<Duration> lifetimes{1h};  // Each appended block draws one of these.
  double late_share = 0.05;             // Of IFNEWER messages.
  double repeat_share = 0.01;           // Likewise.
  double large_share = 0.1;             // Of writes in the history mix.
  bool blocks_in_turn = false;          // A meter overwrites its oldest block.
  double busy_share = 0;                // Of requests: they go to a tenth of the meters.
  double backup_share = 0.3;            // Of reads.
  bool local_reads = false;             // Backups are read after READONLY LOCAL.
  Duration backup_staleness{};
  bool sets_apart = false;          // SET and MSET have connections of their own.
  bool reads_among_writes = false;  // Reads share the connections of writes.

  double rate = 0;       // Writes a second, of all parts; reads if there are no writes. Zero: a closed loop.
  uint32_t threads = 1;  // Each is a client that talks to every node.
  uint32_t connections = 32;
  uint32_t depth = 100;
  Duration tick = 500us;  // How often an open loop sends what has come due.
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

  double share(Op op) const { return shares[static_cast<size_t>(op)]; }
};

}  // namespace tercet::bench
