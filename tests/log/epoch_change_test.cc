// Each test is one race. In the first epoch the open record has index 1, the active record 2, and the first write 3.

#include "log/rig.h"

namespace tercet::epoch_change_test {
namespace {

using EpochChange = LogTest;

TEST_F(EpochChange, AWriteNeedsTwoMembersAndOnlyTwo) {
  Change("abc", {});
  host('b').Pause(true);
  EXPECT_TRUE(Write('a', "one"));
  host('c').Pause(true);
  EXPECT_FALSE(Write('a', "two"));
  EXPECT_EQ(node('a').shown, Texts{"one"});
}

TEST_F(EpochChange, AWriteWaitsForSyncsAndNotOnlyForDelivery) {
  Change("abc", {});
  host('b').StallPool(Pool::kLog, true);
  host('c').StallPool(Pool::kLog, true);
  EXPECT_FALSE(Write('a', "one"));
}

TEST_F(EpochChange, TheFurthestEndWins) {
  const Placement first = Change("abc", {});
  world.Isolate(host('b'));
  ASSERT_TRUE(Write('a', "one"));
  host('a').CutPower();
  world.HealAll();
  Change("bcd", first);
  EXPECT_EQ(node('b').shown, Texts{"one"});
  EXPECT_EQ(node('d').shown, Texts{"one"});
}

TEST_F(EpochChange, OneSealOfThreeIsNotEnough) {
  const Placement first = Change("abc", {});
  world.Partition(host('b'), host('a'));
  world.Partition(host('b'), host('c'));
  ASSERT_TRUE(Write('a', "one"));
  Propose("bde", first);
  world.RunFor(3s);
  EXPECT_EQ(PhaseAt('b'), ShardPhase::kSealing);
  EXPECT_NE(node('b').log().Report()->waiting_for.find("a and c"), std::string::npos);
}

TEST_F(EpochChange, AWokenOwnerAcknowledgesNothingAndConfirmsNoRead) {
  const Placement first = Change("abc", {});
  host('a').Pause(true);
  Change("de", first);
  ASSERT_TRUE(Write('d', "new"));
  world.Partition(host('a'), host('d'));
  world.ResetConnections(host('a'), host('d'));
  host('a').Pause(false);
  const auto confirmed = std::make_shared<bool>(false);
  node('a').log().serving()->Confirm([confirmed] { *confirmed = true; });
  EXPECT_FALSE(Write('a', "stale"));
  EXPECT_FALSE(*confirmed);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealed);
}

TEST_F(EpochChange, ARollCallReachesMembersThatNoControllerHasRecorded) {
  const Placement second = Propose("ade", Change("abc", {}));
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kServing);
  std::optional<bool> confirmed;
  node('a').logs.Confirm({{0, second.epoch}}, 1s, [&](const Result<>& result) { confirmed = result.has_value(); });
  Settle();
  EXPECT_EQ(confirmed, true);
}

TEST_F(EpochChange, ARollCallAsksOneMemberOfAnEpochAndTheOtherIfThatIsSilent) {
  const Placement first = Change("abc", {});
  const auto asked_to_confirm = [&] {
    const uint64_t before = world.counter("log.roll_called");
    bool confirmed = false;
    node('a').logs.Confirm({{0, first.epoch}}, 1s, [&](const Result<>& result) { confirmed = result.has_value(); });
    world.RunFor(20ms);
    EXPECT_TRUE(confirmed);
    return world.counter("log.roll_called") - before;
  };
  EXPECT_EQ(asked_to_confirm(), 2);
  EXPECT_EQ(asked_to_confirm(), 1);
  uint64_t asked = 0;
  for (const char member : {'b', 'c'}) {
    host(member).Pause(true);
    asked += asked_to_confirm();
    host(member).Pause(false);
  }
  EXPECT_EQ(asked, 3);
}

TEST_F(EpochChange, AnUnsealedMemberAloneCannotKeepTheOldEpochAlive) {
  const Placement first = Change("abc", {});
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "one"));
  Change("bde", first);
  world.HealAll();
  EXPECT_FALSE(Write('a', "late"));
  EXPECT_FALSE(Confirms('a'));
  EXPECT_EQ(node('b').shown, Texts{"one"});
}

TEST_F(EpochChange, ATailOnOneMachineIsCopiedBeforeItIsShown) {
  const Placement first = Change("ab", {});
  host('b').Kill();
  ASSERT_FALSE(Write('a', "tail"));
  ASSERT_EQ(CopiesOf(first.epoch, 3), 1U);
  world.Isolate(host('c'));
  const Placement second = Propose("ac", first);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealing);
  world.HealAll();
  ASSERT_TRUE(world.RunUntil([&] { return PhaseAt('a') == ShardPhase::kOpened; }, 5s));
  EXPECT_EQ(CopiesOf(first.epoch, 3), 2U);
  EXPECT_EQ(node('a').shown, Texts{});
  Activate(second);
  EXPECT_EQ(node('a').shown, Texts{"tail"});
}

TEST_F(EpochChange, AnOwnerThatStaysDoesNotServeOnNewMembersBeforeTheOldAreSealed) {
  const Placement first = Change("abc", {});
  world.Isolate(host('b'));
  world.Isolate(host('c'));
  const Placement second = Propose("ade", first);
  ASSERT_EQ(CopiesOf(second.epoch, 3), 3U);
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kSealing);
  EXPECT_FALSE(Write('a', "early"));
  world.Isolate(host('b'), false);
  ASSERT_TRUE(world.RunUntil([&] { return node('a').log().serving() != nullptr; }, 5s));
  EXPECT_TRUE(Write('a', "one"));
}

TEST_F(EpochChange, AnOwnerThatWasReplacedUnknownToItGivesUpItsGuess) {
  const Placement first = Change("abc", {});
  world.Isolate(host('a'));
  Change("bcd", first);
  ASSERT_TRUE(Write('b', "kept"));
  // As from an etcd that has forgotten the second epoch.
  Propose("ace", first);
  world.HealAll();
  ASSERT_TRUE(world.RunUntil([&] { return PhaseAt('a') != ShardPhase::kSealing; }, 5s));
  EXPECT_EQ(PhaseAt('a'), ShardPhase::kOutbid);
  EXPECT_EQ(world.counter("log.guess_wrong"), 1);
  Change("ace", first);
  EXPECT_EQ(node('a').shown, Texts{"kept"});
}

TEST_F(EpochChange, NothingIsShownUntilTheEpochIsActive) {
  const Placement first = Change("abc", {});
  world.Isolate(host('a'));
  ASSERT_FALSE(Write('a', "maybe"));
  world.Partition(host('a'), host('b'));
  world.Partition(host('a'), host('c'));
  world.Isolate(host('a'), false);
  world.Partition(host('d'), host('c'));
  // This proposal finds the write, and two members sync it, but it never becomes active.
  Propose("de", first);
  ASSERT_EQ(PhaseAt('d'), ShardPhase::kOpened);
  EXPECT_EQ(node('e').shown, Texts{});
  // The write's only other copy is still on its way to c, and is lost with its connection.
  world.ResetConnections(host('a'), host('c'));
  host('a').Kill();
  world.HealAll();
  Change("bce", first);
  ASSERT_TRUE(Write('b', "after"));
  EXPECT_EQ(node('e').shown, Texts{"after"});
}

TEST_F(EpochChange, AFollowerDoesNotApplyItsOwnRecordFromADeadEpoch) {
  const Placement first = Change("abc", {});
  world.Isolate(host('a'));
  for (const char* text : {"lost 1", "lost 2", "lost 3"}) ASSERT_FALSE(Write('a', text));
  const Placement second = Change("bc", first);
  ASSERT_TRUE(Write('b', "kept"));
  world.HealAll();
  Change("bca", second);
  EXPECT_EQ(node('a').shown, Texts{"kept"});
}

TEST_F(EpochChange, ARestartedMemberDoesNotCountWhileAnotherIsSilent) {
  const Placement first = Change("abc", {});
  const auto image = host('b').drive().Save();
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "one"));
  host('a').Kill();
  host('b').Kill();
  host('b').drive().Restore(image);
  Boot('b');
  world.HealAll();
  const Placement second = Propose("cbd", first);
  ASSERT_EQ(PhaseAt('c'), ShardPhase::kSealing);
  Boot('a');
  world.RunFor(1s);
  Activate(second);
  EXPECT_EQ(node('c').shown, Texts{"one"});
}

TEST_F(EpochChange, AFollowerThatRestartsAtOnceKeepsWhatItAcknowledged) {
  const Placement first = Change("abc", {});
  world.Isolate(host('c'));
  node('a').log().serving()->AppendWrites("one");
  ASSERT_TRUE(world.RunUntil([&] { return !node('a').shown.empty(); }, 1s));
  host('b').CutPower();
  host('a').CutPower();
  host('a').drive().Wipe();
  Boot('b');
  Boot('a');
  world.HealAll();
  world.RunFor(1s);
  ChangeOnOperatorsWord("cb", first);
  EXPECT_EQ(node('c').shown, Texts{"one"});
}

TEST_F(EpochChange, EmptyDisksSayUnknownAndNotThatTheLogEnds) {
  const Placement first = Change("abc", {});
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "one"));
  for (const char name : {'a', 'b'}) {
    host(name).CutPower();
    host(name).drive().Wipe();
    Boot(name);
  }
  world.HealAll();
  Propose("cab", first);
  world.RunFor(3s);
  EXPECT_EQ(PhaseAt('c'), ShardPhase::kSealing);
  EXPECT_NE(node('c').log().Report()->waiting_for, "");
}

TEST_F(EpochChange, TheMemberWithTheHighestPromiseIsNotTheSource) {
  const Placement first = Change("abc", {});
  world.Partition(host('a'), host('c'));
  ASSERT_TRUE(Write('a', "one"));
  world.Partition(host('b'), host('c'));
  Propose("cd", first);
  host('a').Kill();
  world.HealAll();
  world.RunFor(1s);
  Change("cde", first);
  EXPECT_EQ(node('c').shown, Texts{"one"});
}

TEST_F(EpochChange, WhenEtcdForgetsAnEpochItsSuccessorFindsIt) {
  const Placement first = Change("abc", {});
  Change("de", first);
  ASSERT_TRUE(Write('d', "in the forgotten epoch"));
  for (const char name : {'a', 'b', 'c'}) {
    host(name).CutPower();
    Boot(name);
  }
  Change("abc", first);
  EXPECT_EQ(node('a').shown, Texts{"in the forgotten epoch"});
  EXPECT_FALSE(Write('d', "fork"));
}

TEST_F(EpochChange, AShardCannotBeCreatedTwice) {
  Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  Propose("dbc", {});
  EXPECT_EQ(PhaseAt('d'), ShardPhase::kOutbid);
  EXPECT_TRUE(Write('a', "two"));
}

TEST_F(EpochChange, AFormerMemberKeepsItsRecordsUntilTheNewOnesHaveThem) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  world.Partition(host('a'), host('e'));
  world.Partition(host('b'), host('e'));
  world.Partition(host('a'), host('d'));
  host('e').Pause(true);
  const Placement second = Change("dbe", first);
  node('a').map.shards[0].active = second;
  node('a').logs.OnMapChanged({0});
  world.Heal(host('a'), host('d'));
  world.RunFor(3s);
  EXPECT_TRUE(node('a').logs.store().HasRecords(0));
  host('e').Pause(false);
  world.HealAll();
  world.RunFor(5s);
  EXPECT_FALSE(node('a').logs.store().HasRecords(0));
  EXPECT_EQ(CopiesOf(first.epoch, 3), 3U);
}

TEST_F(EpochChange, ADeposedOwnerCannotReleaseARestartedMemberOfTheNextEpoch) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  const EpochStatus stale = node('a').log().standing().value();
  ASSERT_TRUE(stale.copied);
  world.Isolate(host('a'));
  Propose("bd", first);
  Boot('d');
  node('d').logs.store().Add(Record::Finish(Record::Draft("one"), 0, RecordKind::kWrites, first.epoch, 3));
  node('d').log().OnStanding(stale);
  EXPECT_EQ(node('d').logs.store().FirstHeld(0, {first.epoch, 3, 3}), 3U);
}

TEST_F(EpochChange, ARestartedMemberIsNotReleasedFromItsOwnEpoch) {
  const Placement first = Change("abc", {});
  world.RunFor(1s);
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "one"));
  Boot('b');
  node('b').map.shards[0] = {first};
  world.RunFor(2s);
  host('a').CutPower();
  host('a').drive().Wipe();
  Boot('a');
  world.HealAll();
  ChangeOnOperatorsWord("cbd", first);
  EXPECT_EQ(node('c').shown, Texts{"one"});
}

TEST_F(EpochChange, ASalvageWaitsForAMemberThatIsOnlySlow) {
  const Placement first = Change("abc", {});
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "one"));
  host('a').CutPower();
  node('d').map.nodes[NodeIdOf("a")].up = false;
  host('b').Pause(true);
  world.HealAll();
  const Placement second = Propose("dc", first, Waiver::kLoss);
  world.RunFor(10s);
  host('b').Pause(false);
  world.RunFor(2s);
  Activate(second);
  EXPECT_EQ(node('d').shown, Texts{"one"});
}

// It would follow that epoch for ever, and so never give up its records or be removed.
TEST_F(EpochChange, ANodeNewToAShardDoesNotJoinAnEpochThatItsMapHasEnded) {
  node('c').map.shards.at(1).active = Placement{.epoch = {100}, .members = {node('d').peers.self()}};
  node('c').logs.OnMapChanged({1});
  Propose("abc", {}, Waiver::kNone, 1);
  EXPECT_EQ(node('c').log(1).follower(), nullptr);
}

TEST_F(EpochChange, SalvageKeepsWhatIsLeft) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "kept"));
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "lost"));
  host('a').CutPower();
  host('b').CutPower();
  host('c').CutPower();  // Or the record, which is still on its way, might arrive when the link heals.
  world.HealAll();
  Boot('c');
  for (const char* name : {"a", "b"}) node('d').map.nodes[NodeIdOf(name)].up = false;
  const Placement second = Propose("dc", first, Waiver::kLoss);
  world.RunFor(3s);
  Activate(second);
  EXPECT_TRUE(Write('d', "new"));
  EXPECT_EQ(node('d').shown, (Texts{"kept", "new"}));
}

}  // namespace
}  // namespace tercet::epoch_change_test
