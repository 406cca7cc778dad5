#include "tools/bench/load/traffic.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>

namespace tercet::bench::traffic_test {
namespace {

struct Second {
  double writes = 0;
  double reads = 0;
  double blocks = 0;
  std::map<Meter, int> writes_by_meter;

  std::vector<Meter> Hot() const {
    std::vector<Meter> hot;
    for (const auto& [meter, count] : writes_by_meter) {
      if (count > 1000) hot.push_back(meter);
    }
    return hot;
  }
};

// A calm second, two of surge with a move between them, and a calm one.
std::array<Second, 4> Offer(Surge surge) {
  const Options options{.data = {.mix = Mix::kHistory, .meters = 1000},
                        .shares = {9, 0, 0, 0, 0, 0, 0, 1},
                        .rate = 100'000,
                        .surge = surge,
                        .surge_start = 1s,
                        .surge_length = 2s,
                        .surge_move = 1s};
  Ledger ledger(options.data);
  Traffic traffic(options, ledger, 0);
  std::array<Second, 4> seconds;
  Request request;
  for (Duration time{}; time < 4s; time += std::chrono::round<Duration>(traffic.Gap(time))) {
    EXPECT_TRUE(traffic.Draw(time, request));
    Second& second = seconds[time / 1s];
    ++(IsWrite(request.op) ? second.writes : second.reads);
    if (!IsWrite(request.op)) continue;
    ++second.writes_by_meter[request.meter];
    if (request.keys >> ledger.dataset().small_keys() != 0) ++second.blocks;
  }
  return seconds;
}

TEST(Traffic, ASurgeAddsReadsAndOnlySmallWrites) {
  const auto seconds = Offer(Surge::kScattered);
  const std::array<double, 4> writes = {100'000, 330'000, 330'000, 100'000};
  for (size_t i = 0; i < seconds.size(); ++i) {
    EXPECT_NEAR(seconds[i].writes, writes[i], 2'500);
    EXPECT_NEAR(seconds[i].reads, writes[i] / 9, 700);
    EXPECT_NEAR(seconds[i].blocks, 10'000, 500);
  }
}

TEST(Traffic, HotMetersAreContiguousOrScatteredAndMove) {
  for (const Surge surge : {Surge::kContiguous, Surge::kScattered}) {
    const auto seconds = Offer(surge);
    EXPECT_TRUE(seconds[0].Hot().empty());
    const auto first = seconds[1].Hot();
    const auto second = seconds[2].Hot();
    ASSERT_EQ(first.size(), 50U);
    ASSERT_EQ(second.size(), 50U);
    EXPECT_EQ(first.back() - first.front() == 49, surge == Surge::kContiguous);
    EXPECT_EQ(std::ranges::find_first_of(first, second), first.end());
  }
}

TEST(Traffic, TheDefaultIsTheRolloutMix) {
  const Options options{.data = {.meters = 1000}, .rate = 1'000'000};
  Ledger ledger(options.data);
  for (Meter meter = 0; meter < 1000; ++meter) {
    for (uint32_t index = 0; index < 50; ++index) ledger.SetStamp({meter, index}, Ledger::kNoStamp);
  }
  Traffic traffic(options, ledger, 0);
  std::map<Op, double> written;
  std::map<Op, double> requests;
  std::set<std::tuple<Meter, uint64_t, Stamp>> messages;
  double late = 0;
  double repeats = 0;
  Request request;
  for (std::chrono::duration<double, std::nano> time{}; time < 2s;) {
    const auto now = std::chrono::round<Duration>(time);
    time += traffic.Gap(now);
    ASSERT_TRUE(traffic.Draw(now, request));
    ++requests[request.op];
    written[request.op] += std::popcount(request.keys);
    if (request.op != Op::kIfNewer) continue;
    if (request.stamp + 1000 < ledger.clock() + now / 1ms) ++late;
    if (!messages.emplace(request.meter, request.keys, request.stamp).second) ++repeats;
  }
  EXPECT_NEAR(written[Op::kIfNewer], 1'200'000, 10'000);
  EXPECT_NEAR(written[Op::kSet], 560'000, 5'000);
  EXPECT_NEAR(written[Op::kMset], 200'000, 5'000);
  EXPECT_NEAR(written[Op::kDel], 40'000, 1'000);
  EXPECT_NEAR(requests[Op::kGet] + requests[Op::kGetHot] + requests[Op::kGetAbsent] + requests[Op::kMget], 80'000,
              2'000);
  EXPECT_NEAR(requests[Op::kScan], 4'000, 300);
  EXPECT_NEAR(requests[Op::kRange], 50, 25);
  EXPECT_NEAR(late, 60'000, 2'000);
  // One in 100 is a repeat, and six in 1,000 meet another for their key in the same millisecond.
  EXPECT_NEAR(repeats, 12'000 + 6'500, 1'500);
}

TEST(Traffic, NeverPicksAKeyWithAWriteInFlight) {
  const Options options{.data = {.meters = 4, .keys_per_meter = 3}, .shares = {1}};
  Ledger ledger(options.data);
  Traffic traffic(options, ledger, 0);
  Request request;
  int started = 0;
  for (int i = 0; i < 1000; ++i) {
    if (!traffic.Draw({}, request)) continue;
    ledger.BeginWrite({request.meter, static_cast<uint32_t>(std::countr_zero(request.keys))}, false);
    ++started;
  }
  EXPECT_EQ(started, 12);
}

}  // namespace
}  // namespace tercet::bench::traffic_test
