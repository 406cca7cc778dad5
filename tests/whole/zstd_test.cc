// Workers compress large values with zstd, but only after the upgrade, and no write waits long for them.

#include "whole/harness/script.h"

namespace tercet::whole::zstd_test {
namespace {

constexpr size_t kValueBytes = 32 * kKiB;

class Zstd : public Script {
 protected:
  Zstd() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 2}) {}

  // Random digits, which zstd halves and LZ4 hardly shortens.
  std::string Digits() {
    std::string value = Noise(kValueBytes);
    for (char& byte : value) byte = static_cast<char>('0' + static_cast<uint8_t>(byte) % 16);
    return value;
  }

  // Returns what the values take in the deep levels, against their size.
  double WriteAndReadBack() {
    constexpr int kValues = 8;
    std::map<std::string, std::string> written;
    for (int i = 0; i < kValues; ++i) {
      const std::string key = "k" + std::to_string(i);
      const Instant began = world.Now();
      EXPECT_EQ(client.Run(Set(key, written[key] = Digits())).error, "");
      EXPECT_LT(world.Now() - began, 100ms);
    }
    for (const std::string& node : cluster.Nodes()) cluster.host(node).StallPool(Pool::kRead, false);
    for (int round = 0; round < 2; ++round, HandOver()) {
      for (const auto& [key, value] : written) {
        EXPECT_TRUE(Read(key) == Values{value}) << key;
        EXPECT_TRUE(Client(cluster, check::Source::kBackup).Run(Get(key), "backup-1").found == Values{value}) << key;
      }
    }
    return static_cast<double>(world.counter("deep.handed_over_bytes")) / (kValues * kValueBytes);
  }
};

TEST_F(Zstd, ShortensLargeValuesWhichBackupsStillRebuild) {
  EXPECT_LT(WriteAndReadBack(), 0.6);
  EXPECT_GT(world.counter("deep.rebuilt_bytes"), 0);
  EXPECT_EQ(world.counter("deep.rebuild_gaps"), 0);
}

TEST_F(Zstd, AConditionFindsEachKeyOfAWriteThatHasNotCommitted) {
  Client other(cluster);
  Put("{m}first", "v");
  ASSERT_EQ(other.Insist(Get("{m}first")).error, "");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).StallPool(Pool::kLog, true);
  const auto write = Begin(client, MSet({"{m}a", "{m}b", "{m}c"}, {Digits(), Digits(), "small"}), "");
  world.RunFor(10ms);
  const auto condition = Begin(other, SetIfEqual("{m}c", "new", "small"), "");
  world.RunFor(10ms);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).StallPool(Pool::kLog, false);
  ASSERT_TRUE(world.RunUntil([&] { return write->has_value() && condition->has_value(); }, 1s));
  EXPECT_TRUE((*condition)->applied);
  EXPECT_EQ(world.counter("write.zstd_jobs"), 1);
}

class ZstdBeforeUpgrade : public Zstd {
 protected:
  ZstdBeforeUpgrade() {
    cluster.edit_flags = [](NodeOptions& options) { options.build.versions.newest = 4; };
    for (const std::string& node : cluster.Nodes()) Start(node);
  }
};

TEST_F(ZstdBeforeUpgrade, IsNotUsed) { EXPECT_GT(WriteAndReadBack(), 0.8); }

TEST_F(Zstd, WritesGoOnWithoutWorkersThatAreStuck) {
  for (const char* node : {"write-1", "write-2"}) cluster.host(node).StallPool(Pool::kRead, true);
  EXPECT_GT(WriteAndReadBack(), 0.8);
  EXPECT_EQ(world.counter("write.zstd_jobs_overtaken"), 8);
}

}  // namespace
}  // namespace tercet::whole::zstd_test
