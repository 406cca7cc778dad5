// A salvage that is ordered just as a shard gets a new owner, or while it takes only reads.

#include "whole/harness/salvage_script.h"

namespace tercet::whole::early_salvage_test {
namespace {

struct EarlySalvage : SalvageScript {
  EarlySalvage() : SalvageScript({.shards = 8}) {}

  void GiveStuckShardsANewOwner() {
    CutPowerOf({"write-1", "write-2", "backup-1", "backup-2"});
    const std::string heir = cluster.Add(Role::kWrite);
    cluster.Add(Role::kWrite);
    world.RunFor(8s);
    ASSERT_EQ(cluster.Status().value().at("stuck_shards").size(), 8U);
    const uint64_t proposals = world.counter("control.proposed");
    Start(heir);
    ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.proposed") >= proposals + 8; }, 10s));
  }
  AdminClient::Salvaged RunTheCommand() {
    const auto order = [this](auto done) { cluster.admin().SalvageAndCheck({}, done, [](const std::string&) {}); };
    return cluster.Await<AdminClient::Salvaged>(order).value();
  }
};

TEST_F(EarlySalvage, WaitsForNewOwnersToSayWhatTheyLack) {
  ASSERT_NO_FATAL_FAILURE(GiveStuckShardsANewOwner());
  EXPECT_THAT(cluster.Salvage({.accept_loss = true}).value(), testing::HasSubstr("8 shards go on"));
  Put("k", "v");
}

TEST_F(EarlySalvage, IsNotCalledOffByADryRun) {
  ASSERT_NO_FATAL_FAILURE(GiveStuckShardsANewOwner());
  int dry_runs = 0;
  const auto order = [&](auto done) {
    cluster.admin().Salvage({.accept_loss = true, .switched_off = true}, done, [&](const std::string&) {
      ++dry_runs;
      cluster.admin().Salvage({.dry_run = true}, [](const auto& outcome) { EXPECT_TRUE(Succeeded(outcome)); });
    });
  };
  ASSERT_TRUE(Succeeded(cluster.Await<AdminClient::Salvaged>(order)));
  EXPECT_GT(dry_runs, 0);
  Put("k", "v");
}

TEST_F(EarlySalvage, WaitsOutAFailoverThatNeedsNone) {
  Put("k", "v");
  HandOver();
  const uint64_t proposals = world.counter("control.proposed");
  cluster.host(cluster.OwnerOf("k")).CutPower();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.proposed") > proposals; }, 10s));
  const AdminClient::Salvaged outcome = RunTheCommand();
  EXPECT_TRUE(outcome.all_freed) << outcome.report;
}

TEST_F(EarlySalvage, FailsWhileFullDisksLetNoShardServe) {
  for (const std::string& name : cluster.Nodes()) {
    sim::Drive& drive = cluster.host(name).drive();
    drive.faults().capacity_bytes = drive.used_bytes();
  }
  world.RunFor(10s);
  ASSERT_EQ(cluster.Status().value().at("shards").at("reads_only"), 8);
  const AdminClient::Salvaged outcome = RunTheCommand();
  EXPECT_FALSE(outcome.all_freed);
  EXPECT_THAT(outcome.report, testing::HasSubstr("8 shards take no writes, since disks are full"));
}

}  // namespace
}  // namespace tercet::whole::early_salvage_test
