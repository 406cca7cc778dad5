// Races that only one fence each decides. Indexes are as in epoch_change_test.cc.

#include "log/rig.h"

namespace tercet::fence_test {
namespace {

using Fence = LogTest;

TEST_F(Fence, AnEpochThatEtcdForgotIsFoundThoughItsProposalIsNoLongerKept) {
  const Placement first = Change("abc", {});
  Change("abc", first);
  ASSERT_TRUE(Write('a', "in the forgotten epoch"));
  Change("de", first);
  EXPECT_EQ(node('d').shown, Texts{"in the forgotten epoch"});
}

// The forgotten epoch's owner showed a write, and lost its disk before e heard of any commit.
TEST_F(Fence, AnActiveRecordAloneProvesThatAForgottenEpochMayHaveServed) {
  const Placement first = Change("abc", {});
  for (const char name : {'b', 'c'}) world.Partition(host('a'), host(name));
  world.Partition(host('d'), host('c'));
  ASSERT_FALSE(Write('a', "tail"));
  const Placement second = Propose("de", first);
  node('d').map.shards[0] = {second};
  node('d').logs.OnMapChanged({0});
  ASSERT_TRUE(world.RunUntil([&] { return CopiesOf(second.epoch, 5) == 2; }, 1s));
  world.PartitionOneWay(host('d'), host('e'));
  world.RunFor(5s);
  ASSERT_EQ(node('d').shown, Texts{"tail"});
  host('a').CutPower();
  host('d').CutPower();

  const Placement third = Propose("bc", first);
  world.RunFor(10s);
  Activate(third);
  world.RunFor(10s);
  EXPECT_EQ(node('b').shown, Texts{"tail"});
}

TEST_F(Fence, ALateSealOfAnOlderProposalIsRefused) {
  const Placement first = Change("abc", {});
  world.Isolate(host('d'));
  Propose("de", first);
  const Placement third = Propose("bc", first);
  world.HealAll();
  world.RunFor(1s);
  EXPECT_EQ(PhaseAt('d'), ShardPhase::kOutbid);
  EXPECT_EQ(node('a').logs.store().memory(0).proposals, std::vector{third});
}

TEST_F(Fence, ALateOpeningOfAnOlderProposalIsRefused) {
  const Placement first = Change("abc", {});
  world.Partition(host('d'), host('e'));
  Propose("de", first);
  world.Isolate(host('d'));
  Change("bc", first);
  world.Partition(host('d'), host('b'));
  world.Isolate(host('d'), false);
  world.Heal(host('d'), host('e'));
  world.RunFor(2s);
  EXPECT_EQ(PhaseAt('d'), ShardPhase::kOutbid);
}

TEST_F(Fence, ARestartedNodeDoesNotJoinAnEpochThatNamesItsLastProcess) {
  const Placement first = Change("abc", {});
  world.Isolate(host('d'));
  Propose("ad", first);
  Boot('d');
  world.HealAll();
  world.RunFor(2s);
  EXPECT_EQ(node('d').log().follower(), nullptr);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealing);
}

TEST_F(Fence, OnlyTheNamedProcessCanAcknowledge) {
  const Placement first = Change("ab", {});
  Boot('b');
  ASSERT_FALSE(Write('a', "one"));
  node('a').log().OnAck(node('b').peers.self(), Ack{.epoch = first.epoch, .held = 3});
  EXPECT_EQ(node('a').shown, Texts{});
}

TEST_F(Fence, PositionsThatAreOutOfOrderAreRefused) {
  const Placement first = Change("abc", {});
  const Process owner = node('a').peers.self();
  node('b').log().OnAppend(owner, {.epoch = first.epoch, .last = 2, .commit = 3});
  node('b').log().OnAppend(owner, {.epoch = first.epoch, .last = 3, .commit = 3, .covered = 4});

  Placement next = first;
  ++next.epoch.number;
  const Opening opening{.placement = next, .lineage = {{{next.epoch, 3, {}}}}, .copy_after = 4};
  const Record record = Record::Finish(Record::Draft(Encode(opening)), 0, RecordKind::kOpen, next.epoch, 3);
  node('b').log().OnAppend(owner, {.epoch = next.epoch, .last = 3, .record = record.bytes()});
  ASSERT_TRUE(Write('a', "one"));
  EXPECT_EQ(node('b').log().follower()->epoch(), first.epoch);
}

TEST_F(Fence, TheCheckerOfCommitsFindsATailThatWasNotCopied) {
  std::string breaches;
  commits.on_breach = [&breaches](const std::string& breach) { breaches += breach; };
  const Placement first = Change("ab", {});
  host('b').Kill();
  ASSERT_FALSE(Write('a', "tail"));
  host('c').drive().WatchSyncs({});
  Change("ac", first);
  EXPECT_NE(breaches.find("took over record 3"), std::string::npos);
}

TEST_F(Fence, ALateAcknowledgementDoesNotMakeAWipedNodeAWitness) {
  const Placement first = Change("abc", {});
  world.Isolate(host('c'));
  host('a').Pause(true);
  node('a').log().serving()->AppendWrites("one");
  world.PartitionOneWay(host('b'), host('a'));
  host('a').Pause(false);
  Settle();
  host('b').Kill();
  host('b').drive().Wipe();
  Boot('b');
  world.Heal(host('a'), host('b'));
  Settle();
  host('a').CutPower();
  world.ResetConnections(host('a'), host('c'));
  world.HealAll();

  Propose("cb", first);
  world.RunFor(3s);
  ASSERT_EQ(PhaseAt('c'), ShardPhase::kSealing);
  Boot('a');
  world.RunFor(2s);
  ChangeOnOperatorsWord("cb", first);
  EXPECT_EQ(node('c').shown, Texts{"one"});
}

TEST_F(Fence, AProposalThatEtcdRepeatsIsNotCarriedOutTwice) {
  const Placement first = Change("abc", {});
  const Placement second = Propose("abc", first);
  const auto repeat = [&] {
    node('a').map.shards[0] = {first, Proposal{second}};
    node('a').logs.OnMapChanged({0});
    Settle();
  };
  repeat();
  Activate(second);
  ASSERT_TRUE(Write('a', "one"));
  repeat();
  EXPECT_EQ(world.counter("log.epoch_opened"), 2);
  EXPECT_TRUE(Write('a', "two"));
  EXPECT_EQ(node('b').shown, (Texts{"one", "two"}));
}

TEST_F(Fence, AnOwnerTellsNobodyItsLineageUntilItsActiveRecordCommits) {
  const Placement second = Propose("de", Change("abc", {}));
  EXPECT_FALSE(node('d').log().standing());
  host('e').Pause(true);
  Activate(second);
  EXPECT_FALSE(node('d').log().standing());
  host('e').Pause(false);
  Settle();
  EXPECT_TRUE(node('d').log().standing());
}

TEST_F(Fence, TheLogIsNotCopiedWhileMembersHoldOnlyItsTail) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  for (const char name : {'a', 'b'}) host(name).StallPool(Pool::kRead, true);
  Change("de", first);
  EXPECT_FALSE(node('d').log().standing().value().copied);
  for (const char name : {'a', 'b'}) host(name).StallPool(Pool::kRead, false);
  world.RunFor(3s);
  EXPECT_TRUE(node('d').log().standing().value().copied);
}

// c lacks record 3, and has synced 4 and 5. After a restart it would say that its log ends at 2.
TEST_F(Fence, AGapThatACheckpointCoversCountsOnlyOnceTheTrimIsSynced) {
  Change("abc", {});
  Leader& leader = *node('a').log().serving();
  for (const char name : {'a', 'b'}) host(name).StallPool(Pool::kRead, true);
  world.Partition(host('a'), host('c'));
  ASSERT_TRUE(Write('a', "covered"));
  world.ResetConnections(host('a'), host('c'));
  world.HealAll();
  Settle();
  world.PartitionOneWay(host('b'), host('a'));
  leader.AppendInstall({3, {}});
  world.RunFor(50ms);
  host('b').StallPool(Pool::kLog, true);
  leader.AppendWrites("after");
  world.RunFor(50ms);
  host('c').StallPool(Pool::kLog, true);
  world.HealAll();
  Settle();
  EXPECT_EQ(leader.commit(), 4U);
  host('c').StallPool(Pool::kLog, false);
  Settle();
  EXPECT_EQ(leader.commit(), 5U);
}

TEST_F(Fence, ARecordWhoseReadFailedIsKeptAndTheShardStopsSayingThatItWaits) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  host('a').CutPower();
  host('b').drive().faults().read_fails_one_in = 1;
  Change("de", first);
  world.RunFor(10s);
  EXPECT_NE(node('d').log().Report()->waiting_for, "");
  host('b').drive().faults() = {};
  world.RunFor(10s);
  EXPECT_EQ(node('d').shown, Texts{"one"});
  EXPECT_EQ(node('d').log().Report()->waiting_for, "");
}

TEST_F(Fence, AnOwnerWhoseReadsHangReplaysFromAnotherMember) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  Boot('b');
  host('b').StallPool(Pool::kRead, true);
  Change("bac", first);
  world.RunFor(3s);
  EXPECT_EQ(node('b').shown, Texts{"one"});
}

TEST_F(Fence, AnOwnerWhoseReadsAreSlowReplaysWhatNoOtherNodeCanGive) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  Boot('b');
  host('b').StallPool(Pool::kRead, true);
  Change("ba", first);
  host('a').CutPower();
  host('b').drive().faults().delay = 5s;
  host('b').StallPool(Pool::kRead, false);
  world.RunFor(12s);
  EXPECT_EQ(node('b').shown, Texts{"one"});
}

TEST_F(Fence, ARecordThatFailsItsChecksumIsNotStored) {
  const Placement first = Change("abc", {});
  std::string bytes(Record::Finish(Record::Draft("one"), 0, RecordKind::kWrites, first.epoch, 3).bytes().view());
  bytes.back() ^= 1;
  node('b').log().OnAppend(first.owner(), {.epoch = first.epoch, .last = 3, .record = Bytes(std::move(bytes))});
  EXPECT_EQ(world.counter("log.bad_record_received"), 1);
  EXPECT_EQ(CopiesOf(first.epoch, 3), 0U);
}

TEST_F(Fence, AFrozenMemberAndOneWithAStalledDiskDropRecordsAndFetchThemLater) {
  const Placement first = Change("abc", {});
  const auto write = [&](int count) {
    for (int i = 0; i < count; ++i, world.RunFor(5ms)) node('a').log().serving()->AppendWrites(std::string(kMiB, 'x'));
  };
  for (const char name : {'a', 'b', 'c'}) node(name).log().SetConsumer(nullptr);
  host('c').StallPool(Pool::kLog, true);
  host('b').Pause(true);
  write(70);
  EXPECT_GT(world.counter("log.appends_dropped"), 0);
  EXPECT_GT(world.counter("log.records_shed"), 0);
  host('c').StallPool(Pool::kLog, false);
  host('b').Pause(false);
  world.RunFor(5s);
  EXPECT_EQ(node('a').log().serving()->commit(), 72U);
  for (LogIndex index = 3; index <= 72; ++index) EXPECT_EQ(CopiesOf(first.epoch, index), 3U);
}

}  // namespace
}  // namespace tercet::fence_test
