#include "cli/admin/status_view.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tercet::cli::status_view_test {
namespace {

using Json = nlohmann::ordered_json;
using testing::HasSubstr;

Json StatusOf(int node_count) {
  Json status = Json::parse(R"({
    "healthy": false, "degraded": false, "troubles": [], "version": 2, "attainable_version": 2, "controllers": [],
    "waiting_for": "", "bottleneck": "None", "stuck_shards": [], "hottest_shards": [],
    "shards": {"total": 4096, "serving": 4090, "fully_copied": 4000, "single_copy": 0, "moving": 0, "stuck": 6},
    "copies": [{"node": "backup-2", "shards_left": 9, "missing_bytes": 1024, "progress": 0.25, "bytes_per_second": 8,
                "seconds_left": 120}],
    "hottest_tags": [{"tag": "\u001b[2J", "writes_per_second": 5}]})");
  for (const char* figure : {"writes_per_second", "write_bytes_per_second", "refused_writes_per_second",
                             "reads_per_second", "commit_p99_us", "debt_bytes", "merge_debt_bytes", "backup_debt_bytes",
                             "deep_bytes", "hand_off_bytes_per_second", "merged_bytes_per_second"}) {
    status[figure] = 0;
  }
  Json node = status;
  node.update({{"state", "up"},
               {"shards", 3},
               {"release", "0.2.0"},
               {"unreachable", Json::array()},
               {"merges_installed", 0},
               {"merge_busy", 0.5},
               {"backup_lag_ms", 0},
               {"missing_bytes", 0},
               {"disk_free_bytes", 0},
               {"disk_full", false},
               {"ailment", ""},
               {"throttling", false},
               {"refusing_hand_offs", false}});
  for (int i = 0; i < node_count; ++i) {
    const std::string role = std::array{"write", "merge", "backup"}[i % 3];
    node.update({{"role", role}, {"name", role + "-" + std::to_string(i)}});
    status["nodes"].push_back(node);
  }
  return status;
}

TEST(StatusView, ALargeClusterFitsAScreenAndShowsItsTroubles) {
  Json status = StatusOf(4000);
  status["nodes"][3000]["state"] = "down";
  status["nodes"][3001]["disk_full"] = true;
  const std::string text = RenderStatus(status, false).value();
  EXPECT_LT(std::ranges::count(text, '\n'), 45);
  EXPECT_THAT(text, HasSubstr("NOT HEALTHY: 4090 of 4096 shards serve, 4000 fully copied, 6 stuck"));
  EXPECT_THAT(text, testing::ContainsRegex("write-3000 +down"));
  EXPECT_THAT(text, testing::ContainsRegex("merge-3001 [^\n]* disk full"));
  EXPECT_THAT(text, HasSubstr("of 1334: 1333 up, 1 down."));
  EXPECT_THAT(text, HasSubstr("to backup-2: 25% done, 1 KiB in 9 shards to go, at 8 B/s, 2 min left"));
  EXPECT_GT(std::ranges::count(RenderStatus(status, true).value(), '\n'), 4000);
}

TEST(StatusView, TheReasonsFollowTheHeadline) {
  Json status = StatusOf(3);
  status["not_healthy_because"] = {"write-0 is stopping", "shards that are moving: 2"};
  EXPECT_THAT(RenderStatus(status, false).value(),
              HasSubstr("6 stuck\nBecause     write-0 is stopping\n            shards that are moving: 2\n"));
}

TEST(StatusView, UsersKeysCannotSteerTheTerminal) {
  EXPECT_THAT(RenderStatus(StatusOf(3), false).value(), HasSubstr(R"(\x1b[2J (5/s))"));
}

TEST(StatusView, GatewaysInTroubleComeFirst) {
  Json status = StatusOf(3);
  for (int i = 0; i < 50; ++i) {
    Json& gateway = status["gateways"].emplace_back(Json::parse(R"({"host": "10.0.0.9", "state": "up",
      "release": "0.4.0", "trouble": "", "clients": 3, "writes_per_second": 2000, "reads_per_second": 0,
      "errors_per_second": 0, "unheard_ms": 60000})"));
    gateway["name"] = "app" + std::to_string(i);
  }
  status["gateways"][30]["state"] = "silent";
  status["gateways"][40]["trouble"] = "\x1b[2J";
  const std::string text = RenderStatus(status, false).value();
  EXPECT_THAT(text, HasSubstr("Gateways    app30 at 10.0.0.9: silent for 1 min"));
  EXPECT_THAT(text, HasSubstr(R"(3 clients, 2k writes/s, 0 reads/s, 0 errors/s; it says: \x1b[2J)"));
  EXPECT_THAT(text, testing::EndsWith("and 45 more\n"));
}

TEST(StatusView, AnUnknownDocumentIsAnError) { EXPECT_FALSE(RenderStatus(Json::parse(R"({"nodes": [1]})"), false)); }

}  // namespace
}  // namespace tercet::cli::status_view_test
