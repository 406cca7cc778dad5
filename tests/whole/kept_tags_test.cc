// An owner keeps a shard's tags from one epoch to the next, and a scan still misses no key.

#include "whole/harness/restore_fixture.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::kept_tags_test {
namespace {

class KeptTags : public SalvageScript {
 protected:
  explicit KeptTags(uint32_t writes = 1) : SalvageScript({.shards = 1, .writes = writes, .merges = 1, .backups = 2}) {}

  // The second scan goes by the tags that the first has had listed.
  Values Scan() {
    client.Insist(Prefix("{"));
    world.RunFor(100ms);
    return client.Insist(Prefix("{")).found;
  }
  uint64_t listings() const { return world.counter("scan.shard_listed"); }
};

TEST_F(KeptTags, AChangeOfHoldersOrMembersListsNothingAgain) {
  Put("{a}", "v");
  ASSERT_EQ(Scan(), Values(1, "v"));
  const Epoch before = cluster.PlacementOf("{a}").epoch;
  for (const std::string name : {"merge-1", "backup-1", "backup-2"}) {
    Start(name);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    Put("{" + name + "}", "v");
  }
  EXPECT_GE(cluster.PlacementOf("{a}").epoch.number, before.number + 2);
  EXPECT_EQ(Scan(), Values(4, "v"));
  EXPECT_EQ(listings(), 1);
}

TEST_F(KeptTags, WritesThatTheNextEpochCommitsAreFound) {
  Put("{a}", "v");
  ASSERT_EQ(Scan(), Values(1, "v"));
  world.SlowLink(cluster.host("write-1"), cluster.host("backup-1"), {20ms});
  Start("backup-2");
  constexpr int kWrites = 200;
  for (int i = 0; i < kWrites; ++i, world.RunFor(5ms))
    Begin(client, Set("{" + std::to_string(i) + "}", "v"), "write-1");
  world.RunFor(2s);
  ASSERT_GT(world.counter("write.resolved_by_successor"), 0);
  EXPECT_EQ(Scan(), Values(kWrites + 1, "v"));
  EXPECT_EQ(listings(), 1);
}

TEST_F(KeptTags, AKeyThatASalvageBringsBackIsFound) {
  const std::vector<std::string> holders{"merge-1", "backup-1", "backup-2"};
  Put("{back}", "v");
  // So that the deletion's run is too small to be merged into this one.
  for (int i = 0; i < 100; ++i) Put("filler" + std::to_string(i), Noise(900));
  HandOver();
  std::map<std::string, sim::DiskImage> images;
  for (const std::string& name : holders) images[name] = cluster.host(name).drive().Save();
  ASSERT_EQ(client.Insist(Del({"{back}"})).number, 1);
  HandOver();
  ASSERT_EQ(Scan(), Values());

  CutPowerOf(holders);
  for (const auto& [name, image] : images) cluster.host(name).drive().Restore(image);
  StartAll(holders);
  for (int tries = 0; tries < 3 && !cluster.AwaitHealthy(30s); ++tries)
    ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  ASSERT_EQ(Read("{back}"), Values{"v"});
  EXPECT_EQ(Scan(), Values{"v"});
}

class KeptTagsOfTwoOwners : public KeptTags {
 protected:
  KeptTagsOfTwoOwners() : KeptTags(2) {}
};

// The first owner sleeps through the other's epochs, and wakes to a map in which it is to own the shard again.
TEST_F(KeptTagsOfTwoOwners, WhatAnotherOwnerWroteMeanwhileIsFound) {
  Put("{a}", "v");
  ASSERT_EQ(Scan(), Values(1, "v"));
  const std::string first = cluster.OwnerOf("{a}");
  cluster.host(first).Pause(true);
  world.RunFor(3s);
  Put("{b}", "v");
  const std::string second = cluster.OwnerOf("{a}");
  ASSERT_NE(second, first);
  cluster.host(second).Kill();
  world.RunFor(3s);
  cluster.host(first).Pause(false);
  EXPECT_EQ(Scan(), Values(2, "v"));
}

TEST_F(Restore, ItsKeysAreFoundByOwnersThatHadListedTheEmptyShards) {
  ASSERT_EQ(writer.Insist(Set("{restored}", "v")).error, "");
  Archive();
  const std::string id = Snapshot();
  ASSERT_EQ(client.Insist(Prefix("{restored")).found, Values());
  world.RunFor(1s);
  ASSERT_EQ(world.counter("scan.shard_listed"), 4);
  ASSERT_TRUE(Succeeded(Run({{id}})));
  EXPECT_EQ(client.Insist(Prefix("{restored")).found, Values{"v"});
}

}  // namespace
}  // namespace tercet::whole::kept_tags_test
