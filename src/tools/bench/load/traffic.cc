#include "tools/bench/load/traffic.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

namespace tercet::bench {
namespace {

// A prime above any count of meters, so multiplying by it permutes them.
constexpr uint64_t kScatter = 2654435761;
constexpr uint32_t kBusyOneIn = 10;
constexpr auto kLastWrite = static_cast<size_t>(Op::kAppend);

bool IsBatch(Op op) { return op == Op::kMset || op == Op::kMulti || op == Op::kMget; }

}  // namespace

Traffic::Traffic(const Options& options, Ledger& ledger, uint32_t thread)
    : options_(options),
      ledger_(ledger),
      dataset_(ledger.dataset()),
      thread_(thread),
      meters_(ShareOfGroups(dataset_.meters(), thread, options.threads)),
      hot_meters_(std::max<uint32_t>(1, std::lround(meters_ * options.hot_share))),
      random_(Random(options.traffic_seed + dataset_.shape().part).Next() + Random(thread).Next()),
      clock_(options, ledger.clock()) {
  std::partial_sum(options.shares.begin(), options.shares.end(), cumulative_.begin());
  const double total = cumulative_.back();
  const double mean_batch = (options.batch.least + options.batch.most) / 2.0;

  double writes_per_request = 0;
  for (size_t op = 0; op <= kLastWrite; ++op) {
    writes_per_request += options.shares[op] / total * (IsBatch(static_cast<Op>(op)) ? mean_batch : 1);
  }
  const double own_share = static_cast<double>(meters_) / dataset_.meters() / dataset_.shape().parts;
  if (options.rate > 0)
    mean_gap_ns_ = 1e9 * (writes_per_request > 0 ? writes_per_request : 1) / (options.rate * own_share);
}

Meter Traffic::MeterAt(uint32_t index) const { return PlaceInGroups(index, thread_, options_.threads); }

bool Traffic::InSurge(Duration time) const {
  return options_.surge != Surge::kNone && time >= options_.surge_start &&
         time < options_.surge_start + options_.surge_length;
}

std::chrono::duration<double, std::nano> Traffic::Gap(Duration time) {
  return std::chrono::duration<double, std::nano>(random_.Exponential() * mean_gap_ns_ /
                                                  (InSurge(time) ? options_.surge_factor : 1));
}

Op Traffic::DrawOp() {
  const double point = random_.Fraction() * cumulative_.back();
  return static_cast<Op>(
      std::ranges::count_if(cumulative_.begin(), cumulative_.end() - 1, [&](double edge) { return edge <= point; }));
}

uint32_t Traffic::DrawKeyCount(Op op) {
  const auto [least, most] = options_.batch;
  return IsBatch(op) ? least + random_.Below(most - least + 1) : 1;
}

Meter Traffic::DrawMeter() {
  if (options_.busy_share == 0 || !random_.Chance(options_.busy_share)) return MeterAt(random_.Below(meters_));
  return MeterAt(random_.Below((meters_ + kBusyOneIn - 1) / kBusyOneIn) * kBusyOneIn);
}

Meter Traffic::DrawHotMeter(Duration time) {
  const uint64_t moves = InSurge(time) ? (time - options_.surge_start) / options_.surge_move : 0;
  const uint64_t place = (moves * hot_meters_ + random_.Below(hot_meters_)) % meters_;
  return MeterAt(options_.surge == Surge::kContiguous ? place : place * kScatter % meters_);
}

bool Traffic::Draw(Duration time, Request& request) {
  const bool surge = InSurge(time) && !random_.Chance(1 / options_.surge_factor);
  request.op = DrawOp();
  const bool hot = surge || request.op == Op::kGetHot || request.op == Op::kRange;
  request.meter = hot ? DrawHotMeter(time) : DrawMeter();
  request.keys = 0;
  if (request.op == Op::kIncr && ledger_.counter(request.meter).busy == 0) return true;
  if (request.op == Op::kIncr || (request.op == Op::kAppend && surge)) request.op = Op::kSet;
  if (request.op == Op::kAppend) {
    const Duration lifetime = options_.lifetimes[random_.Below(options_.lifetimes.size())];
    request.deadline = ledger_.blocks().NewDeadline(request.meter, request.due, lifetime);
    return true;
  }
  if (request.op == Op::kIfNewer) return DrawMessage(time, request, surge);
  if (IsWrite(request.op)) return DrawWrittenKeys(request, surge);
  DrawRead(request);
  return true;
}

void Traffic::DrawRead(Request& request) {
  if (request.op == Op::kRange) request.meter -= request.meter % kGroupMeters;
  if (request.op < Op::kScan) {
    const auto wanted = static_cast<int>(std::min(DrawKeyCount(request.op), dataset_.keys_per_meter()));
    while (std::popcount(request.keys) < wanted)
      request.keys |= uint64_t{1} << random_.Below(dataset_.keys_per_meter());
  }
  request.wants_backup = random_.Chance(options_.backup_share);
  request.backup_choice = random_.Next();
}

bool Traffic::DrawMessage(Duration time, Request& request, bool only_small) {
  std::optional<Message> message = clock_.Repeat(random_);
  if (!message || ledger_.Busy(message->key)) {
    if (!DrawWrittenKeys(request, only_small)) return false;
    message = clock_.Send(FirstKey(request), time, random_);
  }
  request.meter = message->key.meter;
  request.keys = uint64_t{1} << message->key.index;
  request.stamp = message->stamp;
  // An earlier run may have left a higher version there, which only a plain write clears.
  if (ledger_.StampOf(message->key) == Ledger::kUnknownStamp) request.op = Op::kSet;
  return true;
}

uint32_t Traffic::OldestBlock(Meter meter) const {
  const auto blocks = std::views::iota(dataset_.small_keys(), dataset_.keys_per_meter());
  const auto version = [&](uint32_t index) { return ledger_.InFlight({meter, index}); };
  return std::ranges::min(blocks, {}, version) - dataset_.small_keys();
}

// A busy key gives way to its neighbour. That is in the same slot, so a stalled shard gets no less of the load.
bool Traffic::DrawWrittenKeys(Request& request, bool only_small) {
  const uint32_t small_keys = dataset_.small_keys();
  const uint32_t large_keys = dataset_.keys_per_meter() - small_keys;
  const bool large = large_keys > 0 && !only_small && random_.Chance(options_.large_share);
  const uint32_t choices = large ? large_keys : small_keys;
  const uint32_t start = large && options_.blocks_in_turn ? OldestBlock(request.meter) : random_.Below(choices);
  uint32_t wanted = std::min(choices, DrawKeyCount(request.op));
  for (uint32_t i = 0; i < choices && wanted > 0; ++i) {
    const Key key{request.meter, (large ? small_keys : 0) + (start + i) % choices};
    if (ledger_.Busy(key)) continue;
    request.keys |= uint64_t{1} << key.index;
    --wanted;
  }
  return wanted == 0;
}

}  // namespace tercet::bench
