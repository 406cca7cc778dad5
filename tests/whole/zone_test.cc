#include <fmt/format.h>

#include "cluster/copies.h"
#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::zone_test {
namespace {

class Zoned : public Script {
 protected:
  explicit Zoned(const Shape& shape) : Script(shape) {}

  // The nodes' disks go too.
  void Destroy(const std::string& zone) {
    for (const std::string& name : cluster.InZone(zone)) Wipe(name);
  }

  void Rebuild() {
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& name : names) {
        if (!cluster.host(name).running()) Start(name);
      }
    }
  }

  uint64_t Exposed() { return cluster.Status().value().at("shards").at("zone_exposed"); }

  // It asks the owners, since a client can take long to find one among so many silent machines.
  void ExpectEveryShardToServe() {
    world.RunFor(8s);
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      const std::string key = cluster.TagIn(shard) + "alive";
      const std::string value = fmt::format("v{}", cluster.NextNumber());
      ASSERT_EQ(client.Insist(Set(key, value), 1s, cluster.OwnerOf(key)).error, "")
          << "shard " << shard << ": " << Stuck();
      ASSERT_EQ(client.Insist(Get(key), 1s, cluster.OwnerOf(key)).found, Values{value});
    }
  }

  void ExpectToOutlast(const std::string& zone, Workload& workload) {
    Destroy(zone);
    ExpectEveryShardToServe();
    EXPECT_TRUE(Succeeded(workload.AwaitWrites()));
    Rebuild();
    workload.Drain();
    EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
    const uint64_t proposals = world.counter("control.proposed");
    EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
    // Only a move for balance earns more time: status does not count the copies that former members keep.
    if (world.counter("control.proposed") > proposals) {
      EXPECT_TRUE(Succeeded(cluster.AwaitHealthy(10s)));
    }
    EXPECT_EQ(Exposed(), 0);
  }
};

Shape Racks(uint32_t zones) {
  return {.shards = 16, .writes = 6, .merges = 3, .backups = 6, .controllers = 3, .zones = zones};
}

class ThreeZones : public Zoned, public testing::WithParamInterface<const char*> {
 protected:
  ThreeZones() : Zoned(Racks(3)) {}
};

TEST_P(ThreeZones, LosingOneStopsNoShardAndLosesNothing) {
  Workload workload(cluster);
  world.RunFor(3s);
  ASSERT_EQ(Exposed(), 0);
  ExpectToOutlast(GetParam(), workload);
}

TEST_P(ThreeZones, OneCanBeLostAfterEveryWriteNodeOfAnotherAndOneOfItsOwn) {
  Workload workload(cluster);
  const std::string other = GetParam() == std::string("zone-1") ? "zone-2" : "zone-1";
  std::vector<std::string> down = cluster.InZone(other);
  std::erase_if(down, [](const std::string& name) { return !name.starts_with("write"); });
  down.push_back(cluster.InZone(GetParam()).front());
  for (const std::string& name : down) {
    cluster.host(name).CutPower();
    if (name.starts_with("backup")) {
      // Its files move after ten minutes, most of which need no load.
      world.RunFor(20s);
      workload.Drain();
      world.RunFor(9min + 20s);
      workload.Resume();
    }
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  ASSERT_EQ(Exposed(), 0);
  ExpectToOutlast(GetParam(), workload);
}

INSTANTIATE_TEST_SUITE_P(Each, ThreeZones, testing::Values("zone-1", "zone-2", "zone-3"));

class MoveOfTwoMembers : public Zoned {
 protected:
  MoveOfTwoMembers() : Zoned(Racks(3)) {}

  // Runs until an epoch becomes active that has only one member of the last, and names that member.
  std::string AwaitLoneStayer() {
    std::map<std::string, std::vector<std::string>> members;  // By a tag of the shard.
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) members[cluster.TagIn(shard)];
    for (const Instant end = world.Now() + 30s; world.Now() < end; world.RunFor(1ms)) {
      for (auto& [tag, last] : members) {
        const std::vector<std::string> now = Names(cluster.PlacementOf(tag).members);
        std::vector<std::string> stayers = std::exchange(last, now);
        std::erase_if(stayers, [&](const std::string& name) { return !Contains(now, name); });
        if (stayers.size() == 1) return stayers.front();
      }
    }
    return "";
  }
};

// Status counts such a shard as `single_copy` until the new members have the old log.
TEST_F(MoveOfTwoMembers, LeavesTheLogWithTheFormerOnesSoThatTheThirdMayLoseItsDisk) {
  Workload workload(cluster);
  Destroy("zone-2");
  ExpectEveryShardToServe();
  Rebuild();
  const std::string stayer = AwaitLoneStayer();
  ASSERT_NE(stayer, "");
  Wipe(stayer);
  ExpectEveryShardToServe();
  Rebuild();
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

class RoleInOneZone : public Zoned, public testing::WithParamInterface<const char*> {
 protected:
  RoleInOneZone() : Zoned({.writes = 4, .merges = 4, .backups = 3, .zones = 3}) {}
};

TEST_P(RoleInOneZone, ExposesEveryShard) {
  ASSERT_TRUE(Succeeded(cluster.Remove(fmt::format("{}-2", GetParam()))));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Exposed(), 0);
  ASSERT_TRUE(Succeeded(cluster.Remove(fmt::format("{}-3", GetParam()))));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Exposed(), cluster.shape().shards);
}

INSTANTIATE_TEST_SUITE_P(Each, RoleInOneZone, testing::Values("write", "merge"));

class ThirdZoneWithoutHolders : public Zoned {
 protected:
  ThirdZoneWithoutHolders() : Zoned({.writes = 3, .merges = 2, .backups = 3, .zones = 3}) {}
};

TEST_F(ThirdZoneWithoutHolders, EveryShardIsExposedSinceHandOffsWouldWaitForALostZone) {
  EXPECT_EQ(Exposed(), 0);
  ASSERT_TRUE(Succeeded(cluster.Remove("backup-1")));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Exposed(), cluster.shape().shards);
}

class GivenZones : public Zoned {
 protected:
  GivenZones() : Zoned(Racks(0)) {}
};

TEST_F(GivenZones, ARunningClusterMovesIntoThem) {
  Workload workload(cluster);
  world.RunFor(3s);
  cluster.shape().zones = 3;
  for (const std::string& name : cluster.Nodes()) {
    cluster.Stop(name);
    ASSERT_TRUE(world.RunUntil([&] { return !cluster.host(name).running(); }, 10s));
    Start(name);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  ASSERT_EQ(Exposed(), 0);
  ExpectToOutlast("zone-2", workload);
}

// Two of each shard's three members share a zone, and so do two of its three holders.
class TwoZones : public Zoned {
 protected:
  TwoZones() : Zoned({.writes = 2, .merges = 2, .backups = 2, .zones = 2}) {}

  void AllowOneZone() { ASSERT_TRUE(Succeeded(cluster.Configure("least_zones", 1))); }
  uint64_t HandOffs() { return cluster.node("merge-1")->Report().deep.hand_offs_installed; }

  // With no controller, nobody replaces it.
  sim::Host& StallTheOneApart(const std::vector<Process>& processes, Pool pool) {
    cluster.host("control-1").Pause(true);
    const auto apart = std::ranges::find_if(processes, [&](const Process& process) {
      return std::ranges::count(processes, process.zone, &Process::zone) == 1;
    });
    sim::Host& host = cluster.host(cluster.NameOf(*apart));
    host.StallPool(pool, true);
    return host;
  }
};

TEST_F(TwoZones, AWriteIsNotAcknowledgedByTwoMembersOfOneZone) {
  EXPECT_EQ(Exposed(), cluster.shape().shards);
  const Placement placement = cluster.PlacementOf("k");
  ASSERT_EQ(placement.members.size(), 3);
  sim::Host& apart = StallTheOneApart(placement.members, Pool::kLog);
  const auto write = Begin(client, Set("k", "v"), cluster.OwnerOf("k"));
  world.RunFor(300ms);
  EXPECT_FALSE(write->has_value());
  apart.StallPool(Pool::kLog, false);
  ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 1s));
  EXPECT_EQ((*write)->error, "");
}

TEST_F(TwoZones, AFileIsNotInstalledFromTwoHoldersOfOneZone) {
  const Placement placement = cluster.PlacementOf("k");
  const auto installed = [&] { return cluster.node(cluster.MergerOf("k"))->Report().deep.hand_offs_installed; };
  sim::Host& apart = StallTheOneApart(placement.Holders(), Pool::kCopy);
  Put("k", "v");
  HandOver();
  EXPECT_EQ(installed(), 0);
  apart.StallPool(Pool::kCopy, false);
  HandOver();
  EXPECT_EQ(installed(), 1);
}

TEST_F(TwoZones, WhileOneIsCutOffNoWriteIsAcknowledgedThatTheLossOfTheOtherWouldTake) {
  for (const std::string& name : cluster.InZone("zone-2")) world.Isolate(cluster.host(name));
  world.RunFor(30s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    EXPECT_NE(client.Insist(Set(cluster.TagIn(shard), "v"), 2s, "write-1").error, "") << shard;
  }
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status["shards"]["serving"], 0);
  EXPECT_EQ(status["shards"]["single_zone"], cluster.shape().shards);
  EXPECT_THAT(status["waiting_for"].get<std::string>(), testing::HasSubstr("two zones"));
  world.HealAll();
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ExpectEveryShardToServe();
}

TEST_F(TwoZones, WhileTheHoldersOfOneAreDownWritesStayInTheLog) {
  for (const char* name : {"merge-2", "backup-2"}) cluster.host(name).CutPower();
  world.RunFor(30s);
  ExpectEveryShardToServe();
  HandOver();
  EXPECT_EQ(HandOffs(), 0);
  EXPECT_THAT(cluster.Status().value()["troubles"].dump(), testing::HasSubstr("one-zone"));
  Start("backup-2");
  HandOver();
  EXPECT_GT(HandOffs(), 0);
}

class TwoZonesWithoutBackups : public Zoned {
 protected:
  TwoZonesWithoutBackups() : Zoned({.writes = 2, .merges = 4, .backups = 0, .zones = 2}) {}
};

TEST_F(TwoZonesWithoutBackups, NoFileIsInstalledWhileTheMergeNodesOfOneAreDown) {
  const auto hand_offs = [this] {
    return cluster.node("merge-1")->Report().deep.hand_offs_installed +
           cluster.node("merge-3")->Report().deep.hand_offs_installed;
  };
  for (const char* name : {"merge-2", "merge-4"}) cluster.host(name).CutPower();
  world.RunFor(30s);
  ExpectEveryShardToServe();
  HandOver();
  EXPECT_EQ(hand_offs(), 0);
  Start("merge-4");
  world.RunFor(10s);
  EXPECT_GT(hand_offs(), 0);
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
}

TEST_F(TwoZones, TheLastNodeOfOneIsRemovedOnlyIfThatIsAllowed) {
  Put("k", "v");
  HandOver();
  ASSERT_TRUE(Succeeded(cluster.Remove("merge-2")));
  const auto refusal = [&] { return std::string(Succeeded(cluster.Remove("backup-2")).message()); };
  EXPECT_THAT(refusal(), testing::HasSubstr("one zone only"));
  cluster.host("backup-2").CutPower();
  world.RunFor(30s);
  EXPECT_THAT(refusal(), testing::HasSubstr("one zone only"));
  AllowOneZone();
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-2")));
  EXPECT_EQ(Read("k"), Values{"v"});
}

// Some shards have their merger in one zone, and both backups in the other.
class TwoZonesWithBackupsToSpare : public Zoned {
 protected:
  explicit TwoZonesWithBackupsToSpare(uint32_t merges = 2)
      : Zoned({.shards = 16, .writes = 4, .merges = merges, .backups = 4, .zones = 2}) {}

  void WriteToEveryShard() {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), Noise(20'000));
    HandOver();
  }
  // To that many times the size of all the deep files, besides the reserve.
  void LimitDisk(const std::string& name, double times) {
    sim::Drive& drive = cluster.host(name).drive();
    auto bytes = static_cast<uint64_t>(times * 20'000 * cluster.shape().shards);
    const std::vector<std::string> pieces = drive.List("reserve").value();
    for (const std::string& piece : pieces)
      bytes += drive.Open("reserve/" + piece, OpenMode::kRead).value()->Size().value();
    drive.faults().capacity_bytes = bytes;
    world.RunFor(5s);
  }
  void ExpectBothZonesThroughoutTheRemovalOf(const std::string& name) {
    EXPECT_TRUE(Succeeded(AuditRemoval(cluster, name, 60s)));
    EXPECT_FALSE(Contains(cluster.Nodes(), name));
    EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
  }
};

TEST_F(TwoZonesWithBackupsToSpare, HandOffsOutlastTheDeathOfAMergeNode) {
  WriteToEveryShard();
  cluster.host("merge-2").CutPower();
  world.RunFor(5s);
  WriteToEveryShard();
  const nlohmann::json status = cluster.Status().value();
  EXPECT_LT(status["debt_bytes"], 20'000);
  EXPECT_EQ(status["shards"]["single_zone"], 0);
}

TEST_F(TwoZonesWithBackupsToSpare, TheFilesStayInBothWhileAMergeNodeIsRemoved) {
  WriteToEveryShard();
  ExpectBothZonesThroughoutTheRemovalOf("merge-2");
}

class SecondZoneOfBackups : public TwoZonesWithBackupsToSpare {
 protected:
  SecondZoneOfBackups() : TwoZonesWithBackupsToSpare(1) {}
};

TEST_F(SecondZoneOfBackups, OneIsRemovedOnlyIfTheOtherHasRoomForEveryShard) {
  WriteToEveryShard();
  LimitDisk("backup-4", 1.4);
  ASSERT_FALSE(cluster.node("backup-4")->Report().load.disk_full);
  EXPECT_THAT(Succeeded(cluster.Remove("backup-2")).message(), testing::HasSubstr("no room in a second zone"));
  LimitDisk("backup-4", 100);
  ExpectBothZonesThroughoutTheRemovalOf("backup-2");
}

class SecondZoneOfTwoMembers : public Zoned {
 protected:
  SecondZoneOfTwoMembers() : Zoned({.shards = 8, .writes = 3, .merges = 2, .backups = 2, .zones = 2}) {}
};

TEST_F(SecondZoneOfTwoMembers, OneIsNotRemovedWhileTheOtherIsOutOfTouch) {
  Cut("backup-2", "control-1");
  world.RunFor(5s);
  EXPECT_FALSE(cluster.Remove("write-2", 20s).has_value());
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    EXPECT_TRUE(SpanTwoZones(cluster.PlacementOf(cluster.TagIn(shard)).members)) << shard;
  }
  world.HealAll();
  EXPECT_TRUE(Succeeded(cluster.Remove("write-2")));
}

class OneHolderInTheSecondZone : public Zoned {
 protected:
  OneHolderInTheSecondZone() : Zoned({.shards = 8, .writes = 4, .merges = 1, .backups = 2, .zones = 2}) {}
};

TEST_F(OneHolderInTheSecondZone, AnOwnerThatCannotReachItMovesThoughItIsNotToBlame) {
  cluster.host("backup-2").Pause(true);
  world.RunFor(2s);
  cluster.host("backup-2").Pause(false);
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Cut("backup-2", "write-1");
  world.RunFor(10s);
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
}

class ZoneOfOneMachine : public Zoned {
 protected:
  ZoneOfOneMachine() : Zoned({.writes = 3, .merges = 2, .backups = 0, .zones = 2}) {}
};

TEST_F(ZoneOfOneMachine, ItsDeathStopsNoWriteAndStatusSaysWhatIsAtStake) {
  cluster.host("write-2").CutPower();
  ExpectEveryShardToServe();
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], cluster.shape().shards);
}

TEST_F(TwoZones, IfAllowedTheOneThatIsLeftGoesOnAlone) {
  AllowOneZone();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Workload workload(cluster);
  for (const std::string& name : cluster.InZone("zone-2")) {
    cluster.host(name).CutPower();
    world.RunFor(5s);
  }
  ExpectEveryShardToServe();
  const uint64_t before = cluster.Status().value().at("nodes").at(2).at("hand_offs_installed");
  HandOver();
  EXPECT_GT(cluster.Status().value().at("nodes").at(2).at("hand_offs_installed"), before);
  Rebuild();
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

struct DyingZone : Zoned {
  DyingZone() : Zoned({.shards = 16, .writes = 4, .merges = 2, .backups = 4, .zones = 2}) {}

  std::vector<std::string> DistantMembers(const std::string& key) {
    std::vector<std::string> distant = Names(cluster.PlacementOf(key).members);
    std::erase_if(distant, [&](auto& name) { return cluster.ZoneOf(name) == cluster.ZoneOf(cluster.OwnerOf(key)); });
    return distant;
  }
};

TEST_F(DyingZone, StopsNoReadsInTheOtherThoughItsNodesAreFoundDownOneAfterAnother) {
  std::vector<std::string> keys;
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    const std::vector<std::string> distant = DistantMembers(cluster.TagIn(shard));
    if (distant.size() == 1 && cluster.ZoneOf(distant[0]) == "zone-2")
      Put(keys.emplace_back(cluster.TagIn(shard)), "v");
  }
  const std::string first = DistantMembers(keys.at(0))[0];
  world.RunFor(100ms);
  for (const std::string& name : cluster.Nodes()) {
    if (name != first && cluster.ZoneOf(name) == "zone-2") cluster.host(name).CutPower();
  }
  cluster.host(first).Kill();
  for (const Duration wait : {10s, 90s}) {
    world.RunFor(wait);
    for (const std::string& key : keys) EXPECT_EQ(client.Run(Get(key), cluster.OwnerOf(key)).found, Values{"v"}) << key;
  }
}

}  // namespace
}  // namespace tercet::whole::zone_test
