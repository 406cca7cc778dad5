// Whatever keeps moving is waited for, however long it takes.

#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

constexpr uint64_t kRate = 200 * kKiB;

class SlowTransfers : public Script {
 protected:
  SlowTransfers() : Script({.shards = 2, .writes = 2, .merges = 1, .backups = 1}) {}

  void SlowEveryLink() {
    for (const std::string& from : cluster.Nodes()) {
      for (const std::string& to : cluster.Nodes()) {
        if (from != to) world.SlowLink(cluster.host(from), cluster.host(to), {.bytes_per_second = kRate});
      }
    }
  }
};

// The record takes 40 s, which is longer than any timeout or backoff.
TEST_F(SlowTransfers, ARecordThatOnlyItsOwnerHasIsFetchedOnceAfterARestart) {
  Workload workload(cluster);
  world.RunFor(1s);
  const std::string value = Noise(40 * kRate);
  const std::string owner = cluster.OwnerOf("k");
  SlowEveryLink();
  Begin(client, Set("k", value), owner);
  world.RunFor(600ms);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  for (const std::string& name : cluster.Nodes()) Start(name);
  const uint64_t proposals = world.counter("control.proposed");

  EXPECT_EQ(client.Insist(Set("{k}after", "v"), 55s).error, "");
  EXPECT_LE(world.counter("control.proposed") - proposals, 8U);
  world.HealAll();
  EXPECT_TRUE(Read("k") == Values{value});
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(SlowTransfers, DeepFilesReachANewBackupThoughEachChunkTakesLongerThanItsTimeout) {
  const std::string value = Noise(2 * kMiB);
  Put("k", value);
  HandOver();
  const std::string added = cluster.Add(Role::kBackup);
  world.SlowHost(cluster.host(added), {.bytes_per_second = 64 * kKiB});
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy(60s)));
  EXPECT_TRUE(Contains(Names(cluster.PlacementOf("k").backups), added));
}

}  // namespace
}  // namespace tercet::whole
