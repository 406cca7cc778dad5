// An operator's commands, run from another continent.

#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::far_commands_test {
namespace {

constexpr Duration kOneWay = 300ms;

TEST(FarCommands, ARestoreLoadsEveryRow) {
  TwoSites sites(1, {.shards = 4}, {.shards = 4});
  const Diary diary(sites.source);
  ASSERT_TRUE(Succeeded(sites.archive.Start()));
  const std::string id = sites.archive.TakeSnapshot().value();
  const auto rows = sites.archive.ExportSnapshot(id);
  sites.CopyPlace();
  sites.LoseSource();

  Tool tool(sites.target);
  sites.target.world().SlowHost(tool.host(), {.delay = kOneWay});
  ASSERT_TRUE(Succeeded(tool.Restore({{id}}).Await()));
  EXPECT_TRUE(Succeeded(sites.TargetHolds(rows)));
}

TEST(FarCommands, StatusFindsTheLeader) {
  Cluster cluster(1, {.controllers = 3});
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  sim::Host& desk = cluster.world().AddHost("far");
  cluster.world().SlowHost(desk, {.delay = kOneWay});
  std::vector<Address> controllers;
  for (const std::string& name : cluster.controllers()) controllers.push_back(cluster.AddressOf(name));
  AdminClient admin(desk.Boot(), controllers, kSecret);
  EXPECT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) { admin.Status(done); })));
}

}  // namespace
}  // namespace tercet::whole::far_commands_test
