#include "web/metrics.h"

#include <gmock/gmock.h>

#include <limits>

#include "sim/world.h"

namespace tercet::metrics_test {
namespace {

using testing::EndsWith;

TEST(Metrics, GroupsSamplesByName) {
  Metrics metrics;
  metrics.Gauge("debt_bytes", "Debt.", 30e12, {{"role", "write"}, {"node", "w1"}});
  metrics.Counter("writes_total", "Writes.", 2);
  metrics.Gauge("debt_bytes", "Debt.", std::numeric_limits<double>::infinity(), {{"role", "merge"}});
  EXPECT_EQ(metrics.Text(),
            "# HELP debt_bytes Debt.\n# TYPE debt_bytes gauge\n"
            "debt_bytes{role=\"write\",node=\"w1\"} 30000000000000\n"
            "debt_bytes{role=\"merge\"} +Inf\n"
            "# HELP writes_total Writes.\n# TYPE writes_total counter\nwrites_total 2\n");
}

TEST(Metrics, EscapesLabelValues) {
  Metrics metrics;
  metrics.Gauge("up", "Up.", 0.5, {{"node", "a\"b\\c\nd é\xff"}});
  EXPECT_THAT(metrics.Text(), EndsWith("up{node=\"a\\\"b\\\\c\\nd é\uFFFD\"} 0.5\n"));
}

TEST(Metrics, AddsTheRuntimesCounters) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("host").Boot();
  runtime.Count("peer.dial", 3);
  Metrics metrics;
  metrics.Events(runtime);
  EXPECT_THAT(metrics.Response().body, EndsWith("tercet_events_total{event=\"peer.dial\"} 3\n"));
}

}  // namespace
}  // namespace tercet::metrics_test
