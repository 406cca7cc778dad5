// What an operator learns from a gateway, from the nodes behind it and from status.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::activity_test {
namespace {

using namespace testing;

class FindingTheCause : public GatewayScript {};

TEST_F(FindingTheCause, ANodeNamesTheGatewayAndTheGatewayTheClient) {
  PlainClient scanner(cluster, gateway);
  ASSERT_EQ(scanner.Call({"CLIENT", "SETNAME", "nightly"}), "OK");
  for (int i = 0; i < 7; ++i) ASSERT_EQ(scanner.Call({"PREFIX", "{m1}"}), "[]");
  const std::string owner = cluster.OwnerOf("{m1}");
  EXPECT_THAT(client.Call(owner, {"CLIENT", "LIST"}).text,
              ContainsRegex("lib-name=tercet-gateway [^\n]* tot-scans=7\n"));
  EXPECT_THAT(client.Call(owner, {"CLIENT", "KILL", "LIB-NAME", "tercet-gateway"}).text, HasSubstr("to the gateway"));
  EXPECT_THAT(app.Call({"CLIENT", "LIST"}), ContainsRegex("name=nightly [^\n]* cmd=prefix [^\n]* tot-scans=7\n"));
  EXPECT_EQ(app.Call({"CLIENT", "KILL", "NAME", "nightly"}), ":1");
  EXPECT_EQ(scanner.Call({"SET", "k", "v"}), "(closed)");
  EXPECT_EQ(app.Call({"GET", "k"}), "(nil)");
}

TEST_F(FindingTheCause, AKilledClientsWritesThatWaitAreNotRunUnlessItKilledItself) {
  PlainClient victim(cluster, gateway);
  const std::string id = victim.Call({"CLIENT", "ID"}).substr(1);
  const std::string own_id = app.Call({"CLIENT", "ID"}).substr(1);
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("k")), {.delay = 50ms});
  for (const char* verb : {"INCR", "GET", "INCR"}) victim.Send({verb, "k"});
  world.RunFor(10ms);
  ASSERT_EQ(app.Call({"CLIENT", "KILL", "ID", id}), ":1");
  EXPECT_EQ(victim.Next(), ":1");
  EXPECT_EQ(victim.Next(), "1");
  EXPECT_THAT(victim.Next(), HasSubstr("was killed"));

  for (const char* verb : {"GET", "INCR"}) app.Send({verb, "k"});
  app.Send({"CLIENT", "KILL", "ID", own_id, "SKIPME", "no"});
  for (const char* reply : {"1", ":2", ":1"}) EXPECT_EQ(app.Next(), reply);
}

TEST_F(FindingTheCause, CommandsThatWaitedForAFailoverAreInTheSlowLog) {
  PlainClient scanner(cluster, gateway);
  ASSERT_EQ(app.Call({"SET", "k", "quick"}), "OK");
  ASSERT_EQ(scanner.Call({"CONFIG", "SET", "slowlog-log-slower-than", "200000"}), "OK");
  ASSERT_EQ(scanner.Call({"SLOWLOG", "RESET"}), "OK");
  cluster.host(cluster.OwnerOf("k")).Pause(true);
  scanner.Send({"DBSIZE"});
  EXPECT_EQ(app.Call({"GET", "k"}), "quick");
  EXPECT_EQ(scanner.Next(), ":1");
  EXPECT_THAT(app.Call({"SLOWLOG", "GET"}), AllOf(HasSubstr("[GET, k]"), HasSubstr("[DBSIZE]")));
  EXPECT_EQ(app.Call({"SLOWLOG", "LEN"}), ":2");
}

TEST_F(FindingTheCause, InfoCountsTheKeysThroughOverwritesDeletionsAndAFailover) {
  for (int i = 0; i < 600; ++i) ASSERT_EQ(app.Call({"SET", "k" + std::to_string(i % 300), "v"}), "OK");
  ASSERT_EQ(app.Call({"DEL", "k7"}), ":1");
  EXPECT_THAT(app.Call({"INFO", "all"}), HasSubstr("db0:keys=299,expires=0,"));
  cluster.host(cluster.OwnerOf("k1")).Kill();
  EXPECT_THAT(app.Call({"INFO", "all"}), ContainsRegex("db0:keys=[23][0-9][0-9],"));
  world.RunFor(10s);
  EXPECT_THAT(app.Call({"INFO", "all"}), AllOf(HasSubstr("db0:keys=299,"), HasSubstr("keycount_standard_error:0\r")));
}

TEST_F(FindingTheCause, InfoDoesNotWaitOutANodeThatHasFailed) {
  for (int i = 0; i < 300; ++i) ASSERT_EQ(app.Call({"SET", "k" + std::to_string(i), "v"}), "OK");
  for (const bool silent : {false, true}) {
    const std::string owner = cluster.OwnerOf("k1");
    silent ? cluster.host(owner).CutPower() : cluster.host(owner).Kill();
    const Instant asked = gateway.runtime().Now();
    EXPECT_THAT(app.Call({"INFO", "all"}), ContainsRegex("db0:keys=[23][0-9][0-9],"));
    EXPECT_LT(gateway.runtime().Now() - asked, 2s);
    Start(owner);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(10s);
  }
}

TEST_F(FindingTheCause, StatusNamesTheTagsThatAreReadMost) {
  PlainClient scanner(cluster, gateway);
  ASSERT_EQ(scanner.Call({"READONLY"}), "OK");
  for (int tick = 0; tick < 200; ++tick) {
    for (int i = 0; i < 100; ++i) app.Send({"GET", "{read}:" + std::to_string(i)});
    scanner.Send({"PREFIX", "{scanned}:"});
    world.RunFor(20ms);
  }
  const nlohmann::json tags = cluster.Status().value().at("hottest_tags");
  ASSERT_THAT(tags, SizeIs(2));
  EXPECT_EQ(tags[0].at("tag"), "read");
  EXPECT_NEAR(tags[0].at("reads_per_second"), 5000, 500);
  EXPECT_EQ(tags[1].at("tag"), "scanned");
  EXPECT_EQ(tags[1].at("owner"), cluster.OwnerOf("{scanned}"));
  EXPECT_NEAR(tags[1].at("reads_per_second"), 50, 5);
}

}  // namespace
}  // namespace tercet::whole::activity_test
