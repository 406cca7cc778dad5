// What an owner does for a scan across shards.

#include <deque>
#include <set>

#include "whole/harness/script.h"

namespace tercet::whole::scan_test {
namespace {

class Scans : public Script {
 protected:
  Scans() : Script({.shards = 2, .writes = 1, .merges = 1, .backups = 2}) {}

  Client reader{cluster, check::Source::kBackup};
};

TEST_F(Scans, OneEndsThoughWritesIntoItsRangeNeverPause) {
  Put("k0", "v");
  // One such round trip lies between a cut and its check. No batch waits that long, so every cut meets a commit.
  // The link is not the partner's, since commits would then come in bursts with longer gaps.
  const std::string third = cluster.NameOf(cluster.PlacementOf("k0").members.at(2));
  world.SlowLink(cluster.host("write-1"), cluster.host(third), {7ms});
  int writes = 0;
  for (int scans = 0; scans < 5; ++scans) {
    const uint64_t put_off = world.counter("scan.commit_put_off");
    std::shared_ptr<std::optional<check::Operation>> scan;
    for (int i = 0; i < 10'000 && !(scan && *scan); ++i, ++writes, world.RunFor(20us)) {
      client.Submit(Set("k" + std::to_string(i % 500), std::to_string(writes)), [](const check::Operation&) {});
      if (i == 500) scan = Begin(reader, Prefix("k"), third);
    }
    ASSERT_TRUE(scan->has_value());
    EXPECT_EQ(scan->value().error, "");
    EXPECT_GT(world.counter("scan.commit_put_off"), put_off);
  }
}

TEST_F(Scans, AFullQueueIsCalledAnOverloadOnlyWhileScansGetThrough) {
  Put("k", "v");
  // A connection runs one scan at a time.
  std::deque<Client> readers;
  for (int i = 0; i < 1100; ++i) readers.emplace_back(cluster, check::Source::kBackup);
  const auto flood = [&] {
    const auto errors = std::make_shared<std::set<std::string>>();
    for (Client& each : readers)
      each.Submit(
          Prefix("k"), [errors](const check::Operation& done) { errors->insert(done.error); }, "backup-1");
    world.RunFor(100ms);
    errors->erase("");
    return *errors;
  };
  cluster.host("control-1").Kill();
  Cut("write-1", "backup-1");
  Begin(reader, Prefix("k"), "backup-1");
  world.RunFor(2s);
  EXPECT_EQ(flood(), std::set<std::string>{"CLUSTERDOWN"});
  world.HealAll();
  world.RunFor(20s);
  world.SlowLink(cluster.host("write-1"), cluster.host("backup-1"), {5ms});
  EXPECT_EQ(flood(), std::set<std::string>{"OVERLOADED"});
}

TEST_F(Scans, AnOwnerThatNoMemberConfirmsIsAnOutageAndNoOverload) {
  cluster.shape().settings.request_timeout = 500ms;  // So that a scan ends before its client gives up.
  Start("write-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Put("k", "v");
  for (const char* name : {"backup-1", "backup-2"}) cluster.host(name).Pause(true);
  world.RunFor(1s);
  for (int i = 0; i < 10; ++i) {
    const auto scan = Begin(client, Prefix("k"), "write-1");
    ASSERT_TRUE(world.RunUntil([&] { return scan->has_value(); }, 3s));
    EXPECT_EQ(scan->value().error, "CLUSTERDOWN");
  }
}

TEST_F(Scans, OneSentToABackupReadsOnBackupsWhileTheyCan) {
  for (const char* key : {"{a}1", "{b}1", "{c}1"}) Put(key, "v");
  EXPECT_EQ(reader.Run(Prefix("{"), "backup-1").found, Values(3, "v"));
  world.RunFor(100ms);
  Put("{b}2", "v");
  Put("{d}1", "v");
  EXPECT_EQ(reader.Run(Prefix("{"), "backup-1").found, Values(5, "v"));
  EXPECT_EQ(world.counter("backup.pinned_for_scan"), world.counter("scan.pieces_pinned"));

  cluster.Stop("backup-1");
  world.RunFor(100ms);
  EXPECT_EQ(reader.Run(Prefix("{"), "backup-1").found, Values(5, "v"));
}

TEST_F(Scans, ASnapshotOutlivesItsEpochIfTheOwnerStays) {
  Put("k", "v");
  world.SlowLink(cluster.host("write-1"), cluster.host("backup-1"), {20ms});
  ASSERT_EQ(reader.Run(Prefix("k"), "backup-1").found, Values{"v"});
  ASSERT_EQ(world.counter("scan.retried"), 0);

  const uint64_t pinned = world.counter("scan.pieces_pinned");
  const auto scan = Begin(reader, Prefix("k"), "backup-1");
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("scan.pieces_pinned") > pinned; }, 1s));
  const Epoch before = cluster.PlacementOf("k").epoch;
  Start("backup-2");
  world.RunFor(5s);
  EXPECT_EQ(scan->value().found, Values{"v"});
  EXPECT_GT(cluster.PlacementOf("k").epoch, before);
  EXPECT_EQ(world.counter("scan.retried"), 0);
}

// An owner that wakes has heard of no change and suspects nobody, so it names witnesses. Only they can give it away.
class WokenOwner : public Script, public testing::WithParamInterface<bool> {
 protected:
  WokenOwner() : Script(AllInTheTop()) {}

  static Shape AllInTheTop() {
    Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 2};
    shape.settings.hand_off_after = 1min;
    return shape;
  }
};

TEST_P(WokenOwner, GivesNoOldRows) {
  const std::vector<std::string> members = Names(cluster.PlacementOf("{k}").members);
  const std::string& owner = members[0];
  Put("{k}", "old");
  for (int i = 0; i < 3; ++i, world.RunFor(1s)) ASSERT_EQ(client.Run(Prefix("{"), owner).found, Values{"old"});
  EXPECT_GT(world.counter("scan.witnessed"), 0);

  cluster.host(owner).Pause(true);
  CutFromCluster(owner);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.NameOf(cluster.PlacementOf("{k}").owner()) != owner; }, 5s));
  Client writer(cluster);
  ASSERT_EQ(writer.Insist(Set("{k}", "new"), 5s, members[1]).error, "");
  const auto scan = Begin(client, Prefix("{"), owner);
  world.RunFor(5ms);
  for (size_t i = 1; i < members.size() && GetParam(); ++i) world.Heal(cluster.host(owner), cluster.host(members[i]));
  cluster.host(owner).Pause(false);
  world.RunFor(300ms);
  EXPECT_EQ(world.counter("scan.witness_failed"), 1);
  world.HealAll();
  world.RunFor(4s);
  EXPECT_EQ(scan->value().found, Values{"new"});
}

INSTANTIATE_TEST_SUITE_P(ReachesItsWitness, WokenOwner, testing::Bool());

}  // namespace
}  // namespace tercet::whole::scan_test
