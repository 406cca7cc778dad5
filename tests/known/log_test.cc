// Open bugs in which every trace of a write is gone, or out of reach. test_log.py runs each.

#include "known/promised.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::log_test {
namespace {

class KnownLog : public SalvageScript {
 protected:
  KnownLog() : SalvageScript({.shards = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    SalvageScript::SetUp();
    cluster.host("merge-1").StallPool(Pool::kMerge, true);
    Put("k", "old");
    HandOver();
    members = Names(cluster.PlacementOf("k").members);
    for (const std::string& name : cluster.Nodes()) images[name] = cluster.host(name).drive().Save();
  }
  void OverwriteWithNoBystander() {
    CutPowerOf({"control-1", "merge-1"});
    ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, "");
    CutPowerOf(members);
    Start("control-1");
  }
  void PromisedNotToReadOld() { Promised(Read("k") != Values{"old"}, "the key has its old value again"); }

  std::vector<std::string> members;
  std::map<std::string, sim::DiskImage> images;
};

TEST_F(KnownLog, EveryMemberReturnsOnAnImageThatNoMarkShows) {
  cluster.commits().ExcuseForks();
  OverwriteWithNoBystander();
  for (const std::string& name : members) cluster.host(name).drive().Restore(images.at(name));
  StartAll(cluster.Nodes());
  PromisedNotToReadOld();
}

TEST_F(KnownLog, APlainSalvageFollowsAWriteThatWasBlankedWithItsEndMark) {
  cluster.host(members[2]).CutPower();
  OverwriteWithNoBystander();
  Wipe(members[1]);
  sim::DiskImage image = cluster.host(members[0]).drive().Save();
  for (auto& [path, content] : image.files) {
    if (path.starts_with("log/") || path.starts_with("node/")) content = images.at(members[0]).files[path];
  }
  cluster.host(members[0]).drive().Restore(image);
  StartAll(cluster.Nodes());
  world.RunFor(10s);
  SalvageOnceStuck({});
  PromisedNotToReadOld();
}

TEST_F(KnownLog, EveryCopyOfATableIsLost) {
  Put("k", "the later value");
  WriteUntilNoLogHas("the later value");
  for (const char* name : {"merge-1", "backup-1"}) {
    cluster.host(name).CutPower();
    cluster.host(name).drive().Restore(images.at(name));
  }
  StartAll({"merge-1", "backup-1"});
  world.RunFor(30s);
  SalvageOnceStuck({});
  ASSERT_NE(client.Insist(Get("k")).error, "");
  SalvageOnceStuck();
  PromisedNotToReadOld();
}

struct KnownHungLog : SalvageScript {
  KnownHungLog()
      : SalvageScript({.shards = 1, .writes = 3, .merges = 1, .backups = 1, .settings = {.direct_clients = true}}) {}
};

TEST_F(KnownHungLog, AnOwnerDiesWhoseLastWriteIsOnlyInALogThatHangs) {
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const std::string value = Noise(Triggered() ? 600 * kKiB : kKiB);
  Cut(members[0], members[2]);
  Put("k", value);
  cluster.host(members[0]).CutPower();
  cluster.host(members[1]).StallPool(Pool::kRead, true);
  world.RunFor(1min);
  Promised(Read("k") == Values{value}, "the shard waits");
  Start(members[0]);
  world.HealAll();
  world.RunFor(1min);
  EXPECT_TRUE(Read("k") == Values{value});
}

}  // namespace
}  // namespace tercet::whole::log_test
