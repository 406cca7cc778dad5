#include "deep/holder/saved_manifests.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::deep::saved_manifests_test {
namespace {

constexpr ShardId kShards = 200;

class ManySavedManifests : public testing::Test {
 protected:
  // Each shard changes once, 25 of them in a second.
  void ChangeAll(uint64_t version) {
    for (ShardId shard = 0; shard < kShards; ++shard, world_.RunFor(40ms))
      saved_->Set(shard, SavedManifest{.manifest = {.version = version}});
  }
  std::map<ShardId, SavedManifest> AfterAPowerCut() {
    saved_.reset();
    host_.CutPower();
    return SavedManifests(host_.Boot()).Load();
  }

  sim::World world_{1};
  sim::Host& host_ = world_.AddHost("holder");
  std::optional<SavedManifests> saved_{host_.Boot()};
};

TEST_F(ManySavedManifests, ShareOneFileAndLeaveItSlowly) {
  ChangeAll(1);
  EXPECT_LT(host_.drive().Files().size(), kShards / 5);
  world_.RunFor(5s);
  EXPECT_LT(host_.drive().Files().size(), kShards / 3);
  world_.RunFor(1min);
  EXPECT_EQ(host_.drive().Files().size(), kShards);
}

TEST_F(ManySavedManifests, AreStillOnlyASecondLate) {
  ChangeAll(1);
  world_.RunFor(5s);
  ChangeAll(2);
  saved_->Set(kShards / 2, std::nullopt);
  world_.RunFor(1300ms);
  const std::map<ShardId, SavedManifest> found = AfterAPowerCut();
  EXPECT_EQ(found.size(), kShards - 1);
  for (const auto& [shard, saved] : found) EXPECT_EQ(saved.manifest.version, 2U) << shard;
}

}  // namespace
}  // namespace tercet::deep::saved_manifests_test
