// Open bugs that need the simulator's exact timing. test_simulated.py runs each. As there, only Promised may break.

#include <iostream>

#include "whole/harness/salvage_script.h"

namespace tercet::whole {
namespace {

Shape OneShard(uint32_t merges, uint32_t backups, uint32_t zones) {
  Shape shape{.shards = 1, .writes = 2, .merges = merges, .backups = backups, .zones = zones};
  shape.settings.hand_off_after = 1h;
  shape.settings.scrub_every = 20s;
  return shape;
}

class Known : public SalvageScript {
 protected:
  explicit Known(const Shape& shape = OneShard(1, 1, 0)) : SalvageScript(shape) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("k", "old");
    world.RunFor(1s);
    members = Names(cluster.PlacementOf("k").members);
  }
  static void Promised(bool kept, const std::string& otherwise) {
    if (!kept) std::cout << "BROKEN: " << otherwise << '\n';
  }
  void PromisedToServe() {
    world.RunFor(30s);
    Promised(Read("k") == Values{"old"}, "the shard waits for " + Stuck());
  }

  std::vector<std::string> members;
};

TEST_F(Known, ASecondMemberDiesBeforeTheFirstIsReplaced) {
  for (const Role role : {Role::kWrite, Role::kBackup}) cluster.Add(role);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  members = Names(cluster.PlacementOf("k").members);
  cluster.Retire(members[2]);
  world.RunFor(100ms);
  cluster.Retire(members[0]);
  PromisedToServe();
}

TEST_F(Known, TheOnlyCopyOfAnUnacknowledgedRecordIsDamagedAndTheOwnerRestarts) {
  sim::Host& owner = cluster.host(members[0]);
  sim::Drive& drive = cluster.host(members[1]).drive();
  cluster.host("control-1").Kill();
  cluster.host(members[2]).Kill();
  owner.StallPool(Pool::kLog, true);
  ASSERT_EQ(client.Run(Set("other", Noise(1000)), members[0]).error, "UNCERTAIN");
  owner.CutPower();
  owner.StallPool(Pool::kLog, false);
  const std::string path = "log/" + drive.List("log")->back();
  ASSERT_TRUE(drive.Damage(path, drive.Save().files.at(path).size() - kDiskBlockBytes + 500));
  world.RunFor(cluster.shape().settings.scrub_every + 5s);
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  StartAll({members[0], members[2], "control-1"});
  PromisedToServe();
}

TEST_F(Known, APlainSalvageMeetsABlankedWriteThatNobodyElseKnew) {
  cluster.host("control-1").Kill();
  cluster.host(members[2]).CutPower();
  ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, "");
  cluster.host(members[0]).CutPower();
  Wipe(members[1]);
  sim::Drive& drive = cluster.host(members[0]).drive();
  sim::DiskImage image = drive.Save();
  std::string& segment = image.files.at("log/" + drive.List("log")->back());
  segment.replace(segment.size() - kDiskBlockBytes, kDiskBlockBytes, kDiskBlockBytes, '\0');
  drive.Restore(image);
  Start("control-1");
  StartAll(members);
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  Promised(Read("k") != Values{"old"}, "the key has its old value again");
}

class KnownWithTwoMembers : public Known {
 protected:
  KnownWithTwoMembers() : Known({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(KnownWithTwoMembers, TheSecondsDiskFillsUnderAWriteThatIsLargerThanItsReserve) {
  sim::Drive& drive = cluster.host("backup-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  ASSERT_EQ(client.Run(Set("large", Noise(2 * kMiB))).error, "UNCERTAIN");
  Promised(Read("k") == Values{"old"}, "reads are refused");
}

class KnownInTwoZones : public Known {
 protected:
  KnownInTwoZones() : Known(OneShard(2, 0, 2)) {}
};

TEST_F(KnownInTwoZones, TheZoneOfAMemberAndTheWitnessIsDestroyed) {
  ASSERT_EQ(members.size(), 2U);
  for (const std::string& name : cluster.InZone(cluster.ZoneOf(cluster.MergerOf("k")))) {
    if (!Contains(cluster.controllers(), name)) cluster.Retire(name);
  }
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kMerge}) cluster.Add(role);
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  PromisedToServe();
}

}  // namespace
}  // namespace tercet::whole
