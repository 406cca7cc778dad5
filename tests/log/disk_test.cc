#include "log/rig.h"

namespace tercet::disk_test {
namespace {

using LogDisk = LogTest;

uint64_t BytesOnDisk(LogNode& node) { return node.logs.store().wal().disk_bytes(); }

TEST_F(LogDisk, AnIdleShardDoesNotPinTheLog) {
  const Placement idle = Change("abc", {});
  Change("abc", {}, 1);
  ASSERT_TRUE(Write('a', "idle"));
  for (int i = 0; i < 200; ++i) {
    ASSERT_TRUE(Write('a', std::string(64 * kKiB, 'x'), 1));
    Leader* leader = node('a').log(1).serving();
    leader->AppendInstall({leader->commit(), {}});
    if (i % 4 == 0) {
      ASSERT_TRUE(Write('a', "rare"));
    }
  }
  EXPECT_LT(BytesOnDisk(node('b')), 3 * kMiB);

  for (const char name : {'a', 'b', 'c'}) {
    host(name).CutPower();
    Boot(name);
  }
  Change("abc", idle);
  ASSERT_EQ(node('a').shown.size(), 51U);
  EXPECT_EQ(node('a').shown.front(), "idle");
}

TEST_F(LogDisk, PastTheDebtLimitTheLogStaysWithinThreeTimesWhatIsLive) {
  Change("abc", {});
  Change("abc", {}, 1);
  constexpr uint64_t kRounds = 200;
  for (uint64_t i = 0; i < kRounds; ++i) {
    ASSERT_TRUE(Write('a', std::string(16 * kKiB, 'x')));
    ASSERT_TRUE(Write('a', std::string(64 * kKiB, 'x'), 1));
    Leader* leader = node('a').log(1).serving();
    leader->AppendInstall({leader->commit(), {}});
    ASSERT_LT(BytesOnDisk(node('b')), std::max(4 * kMiB, 3 * i * 16 * kKiB) + 8 * 256 * kKiB);
  }
  EXPECT_EQ(node('a').shown.size(), kRounds);
}

TEST_F(LogDisk, AMemberThatFellBehindTheCheckpointGoesOnFromIt) {
  Change("abc", {});
  world.Isolate(host('c'));
  ASSERT_TRUE(Write('a', "covered"));
  node('a').log().serving()->AppendInstall({3, {}});
  Settle();
  world.ResetConnections(host('a'), host('c'));
  world.HealAll();
  world.RunFor(2s);
  host('b').Kill();
  EXPECT_TRUE(Write('a', "after"));
  EXPECT_EQ(node('c').shown, Texts{"after"});
}

TEST_F(LogDisk, DamageBeforeTheEndStopsANodeVouching) {
  Change("abc", {});
  for (const char* text : {"one", "two"}) ASSERT_TRUE(Write('a', text));
  host('b').Kill();
  host('b').drive().Damage(SegmentPath(1), 50);
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 1U);
  // The damaged file is replaced, so the next start finds a sound log.
  world.RunFor(3s);
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
}

TEST_F(LogDisk, DamageThatAReadFindsIsGoneByTheNextStart) {
  const Placement first = Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  for (const char letter : {'x', 'y'}) ASSERT_TRUE(Write('a', std::string(1000, letter)));
  ASSERT_TRUE(host('b').drive().Damage(SegmentPath(1), offset + 500));
  node('b').logs.store().Read(0, {first.epoch, 1, 4}, [](const std::vector<Record>&) {});
  world.RunFor(3s);
  ASSERT_EQ(world.counter("log.damaged_record"), 1U);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 4U);
}

// Offsets in a chunk: of its version, its length, a record, and both halves of a stamp.
class LogScrub : public LogTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(At, LogScrub, testing::Values(5, 9, 500, 505, 510));

TEST_P(LogScrub, RepairsDamageThatNobodyReads) {
  const Placement first = Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  for (const char letter : {'x', 'y'}) ASSERT_TRUE(Write('a', std::string(1000, letter)));
  ASSERT_TRUE(host('b').drive().Damage(SegmentPath(1), offset + GetParam()));
  world.RunFor(kScrubEvery + 5s);
  EXPECT_EQ(world.counter("log.scrub_found_damage"), 1U);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 4U);
}

TEST_F(LogDisk, AScrubReadsTheDiskAndNotTheKernelsCache) {
  Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  for (const char letter : {'x', 'y'}) ASSERT_TRUE(Write('a', std::string(1000, letter)));
  host('b').drive().DamageBehindCache(SegmentPath(1), offset + 500);
  world.RunFor(kScrubEvery + 5s);
  EXPECT_EQ(world.counter("log.scrub_found_damage"), 1U);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
}

TEST_F(LogDisk, AScrubDoesNotTakeAReusedSegmentForADamagedOne) {
  Change("abc", {});
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(Write('a', std::string(64 * kKiB, 'x')));
  const size_t segments = 3 * node('b').logs.store().wal().SyncedEnds().size();
  while (world.counter("log.segments_scrubbed") == 0) world.RunFor(100ms);
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(Write('a', std::string(64 * kKiB, 'x')));
    Leader* leader = node('a').log().serving();
    leader->AppendInstall({leader->commit(), {}});
  }
  world.RunFor(30s);
  EXPECT_LT(world.counter("log.segments_scrubbed"), segments * 3 / 4) << "no segment was freed under the scrub";
  EXPECT_EQ(world.counter("log.scrub_found_damage"), 0U);
}

TEST_F(LogDisk, AnOwnerRestoresFromMemoryARecordThatOnlyItHad) {
  Change("ab", {});
  const uint64_t offset = node('a').logs.store().wal().disk_bytes();
  world.Partition(host('a'), host('b'));
  ASSERT_FALSE(Write('a', std::string(1000, 'x')));
  world.ResetConnections(host('a'), host('b'));
  world.RunFor(10s);
  ASSERT_TRUE(host('a').drive().Damage(SegmentPath(1), offset + 500));
  world.HealAll();
  world.RunFor(5s);
  ASSERT_GT(world.counter("log.damaged_record"), 0U);
  EXPECT_TRUE(Write('a', "after"));
  EXPECT_EQ(node('b').shown, (Texts{std::string(1000, 'x'), "after"}));
}

TEST_F(LogDisk, AMissingSegmentStopsANodeVouching) {
  Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  host('b').Kill();
  ASSERT_TRUE(host('b').drive().Remove(SegmentPath(1)));
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 1U);
}

TEST_F(LogDisk, ReadErrorsThatPassCostNoRecordsAtStart) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  host('b').drive().faults().read_fails_one_in = 30;
  for (int start = 0; start < 100; ++start) {
    LogStore store(host('b').Boot(), Settings{.log_segment_bytes = 256 * kKiB}, [](ShardId, bool) {});
    ASSERT_TRUE(store.Recover());
    ASSERT_EQ(store.FirstHeld(0, {first.epoch, 3, 3}), 3U);
  }
}

class UnreadableAtStart : public LogTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Files, UnreadableAtStart, testing::Values("log/", "node/segments"));

TEST_P(UnreadableAtStart, FailTheStartAndCostNothingOnceTheErrorHasPassed) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  host('b').CutPower();
  const sim::DiskImage before = host('b').drive().Save();
  host('b').drive().faults().unreadable = GetParam();
  {
    LogStore store(host('b').Boot(), Settings{.log_segment_bytes = 256 * kKiB}, [](ShardId, bool) {});
    ASSERT_FALSE(store.Recover(true));
    host('b').Kill();
  }
  EXPECT_EQ(host('b').drive().Save().files, before.files);
  host('b').drive().faults() = {};
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 3U);
}

TEST_F(LogDisk, ASegmentWithBlocksThatStayUnreadableIsDamagedAndIsSetAsideWhole) {
  const Placement first = Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  ASSERT_TRUE(Write('a', "one"));
  host('b').CutPower();
  sim::Drive& drive = host('b').drive();
  const std::string segment = drive.Save().files.at(SegmentPath(1));
  drive.faults().unreadable = SegmentPath(1);
  drive.faults().unreadable_from = offset;
  Boot('b');
  world.RunFor(5s);
  EXPECT_EQ(node('b').identity.incarnations.size(), 1U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 2U);
  EXPECT_FALSE(Contains(drive.Files(), SegmentPath(1)));
  EXPECT_EQ(drive.Save().files["set-aside/log-0000000001.log"], segment);
}

TEST_F(LogDisk, AnOutageOfAWideStretchOfASegmentFailsTheStartAndCostsNothing) {
  const Placement first = Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  std::string noise(128 * kKiB, '\0');
  std::ranges::generate(noise, [&] { return static_cast<char>(node('a').runtime.Random()); });
  ASSERT_TRUE(Write('a', noise));
  host('b').CutPower();
  sim::DiskFaults& faults = host('b').drive().faults();
  faults.unreadable = SegmentPath(1);
  faults.unreadable_from = offset;
  {
    LogStore store(host('b').Boot(), Settings{.log_segment_bytes = 256 * kKiB}, [](ShardId, bool) {});
    ASSERT_FALSE(store.Recover(true));
    host('b').Kill();
  }
  faults = {};
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 3U);
}

TEST_F(LogDisk, ATornLastWriteIsNoDamage) {
  Change("abc", {});
  host('b').CrashAtDiskCall(sim::Crash::kCutPower, 2);
  ASSERT_TRUE(Write('a', std::string(40 * kKiB, 'x')));
  ASSERT_FALSE(host('b').running());
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
}

TEST_F(LogDisk, AFailedSyncHaltsTheNodeWithoutAnAcknowledgement) {
  Change("ab", {});
  host('b').drive().faults().sync_fails_one_in = 1;
  EXPECT_FALSE(Write('a', "one"));
  EXPECT_FALSE(host('b').running());
  EXPECT_NE(host('b').halt_reason().find("check its disk"), std::string::npos);
}

TEST_F(LogDisk, ARestartDoesNotTakeAWriteWhoseSyncFailedForSynced) {
  std::optional<Placement> active;
  // A power cut may keep such a write by chance.
  for (int round = 0; round < 8; ++round) {
    active = Change("ab", active);
    host('b').drive().faults().sync_fails_one_in = 1;
    ASSERT_FALSE(Write('a', "one"));
    host('b').drive().faults() = {};
    Boot('b');
    const Epoch written = active->epoch;
    const LogIndex index = node('a').log().serving()->last();
    active = Propose("ab", active);
    Activate(*active);
    ASSERT_EQ(node('a').shown.back(), "one");
    host('b').CutPower();
    Boot('b');
    ASSERT_EQ(CopiesOf(written, index), 2U) << round;
    active = Propose("ab", active);
    Activate(*active);
  }
}

TEST_F(LogDisk, AStartReadsTheDiskAndNotTheKernelsCache) {
  Change("abc", {});
  const uint64_t offset = BytesOnDisk(node('b'));
  for (const char letter : {'x', 'y'}) ASSERT_TRUE(Write('a', std::string(1000, letter)));
  host('b').drive().DamageBehindCache(SegmentPath(1), offset + 500);
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 1U);
}

TEST_F(LogDisk, ALogFolderThatIsMountedLateDoesNotPassForTheOneThatItHides) {
  const Placement first = Change("abc", {});
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(Write('a', "old"));
  host('b').Kill();
  const std::string mounted = host('b').drive().Save().files.at(SegmentPath(1));
  ASSERT_TRUE(host('b').drive().Remove(SegmentPath(1)));
  Boot('b');
  Change("abc", first);
  ASSERT_TRUE(Write('a', "new"));
  world.RunFor(2s);
  const Incarnation unmounted = node('b').peers.self().incarnation;

  host('b').Kill();
  sim::DiskImage image = host('b').drive().Save();
  std::erase_if(image.files, [](const auto& file) { return file.first.starts_with(kLogFolder); });
  image.files[SegmentPath(1)] = mounted;
  host('b').drive().Restore(image);
  Boot('b');
  EXPECT_FALSE(Contains(node('b').identity.incarnations, unmounted));
}

TEST_F(LogDisk, AFullDiskHoldsWritesUntilThereIsRoom) {
  Change("ab", {});
  host('b').drive().faults().capacity_bytes = 1;
  EXPECT_FALSE(Write('a', "one"));
  host('b').drive().faults().capacity_bytes = kGiB;
  Settle();
  EXPECT_EQ(node('a').shown, Texts{"one"});
}

TEST_F(LogDisk, ASpareSegmentThatAFullDiskCouldNotRenameIsStillReused) {
  Change("ab", {});
  const auto churn = [this] {
    for (int i = 0; i < 40; ++i) {
      if (!Write('a', std::string(64 * kKiB, 'x'))) return false;
      Leader* leader = node('a').log().serving();
      leader->AppendInstall({leader->commit(), {}});
    }
    return true;
  };
  ASSERT_TRUE(churn());
  sim::Drive& drive = host('b').drive();
  drive.faults().capacity_bytes = 1;
  ASSERT_FALSE(churn());
  const std::string oldest = drive.List(kLogFolder)->front();
  drive.faults().capacity_bytes = kGiB;
  Settle();
  ASSERT_TRUE(churn());
  EXPECT_NE(drive.List(kLogFolder)->front(), oldest);
}

TEST_F(LogDisk, ALackOfDescriptorsIsNoDamageAndOnlyDelaysTheNextSegment) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  host('b').drive().faults().open_fails = true;
  node('b').logs.store().Read(0, {first.epoch, 1, 3}, [](const std::vector<Record>&) {});
  world.RunFor(kScrubEvery + 5s);
  ASSERT_TRUE(Write('a', std::string(256 * kKiB, 'x')));
  EXPECT_FALSE(Write('a', "two"));
  host('b').drive().faults() = {};
  world.RunFor(2s);
  EXPECT_EQ(node('a').shown.back(), "two");
  EXPECT_EQ(world.counter("log.damaged_record") + world.counter("log.scrub_found_damage"), 0U);
}

TEST_F(LogDisk, SealsThatAreRepeatedBehindAHungSyncWaitAsOneAndAreAnsweredAfterIt) {
  const Placement first = Change("abc", {});
  ASSERT_TRUE(Write('a', "one"));
  host('a').Kill();
  host('c').drive().faults().hung = true;
  const Placement second = Propose("bc", first);
  world.RunFor(20s);
  EXPECT_GT(world.counter("log.seals_merged"), 30U);
  host('c').drive().faults().hung = false;
  Settle();
  Activate(second);
  EXPECT_TRUE(Write('b', "two"));
}

TEST_F(LogDisk, ReadsOfTheLogDoNotPileUpBehindAHungDisk) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  host('b').StallPool(Pool::kRead, true);
  int given_up = 0;
  int read = 0;
  for (int i = 0; i < 5000; ++i) {
    node('b').logs.store().Read(0, {first.epoch, 1, 3},
                                [&](const std::vector<Record>& records) { ++(records.empty() ? given_up : read); });
  }
  world.RunFor(5s);
  EXPECT_GE(given_up, 5000 - 1024);
  host('b').StallPool(Pool::kRead, false);
  Settle();
  EXPECT_EQ(given_up + read, 5000);
  EXPECT_GT(read, 0);
}

TEST_F(LogDisk, ASegmentThatIsEmptiedUnderAnIdleNodeIsFetchedAgain) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  ASSERT_TRUE(host('b').drive().Open(SegmentPath(1), OpenMode::kWrite).value()->Truncate(0));
  world.RunFor(5s);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 3U);
}

TEST_F(LogDisk, ANodeAcknowledgesNothingMoreOnASegmentThatWasEmptied) {
  Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  ASSERT_TRUE(host('b').drive().Open(SegmentPath(1), OpenMode::kWrite).value()->Truncate(0));
  EXPECT_FALSE(Write('a', "two"));
  EXPECT_FALSE(host('b').running());
}

TEST_F(LogDisk, AllThatARemovedSegmentHeldIsMissedAtOnce) {
  const Placement first = Change("ab", {});
  for (int n = 0; n < 50; ++n) ASSERT_TRUE(Write('a', "value"));
  ASSERT_TRUE(host('b').drive().Remove(SegmentPath(1)));
  world.RunFor(5s);
  EXPECT_GE(world.counter("log.damaged_record"), 50U);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 52U);
}

TEST_F(LogDisk, ASegmentThatIsRemovedUnderAnIdleNodeIsFetchedAgain) {
  const Placement first = Change("ab", {});
  ASSERT_TRUE(Write('a', "one"));
  ASSERT_TRUE(host('b').drive().Remove(SegmentPath(1)));
  world.RunFor(10s);
  host('b').CutPower();
  Boot('b');
  EXPECT_EQ(node('b').identity.incarnations.size(), 2U);
  EXPECT_EQ(node('b').logs.store().Holding(0, first.epoch).end, 3U);
}

}  // namespace
}  // namespace tercet::disk_test
