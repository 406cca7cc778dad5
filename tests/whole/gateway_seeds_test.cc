// A gateway that starts while some of the nodes in its --cluster can give it no map.

#include <list>

#include "whole/harness/plain_client.h"
#include "whole/harness/script.h"

namespace tercet::whole::gateway_seeds_test {
namespace {

class GatewaySeeds : public Script {
 protected:
  GatewaySeeds() : Script({.writes = 3}) {}

  // Each gateway begins at a random seed.
  void ExpectGatewaysToGetPast(const std::string& useless, const std::string& cause) {
    for (int i = 0; i < 8; ++i) {
      gateways_.emplace_back(cluster,
                             gateway::Options{.cluster = {cluster.AddressOf(useless), cluster.AddressOf("write-1")}});
      EXPECT_EQ(PlainClient(cluster, gateways_.back()).Call({"SET", "k", "v"}), "OK") << i;
    }
    GatewayHost& alone = gateways_.emplace_back(cluster, gateway::Options{.cluster = {cluster.AddressOf(useless)}});
    world.RunFor(5s);
    EXPECT_THAT(alone.thread().health().trouble, testing::HasSubstr(cause));
  }

 private:
  std::list<GatewayHost> gateways_;
};

TEST_F(GatewaySeeds, OneHasBeenRemoved) {
  const auto remove = [this](auto done) { cluster.admin().Remove("write-3", done); };
  for (int i = 0; !cluster.Await<AdminClient::Removal>(remove).value().finished; world.RunFor(1s)) ASSERT_LT(++i, 60);
  world.RunFor(1s);
  ExpectGatewaysToGetPast("write-3", "has been removed");
}

TEST_F(GatewaySeeds, OneHasRestartedAndReachesNoController) {
  CutFromCluster("write-3");
  Start("write-3");
  world.RunFor(5s);
  ExpectGatewaysToGetPast("write-3", "not yet heard from a controller");
}

}  // namespace
}  // namespace tercet::whole::gateway_seeds_test
