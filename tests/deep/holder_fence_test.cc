// When a holder may delete. A puppet plays the owner and the first merger, and sends messages in awkward orders.

#include "deep/rig.h"

namespace tercet::deep::holder_fence_test {
namespace {

class HolderFence : public testing::Test {
 protected:
  void SetUp() override {
    puppet_.peers->Serve<HolderState>([](const Process&, const HolderState&, auto reply) { reply(true); });
    puppet_.peers->Serve<AskRelease>([this](const Process&, const AskRelease&, auto reply) {
      reply(release_.map([](Epoch epoch) { return deep::Release{epoch}; }));
    });
    puppet_.peers->On<Staged>([this](const Process&, Staged staged) { staged_ = std::move(staged); });
    Send(Publish{kShard, first_, {.version = 1}});
    Send(Stage{kShard, first_.epoch, 1, 1, {file_}});
    ASSERT_EQ(staged_.synced, std::vector{file_.id});
    // From here the holder has the only copy, so a wrong deletion can't be made good.
    puppet_.store->Discard(kShard, file_.id);
  }

  template <class M>
  void Send(const M& message) {
    puppet_.peers->Send(NodeIdOf("b1"), message);
    rig_.world.RunFor(10s);
  }

  // The map leaves the holder out, and whoever it asks releases it in the name of `epoch`.
  void Release(Epoch epoch) {
    rig_.NextPlacement({"p1"}, {}, "p1");
    release_ = epoch;
    rig_.world.RunFor(10s);
  }

  bool Kept() { return rig_.FilesOnDisk("b1").contains(file_.id); }

  Rig rig_;
  const Placement first_ = rig_.NextPlacement({"p1"}, {"b1"}, "p1");
  Node& puppet_ = rig_.node("p1");
  PuppetFiles files_{puppet_};
  const std::shared_ptr<const tercet::Run> run_ = MakeRun(*puppet_.store, rig_.Values(0, 10), 0, 10);
  const FileInfo file_ = run_->info().table;
  Staged staged_;
  Result<Epoch> release_ = Fail(Code::kUnavailable, "not yet");
};

TEST_F(HolderFence, AnUnstagedFileWaitsForTheManifestThatMayListIt) {
  Send(Stage{kShard, first_.epoch, 2, 3, {}});
  Send(Publish{kShard, first_, {.version = 2}});
  EXPECT_TRUE(Kept());
  Send(Publish{kShard, first_, {3, 10, {run_->info()}}});
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), 10U);
}

TEST_F(HolderFence, AnUnstagedFileGoesWhenThatManifestLacksIt) {
  Send(Stage{kShard, first_.epoch, 2, 2, {}});
  Send(Publish{kShard, first_, {.version = 2}});
  EXPECT_FALSE(Kept());
}

TEST_F(HolderFence, ALateStageUnstagesNothing) {
  Send(Stage{kShard, first_.epoch, 3, 1, {file_}});
  Send(Stage{kShard, first_.epoch, 2, 1, {}});
  EXPECT_TRUE(Kept());
}

TEST_F(HolderFence, ALatePublishRemovesNothing) {
  Send(Publish{kShard, first_, {2, 10, {run_->info()}}});
  Send(Stage{kShard, first_.epoch, 2, 2, {}});
  Send(Publish{kShard, first_, {.version = 1}});
  EXPECT_TRUE(Kept());
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), 10U);
}

TEST_F(HolderFence, OnlyALaterEpochsPublishEndsTheStagingOfAnEarlierOne) {
  const Placement second = rig_.NextPlacement({"p1"}, {"b1"}, "p1");
  Send(Stage{kShard, second.epoch, 2, 1, {}});
  EXPECT_TRUE(Kept());
  Send(Publish{kShard, second, {.version = 1}});
  EXPECT_FALSE(Kept());
}

TEST_F(HolderFence, AStageOfAnEarlierEpochIsRefused) {
  Send(Publish{kShard, rig_.NextPlacement({"p1"}, {"b1"}, "p1"), {.version = 1}});
  Send(Stage{kShard, first_.epoch, 2, 1, {file_}});
  EXPECT_TRUE(staged_.stale);
  EXPECT_TRUE(staged_.synced.empty());
}

TEST_F(HolderFence, ARestartedHolderDeletesNothingOnItsPredecessorsMessages) {
  rig_.Start("b1");
  rig_.world.RunFor(1s);
  Send(Publish{kShard, first_, {.version = 1}});
  Send(Stage{kShard, first_.epoch, 2, 1, {}});
  EXPECT_TRUE(Kept());
  Send(Publish{kShard, rig_.NextPlacement({"p1"}, {"b1"}, "p1"), {2, 10, {run_->info()}}});
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), 10U);
}

TEST_F(HolderFence, TheLastWholeTreeStaysUntilANewerOneIsWhole) {
  Send(Publish{kShard, first_, {2, 10, {run_->info()}}});
  Send(Stage{kShard, first_.epoch, 2, 2, {}});
  const RunInfo nowhere{0, 20, {{9, 9}, 100, 1}};
  Send(Publish{kShard, first_, {3, 20, {nowhere}}});
  EXPECT_NE(rig_.node("b1").store->Find(kShard, file_.id), nullptr);
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), 10U);
}

TEST_F(HolderFence, AReleaseFromBeforeAnEpochThatItHasSeenIsIgnored) {
  const Placement without = rig_.NextPlacement({"p1"}, {}, "p1");
  Send(Publish{kShard, rig_.NextPlacement({"p1"}, {"b1"}, "p1"), {2, 10, {run_->info()}}});
  Release(without.epoch);
  EXPECT_TRUE(Kept());
  EXPECT_GT(rig_.world.counter("deep.stale_releases"), 0U);
}

TEST_F(HolderFence, ALatePublishDoesNotUndoARelease) {
  Release({first_.epoch.number + 1, 0});
  EXPECT_FALSE(Kept());
  release_ = Fail(Code::kUnavailable, "not again");
  Send(Publish{kShard, first_, {.version = 1}});
  EXPECT_TRUE(rig_.holder("b1").ShardsKept().empty());
}

TEST_F(HolderFence, AfterASalvageOfTheLogItFollowsTheNewEpochsManifest) {
  Send(Publish{kShard, first_, {2, 10, {run_->info()}}});
  Send(Publish{kShard, rig_.NextPlacement({"p1"}, {"b1"}, "p1"), {1, 5}});
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), 5U);
}

TEST_F(HolderFence, BadRequestsForChunksAreErrors) {
  for (const auto& [offset, size] : {std::pair{file_.bytes, 1UL}, {UINT64_MAX, 2UL}, {0UL, UINT64_MAX}}) {
    Code code = Code::kTimeout;
    puppet_.peers->Call(NodeIdOf("b1"), FetchChunk{kShard, file_, offset, size}, 1s,
                        [&code](const Result<Bytes>& chunk) { code = chunk ? Code::kTimeout : chunk.error().code; });
    rig_.world.RunFor(2s);
    EXPECT_EQ(code, Code::kInvalid);
  }
}

}  // namespace
}  // namespace tercet::deep::holder_fence_test
