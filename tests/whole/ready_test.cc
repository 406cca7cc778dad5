// The probes by which an orchestrator paces restarts and replacements.

#include <fmt/format.h>

#include "whole/harness/keyrings_fixture.h"

namespace tercet::whole::ready_test {
namespace {

class Probes : public Keyrings {
 protected:
  explicit Probes(const Shape& shape = {}) : Keyrings(shape) {}

  // Enough deep data that a copy of it takes many seconds.
  void FillAndSlowCopies() {
    for (int i = 0; i < 200; ++i) {
      const std::string key = fmt::format("{{m{}}}", i);
      ASSERT_EQ(app.Call({"SET", key, rows[key] = Noise(4000)}), "OK");
    }
    HandOver();
    cluster.shape().settings.copy_bytes_per_second = 32 * kKiB;
    for (const std::string& name : cluster.Nodes()) {
      cluster.Stop(name);
      Start(name);
      ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    }
    world.RunFor(1min);
  }

  bool Passes(const std::string& name, const std::string& path, Duration within) {
    for (const Instant end = world.Now() + within; world.Now() < end;) {
      if (HttpStatus(name, path) == "200") return true;
    }
    return false;
  }

  std::map<std::string, std::string> rows;
};

class PacedByAProbe : public Probes, public testing::WithParamInterface<const char*> {};

TEST_P(PacedByAProbe, AReplacementOfEveryDiskLosesNothing) {
  FillAndSlowCopies();
  for (const Role role : {Role::kBackup, Role::kMerge, Role::kWrite}) {
    for (const std::string& name : cluster.Nodes(role)) {
      Wipe(name);
      Start(name);
      ASSERT_TRUE(Passes(name, GetParam(), 10min)) << name;
      EXPECT_EQ(cluster.Status().value().at("shards").at("single_copy"), 0) << name;
    }
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (const auto& [key, value] : rows) ASSERT_TRUE(app.Call({"GET", key}) == value) << key;
}

INSTANTIATE_TEST_SUITE_P(Each, PacedByAProbe, testing::Values("/ready", "/health"));

// The newcomer has another name, and comes while the reports of the node that it replaces are still fresh.
TEST_F(Probes, ANodeIsNotReadyByTheLastReportsOfOneThatHasJustFallenSilent) {
  FillAndSlowCopies();
  for (const char* name : {"merge-1", "backup-1", "backup-2"}) cluster.host(name).CutPower();
  EXPECT_FALSE(Passes(cluster.Add(Role::kMerge), "/ready", 3s));
}

TEST_F(Probes, ReadinessOutlastsFaultsElsewhereAndANewProcessStartsWithout) {
  for (const std::string& name : Processes()) ASSERT_EQ(HttpStatus(name, "/ready"), "200") << name;
  for (const char* name : {"merge-1", "backup-1", "backup-2"}) cluster.host(name).Kill();
  world.RunFor(10s);
  EXPECT_EQ(HttpStatus("write-1", "/ready"), "200");
  Start("merge-2");
  EXPECT_FALSE(Passes("merge-2", "/ready", 10s));
  EXPECT_EQ(HttpStatus("merge-2", "/live"), "200");
  cluster.host("control-1").Kill();
  world.RunFor(10s);
  EXPECT_EQ(HttpStatus("write-1", "/ready"), "200");
  for (const char* name : {"control-1", "merge-1", "backup-1", "backup-2"}) Start(name);
  EXPECT_TRUE(Passes("merge-2", "/ready", 1min));
}

TEST_F(Probes, ANodeThatStopsOrIsRemovedIsNotReady) {
  const std::string spare = cluster.Add(Role::kBackup);
  cluster.programs[spare] = cluster.programs["backup-1"];  // With the cluster's users.
  Start(spare);
  ASSERT_TRUE(Passes(spare, "/ready", 1min));
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) {
    cluster.admin().Insist(control::AdminRequest{control::AdminRequest::Verb::kRemove, spare}, done);
  })));
  world.RunFor(1s);
  EXPECT_EQ(HttpStatus(spare, "/ready"), "503");
  cluster.node("write-1")->Leave([] {});
  EXPECT_EQ(HttpStatus("write-1", "/ready"), "503");
}

TEST_F(Probes, TheLeadersHealthFailsWhileShardsHaveOneCopy) {
  FillAndSlowCopies();
  for (const char* name : {"backup-1", "backup-2"}) Wipe(name);
  for (const char* name : {"backup-1", "backup-2"}) Start(name);
  world.RunFor(3s);
  EXPECT_THAT(Exchange("control-1", "GET /health HTTP/1.1\r\nAuthorization: Basic " + ToBase64("app:old") + "\r\n\r\n"),
              testing::HasSubstr("shards are down to one copy"));
}

struct ProbesOfOneShard : Probes {
  ProbesOfOneShard() : Probes({.shards = 1}) {}
};

// Nothing moves to the newcomer, so by the reports the cluster stays healthy. Only a liveness poll shows otherwise.
TEST_F(ProbesOfOneShard, ASpareNodeIsNotReadyJustAfterTheHoldersHaveFallenSilent) {
  FillAndSlowCopies();
  for (const char* name : {"merge-1", "merge-2", "backup-1"}) cluster.host(name).CutPower();
  const std::string spare = cluster.Add(Role::kWrite);
  cluster.programs[spare] = cluster.programs["write-1"];
  Start(spare);
  EXPECT_FALSE(Passes(spare, "/ready", 3s));
}

struct ProbesOfTwoControllers : Probes {
  ProbesOfTwoControllers() : Probes({.controllers = 2}) {}
};

TEST_F(ProbesOfTwoControllers, AnEmptyOneIsReadyOnceALeaderHasFilledItsFolder) {
  Wipe("control-2");
  world.RunFor(20s);
  Cut("control-1", "control-2");
  Start("control-2");
  EXPECT_FALSE(Passes("control-2", "/ready", 10s));
  EXPECT_EQ(HttpStatus("control-2", "/live"), "200");
  world.HealAll();
  EXPECT_TRUE(Passes("control-2", "/ready", 20s));
}

}  // namespace
}  // namespace tercet::whole::ready_test
