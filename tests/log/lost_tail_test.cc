// The end of a sealed log is on one disk only, and can't be read there. Indexes are as in epoch_change_test.cc.

#include "log/rig.h"

namespace tercet::lost_tail_test {
namespace {

class LostTail : public LogTest {
 protected:
  uint64_t EndOfFile(char name) { return node(name).logs.store().wal().disk_bytes(); }
  void DamageRecordAt(char name, uint64_t offset) {
    ASSERT_TRUE(host(name).drive().Damage(SegmentPath(1), offset + text.size() / 2));
  }
  // The write reaches nobody else, even later.
  void WriteOnTheOwnerAlone() {
    for (const char name : {'b', 'c'}) world.Partition(host('a'), host(name));
    ASSERT_FALSE(Write('a', text));
    for (const char name : {'b', 'c'}) world.ResetConnections(host('a'), host(name));
  }
  void MakeTextTooLongForMemory() {
    text.resize(600 * kKiB);
    for (char& byte : text) byte = static_cast<char>(world.random().Next());
  }
  void LeaveTheOnlyCopyOnAHungLog() {
    world.Partition(host('a'), host('c'));
    node('a').log().serving()->AppendWrites(text);
    ASSERT_TRUE(world.RunUntil([&] { return !node('a').shown.empty(); }, 1s));
    host('a').CutPower();
    world.ResetConnections(host('c'), host('a'));
    world.HealAll();
    host('b').StallPool(Pool::kRead, true);
  }

  std::string text = std::string(1000, 'x');
};

TEST_F(LostTail, ADamagedRecordThatNoOtherMemberHadIsLeftOut) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "before"));
  const uint64_t offset = EndOfFile('a');
  WriteOnTheOwnerAlone();
  DamageRecordAt('a', offset);
  Propose("abc", first);
  world.HealAll();
  world.RunFor(10s);
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kOutbid);

  Change("abc", first);
  EXPECT_TRUE(Write('a', "after"));
  for (const char name : {'a', 'b', 'c'}) EXPECT_EQ(node(name).shown, (Texts{"before", "after"}));
}

TEST_F(LostTail, ARecordThatNoOtherMemberHadIsLeftOutIfItsReadHangs) {
  MakeTextTooLongForMemory();
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "before"));
  WriteOnTheOwnerAlone();
  host('a').StallPool(Pool::kRead, true);
  Propose("abc", first);
  world.HealAll();
  world.RunFor(10s);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kOutbid);

  Change("bcd", first);
  EXPECT_TRUE(Write('b', "after"));
  EXPECT_EQ(node('b').shown, (Texts{"before", "after"}));
}

TEST_F(LostTail, ARecentRecordWhoseReadHangsComesFromMemory) {
  const Placement first = Change("abc", {});
  LeaveTheOnlyCopyOnAHungLog();
  const Placement second = Propose("cb", first);
  world.RunFor(10s);
  Activate(second);
  EXPECT_EQ(node('c').shown, Texts{text});
}

TEST_F(LostTail, ARecordThatASilentMemberMayHaveIsWaitedForIfItsReadHangs) {
  const Placement first = Change("abc", {});
  MakeTextTooLongForMemory();
  LeaveTheOnlyCopyOnAHungLog();
  Propose("cb", first);
  world.RunFor(10s);
  ASSERT_LT(node('b').log().follower()->commit(), 3U);
  const Placement third = Propose("cb", first);
  world.RunFor(30s);
  ASSERT_EQ(PhaseAt('c'), ShardPhase::kSealing);

  host('b').StallPool(Pool::kRead, false);
  world.RunFor(10s);
  Activate(third);
  EXPECT_EQ(node('c').shown, Texts{text});
}

TEST_F(LostTail, ARestartedMemberDoesNotMatterIfTheOwnerKnowsThatTheRecordNeverCommitted) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "before"));
  const uint64_t offset = EndOfFile('a');
  WriteOnTheOwnerAlone();
  DamageRecordAt('a', offset);
  Boot('b');
  Propose("abc", first);
  world.HealAll();
  world.RunFor(10s);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kOutbid);

  Change("abc", first);
  EXPECT_TRUE(Write('a', "after"));
  EXPECT_EQ(node('b').shown, (Texts{"before", "after"}));
}

TEST_F(LostTail, ADamagedRecordThatTheOwnerCommittedWithAnOldImageIsNotLeftOut) {
  const Placement first = Change("abc", {});
  const uint64_t offset = EndOfFile('a');
  const sim::DiskImage earlier = host('b').drive().Save();
  world.Partition(host('a'), host('c'));
  ASSERT_TRUE(Write('a', text));
  world.ResetConnections(host('a'), host('c'));
  DamageRecordAt('a', offset);
  host('b').Kill();
  host('b').drive().Restore(earlier);
  Boot('b');
  node('a').logs.store().Read(0, {first.epoch, 3, 3}, [](const std::vector<Record>&) {});
  Settle();
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  const Placement second = Propose("bac", first);
  world.RunFor(10s);
  ASSERT_EQ(node('b').log().follower()->epoch(), second.epoch);
  EXPECT_TRUE(node('b').log().follower()->opening().lineage.Includes(first.epoch, 3));
}

// The owner could as well be on an image from before it synced and committed the record.
TEST_F(LostTail, ARestartedMemberIsBelievedOnlyOnAnOperatorsWord) {
  const Placement first = Change("abc", {});
  const uint64_t offset = EndOfFile('b');
  world.Partition(host('a'), host('c'));
  host('a').StallPool(Pool::kLog, true);
  ASSERT_FALSE(Write('a', text));
  host('a').CutPower();
  host('a').StallPool(Pool::kLog, false);
  DamageRecordAt('b', offset);
  world.ResetConnections(host('a'), host('c'));
  world.HealAll();
  Boot('a');
  Propose("abc", first);
  world.RunFor(10s);
  Propose("abc", first);
  world.RunFor(10s);
  ASSERT_EQ(PhaseAt('a'), ShardPhase::kSealing);
  ASSERT_EQ(node('a').log().Report()->needs, Waiver::kSilence);

  Activate(Propose("abc", first, Waiver::kSilence));
  EXPECT_TRUE(Write('a', "after"));
  EXPECT_EQ(node('b').shown, Texts{"after"});
}

// b does not know that the record committed, so to b and c it looks just as above.
TEST_F(LostTail, ADamagedRecordThatASilentMemberMayHaveIsWaitedFor) {
  const Placement first = Change("abc", {});
  const uint64_t offset = EndOfFile('b');
  world.Partition(host('a'), host('c'));
  node('a').log().serving()->AppendWrites(text);
  ASSERT_TRUE(world.RunUntil([&] { return !node('a').shown.empty(); }, 1s));
  host('a').CutPower();
  world.ResetConnections(host('a'), host('c'));
  world.HealAll();
  DamageRecordAt('b', offset);
  Propose("cb", first);
  world.RunFor(10s);
  ASSERT_LT(node('b').log().follower()->commit(), 3U);
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  const Placement third = Propose("cb", first);
  world.RunFor(30s);
  ASSERT_EQ(PhaseAt('c'), ShardPhase::kSealing);

  Boot('a');
  world.RunFor(10s);
  Activate(third);
  EXPECT_EQ(node('c').shown, Texts{text});
}

TEST_F(LostTail, AnOpeningIsGivenUpIfTheTailsOnlyHolderDiesAfterItsSeal) {
  const Placement first = Change("abc", {});
  WriteOnTheOwnerAlone();
  host('a').StallPool(Pool::kRead, true);
  for (const char name : {'b', 'c'}) world.Partition(host('d'), host(name));
  Propose("de", first);
  world.HealAll();
  ASSERT_TRUE(world.RunUntil([&] { return node('d').log().follower() != nullptr; }, 5s));
  ASSERT_EQ(node('d').log().follower()->opening().index(), 4U);
  host('a').CutPower();
  world.RunFor(20s);
  ASSERT_EQ(PhaseAt('d'), ShardPhase::kOutbid);

  Change("de", first);
  EXPECT_TRUE(Write('d', "after"));
  EXPECT_EQ(node('e').shown, Texts{"after"});
}

}  // namespace
}  // namespace tercet::lost_tail_test
