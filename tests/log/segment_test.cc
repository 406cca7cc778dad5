// What a start makes of a log whose end is torn, damaged or in the format of release 0.1.0.

#include <gtest/gtest.h>

#include "log/wal/end_mark.h"
#include "log/wal/log_store.h"
#include "runtime/reserve.h"
#include "sim/world.h"

namespace tercet::segment_test {
namespace {

constexpr Epoch kEpoch{1, 1};
constexpr uint64_t kSegmentBytes = 256 * kKiB;

Record WriteAt(LogIndex index, size_t bytes) {
  std::string body(bytes, '\0');
  for (size_t i = 0; i < bytes; ++i) body[i] = static_cast<char>(index + i);
  return Record::Finish(Record::Draft(body), 0, RecordKind::kWrites, kEpoch, index);
}

class LogEnd : public testing::Test {
 protected:
  LogEnd() { Start(); }

  // Returns whether it found damage.
  bool Start() {
    const auto made =
        std::make_shared<LogStore>(host.Boot(), Settings{.log_segment_bytes = segment_bytes}, [](ShardId, bool) {});
    store = made.get();
    host.Own(made);
    return store->Recover().value();
  }
  void Sync(const Record& record) {
    bool synced = false;
    store->Add(record);
    store->wal().AfterSync([&synced] { synced = true; });
    world.RunUntil([&] { return synced || !host.running(); }, 1s);
  }
  std::vector<Record> Read(LogIndex first, LogIndex last) {
    std::vector<Record> read;
    store->Read(0, {kEpoch, first, last}, [&read](std::vector<Record> records) { read = std::move(records); });
    world.RunFor(100ms);
    return read;
  }
  template <class Change>
  bool FindsDamageAfter(sim::DiskImage image, const Change& change) {
    host.CutPower();
    change(image.files.at(SegmentPath(1)));
    host.drive().Restore(image);
    return Start();
  }

  sim::World world{1};
  sim::Host& host = world.AddHost("node");
  LogStore* store = nullptr;
  uint64_t segment_bytes = kSegmentBytes;
};

TEST_F(LogEnd, RecordsOfEverySizeComeBackWhole) {
  constexpr LogIndex kRecords = 1020;
  for (LogIndex index = 1; index <= kRecords; ++index) {
    index % 3 == 0 ? Sync(WriteAt(index, index)) : store->Add(WriteAt(index, index));
  }
  ASSERT_FALSE(Start());
  const std::vector<Record> records = Read(1, kRecords);
  ASSERT_EQ(records.size(), kRecords);
  for (const Record& record : records) EXPECT_EQ(record.bytes(), WriteAt(record.index(), record.index()).bytes());
}

TEST_F(LogEnd, AStartFindsInWindowsWhatAScanOfTheWholeSegmentFinds) {
  segment_bytes = 64 * kMiB;
  ASSERT_FALSE(Start());
  for (LogIndex index = 1; index <= 40; ++index)
    Sync(WriteAt(index, world.random().Below(index % 10 == 0 ? 1500 * kKiB : 50 * kKiB)));
  const sim::DiskImage image = host.drive().Save();
  ASSERT_FALSE(FindsDamageAfter(image, [](std::string&) {}));
  for (int trial = 0; trial < 60; ++trial) {
    size_t expected = 0;
    bool damaged = false;
    const bool found_damage = FindsDamageAfter(image, [&](std::string& file) {
      file.at(world.random().Below(file.size())) ^= 1;
      if (trial % 2 == 0) file.resize(world.random().Between(file.size() / 2, file.size()));
      RecordSink count = [&](Location, const Record&) { return ++expected > 0; };
      damaged = ScanSegment(1, Bytes::Copy(file), count).value().damaged;
    });
    size_t found = 0;
    for (const Extent& extent : store->Extents(0)) found += extent.last + 1 - extent.first;
    EXPECT_EQ(found, expected) << trial;
    EXPECT_EQ(found_damage, damaged) << trial;
  }
}

TEST_F(LogEnd, AFlippedBitAnywhereInTheLastChunkIsDamage) {
  Sync(WriteAt(1, 100));
  Sync(WriteAt(2, 1200));
  const sim::DiskImage image = host.drive().Save();
  for (size_t at = 0; at < 3 * kDiskSectorBytes; ++at) {
    const auto flip = [at](std::string& file) { file.at(kDiskBlockBytes + at) ^= static_cast<char>(1 << at % 8); };
    ASSERT_TRUE(FindsDamageAfter(image, flip)) << at;
  }
}

TEST_F(LogEnd, AnEndThatIsZeroedOrCutOffIsDamageOnceItIsASecondOld) {
  Sync(WriteAt(1, 100));
  Sync(WriteAt(2, 100));
  world.RunFor(1100ms);
  const sim::DiskImage image = host.drive().Save();
  EXPECT_FALSE(FindsDamageAfter(image, [](std::string&) {}));
  EXPECT_TRUE(FindsDamageAfter(image, [](std::string& file) { file.resize(kDiskBlockBytes); }));
  EXPECT_TRUE(
      FindsDamageAfter(image, [](std::string& file) { std::fill(file.begin() + kDiskBlockBytes, file.end(), '\0'); }));
}

TEST_F(LogEnd, NoPowerCutLooksLikeDamageInNewFilesOrReusedOnes) {
  LogIndex index = 0;
  for (int cut = 0; cut < 300; ++cut) {
    host.CrashAtDiskCall(sim::Crash::kCutPower, world.random().Between(1, 80));
    LogIndex synced = 0;
    while (host.running()) {
      if (index > 8) store->RememberCommitted(0, {kEpoch}, {{{kEpoch, 1}}}, index - 8);
      Sync(WriteAt(++index, world.random().Below(60 * kKiB)));
      if (host.running()) synced = index;
    }
    ASSERT_FALSE(Start()) << cut;
    ASSERT_TRUE(synced == 0 || Read(synced, synced).size() == 1) << cut;
  }
}

TEST_F(LogEnd, AStreamOfSmallSyncsSeldomGrowsTheFileAndStillTearsCleanly) {
  for (int cut = 0; cut < 20; ++cut) {
    const LogIndex first = 1000 * cut + 1;
    std::set<uint64_t> sizes;
    for (LogIndex index = first; index < first + 200; ++index) {
      Sync(WriteAt(index, 100));
      if (index > first + 100) sizes.insert(host.drive().used_bytes() / kDiskBlockBytes);
    }
    EXPECT_LT(sizes.size(), 8U);
    host.CrashAtDiskCall(sim::Crash::kCutPower, world.random().Between(1, 150));
    for (LogIndex index = first + 200; host.running(); ++index) Sync(WriteAt(index, 2000));
    ASSERT_FALSE(Start());
    ASSERT_EQ(Read(first, first + 199).size(), 200U);
  }
}

TEST_F(LogEnd, AStartDoesNotReadSpareFilesAndStillReusesThem) {
  for (LogIndex index = 1; index <= 20; ++index) Sync(WriteAt(index, 60 * kKiB));
  store->RememberCommitted(0, {kEpoch}, {{{kEpoch, 1}}}, 19);
  world.RunFor(500ms);
  ASSERT_TRUE(host.drive().Damage(SegmentPath(1), 100));
  EXPECT_FALSE(Start());
  EXPECT_EQ(Read(20, 20).size(), 1U);
  const size_t files = host.drive().List(kLogFolder)->size();
  Sync(WriteAt(21, 100));
  EXPECT_EQ(host.drive().List(kLogFolder)->size(), files);
  EXPECT_FALSE(Start());
}

TEST_F(LogEnd, ARecordThatMakesNoSenseUnderARightChecksumIsDamage) {
  for (const RecordKind kind : {RecordKind::kMemory, RecordKind::kOpen, RecordKind::kInstall}) {
    store->wal().Append(Record::Finish(Record::Draft("\xff\xff"), 0, kind, kEpoch, 1).bytes().view());
    world.RunFor(100ms);
    EXPECT_TRUE(Start());
    world.RunFor(3s);
    EXPECT_FALSE(Start()) << "the segment was not replaced";
  }
}

constexpr size_t kOldHeaderBytes = 28;

// As release 0.1.0 wrote it.
std::string OldChunk(SegmentId segment, uint32_t offset, const Record& record) {
  const auto bytes = static_cast<uint32_t>(kOldHeaderBytes + record.bytes().size());
  const std::string rest =
      std::string(RawBytes(std::array<uint32_t, 5>{1, segment, offset, bytes, 0})).append(record.bytes().view());
  std::string chunk = "TCWL" + std::string(RawBytes(Checksum(rest))) + rest;
  chunk.resize(PaddedToBlock(chunk.size()));
  return chunk;
}

TEST_F(LogEnd, SegmentsOfVersionOneAreReadAndScrubbedButNeverReused) {
  host.CutPower();
  sim::DiskImage image = host.drive().Save();
  image.files[SegmentPath(7)] =
      OldChunk(7, 0, WriteAt(1, 5000)) + OldChunk(7, 8192, WriteAt(2, 900)) + OldChunk(3, 12288, WriteAt(9, 900));
  host.drive().Restore(image);
  ASSERT_FALSE(Start());
  Sync(WriteAt(3, 900));
  ASSERT_FALSE(Start());
  world.RunFor(Settings().scrub_every + 5s);
  EXPECT_EQ(world.counter("log.segments_scrubbed"), 2U);
  const std::vector<Record> records = Read(1, 9);
  ASSERT_EQ(records.size(), 3U);
  EXPECT_EQ(records[0].bytes(), WriteAt(1, 5000).bytes());

  store->RememberCommitted(0, {kEpoch}, {{{kEpoch, 1}}}, 2);
  world.RunFor(1s);
  EXPECT_FALSE(host.drive().Save().files.contains(SegmentPath(7)));
}

// One sector in 2^32 does by chance, which is one full segment in 33,000.
TEST_F(LogEnd, ASectorOfVersionOneThatPassesForStampedCostsNoRecord) {
  constexpr size_t kSector = 2 * kDiskSectorBytes;
  std::string body(5000, 'v');
  StampSector(&body[kSector - kOldHeaderBytes - sizeof(RecordHeader)], kSector, 12345, false);
  const Record record = Record::Finish(Record::Draft(body), 0, RecordKind::kWrites, kEpoch, 1);
  host.CutPower();
  sim::DiskImage image = host.drive().Save();
  const std::string& file = image.files[SegmentPath(7)] = OldChunk(7, 0, record);
  ASSERT_TRUE(StampOf(&file[kSector], kSector));
  host.drive().Restore(image);
  EXPECT_FALSE(Start());
  EXPECT_EQ(Read(1, 1).size(), 1U);
}

TEST_F(LogEnd, ABadLastChunkOfVersionOneIsDamageUnlessASectorOfItIsMissing) {
  for (const uint32_t last : {0, 4096}) {
    sim::DiskImage image = host.drive().Save();
    image.files[SegmentPath(1)] =
        (last == 0 ? "" : OldChunk(1, 0, WriteAt(1, 100))) + OldChunk(1, last, WriteAt(2, 1500));
    for (size_t at = last; at < last + 1500; ++at) {
      ASSERT_TRUE(FindsDamageAfter(image, [at](std::string& file) { file.at(at) ^= 0x10; })) << at;
    }
    EXPECT_FALSE(FindsDamageAfter(image, [last](std::string& file) { file.resize(last + 1024); }));
    EXPECT_FALSE(FindsDamageAfter(image, [last](std::string& file) { file.replace(last + 512, 512, 512, '\0'); }));
    EXPECT_FALSE(FindsDamageAfter(image, [](std::string&) {}));
  }
}

TEST_F(LogEnd, AListOfSegmentsThatIsDamagedOrMissingIsDamage) {
  Sync(WriteAt(1, 100));
  world.RunFor(1100ms);
  sim::DiskImage image = host.drive().Save();
  image.files.at("node/segments").clear();
  EXPECT_TRUE(FindsDamageAfter(image, [](std::string&) {}));
  image.files.erase("node/segments");
  EXPECT_TRUE(FindsDamageAfter(image, [](std::string&) {}));
}

// A folder of release 0.2.0 has no reserve until it has had room for one.
class FullLogDisk : public LogEnd, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, FullLogDisk, testing::Bool(),
                         [](const auto& each) { return each.param ? "Reserve" : "None"; });

TEST_P(FullLogDisk, FreesSegmentsAndKeepsItsList) {
  ASSERT_TRUE(!GetParam() || FillReserve(host.drive(), kSegmentBytes));
  for (LogIndex index = 1; index <= 20; ++index) Sync(WriteAt(index, 60 * kKiB));
  world.RunFor(1100ms);
  host.drive().faults().capacity_bytes = host.drive().used_bytes() + kDiskBlockBytes;
  store->RememberCommitted(0, {kEpoch}, {{{kEpoch, 1}}}, 19);
  world.RunFor(1100ms);
  EXPECT_FALSE(store->wal().SyncedEnds().contains(1));
  const SegmentId last = store->wal().SyncedEnds().rbegin()->first;
  EXPECT_TRUE(LoadSegmentList(host.drive()).value().ends.contains(last));
}

TEST_F(LogEnd, WithEndMarksABlankedLastWriteIsDamageAsSoonAsItIsSynced) {
  store->wal().KeepEndMarks();
  Sync(WriteAt(1, 100));
  Sync(WriteAt(2, 100));
  const sim::DiskImage image = host.drive().Save();
  EXPECT_FALSE(FindsDamageAfter(image, [](std::string&) {}));
  EXPECT_TRUE(FindsDamageAfter(image, [](std::string& file) { file.resize(kDiskBlockBytes); }));
  world.RunFor(100ms);
  EXPECT_FALSE(Start()) << "the next process has lost nothing";
}

TEST_F(LogEnd, AStreamOfWritesSyncsItsEndMarkOnlyOnceItHasEnded) {
  store->wal().KeepEndMarks();
  for (LogIndex index = 1; index <= 50; ++index, world.RunFor(kSlowBeat)) Sync(WriteAt(index, 100));
  EXPECT_EQ(world.counter("log.end_mark_syncs"), 0U);
  world.RunFor(100ms);
  EXPECT_EQ(world.counter("log.end_mark_syncs"), 1U);
  const LogPosition synced = store->wal().synced_position();
  host.CutPower();
  EXPECT_EQ(LoadEndMark(host.drive()), synced);
}

TEST_F(LogEnd, WithheldRecordsStayOutOfTheDebtWhileMoreArrive) {
  for (LogIndex index = 1; index <= 5; ++index) Sync(WriteAt(index, 100));
  const uint64_t each = store->bytes(0) / 5;
  store->Withhold(0, 5);
  Sync(WriteAt(7, 100));
  EXPECT_EQ(store->bytes(0), each);
}

TEST_F(LogEnd, TrimmedRecordsThatAreTakenBackAreNotCopied) {
  constexpr LogIndex kLast = 50'000'000;
  const Record last = WriteAt(kLast, 100);
  Sync(last);
  store->RememberCommitted(0, Placement{last.epoch()}, Lineage{{{last.epoch(), 1, {}}}}, kLast - 1);
  const uint64_t bytes = store->bytes(0);
  for (const LogIndex index : {LogIndex{1}, kLast - 5})
    store->TakeBack(WriteAt(index, 100), {.segment = 9}, kLogFormatVersion);
  store->EndTakingBack(0);
  std::set<LogIndex> firsts;
  for (const Extent& extent : store->Extents(0)) firsts.insert(extent.first);
  EXPECT_EQ(firsts, (std::set<LogIndex>{1, kLast - 5, kLast}));
  EXPECT_EQ(store->bytes(0), bytes);
}

TEST_F(LogEnd, AnEndMarkWhoseSyncFailsIsReportedAndReplaced) {
  store->wal().KeepEndMarks();
  Sync(WriteAt(1, 100));
  world.RunFor(1100ms);
  Sync(WriteAt(2, 100));
  host.drive().faults().sync_fails_one_in = 1;
  world.RunFor(100ms);
  EXPECT_GT(world.counter("disk.errors"), 0U);
  host.drive().faults() = {};
  world.RunFor(2s);
  const LogPosition synced = store->wal().synced_position();
  host.CutPower();
  EXPECT_EQ(LoadEndMark(host.drive()), synced);
}

TEST_F(LogEnd, AnEndMarkWithASecondLinkIsLeftAsItIs) {
  store->wal().KeepEndMarks();
  Sync(WriteAt(1, 100));
  const auto copy = host.drive().Link("node/end");
  const std::string before = copy->bytes();
  for (LogIndex index = 2; index <= 3; ++index) Sync(WriteAt(index, 100));
  EXPECT_EQ(copy->bytes(), before);
  EXPECT_EQ(LoadEndMark(host.drive()), store->wal().synced_position());
}

TEST_F(LogEnd, ALogWhoseSegmentsHaveAllBeenRemovedStillKnowsWhereItEnded) {
  Wal& wal = store->wal();
  wal.KeepEndMarks();
  wal.Release(wal.Append(WriteAt(1, kSegmentBytes).bytes().view()));
  wal.SetRoom({.tight = true});
  world.RunFor(3s);
  ASSERT_TRUE(host.drive().List(kLogFolder)->empty());
  const LogPosition synced = wal.synced_position();
  for (int start = 0; start < 2; ++start, world.RunFor(3s)) {
    EXPECT_FALSE(Start());
    EXPECT_GE(store->wal().recovered_position(), synced);
  }
}

TEST_F(LogEnd, AClosedLogHasItsExactEndOnRecord) {
  Sync(WriteAt(1, 100));
  Sync(WriteAt(2, 100));
  bool closed = false;
  store->wal().Close([&closed] { closed = true; });
  store->Add(WriteAt(3, 100));
  ASSERT_TRUE(world.RunUntil([&closed] { return closed; }, 100ms));
  EXPECT_EQ(Read(1, 3).size(), 2U);
  EXPECT_TRUE(FindsDamageAfter(host.drive().Save(), [](std::string& file) { file.resize(kDiskBlockBytes); }));
}

TEST_F(LogEnd, SegmentsWithASecondLinkAreNeitherReusedNorAppendedToForLong) {
  LogIndex index = 0;
  const auto churn = [&] {
    for (int i = 0; i < 40; ++i) {
      Sync(WriteAt(++index, 60 * kKiB));
      store->RememberCommitted(0, {kEpoch}, {{{kEpoch, 1}}}, index - 1);
      world.RunFor(50ms);
    }
  };
  churn();
  std::map<std::shared_ptr<const sim::Content>, std::string> copy;
  const std::vector<std::string> names = host.drive().List(kLogFolder).value();
  for (const std::string& name : names) copy[host.drive().Link("log/" + name)];
  Sync(WriteAt(++index, 100));
  for (auto& [file, bytes] : copy) bytes = file->bytes();
  churn();
  for (const auto& [file, bytes] : copy) EXPECT_TRUE(file->bytes() == bytes);
  EXPECT_EQ(Read(index, index).size(), 1U);
}

TEST_F(LogEnd, ASyncOfASegmentThatWasRemovedDoesNotCount) {
  Sync(WriteAt(1, 100));
  ASSERT_TRUE(host.drive().Remove(SegmentPath(1)));
  Sync(WriteAt(2, 100));
  EXPECT_FALSE(host.running());
}

}  // namespace
}  // namespace tercet::segment_test
