// A large value crosses the network once for each node that needs it, whatever happens on its way.

#include "whole/harness/script.h"

namespace tercet::whole::large_value_test {
namespace {

constexpr size_t kValueBytes = 16 * kKiB;

Shape WithRoomyTops() {
  Shape shape{.shards = 1, .writes = 2, .merges = 1, .backups = 2};
  shape.settings.memtable_bytes = 8 * kMiB;
  shape.settings.top_bytes = kMiB;
  shape.settings.debt_limit_bytes = 64 * kMiB;
  return shape;
}

class LargeValues : public Script {
 protected:
  LargeValues() : Script(WithRoomyTops()) {}

  // Writes `count` values, in turn to `keys` keys.
  void Write(size_t count, size_t keys, Duration pause = 1ms) {
    for (size_t i = 0; i < count; ++i, world.RunFor(pause)) {
      const std::string key = "k" + std::to_string(i % keys);
      ASSERT_EQ(client.Run(Set(key, written_[key] = Noise(kValueBytes))).error, "");
    }
  }
  // From the deep files of each holder in turn.
  void ExpectAllValues() {
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    EXPECT_LT(cluster.Status().value().at("debt_bytes").get<uint64_t>(), 16 * kValueBytes);
    for (const char* node : {"", "backup-1", "backup-2"}) {
      Client reader(cluster, *node == 0 ? check::Source::kOwner : check::Source::kBackup);
      for (const auto& [key, value] : written_) {
        const auto outcome = Begin(reader, Get(key), node);
        ASSERT_TRUE(world.RunUntil([&] { return outcome->has_value(); }, 10s));
        ASSERT_TRUE((*outcome)->found == Values{value}) << key << " on " << node << ": " << (*outcome)->error;
      }
    }
    EXPECT_EQ(world.counter("deep.pulls_mismatched"), 0);
  }
  uint64_t ValuesIn(const char* counter) { return world.counter(counter) / kValueBytes; }

 private:
  std::map<std::string, std::string> written_;
};

TEST_F(LargeValues, AreHandedOverOnlyToTheMergeNode) {
  Write(300, 300);
  ExpectAllValues();
  EXPECT_LE(ValuesIn("deep.pulled_bytes"), 305);
  EXPECT_GE(ValuesIn("deep.rebuilt_bytes"), 2 * 300);
}

TEST_F(LargeValues, AreFoundOnBackupsUnderLaterWritesOfTheirKeys) {
  cluster.host("merge-1").drive().faults().delay = 10ms;
  Write(600, 20);
  ExpectAllValues();
  EXPECT_GT(ValuesIn("deep.rebuilt_bytes"), 40);
  EXPECT_EQ(world.counter("deep.rebuild_gaps"), 0);
}

TEST_F(LargeValues, AreTakenThroughAPauseOfTheMergeNodeThatSpillsTheTops) {
  Write(100, 400);
  cluster.host("merge-1").Pause(true);
  Write(1000, 1000, 30ms);
  EXPECT_GT(world.counter("top.flushed_bytes"), 2 * cluster.shape().settings.memtable_bytes);
  cluster.host("merge-1").Pause(false);
  ExpectAllValues();
}

TEST_F(LargeValues, ArePulledByABackupThatMissedTheirRecords) {
  client.Lookup("k");  // A client with no map may ask the paused backup.
  cluster.host("control-1").Pause(true);
  Cut(cluster.OwnerOf("k"), "backup-2");
  cluster.host("backup-1").Pause(true);
  Write(100, 100);
  HandOver();
  EXPECT_GE(ValuesIn("deep.pulled_bytes"), 2 * 100);
  world.HealAll();
  cluster.host("backup-1").Pause(false);
  cluster.host("control-1").Pause(false);
  ExpectAllValues();
}

TEST_F(LargeValues, SurviveAPowerCutOfABackupThatIsRebuildingThem) {
  cluster.host("backup-1").drive().faults().delay = 5ms;
  cluster.host("backup-2").Pause(true);
  Write(40, 40);
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("deep.rebuilt_bytes") > 0; }, 10s));
  cluster.host("backup-1").CutPower();
  Start("backup-1");
  cluster.host("backup-2").Pause(false);
  ExpectAllValues();
}

}  // namespace
}  // namespace tercet::whole::large_value_test
