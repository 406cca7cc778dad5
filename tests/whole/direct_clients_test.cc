// Whether nodes serve data to clients that come without a gateway.

#include "whole/harness/gateway_host.h"
#include "whole/harness/script.h"

namespace tercet::whole::direct_clients_test {
namespace {

using testing::HasSubstr;

class DirectClients : public Script {
 protected:
  DirectClients() : Script(WithTheDefault({.shards = 2, .writes = 2, .merges = 1, .backups = 1})) {}

  static Shape WithTheDefault(Shape shape) {
    shape.settings.direct_clients = Settings().direct_clients;
    return shape;
  }

  std::string Call(const std::string& node, const probe::Command& command) { return client.Call(node, command).text; }
};

TEST_F(DirectClients, ANewClusterTellsThemOfTheGatewayAndServesThat) {
  GatewayHost gateway(cluster);
  Client through(cluster, check::Source::kOwner, &gateway);
  ASSERT_EQ(through.Insist(Set("k", "v")).outcome, check::Outcome::kOk);
  const std::vector<probe::Command> commands = {
      {"SET", "k", "other"}, {"GET", "k"}, {"PREFIX", ""}, {"SCAN", "0"}, {"DBSIZE"}};
  for (const char* node : {"write-1", "write-2", "backup-1"}) {
    EXPECT_EQ(Call(node, {"PING"}), "PONG");
    EXPECT_EQ(Call(node, {"READONLY"}), "OK");
    for (const auto& command : commands) EXPECT_THAT(Call(node, command), HasSubstr("`tercet gateway --cluster"));
  }
  EXPECT_EQ(through.Insist(Get("k")).found, Values{"v"});
}

TEST_F(DirectClients, TheSettingChangesOnOpenConnectionsAndInsideATransaction) {
  const std::string owner = cluster.OwnerOf("k");
  ASSERT_TRUE(Succeeded(cluster.Configure("direct_clients", 1)));
  Put("k", "v");
  EXPECT_EQ(Call(owner, {"MULTI"}), "OK");
  EXPECT_EQ(Call(owner, {"DEL", "k"}), "QUEUED");
  ASSERT_TRUE(Succeeded(cluster.Configure("direct_clients", 0)));
  EXPECT_THAT(Call(owner, {"EXEC"}), testing::AllOf(HasSubstr("EXECABORT"), HasSubstr("only to gateways")));
  ASSERT_TRUE(Succeeded(cluster.Configure("direct_clients", 1)));
  EXPECT_EQ(Call(owner, {"GET", "k"}), "v");
}

}  // namespace
}  // namespace tercet::whole::direct_clients_test
