#include "bench/load/traffic.h"

#include <algorithm>
#include <numeric>

namespace tercet::bench {
namespace {

// A prime above any count of meters, so multiplying by it permutes them.
constexpr uint64_t kScatter = 2654435761;
constexpr auto kLastWrite = static_cast<size_t>(Op::kMulti);

uint32_t KeysWrittenBy(Op op, const Options& options) {
  return op == Op::kMset || op == Op::kMulti ? options.batch : 1;
}

}  // namespace

Traffic::Traffic(const Options& options, Ledger& ledger, uint32_t thread)
    : options_(options),
      ledger_(ledger),
      dataset_(ledger.dataset()),
      thread_(thread),
      meters_((dataset_.groups() + options.threads - 1 - thread) / options.threads * kGroupMeters),
      hot_meters_(std::max<uint32_t>(1, std::lround(meters_ * options.hot_share))),
      random_(Random(options.traffic_seed + dataset_.shape().part).Next() + Random(thread).Next()) {
  std::partial_sum(options.shares.begin(), options.shares.end(), cumulative_.begin());
  const double total = cumulative_.back();
  surge_ratio_ = (options.surge_factor - 1) * cumulative_[kLastWrite] / total;

  double writes_per_request = 0;
  for (size_t op = 0; op <= kLastWrite; ++op) {
    writes_per_request += options.shares[op] / total * KeysWrittenBy(static_cast<Op>(op), options);
  }
  const double own_share = static_cast<double>(meters_) / dataset_.meters() / dataset_.shape().parts;
  if (options.rate > 0)
    mean_gap_ns_ = 1e9 * (writes_per_request > 0 ? writes_per_request : 1) / (options.rate * own_share);
}

Meter Traffic::MeterAt(uint32_t index) const {
  return (index / kGroupMeters * options_.threads + thread_) * kGroupMeters + index % kGroupMeters;
}

bool Traffic::InSurge(Duration time) const {
  return options_.surge != Surge::kNone && time >= options_.surge_start &&
         time < options_.surge_start + options_.surge_length;
}

std::chrono::duration<double, std::nano> Traffic::Gap(Duration time) {
  return std::chrono::duration<double, std::nano>(random_.Exponential() * mean_gap_ns_ /
                                                  (InSurge(time) ? 1 + surge_ratio_ : 1));
}

Op Traffic::DrawOp(bool only_writes) {
  const double point = random_.Fraction() * (only_writes ? cumulative_[kLastWrite] : cumulative_.back());
  return static_cast<Op>(
      std::ranges::count_if(cumulative_.begin(), cumulative_.end() - 1, [&](double edge) { return edge <= point; }));
}

Meter Traffic::DrawHotMeter(Duration time) {
  const uint64_t moves = InSurge(time) ? (time - options_.surge_start) / options_.surge_move : 0;
  const uint64_t place = (moves * hot_meters_ + random_.Below(hot_meters_)) % meters_;
  return MeterAt(options_.surge == Surge::kContiguous ? place : place * kScatter % meters_);
}

bool Traffic::Draw(Duration time, Request& request) {
  const bool surge = InSurge(time) && random_.Chance(surge_ratio_ / (1 + surge_ratio_));
  request.op = DrawOp(surge);
  request.meter = surge || request.op == Op::kGetHot ? DrawHotMeter(time) : MeterAt(random_.Below(meters_));
  request.keys = 0;
  if (request.op == Op::kIncr && ledger_.counter(request.meter).busy == 0) return true;
  if (request.op == Op::kIncr) request.op = Op::kSet;
  if (IsWrite(request.op)) return DrawWrittenKeys(request, surge);

  if (request.op == Op::kRange) request.meter -= request.meter % kGroupMeters;
  if (request.op < Op::kScan) request.keys = uint64_t{1} << random_.Below(dataset_.keys_per_meter());
  request.wants_backup = random_.Chance(options_.backup_share);
  request.backup_choice = random_.Next();
  return true;
}

// A busy key gives way to its neighbour. That is in the same slot, so a stalled shard gets no less of the load.
bool Traffic::DrawWrittenKeys(Request& request, bool only_small) {
  const uint32_t small_keys = dataset_.small_keys();
  const uint32_t large_keys = dataset_.keys_per_meter() - small_keys;
  const bool large = large_keys > 0 && !only_small && random_.Chance(options_.large_share);
  const uint32_t choices = large ? large_keys : small_keys;
  const uint32_t start = random_.Below(choices);
  uint32_t wanted = std::min(choices, KeysWrittenBy(request.op, options_));
  for (uint32_t i = 0; i < choices && wanted > 0; ++i) {
    const Key key{request.meter, (large ? small_keys : 0) + (start + i) % choices};
    if (ledger_.Busy(key)) continue;
    // An earlier run may have left a higher version there, which only a plain write clears.
    if (request.op == Op::kIfNewer && ledger_.Floor(key) == Ledger::kUnknown) request.op = Op::kSet;
    request.keys |= uint64_t{1} << key.index;
    --wanted;
  }
  return wanted == 0;
}

}  // namespace tercet::bench
