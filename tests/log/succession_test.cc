#include "log/protocol/succession.h"

#include <gtest/gtest.h>

#include "log/epoch/may_open.h"

namespace tercet::succession_test {
namespace {

// An epoch of a, b and c that opened at index 1. Each test says what the members answer to their seals.
class Succession : public testing::Test {
 protected:
  Succession() {
    for (const char* name : {"a", "b", "c"}) {
      sealed.placement.members.push_back({NodeIdOf(name), Incarnation{1}, MachineIdOf(name)});
    }
  }

  SealReply& Answer(const char* name, LogIndex end) {
    const EpochHolding holding{.end = end, .opening = Begin(sealed.placement), .checkpoint_index = 1};
    return sealed.replies[NodeIdOf(name)] = {.same_disk = true, .same_process = true, .holding = holding};
  }

  SealedEpoch sealed{{.epoch = {1, 1}}, true};
  const Placement next{.epoch = {2, 2}};
};

TEST_F(Succession, TheOwnerAloneFencesOnlyAnEpochThatItNeverOpened) {
  SealReply& owners = Answer("a", 1);
  EXPECT_FALSE(IsFenced(sealed));
  sealed.activated = false;
  EXPECT_FALSE(IsFenced(sealed));
  owners.never_opened = true;
  EXPECT_TRUE(IsFenced(sealed));
}

// The parent began somewhere before index 21, so an image's records of the epoch before may never have committed.
TEST_F(Succession, TheTailOfAnEarlierEpochDoesNotPassForAllThatALaterOneHasTrimmed) {
  const Placement earlier{.epoch = {0, 1}};
  sealed.replies[NodeIdOf("a")] = {.memory = {.active = sealed.placement, .trimmed = 20},
                                   .holding = {.end = 31, .checkpoint_index = 31, .checkpoint = {.covered = 30}},
                                   .extents = {{sealed.placement.epoch, 21, 31}}};
  sealed.replies[NodeIdOf("b")] = {.memory = {.active = earlier}, .extents = {{earlier.epoch, 1, 25}}};
  const IndexRanges left = IndexesLeft(sealed);
  EXPECT_TRUE(left.HasAll(0, 10) && left.HasAll(20, 30));
  EXPECT_FALSE(left.HasAll(10, 20));
  EXPECT_EQ(Salvage(sealed, {}, next).lineage.At(21).epoch, sealed.placement.epoch);
}

TEST_F(Succession, RestartedMembersCountOnlyOnceAllHaveAnsweredAndVouch) {
  Answer("a", 5).same_process = false;
  Answer("b", 5).same_process = false;
  EXPECT_FALSE(IsFenced(sealed));
  Answer("c", 5).same_process = false;
  EXPECT_TRUE(IsFenced(sealed));
  sealed.replies[NodeIdOf("c")] = {};
  EXPECT_FALSE(IsFenced(sealed));
  EXPECT_TRUE(IsFencedIfDisksAreTrue(sealed));
  sealed.replies[NodeIdOf("b")].same_disk = false;
  EXPECT_FALSE(IsFencedIfDisksAreTrue(sealed));
  EXPECT_FALSE(IsFenced(sealed));
  Answer("a", 5);
  EXPECT_FALSE(IsFenced(sealed));
}

TEST_F(Succession, TheVerdictNamesWhatKeepsAShardShut) {
  using Obstacle = OpeningVerdict::Obstacle;
  SealedEpochs epochs;
  Proposal proposal{.next = next};
  const WatermarkCheck marks;
  OpeningFacts facts{.epochs = epochs, .proposal = proposal, .marks = marks};
  const auto obstacle = [&] {
    epochs[sealed.placement.epoch] = sealed;
    const OpeningVerdict verdict = MayOpen(facts);
    EXPECT_EQ(verdict.opening.has_value(), verdict.obstacle == Obstacle::kNone);
    return verdict.obstacle;
  };
  Answer("a", 5).same_process = false;
  Answer("b", 5).same_process = false;
  EXPECT_EQ(obstacle(), Obstacle::kSilentParties);
  EXPECT_EQ(MayOpen(facts).nodes, std::vector{NodeIdOf("c")});
  EXPECT_EQ(MayOpen(facts).needs, Waiver::kSilence);
  proposal.waiver = Waiver::kSilence;
  EXPECT_EQ(obstacle(), Obstacle::kNone);
  facts.silent_but_up = {NodeIdOf("c")};
  EXPECT_EQ(obstacle(), Obstacle::kSilentParties);

  proposal.waiver = Waiver::kNone;
  facts.silent_but_up = {};
  sealed.replies[NodeIdOf("c")] = {};
  EXPECT_EQ(obstacle(), Obstacle::kLostDisk);
  Answer("c", 5).same_process = false;
  EXPECT_EQ(obstacle(), Obstacle::kNone);
  facts.bystanders = {NodeIdOf("merger")};
  EXPECT_EQ(obstacle(), Obstacle::kSilentBystanders);
  facts.reached = {sealed.placement.epoch, 9};
  EXPECT_EQ(obstacle(), Obstacle::kOldImages);
}

TEST_F(Succession, AProposalOfTwoIsAbandonedOnOneMembersWordThatItLacksTheOpenRecord) {
  sealed.activated = false;
  SealReply& reply = Answer("b", 0);
  EXPECT_FALSE(IsAbandoned(sealed, nullptr) || IsUnopenedIfDisksAreTrue(sealed));
  sealed.placement.members.pop_back();
  EXPECT_TRUE(IsAbandoned(sealed, nullptr));
  reply.same_process = false;
  EXPECT_FALSE(IsAbandoned(sealed, nullptr));
  EXPECT_TRUE(IsUnopenedIfDisksAreTrue(sealed));
  reply.same_disk = false;
  EXPECT_FALSE(IsUnopenedIfDisksAreTrue(sealed));
  Answer("b", 1);
  EXPECT_FALSE(IsAbandoned(sealed, nullptr) || IsUnopenedIfDisksAreTrue(sealed));
}

TEST_F(Succession, AProposalIsUnopenedIfItsOnlyMemberInASecondZoneLacksTheOpenRecord) {
  sealed.activated = false;
  Answer("a", 0).same_process = false;
  EXPECT_FALSE(IsUnopenedIfDisksAreTrue(sealed));
  sealed.placement.members[1].zone = sealed.placement.members[2].zone = ZoneId{1};
  EXPECT_TRUE(IsUnopenedIfDisksAreTrue(sealed));
  sealed.placement.members[0].zone = ZoneId{1};
  EXPECT_FALSE(IsUnopenedIfDisksAreTrue(sealed));
}

TEST_F(Succession, AnOwnersNoteThatItNeverOpenedCountsUnaskedOnlyIfItsLogIsKnownToBeWhole) {
  sealed.activated = false;
  SealReply& reply = Answer("a", 1);
  reply.same_process = false;
  EXPECT_FALSE(IsUnopenedIfDisksAreTrue(sealed));
  reply.memory.unopened = {sealed.placement.epoch};
  EXPECT_TRUE(IsUnopenedIfDisksAreTrue(sealed));
  EXPECT_FALSE(IsAbandoned(sealed, nullptr));
  reply.clean_shutdown = true;
  EXPECT_TRUE(IsAbandoned(sealed, nullptr));
  reply.clean_shutdown = reply.same_disk = false;
  EXPECT_FALSE(IsUnopenedIfDisksAreTrue(sealed));
}

TEST_F(Succession, BesideALostDiskEachOtherMemberMustKnowThatItsLogIsWhole) {
  Answer("a", 5);
  SealReply& restarted = Answer("b", 5);
  restarted.same_process = false;
  sealed.replies[NodeIdOf("c")] = {};
  EXPECT_FALSE(IsFenced(sealed));
  restarted.clean_shutdown = true;
  EXPECT_TRUE(IsFenced(sealed));
  sealed.replies.erase(NodeIdOf("c"));
  EXPECT_FALSE(IsFenced(sealed));
}

TEST_F(Succession, OnlyAnEpochOfTwoMembersHasAWitness) {
  sealed.placement.mergers = {{NodeIdOf("w"), Incarnation{1}, MachineIdOf("w")}};
  Answer("a", 5);
  Answer("w", 0);
  EXPECT_FALSE(IsFenced(sealed));
  sealed.placement.members.pop_back();
  EXPECT_TRUE(IsFenced(sealed));
}

TEST_F(Succession, AWitnessThatCannotVouchCountsAsNone) {
  sealed.placement.members.pop_back();
  sealed.placement.mergers = {{NodeIdOf("w"), Incarnation{1}, MachineIdOf("w")}};
  Answer("a", 5);
  Answer("w", 0);
  EXPECT_FALSE(IsCertainToBeFound(sealed));
  sealed.replies[NodeIdOf("w")] = {};
  sealed.assurance = Assurance::kAllHeard;
  EXPECT_FALSE(IsFencedIfDisksAreTrue(sealed));
  sealed.assurance = Assurance::kUnbroken;
  EXPECT_TRUE(IsFencedIfDisksAreTrue(sealed));
  EXPECT_FALSE(IsFenced(sealed));
  sealed.replies[NodeIdOf("b")] = {};
  sealed.assurance = Assurance::kNone;
  EXPECT_FALSE(IsFenced(sealed));
  sealed.assurance = Assurance::kAllHeard;
  EXPECT_TRUE(IsFenced(sealed));
}

TEST_F(Succession, ADiskThatDoesNotVouchMayGiveTheEndButIsNoSecondCopy) {
  Answer("a", 9).same_disk = false;
  Answer("b", 7);
  Answer("c", 4);
  const Opening opening = Continue(sealed, next).value();
  EXPECT_EQ(opening.index(), 10U);
  EXPECT_EQ(opening.copy_after, 4U);
}

TEST_F(Succession, WhenOnlyOneVouchesAllOfItsLogIsCopied) {
  Answer("a", 9);
  Answer("b", 9).same_disk = false;
  EXPECT_EQ(Continue(sealed, next).value().copy_after, 1U);
}

TEST_F(Succession, ABrokenTailIsLeftOutOnlyIfEveryOtherMemberKnowsThatItNeverHadIt) {
  const auto end = [this](bool disks_are_true = false) {
    return Continue(sealed, next, disks_are_true).value().index() - 1;
  };
  SealReply& damaged = Answer("a", 9);
  damaged.holding.damaged = 7;
  Answer("b", 6);
  EXPECT_EQ(end(true), 9U);
  SealReply& restarted = Answer("c", 4);
  restarted.same_process = false;
  EXPECT_EQ(end(), 9U);
  EXPECT_EQ(end(true), 6U);
  restarted.same_disk = false;
  EXPECT_EQ(end(true), 9U);
  Answer("c", 7);
  EXPECT_EQ(end(), 9U);
  Answer("c", 4);
  EXPECT_EQ(end(), 6U);
  damaged.commit = 7;
  EXPECT_EQ(end(), 9U);
}

TEST_F(Succession, NoEpochOpensBelowAKnownCommit) {
  Answer("a", 4).commit = 5;
  Answer("b", 4);
  EXPECT_FALSE(Continue(sealed, next));
}

TEST_F(Succession, NoEpochOpensFromACheckpointOlderThanAKnownTrim) {
  Answer("a", 9).memory.trimmed = 5;
  Answer("b", 9);
  EXPECT_FALSE(Continue(sealed, next));
}

TEST_F(Succession, ASalvageUsesNoIndexThatTheLostLogMayHave) {
  Answer("a", 4).extents = {{sealed.placement.epoch, 1, 4}};
  const Opening opening = Salvage(sealed, {}, next);
  EXPECT_TRUE(opening.lineage.Includes(sealed.placement.epoch, 4));
  EXPECT_TRUE(opening.lineage.At(5).lost());
  EXPECT_TRUE(opening.lineage.At(1'000'000'000'000).lost());
}

}  // namespace
}  // namespace tercet::succession_test
