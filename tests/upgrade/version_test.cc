// The cluster's version. These programs differ only in the versions that they claim; rolling_test.cc has real builds.

#include "whole/harness/script.h"

namespace tercet::whole::version_test {
namespace {

using testing::HasSubstr;
using testing::Not;

Program Speaking(const VersionRange& versions) {
  const Build build{"9.9.9", versions};
  return {[build](Runtime& runtime, NodeOptions options) {
            options.build = build;
            return Node::Start(runtime, std::move(options));
          },
          [build](Runtime& runtime, std::unique_ptr<Registry> registry, ControllerOptions options) {
            options.build = build;
            return Controller::Start(runtime, std::move(registry), std::move(options));
          }};
}

class Versions : public Script {
 protected:
  Versions() : Script({.controllers = 2}) {}

  void Renew(const std::string& name) {
    cluster.programs[name] = Speaking({now_, next_});
    Start(name);
  }
  void RenewAllBut(const std::string& spared) {
    for (const auto& names : {cluster.controllers(), cluster.Nodes()}) {
      for (const std::string& name : names) {
        if (name != spared) Renew(name);
      }
    }
    world.RunFor(5s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  std::string Refusal() { return cluster.Upgrade().error().message; }
  int version() {
    world.RunFor(2s);
    return cluster.Status().value().at("version").get<int>();
  }

  const Version now_ = ThisBuild().versions.newest;
  const Version next_ = now_ + 1;
};

TEST_F(Versions, StatusShowsTheClustersAndEveryProcesss) {
  RenewAllBut("merge-2");
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("version"), now_);
  EXPECT_EQ(status.at("attainable_version"), now_);
  ASSERT_EQ(status.at("controllers").size(), 2U);
  EXPECT_EQ(status.at("controllers").at(1).at("release"), "9.9.9");
  for (const auto& node : status.at("nodes")) {
    const bool old = node.at("name") == "merge-2";
    EXPECT_EQ(node.at("release"), old ? ThisBuild().release : "9.9.9");
    EXPECT_EQ(node.at("newest_version"), old ? now_ : next_);
  }
}

TEST_F(Versions, WithNoNewerProgramThereIsNothingToDo) {
  EXPECT_THAT(cluster.Upgrade().value(), HasSubstr("the newest that its programs speak"));
  EXPECT_EQ(version(), now_);
}

TEST_F(Versions, ControllersThatAreOpenToEverySecretHoldTheUpgradeBack) {
  RenewAllBut("");
  for (const std::string& name : cluster.controllers()) {
    cluster.programs[name].start_controller = [start = cluster.programs[name].start_controller](
                                                  Runtime& runtime, auto registry, ControllerOptions options) {
      options.lacks_admins = true;
      return start(runtime, std::move(registry), std::move(options));
    };
    Start(name);
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const Result<std::string> refused = cluster.Upgrade();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--admins-file"));
  EXPECT_EQ(version(), now_);
  RenewAllBut("");
  ASSERT_TRUE(Succeeded(cluster.Upgrade()));
  EXPECT_EQ(version(), next_);
}

TEST_F(Versions, AnOldNodeHoldsTheUpgradeBackEvenWhileItIsDown) {
  RenewAllBut("backup-2");
  EXPECT_THAT(Refusal(), testing::AllOf(HasSubstr("backup-2"), Not(HasSubstr("backup-1"))));
  cluster.host("backup-2").Kill();
  for (const std::string& name : cluster.controllers()) Start(name);
  world.RunFor(5s);
  EXPECT_THAT(Refusal(), HasSubstr("backup-2 (" + ThisBuild().release));
  EXPECT_EQ(version(), now_);

  Renew("backup-2");
  world.RunFor(2s);
  EXPECT_THAT(cluster.Upgrade().value(), HasSubstr("is now at version"));
  EXPECT_EQ(version(), next_);
}

TEST_F(Versions, AnOldControllerHoldsTheUpgradeBackWhetherOrNotItLeads) {
  RenewAllBut("control-2");
  for (const std::string stopped : {"control-1", "control-2"}) {
    cluster.host(stopped).Kill();
    world.RunFor(5s);
    Start(stopped);
    world.RunFor(2s);
    EXPECT_THAT(Refusal(), HasSubstr("the controller at control-2"));
  }
}

TEST_F(Versions, AfterTheUpgradeNoOldProcessGetsIn) {
  Put("k", "v");
  RenewAllBut("");
  ASSERT_TRUE(Succeeded(cluster.Upgrade()));
  world.RunFor(2s);

  cluster.programs.erase("backup-1");
  const auto files = cluster.host("backup-1").drive().Save().files;
  EXPECT_THAT(cluster.Start("backup-1").error().message, HasSubstr("no way back"));
  EXPECT_EQ(cluster.host("backup-1").drive().Save().files, files);

  const std::string blank = cluster.Add(Role::kMerge);
  world.RunFor(3s);
  EXPECT_THAT(cluster.host(blank).halt_reason(), HasSubstr("no way back"));

  for (const std::string& name : cluster.controllers()) {
    cluster.programs.erase(name);
    Start(name);
  }
  EXPECT_THAT(cluster.Status().error().message, HasSubstr("no way back"));
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(Versions, AProgramThatHasDroppedTheClustersVersionSaysWhatToDoAndChangesNothing) {
  cluster.host("merge-1").Kill();
  const auto files = cluster.host("merge-1").drive().Save().files;
  cluster.programs["merge-1"] = Speaking({next_, next_});
  ASSERT_TRUE(Succeeded(cluster.Start("merge-1")));
  world.RunFor(3s);
  EXPECT_THAT(cluster.host("merge-1").halt_reason(), HasSubstr("stop every node and controller"));
  EXPECT_EQ(cluster.host("merge-1").drive().Save().files, files);
}

TEST_F(Versions, TheVersionOutlastsAnEtcdThatGoesBackOrIsEmptied) {
  RenewAllBut("");
  const sim::FakeEtcd::Image before = cluster.etcd().Snapshot();
  ASSERT_TRUE(Succeeded(cluster.Upgrade()));
  world.RunFor(2s);
  for (const sim::FakeEtcd::Image& image : {before, sim::FakeEtcd::Image()}) {
    cluster.etcd().RollBack(image);
    for (const std::string& name : cluster.controllers()) Start(name);
    world.RunFor(5s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    EXPECT_EQ(version(), next_);
  }
}

}  // namespace
}  // namespace tercet::whole::version_test
