// What a merger may propose. Puppets play the owner and the backup.

#include "deep/rig.h"

namespace tercet::deep::merger_fence_test {
namespace {

class MergerFence : public testing::Test {
 protected:
  void SetUp() override {
    owner_.peers->Serve<HolderState>([](const Process&, const HolderState&, auto reply) { reply(true); });
    owner_.peers->Serve<Install>([this](const Process&, Install install, auto) { install_ = std::move(install); });
    backup_.peers->On<Stage>([this](const Process&, Stage stage) { stage_ = std::move(stage); });
    Send(owner_, Publish{kShard, first_, {.version = 1}});
    Send(owner_, Offer{kShard, first_.epoch, run_->info()});
    ASSERT_EQ(stage_.files, run_->info().Files());
  }

  template <class M>
  void Send(Node& from, const M& message) {
    from.peers->Send(NodeIdOf("m1"), message);
    rig_.world.RunFor(3s);
  }

  Staged Acknowledgement() const { return {kShard, stage_.epoch, stage_.sequence, {run_->info().table.id}}; }

  Rig rig_;
  const Placement first_ = rig_.NextPlacement({"m1"}, {"p2"}, "p1");
  Node& owner_ = rig_.node("p1");
  Node& backup_ = rig_.node("p2");
  PuppetFiles files_{owner_};
  const std::shared_ptr<const tercet::Run> run_ = MakeRun(*owner_.store, rig_.Values(0, 10), 0, 10);
  const std::shared_ptr<const tercet::Run> longer_ = MakeRun(*owner_.store, rig_.Values(0, 20), 0, 20);
  Stage stage_;
  std::optional<Install> install_;
};

TEST_F(MergerFence, ProposesOnceAnotherHolderHasSynced) {
  Send(owner_, Acknowledgement());
  EXPECT_FALSE(install_) << "the owner's copy never counts";
  Send(backup_, Acknowledgement());
  ASSERT_TRUE(install_);
  EXPECT_EQ(install_->synced_by, first_.Holders());
}

TEST_F(MergerFence, ACopyFromBeforeTheFileWasUnstagedDoesNotCount) {
  const Staged late = Acknowledgement();
  Send(owner_, Offer{kShard, first_.epoch, longer_->info()});
  ASSERT_EQ(stage_.files, longer_->info().Files());
  Send(owner_, Offer{kShard, first_.epoch, run_->info()});
  Send(backup_, late);
  EXPECT_FALSE(install_);
}

TEST_F(MergerFence, AProposedHandOffStaysStagedWhenTheOfferChanges) {
  Send(backup_, Acknowledgement());
  Send(owner_, Offer{kShard, first_.epoch, longer_->info()});
  EXPECT_EQ(stage_.files, run_->info().Files());
  Send(owner_, Publish{kShard, first_, {2, 10, {run_->info()}}});
  EXPECT_EQ(stage_.files, longer_->info().Files());
  EXPECT_EQ(stage_.version, 2U);
}

TEST_F(MergerFence, AnEarlierEpochsHandOffIsNotProposedInTheNext) {
  const Placement second = rig_.NextPlacement({"m1"}, {"p2"}, "p1");
  Send(owner_, Publish{kShard, second, {.version = 1}});
  Send(owner_, Offer{kShard, first_.epoch, run_->info()});
  Send(backup_, Acknowledgement());
  EXPECT_FALSE(install_);
  EXPECT_TRUE(rig_.FilesOnDisk("m1").empty());
}

}  // namespace
}  // namespace tercet::deep::merger_fence_test
