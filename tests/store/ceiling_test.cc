#include "store/ceiling.h"

#include <functional>

#include "store/fixture.h"

namespace tercet::store_test::ceiling_test {
namespace {

constexpr uint64_t kNow = 1'800'000'000'000;
constexpr uint64_t kYear = 31'536'000'000;

std::string KeyOf(size_t meter, int reg) { return fmt::format("{{m{:08}}}:reg:{}", meter, reg); }

// Also checks that it bounds every key.
Ceiling CeilingOfMeters(size_t meters, const std::function<uint64_t(size_t)>& clock_of) {
  std::vector<std::pair<std::string, uint64_t>> keys;
  CeilingBuilder builder;
  for (size_t meter = 0; meter < meters; ++meter) {
    const uint64_t clock = clock_of(meter);
    for (int reg = 0; reg < 3; ++reg) {
      const auto& [key, version] = keys.emplace_back(KeyOf(meter, reg), reg == 1 ? clock : clock / 2);
      builder.Add(key, version);
    }
  }
  Ceiling ceiling = std::move(builder).Finish();
  EXPECT_TRUE(ceiling.WellFormed());
  for (const auto& [key, version] : keys) EXPECT_FALSE(ceiling.IsBelow(version, key)) << key;
  return ceiling;
}

TEST(Ceiling, ClocksThatAreAheadSpoilNoOtherMeter) {
  sim::Random random(1);
  for (const size_t meters : {1, 2, 16, 17, 40, 1000, 9800, 100'000}) {
    for (const uint64_t lead : {kYear, uint64_t{600'000}, UINT64_MAX - 2 * kNow}) {
      SCOPED_TRACE(fmt::format("{} meters, {} ahead", meters, lead));
      const Ceiling ceiling = CeilingOfMeters(
          meters, [&](size_t meter) { return kNow - random.Below(30'000) + (meter % 128 == 0 ? lead : 0); });
      for (size_t meter = 1; meter < meters + 100; ++meter) {
        ASSERT_TRUE(meter % 128 == 0 || ceiling.IsBelow(kNow + 1, KeyOf(meter, 0))) << meter;
      }
      EXPECT_TRUE(ceiling.IsBelow(kNow + lead + 1, KeyOf(0, 0)));
      EXPECT_LE(ceiling.outliers.size(), meters / 128 + 16);
    }
  }
}

TEST(Ceiling, IsSmallWhenNoClockStandsOut) {
  sim::Random random(1);
  for (const uint64_t spread : {1, 30, 30'000}) {
    EXPECT_LE(CeilingOfMeters(9800, [&](size_t) { return kNow - random.Below(spread); }).outliers.size(), 16);
  }
  EXPECT_LE(CeilingOfMeters(100'000, [&](size_t) { return random.Next() >> random.Below(64); }).outliers.size(), 1024);
}

TEST(Ceiling, OfSeveralRunsBoundsThemAllUnlessOneIsUnknown) {
  Ceiling all = CeilingOfMeters(100, [](size_t meter) { return meter < 2 ? kYear + meter : 10; });
  all.Include(CeilingOfMeters(100, [](size_t meter) { return meter == 1 || meter == 2 ? kYear : 20; }));
  EXPECT_TRUE(all.WellFormed());
  for (const auto& [meter, highest] : {std::pair<size_t, uint64_t>{0, kYear}, {1, kYear + 1}, {2, kYear}, {3, 20}}) {
    EXPECT_FALSE(all.IsBelow(highest, KeyOf(meter, 0)));
    EXPECT_TRUE(all.IsBelow(highest + 1, KeyOf(meter, 0)));
  }
  all.Include(RunInfo().ceiling);
  EXPECT_FALSE(all.IsBelow(UINT64_MAX, KeyOf(3, 0)));
}

TEST(Ceiling, ARunThatHidesAHigherVersionIsStillRead) {
  Machine machine;
  const Runs runs = {Must(TryWrite(*machine.store, {{"k", {"reset"}}})),
                     Must(TryWrite(*machine.store, {{"gone", {std::nullopt, 50, 1}}, {"k", {"old", 50}}}))};
  const Query query{.keys = {"k", "gone", "gone"}, .keys_only = true, .newer = {40, 50, 51}};
  const Found found = Must(Search({}, runs, query, false, Io::kBlocking));
  EXPECT_EQ(found.rows[0].version, std::nullopt);
  EXPECT_EQ(found.rows[1].version, 50);
  EXPECT_FALSE(found.decided[2]);
}

}  // namespace
}  // namespace tercet::store_test::ceiling_test
