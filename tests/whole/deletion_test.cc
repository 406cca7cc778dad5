#include "whole/harness/script.h"

namespace tercet::whole::deletion_test {
namespace {

class Deletion : public Script {
 protected:
  Deletion() : Script({.shards = 1, .merges = 1}) {}
};

TEST_F(Deletion, SmallMergesKeepATombstoneWhoseValueIsDeep) {
  Put("k", "deep");
  HandOver();
  cluster.host("merge-1").StallPool(Pool::kCopy, true);
  for (int i = 0; i < 100; ++i) Put("before" + std::to_string(i), Noise(4 * kKiB));
  ASSERT_EQ(client.Run(Del({"k"})).number, 1);
  for (int i = 0; i < 1000; ++i) Put("after" + std::to_string(i), Noise(4 * kKiB));
  ASSERT_GT(world.counter("top.merged_tier"), 0);
  EXPECT_EQ(Read("k"), Values{std::nullopt});

  cluster.host("merge-1").StallPool(Pool::kCopy, false);
  HandOver();
  EXPECT_EQ(Read("k"), Values{std::nullopt});
}

TEST_F(Deletion, AMergeThatCopiesAValueDoesNotBringItBack) {
  const auto overwrite = [&] {
    for (int i = 0; i < 40; ++i) Put("other" + std::to_string(i), Noise(4 * kKiB));
  };
  Put("k", Noise(4 * kKiB));
  overwrite();
  HandOver();
  cluster.host("merge-1").StallPool(Pool::kMerge, true);
  const uint64_t merges = world.counter("deep.merges_started");
  overwrite();
  HandOver();
  ASSERT_GT(world.counter("deep.merges_started"), merges);
  ASSERT_EQ(client.Run(Del({"k"})).number, 1);
  HandOver();

  cluster.host("merge-1").StallPool(Pool::kMerge, false);
  for (int i = 0; i < 200; ++i, world.RunFor(50ms)) ASSERT_EQ(Read("k"), Values{std::nullopt});
}

}  // namespace
}  // namespace tercet::whole::deletion_test
