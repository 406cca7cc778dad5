// A salvage that is ordered just as a stuck shard gets a new owner.

#include "whole/harness/salvage_script.h"

namespace tercet::whole {
namespace {

struct EarlySalvage : SalvageScript {
  EarlySalvage() : SalvageScript({.shards = 8}) {}
};

TEST_F(EarlySalvage, WaitsForNewOwnersToSayWhatTheyLack) {
  CutPowerOf({"write-1", "write-2", "backup-1", "backup-2"});
  const std::string heir = cluster.Add(Role::kWrite);
  cluster.Add(Role::kWrite);
  world.RunFor(8s);
  ASSERT_EQ(cluster.Status().value().at("stuck_shards").size(), 8U);
  const uint64_t proposals = world.counter("control.proposed");
  Start(heir);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.proposed") >= proposals + 8; }, 10s));

  EXPECT_THAT(cluster.Salvage({.accept_loss = true}).value(), testing::HasSubstr("8 shards go on"));
  Put("k", "v");
}

}  // namespace
}  // namespace tercet::whole
