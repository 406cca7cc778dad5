// A change of the users or the admins skips a process, as configuration tools skip machines that are down.

#include <ranges>

#include "base/admin_key.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/keyrings_fixture.h"

namespace tercet::whole::outdated_files_test {
namespace {

using namespace testing;

constexpr const char* kBefore = "user app on >old ~* +@all\nuser leaver on >left ~* +@all";
constexpr const char* kAfter = "user app on >new ~* +@all";

class SkippedNode : public Keyrings {
 protected:
  void ChangeUsersBut(const std::string& skipped) {
    for (auto& [name, file] : users) file = name == skipped ? file : kAfter;
    world.RunFor(5s);
  }
  // At the gateway, and at each node.
  void ExpectTheLeaverShutOut() {
    for (int i = 0; i < 10; ++i, world.RunFor(1s))
      EXPECT_THAT(PlainClient(cluster, gateway).Call({"AUTH", "leaver", "left"}), StartsWith("-"));
    for (const std::string& name : cluster.Nodes()) {
      EXPECT_THAT(Exchange(name, "AUTH leaver left\r\n"), Not(StartsWith("+OK"))) << name;
      EXPECT_EQ(HttpStatus(name, "/metrics", "leaver:left"), "401") << name;
    }
  }
  size_t ShardsOf(const std::string& name) {
    return std::ranges::count_if(std::views::iota(ShardId{0}, cluster.shape().shards),
                                 [&](ShardId shard) { return cluster.OwnerOf(cluster.TagIn(shard)) == name; });
  }
};

enum class Absence : uint8_t { kStopped, kFrozen };

class ReturningNode : public SkippedNode, public WithParamInterface<std::tuple<std::string, Absence>> {};

TEST_P(ReturningNode, LetsNobodyInAndHarmsNobodyUntilItHasTheUsersOfMost) {
  const auto& [name, absence] = GetParam();
  Spread(users, kBefore);
  absence == Absence::kStopped ? cluster.host(name).Kill() : cluster.host(name).Pause(true);
  world.RunFor(10s);
  ChangeUsersBut(name);
  PlainClient renewed(cluster, gateway);
  ASSERT_EQ(renewed.Call({"AUTH", "app", "new"}), "OK");
  absence == Absence::kStopped ? Start(name) : cluster.host(name).Pause(false);
  for (int i = 0; i < 60; ++i, world.RunFor(500ms)) ExpectService(renewed);
  ExpectTheLeaverShutOut();
  EXPECT_EQ(ShardsOf(name), 0);
  EXPECT_EQ(HttpStatus(name, "/ready"), "503");
  EXPECT_THAT(Troubles(), ElementsAre(StartsWith(name + " came up with another users file")));

  ChangeUsersBut("");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ExpectService(renewed);
  EXPECT_EQ(ShardsOf(name) > 0, name == "write-2");
  EXPECT_EQ(HttpStatus(name, "/ready"), "200");
  EXPECT_THAT(Troubles(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, ReturningNode,
                         Combine(testing::Values("write-2", "backup-1", "merge-1"),
                                 testing::Values(Absence::kStopped, Absence::kFrozen)));

TEST_F(SkippedNode, TheFirstToStartAfterAStopOfAllDoesNotSetTheRule) {
  Spread(users, kBefore);
  for (const std::string& name : Processes()) cluster.host(name).Kill();
  ChangeUsersBut("write-2");
  for (const char* name : {"control-1", "write-2"}) Start(name);
  world.RunFor(10s);
  for (const std::string& name : cluster.Nodes()) {
    if (name != "write-2") Start(name);
  }
  world.RunFor(30s);
  ExpectTheLeaverShutOut();
  PlainClient renewed(cluster, gateway);
  ASSERT_EQ(renewed.Call({"AUTH", "app", "new"}), "OK");
  ExpectService(renewed);
}

TEST_F(SkippedNode, NorDoesOneThatIsUpWithTheMergeNodesAlone) {
  Spread(users, kBefore);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  ChangeUsersBut("write-2");
  for (const char* name : {"write-2", "merge-1", "merge-2", "backup-1"}) {
    users[name] = name == std::string("backup-1") ? kAfter : kBefore;
    Start(name);
    world.RunFor(3s);
  }
  for (const char* name : {"write-1", "backup-2"}) Start(name);
  world.RunFor(30s);
  ExpectTheLeaverShutOut();
}

TEST_F(SkippedNode, ProcessesThatServeNoClientsOutvoteNoneThatDo) {
  Spread(users, kBefore);
  cluster.host("write-2").Kill();
  for (const char* name : {"write-1", "backup-1", "backup-2"}) users[name] = kAfter;
  world.RunFor(5s);
  for (const char* name : {"write-2", "write-1"}) Start(name);
  world.RunFor(30s);
  EXPECT_EQ(HttpStatus("write-1", "/ready"), "200");
  EXPECT_EQ(HttpStatus("write-2", "/ready"), "503");
}

TEST_F(SkippedNode, OneThatReturnsToANewLeaderIsHeldToo) {
  Spread(users, kBefore);
  cluster.host("write-2").Pause(true);
  world.RunFor(10s);
  ChangeUsersBut("write-2");
  Start("control-1");
  cluster.host("write-2").Pause(false);
  world.RunFor(10s);
  ExpectTheLeaverShutOut();
}

TEST_F(SkippedNode, OneThatWakesIsHeldThoughHalfOfTheNodesWereAway) {
  Spread(users, kBefore);
  cluster.host("backup-2").Kill();
  cluster.host("write-2").Pause(true);
  world.RunFor(10s);
  ChangeUsersBut("write-2");
  cluster.host("write-2").Pause(false);
  world.RunFor(10s);
  EXPECT_THAT(Exchange("write-2", "AUTH leaver left\r\n"), Not(StartsWith("+OK")));
}

TEST_F(SkippedNode, OneThatIsHeldStaysSoWhenANewLeaderHearsItAlone) {
  Spread(users, kBefore);
  cluster.host("backup-1").Kill();
  ChangeUsersBut("backup-1");
  Start("backup-1");
  world.RunFor(5s);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(name != "backup-1");
  Start("control-1");
  for (int i = 0; i < 10; ++i) EXPECT_THAT(Exchange("backup-1", "AUTH leaver left\r\n"), Not(StartsWith("+OK")));
}

TEST_F(SkippedNode, ALeaderThatWasSkippedShowsNoStatusToAUserWhoIsGone) {
  Spread(users, kBefore);
  cluster.host("control-1").Kill();
  ChangeUsersBut("control-1");
  Start("control-1");
  world.RunFor(10s);
  EXPECT_EQ(HttpStatus("control-1", "/status.json", "leaver:left"), "401");
  EXPECT_THAT(Troubles(), ElementsAre(ContainsRegex("^The controller at .* other users than most")));
}

TEST_F(SkippedNode, OneThatHasStayedUpMayBeEarlyThoughTheLeaderChanges) {
  users["write-1"] = "user app on >old >new ~* +@all";
  world.RunFor(3s);
  Start("control-1");
  for (int i = 0; i < 20; ++i, world.RunFor(1s)) ExpectService(app);
  EXPECT_GT(ShardsOf("write-1"), 0);
  EXPECT_EQ(HttpStatus("write-1", "/ready"), "200");
}

class SkippedAdmins : public Script {
 protected:
  // With no text, the process has no admins file.
  void StartWith(const std::string& name, const std::string& admins) {
    auth::Sources sources;
    if (!admins.empty()) sources.admins = [admins] { return admins; };
    cluster.programs[name] = {
        [sources](Runtime& runtime, NodeOptions options) {
          options.sources = sources;
          return Node::Start(runtime, std::move(options));
        },
        [sources](Runtime& runtime, std::unique_ptr<Registry> registry, ControllerOptions options) {
          options.sources = sources;
          return Controller::Start(runtime, std::move(registry), std::move(options));
        }};
    Start(name);
  }
  // The write nodes list only the key that stays, and the controller has `others`.
  Result<std::string> OrderWith(const std::string& key, const std::string& others) {
    for (const std::string& name : cluster.Nodes(Role::kWrite)) StartWith(name, staying.admins);
    if (!key.empty()) cluster.admin().SetAdminKey(ParseAdminKey(key).value());
    StartWith("control-1", others);
    EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
    return cluster.Configure("keep_versions_for", Duration(1h).count());
  }
  std::string Troubles() { return cluster.Status().value().at("troubles").dump(); }

  const AdminKeyFiles staying = NewAdminKey();
  const AdminKeyFiles revoked = NewAdminKey();
};

TEST_F(SkippedAdmins, AKeyThatOnlyTheLeaderStillListsGivesNoOrder) {
  EXPECT_THAT(ErrorOf(OrderWith(revoked.key, staying.admins + revoked.admins)), HasSubstr("of most controllers"));
  EXPECT_THAT(Troubles(), HasSubstr("admins-differ"));
}

TEST_F(SkippedAdmins, AKeyThatAllListStillDoes) {
  EXPECT_TRUE(Succeeded(OrderWith(staying.key, staying.admins + revoked.admins)));
}

TEST_F(SkippedAdmins, TheSecretAloneGivesNoneThoughTheLeaderHasNoFile) {
  EXPECT_THAT(ErrorOf(OrderWith("", "")), HasSubstr("needs an admin key"));
  EXPECT_THAT(Troubles(), HasSubstr("admins-differ"));
}

}  // namespace
}  // namespace tercet::whole::outdated_files_test
