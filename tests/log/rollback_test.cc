// etcd forgets an epoch that has taken writes, and a partition hides that epoch's members from the next proposal.

#include "cluster/relay.h"
#include "log/rig.h"

namespace tercet::rollback_test {
namespace {

class Rollback : public LogTest {
 protected:
  void Split(std::string_view some, std::string_view others) {
    for (const char one : some) {
      for (const char other : others) world.Partition(host(one), host(other));
    }
  }

  // The proposal must wait for the partition to heal, and then go on from the forgotten epoch.
  void ExpectNoFork(std::string_view members, const Placement& remembered) {
    const char owner = members.front();
    const Placement next = Propose(members, remembered);
    world.RunFor(3s);
    ASSERT_EQ(PhaseAt(owner), ShardPhase::kSealing);
    world.HealAll();
    world.RunFor(3s);
    Activate(next);
    EXPECT_EQ(node(owner).shown, Texts{"forgotten"});
  }

  Placement ForgetAnEpochAfterOneOfTwoMembers() {
    Placement first = Change("ab", {});
    Split("ac", "bd");
    Change("ac", first);
    EXPECT_TRUE(Write('a', "forgotten"));
    return first;
  }
};

TEST_F(Rollback, TheWitnessOfTwoMembersTellsOfTheForgottenEpoch) {
  ExpectNoFork("bd", ForgetAnEpochAfterOneOfTwoMembers());
}

TEST_F(Rollback, OneOfTwoMembersIsNotEnoughWithoutTheWitness) {
  const Placement first = ForgetAnEpochAfterOneOfTwoMembers();
  Split("w", "bd");
  ExpectNoFork("bd", first);
}

TEST_F(Rollback, TheWitnessRemembersThroughAPowerCut) {
  const Placement first = Change("ab", {});
  Split("acd", "be");
  Change("cd", first);
  ASSERT_TRUE(Write('c', "forgotten"));
  for (const char name : {'a', 'w'}) host(name).CutPower();
  host('a').drive().Wipe();
  for (const char name : {'a', 'w'}) Boot(name);
  world.Heal(host('a'), host('b'));
  ExpectNoFork("be", first);
}

// etcd made the second epoch active, but its owner never heard so, and the third took over from its other members.
TEST_F(Rollback, AnOwnerThatOpenedAnEpochCannotSayThatNothingFollowedIt) {
  const Placement first = Change("abc", {});
  const Placement second = Propose("dec", first);
  ASSERT_EQ(PhaseAt('d'), ShardPhase::kOpened);
  Split("abd", "ce");
  Change("ec", second);
  ASSERT_TRUE(Write('e', "forgotten"));
  ExpectNoFork("ab", first);
}

TEST_F(Rollback, AProposalThatNeverOpenedNeedsOnlyItsOwnersWord) {
  const Placement first = Change("abc", {});
  for (const char name : {'d', 'e'}) host(name).CutPower();
  Propose("ade", first);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kSealing);
  Change("abc", first);
}

TEST_F(Rollback, ARestartedOwnerCannotSayThatItNeverOpenedAnEpoch) {
  const Placement first = Change("abc", {});
  for (const char name : {'d', 'e'}) host(name).CutPower();
  Propose("ade", first);
  host('a').Kill();
  Boot('a');
  Propose("abc", first);
  world.RunFor(3s);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealing);
}

class DestroyedZone : public Rollback, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Members, DestroyedZone, testing::Values("ade", "ad"));

TEST_P(DestroyedZone, ARestartedOwnersDiskShowsThatAnEpochWithItNeverOpened) {
  PutInOneZone("dew");
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  for (const char name : {'d', 'e', 'w'}) host(name).CutPower();
  Propose(GetParam(), first);
  host('a').CutPower();
  Boot('a');
  for (const char* name : {"d", "e", "w"}) node('a').map.nodes.at(NodeIdOf(name)).up = false;
  ChangeOnOperatorsWord("abc", first);
  EXPECT_TRUE(Write('a', "two"));
  EXPECT_EQ(node('a').shown, (Texts{"one", "two"}));
}

// A power cut may keep an unsynced write by chance, hence the rounds.
TEST_P(DestroyedZone, NoOwnersDiskDeniesAnOpeningThatItHasReported) {
  PutInOneZone("dew");
  const Placement active = Change("bc", {});
  for (int round = 0; round < 8; ++round) {
    Placement next{.epoch = {100U + round, 1}, .mergers = {node('w').peers.self()}};
    for (const char name : std::string_view(GetParam())) next.members.push_back(node(name).peers.self());
    node('a').map.shards[0] = {active, Proposal{next}};
    node('a').logs.OnMapChanged({0});
    ASSERT_TRUE(world.RunUntil([&] { return PhaseAt('a') == ShardPhase::kOpened; }, 3s));
    host('a').CutPower();
    Boot('a');
    ASSERT_FALSE(Contains(node('a').logs.store().memory(0).unopened, next.epoch)) << round;
  }
}

// Otherwise every scan across shards would fail until the shard's next request.
TEST_F(Rollback, ARollCallShowsAnIdleOwnerThatAForgottenProposalHasSealedItsMembers) {
  const Placement first = Change("abc", {});
  world.RunFor(2s);
  world.Partition(host('a'), host('d'));
  Propose("de", first);
  host('d').CutPower();
  world.RunFor(2s);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kServing);
  std::optional<bool> confirmed;
  node('a').logs.Confirm({{0, first.epoch}}, 1s, [&](const Result<>& result) { confirmed = result.has_value(); });
  world.RunFor(2s);
  EXPECT_EQ(confirmed, false);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealed);
}

// Otherwise it would never follow the shard, and nobody would know.
TEST_F(Rollback, ABackupWithNoVoteThatKnowsOfALaterEpochEndsThisOne) {
  Placement forgotten = Change("abc", {});
  Placement next = forgotten;
  forgotten.epoch.number = 9;
  node('d').map.shards[0] = {forgotten};
  node('d').logs.OnMapChanged({0});

  const Placement first = next;
  ++next.epoch.number;
  next.backups = {node('d').peers.self()};
  // Its word must come before the epoch is active, which would then end as sealed.
  for (const char name : {'a', 'b', 'c'}) host(name).drive().faults().delay = 10ms;
  node('a').map.shards[0] = {first, Proposal{next}};
  node('a').logs.OnMapChanged({0});
  Settle();
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kOutbid);
  EXPECT_EQ(node('a').log().Report()->highest_epoch, 9U);
}

// Otherwise it would keep its records, and so could never be removed.
TEST_F(Rollback, AFormerMemberThatAForgottenProposalSealedEndsAnEarlierEpoch) {
  const Placement first = Change("abc", {});
  Split("c", "abd");
  const Placement second = Change("abd", first);
  Propose("ce", first);
  ASSERT_EQ(PhaseAt('c'), ShardPhase::kSealing);
  node('c').map.shards[0] = {second};
  node('c').logs.OnMapChanged({0});
  world.ResetConnections(host('c'), host('a'));
  world.ResetConnections(host('c'), host('b'));
  world.RunFor(3s);
  ASSERT_NE(node('a').log().serving(), nullptr);
  world.HealAll();
  world.RunFor(3s);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealed);
  EXPECT_EQ(node('a').log().Report()->highest_epoch, 3U);
}

TEST_F(Rollback, AnOwnerOfTwoMembersGoesOnAloneThoughTheWitnessAnswersFirst) {
  const Placement first = Change("ab", {});
  host('b').Pause(true);
  Propose("abc", first);
  host('b').Pause(false);
  Settle();
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kServing);
}

TEST_F(Rollback, ASealedMemberThatAsksThroughTheLeaderEndsNoEpoch) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "1"));
  for (const char other : {'a', 'b'}) world.Partition(host('c'), host(other));
  Boot('c');
  Propose("cd", first);
  node('c').map.shards[0] = {first};
  node('c').logs.OnMapChanged({0});
  ServeRelayedQuestions(node('e').runtime, node('e').peers);
  ClusterMap& seen = node('c').map;
  seen.leader = node('e').peers.self().node;
  seen.nodes[first.owner().node].up = true;
  world.RunFor(10s);
  bool answered = false;
  node('c').logs.AskOwner(0, [&](const Result<EpochStatus>& standing) { answered = standing.has_value(); });
  world.RunFor(2s);
  ASSERT_GT(node('c').log().promised(), first.epoch);
  EXPECT_TRUE(answered);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kServing);
}

TEST_F(Rollback, AWitnessForgetsProposalsOnceALaterEpochServes) {
  const Placement second = Change("ac", Change("ab", {}));
  ASSERT_EQ(node('w').logs.store().memory(0).proposals.size(), 1U);
  node('w').map.shards[0] = {second};
  world.RunFor(2s);
  EXPECT_TRUE(node('w').logs.store().memory(0).proposals.empty());
  EXPECT_EQ(node('w').logs.store().memory(0).active, second);
}

TEST_F(Rollback, AMemberAndAWitnessOnOneMachineAreNotEnough) {
  witness_machine = 'b';
  const Placement first = Change("ab", {});
  Split("ac", "bdw");
  assurance = Assurance::kUnbroken;
  const Placement second = Propose("ac", first);
  world.RunFor(2s);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kOpened) << "one machine's word must not let it serve without etcd";
  Activate(second);
  ASSERT_TRUE(Write('a', "forgotten"));
  assurance = Assurance::kAllHeard;
  ExpectNoFork("bd", first);
}

TEST_F(Rollback, EachOfTwoMembersCannotBeWaivedInTurn) {
  witness_machine.reset();
  const Placement first = Change("ab", {});
  Split("ac", "bd");
  for (const char name : {'a', 'c'}) node(name).map.nodes.at(NodeIdOf("b")).up = false;
  for (const char name : {'b', 'd'}) node(name).map.nodes.at(NodeIdOf("a")).up = false;
  assurance = Assurance::kUnbroken;
  const Placement second = Propose("ac", first, Waiver::kSilence);
  world.RunFor(2s);
  Activate(second);
  ASSERT_TRUE(Write('a', "forgotten"));
  assurance = Assurance::kAllHeard;
  Propose("bd", first, Waiver::kSilence);
  world.RunFor(3s);
  EXPECT_EQ(PhaseAt('b'), ShardPhase::kSealing);
  EXPECT_EQ(node('b').log().Report()->needs, Waiver::kLoss);
}

TEST_F(Rollback, AMemberOfAForgottenOpeningEndsAnEarlierEpoch) {
  const Placement created = Change("abd", {});
  const Placement forgotten = Propose("ec", {});
  ASSERT_EQ(PhaseAt('e'), ShardPhase::kOpened);
  world.RunFor(3s);
  ASSERT_NE(node('a').log().serving(), nullptr);
  const auto tell = [&](const Placement& active) {
    node('c').map.shards[0] = {active};
    node('c').logs.OnMapChanged({0});
    world.RunFor(3s);
  };
  tell(created);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kSealed);
  EXPECT_EQ(node('a').log().Report()->highest_epoch, forgotten.epoch.number);
  EXPECT_FALSE(node('c').logs.ShardsKept().empty());
  tell(Change("abd", created));
  EXPECT_TRUE(node('c').logs.ShardsKept().empty());
}

// Its trim is of a history that the others have forgotten, so it would drop the new records as they came.
TEST_F(Rollback, ANodeThatDidNotGoBackWithTheOthersIsNoCopyOfWhatItHasTrimmed) {
  commits.ExcuseForks();
  const Placement first = Change("abc", {});
  std::map<char, sim::DiskImage> images;
  for (const char name : {'a', 'b', 'c'}) images[name] = host(name).drive().Save();
  Change("abd", first);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(Write('a', "forgotten"));
  const auto cover_all = [this] {
    Leader& leader = *node('a').log().serving();
    leader.AppendInstall({leader.commit(), {}});
    world.RunFor(3s);
  };
  cover_all();
  for (const auto& [name, image] : images) {
    host(name).CutPower();
    host(name).drive().Restore(image);
    Boot(name);
  }

  Change("abd", first);
  world.Partition(host('a'), host('b'));
  EXPECT_FALSE(Write('a', "on one disk"));
  world.HealAll();
  world.RunFor(3s);
  for (int i = 0; i < 15; ++i) ASSERT_TRUE(Write('a', "past the trim"));
  cover_all();
  world.Partition(host('a'), host('b'));
  EXPECT_TRUE(Write('a', "on two disks"));
}

}  // namespace
}  // namespace tercet::rollback_test
