#include "tools/bench/score/report.h"

#include <gtest/gtest.h>

namespace tercet::bench::report_test {
namespace {

TEST(Histogram, RoundsUpByLittle) {
  for (Duration latency = 1us; latency < 1h; latency = latency * 21 / 20 + 1us) {
    Histogram histogram;
    histogram.Record(latency);
    histogram.Record(2h);
    EXPECT_GE(histogram.Percentile(0.5), latency);
    EXPECT_LE(histogram.Percentile(0.5), latency * 1.016 + 1us);
  }
}

TEST(Histogram, ARefusalIsSlowerThanAnyReply) {
  Histogram histogram{.late = 2};
  for (int i = 0; i < 98; ++i) histogram.Record(1ms);
  EXPECT_EQ(histogram.Percentile(0.98), 1ms);
  EXPECT_EQ(histogram.Percentile(0.99), std::nullopt);
}

Tally Writes(uint64_t count, Duration latency) {
  Tally tally{.errors = {{"MOVED", 1}}, .usage = {.cpu_seconds = {{"write", 0.5}}, .resident_bytes = 10}};
  KindTally& writes = tally.of(Kind::kWrite);
  writes.done = writes.keys = count;
  for (uint64_t i = 0; i < count; ++i) writes.latency.Record(latency);
  return tally;
}

TEST(Report, LateRepliesCountAsLatencyButNotAsRate) {
  const Report report{.warmup_seconds = 1, .timeline = {Writes(999, 9s), Writes(10, 1ms)}, .tail = Writes(10, 5s)};
  const KindTally writes = report.Total().of(Kind::kWrite);
  EXPECT_EQ(writes.keys, 10U);
  EXPECT_EQ(writes.latency.Percentile(1), 5s);
}

TEST(Report, PartsMergeThroughJson) {
  auto merged = ReportFromJson(ToJson({.parts = {1}, .timeline = {Writes(98, 1ms), Writes(98, 1ms)}}));
  const auto other = ReportFromJson(ToJson({.parts = {2}, .timeline = {Writes(2, 80ms), Writes(2, 80ms)}}));
  ASSERT_TRUE(merged && other);
  ASSERT_TRUE(merged->Merge(*other));
  const Tally total = merged->Total();
  EXPECT_EQ(total.of(Kind::kWrite).latency.Percentile(0.99), 80ms);
  EXPECT_EQ(total.errors.at("MOVED"), 4U);
  EXPECT_EQ(total.usage.resident_bytes, 20U);
  EXPECT_EQ(WritesPerCoreSecond(total), 100);

  EXPECT_FALSE(merged->Merge(*other));
  EXPECT_FALSE(merged->Merge({.parts = {3}, .start_unix_ms = 60'000}));
  EXPECT_FALSE(ReportFromJson(R"({"version": 1})"));
}

TEST(Report, PassesOnlyIfSomethingWasDoneAndNothingWasWrong) {
  EXPECT_TRUE(Report{.timeline = {Writes(1, 1ms)}}.Verdict());
  EXPECT_FALSE(Report{.timeline = {Tally()}}.Verdict());
  EXPECT_FALSE((Report{.warmup_seconds = 1, .timeline = {Tally{.wrong = 1}, Writes(1, 1ms)}}.Verdict()));
}

}  // namespace
}  // namespace tercet::bench::report_test
