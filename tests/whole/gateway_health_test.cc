// What a gateway says of its own health.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_health_test {
namespace {

// A denial counts as being in touch, so it must not hide that the cluster is of no use.
TEST(GatewayHealth, AClusterWithAPasswordIsKnownToBeTooOldBeforeAnyLogin) {
  Cluster cluster(1);
  cluster.edit_flags = [](NodeOptions& options) {
    options.build.versions.newest = 2;
    options.password = "all";
  };
  for (const std::string& node : cluster.Nodes()) ASSERT_TRUE(Succeeded(cluster.Start(node)));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  GatewayHost gateway(cluster);
  cluster.world().RunFor(1s);
  EXPECT_THAT(gateway.thread().health().trouble, testing::HasSubstr("too old for a gateway"));
}

}  // namespace
}  // namespace tercet::whole::gateway_health_test
