#include <gmock/gmock.h>

#include "runtime/reserve.h"
#include "store/fixture.h"
#include "store/write_behind.h"

namespace tercet::store_test::file_store_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kContent = "the bytes of a file from another node";
constexpr FileId kId{0xabc, 7};

FileInfo Info() { return InfoFor(kId, kContent); }

TEST(FileStore, KeepsADiscardedFileUntilItsLastHandleGoes) {
  Machine machine;
  auto file = Must(Deliver(*machine.store, Info(), kContent));
  EXPECT_THAT(machine.store->Shards(), ElementsAre(kShard));
  EXPECT_EQ(machine.store->total_bytes(), kContent.size());
  machine.store->Discard(kShard, kId);
  EXPECT_EQ(machine.store->Find(kShard, kId), nullptr);
  EXPECT_THAT(machine.store->Shards(), IsEmpty());

  machine.store.reset();
  machine.Settle();
  EXPECT_EQ(Must(file->ReadRaw(4, 5)).view(), "bytes");
  EXPECT_EQ(CodeOf(file->ReadRaw(4, UINT64_MAX)), Code::kInvalid);
  EXPECT_FALSE(file->damaged());
  file.reset();
  EXPECT_THAT(machine.drive().Files(), SizeIs(1));
  machine.Settle();
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
}

TEST(FileStore, TheRemovalOfAnOldCopySparesTheNewOne) {
  Machine machine;
  auto held = Must(Deliver(*machine.store, Info(), kContent));
  for (int again = 0; again < 2; ++again) {
    machine.store->Discard(kShard, kId);
    Must(Deliver(*machine.store, Info(), kContent));
  }
  held.reset();
  machine.Settle();
  EXPECT_THAT(machine.drive().Files(), SizeIs(1));
  machine.Restart();
  EXPECT_EQ(ContentOf(*machine.store, kId), kContent);
}

TEST(FileStore, AScratchFileGoesWithItsLastHandleAlsoAfterARestart) {
  Machine machine(1, FileStore::Kind::kScratch);
  machine.drive().faults().sync_fails_one_in = 1;
  const RunPtr kept = Must(TryWrite(*machine.store, {{"key", {"value"}}}));
  EXPECT_EQ(kept->info().table.id.maker, machine.store->maker());
  Must(TryWrite(*machine.store, Meters(0, 10)));
  machine.Settle();
  EXPECT_THAT(machine.store->List(kShard), ElementsAre(kept->info().table.id));
  EXPECT_THAT(machine.drive().Files(), SizeIs(1));
  EXPECT_EQ(machine.store->total_bytes(), kept->info().table.bytes);
  machine.Restart();
  EXPECT_THAT(machine.store->TakeLeftovers(), SizeIs(1));
  machine.Settle();
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
}

TEST(FileStore, AScratchFileIsWrittenBackOnlyIfItLasts) {
  Machine machine(1, FileStore::Kind::kScratch);
  Must(TryWrite(*machine.store, Meters(0, 10)));
  const RunPtr kept = Must(TryWrite(*machine.store, Meters(0, 10)));
  const FileInfo table = kept->info().table;
  machine.world.RunFor(7s);
  EXPECT_EQ(machine.drive().WrittenBack(machine.PathOf(table.id)), 0U);
  machine.Settle();
  EXPECT_EQ(machine.drive().WrittenBack(machine.PathOf(table.id)), table.bytes);
}

TEST(WriteBehind, WaitsForAsLongAsTheKernelWouldButForATrickle) {
  Machine machine;
  WriteBehind behind;
  Instant now;
  behind.Tick(now);
  const auto alive = std::make_shared<int>();
  constexpr uint64_t kBytes = 16 * kWritebackBytes;
  const auto add = [&](const std::string& path) {
    Must(Must(machine.drive().Open(path, OpenMode::kWrite))->Write(0, std::string(kBytes, 'x')));
    behind.Add(path, kBytes, behind.Now(), alive);
  };
  const auto wait = [&](int seconds, KernelPatience patience) {
    while (seconds-- > 0) {
      now += 1s;
      if (behind.Tick(now)) behind.Work(machine.drive(), patience);
    }
    return machine.drive().WrittenBack("old") + machine.drive().WrittenBack("young");
  };
  add("old");
  behind.Tick(now += 1s);
  add("young");
  EXPECT_EQ(wait(6, {30s, false}), 0);
  EXPECT_EQ(wait(20, {30s, false}), 10 * kWritebackBytes);
  wait(1, {30s, false});
  EXPECT_EQ(machine.drive().WrittenBack("old"), kBytes);
  EXPECT_LT(machine.drive().WrittenBack("young"), kBytes);
  EXPECT_EQ(wait(1, {30s, true}), 2 * kBytes);
}

TEST(FileStore, LeavesOtherFilesAlone) {
  Machine machine;
  Must(machine.drive().Open("files/0003-manifest", OpenMode::kWrite));
  machine.Restart();
  EXPECT_THAT(machine.store->Shards(), IsEmpty());
  EXPECT_THAT(machine.drive().Files(), SizeIs(1));
}

// The kernel reports a failed write-back once, and a later sync then succeeds.
TEST(Receive, AFailedWriteBackIsNotForgottenByTheSync) {
  Machine machine;
  const std::string content(2 * kMiB, 'x');
  const auto incoming = Must(machine.store->Receive(kShard, InfoFor(kId, content)));
  machine.drive().faults().sync_fails_one_in = 1;
  EXPECT_EQ(CodeOf(incoming->Append(content)), Code::kIo);
  machine.drive().faults().sync_fails_one_in = 0;
  EXPECT_EQ(CodeOf(incoming->Finish()), Code::kStale);
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
}

// The next process would read the lost bytes from the page cache, and never hear of the failure.
TEST(Receive, AFailedWriteBackIsNotForgottenByARestart) {
  Machine machine;
  const std::string content(3 * kMiB, 'x');
  machine.drive().faults().sync_fails_one_in = 1;
  std::ignore = Must(machine.store->Receive(kShard, InfoFor(kId, content)))->Append(content.substr(kMiB));
  machine.drive().faults() = {};
  machine.Restart();
  Must(Deliver(*machine.store, InfoFor(kId, content), content));
  machine.host.CutPower();
  machine.Restart();
  EXPECT_TRUE(ContentOf(*machine.store, kId) == content);
}

TEST(Receive, AFailedSyncIsNotRetriedByARestartThatStillFindsTheFile) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Machine machine(seed);
    machine.drive().faults().sync_fails_one_in = 1;
    machine.drive().faults().remove_fails_one_in = 1;
    ASSERT_EQ(CodeOf(Deliver(*machine.store, Info(), kContent)), Code::kIo);
    machine.host.Kill();
    machine.drive().faults() = {};
    machine.Restart();
    Must(Deliver(*machine.store, Info(), kContent));
    machine.host.CutPower();
    machine.Restart();
    EXPECT_EQ(ContentOf(*machine.store, kId), kContent);
  }
}

TEST(Receive, AFileThatARestartListsOutlastsAPowerCutThoughTheSyncOfItsFolderFailed) {
  int listed = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Machine machine(seed / 2);
    ASSERT_TRUE(FillReserve(machine.drive(), 256 * kKiB));
    machine.drive().faults().sync_fails_one_in = 2;
    machine.drive().faults().remove_fails_one_in = 1;
    if (Deliver(*machine.store, Info(), kContent)) continue;
    machine.host.Kill();
    machine.drive().faults() = {};
    if (seed % 2 == 1) machine.drive().faults().capacity_bytes = machine.drive().used_bytes();
    machine.Restart();
    ASSERT_TRUE(machine.store->SecureNames({}));
    if (!machine.store->Find(kShard, kId)) continue;
    ++listed;
    machine.host.CutPower();
    machine.Restart();
    ASSERT_NE(machine.store->Find(kShard, kId), nullptr) << seed;
    EXPECT_EQ(ContentOf(*machine.store, kId), kContent);
  }
  EXPECT_GT(listed, 10);
}

TEST(Receive, NorDoesAnOlderOneLoseItsNameInAFileSystemWithNoJournal) {
  int listed = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Machine machine(seed);
    machine.drive().faults() = {.sync_fails_one_in = 2, .remove_fails_one_in = 1, .no_journal = true};
    if (Deliver(*machine.store, Info(), kContent)) continue;
    machine.drive().faults().sync_fails_one_in = 0;
    FileInfo later = Info();
    ++later.id.number;
    Must(Deliver(*machine.store, later, kContent));
    machine.host.Kill();
    machine.drive().faults() = {.no_journal = true};
    machine.Restart();
    ASSERT_TRUE(machine.store->SecureNames({later.id}));
    if (!machine.store->Find(kShard, kId)) continue;
    ++listed;
    machine.host.CutPower();
    machine.Restart();
    ASSERT_NE(machine.store->Find(kShard, kId), nullptr) << seed;
  }
  EXPECT_GT(listed, 10);
}

TEST(Receive, MakesAFolderAgainThatHasBeenRemoved) {
  Machine machine;
  machine.drive().Wipe();
  EXPECT_TRUE(Deliver(*machine.store, Info(), kContent));
}

TEST(Receive, ResumesAfterARestart) {
  Machine machine;
  Must(Must(machine.store->Receive(kShard, Info()))->Append(kContent.substr(0, 9)));
  machine.Restart();
  EXPECT_THAT(machine.store->List(kShard), ElementsAre(kId));
  EXPECT_EQ(machine.store->Find(kShard, kId), nullptr);
  EXPECT_EQ(Must(machine.store->Receive(kShard, Info()))->received_bytes(), 9);
  Must(Deliver(*machine.store, Info(), kContent));
  machine.host.CutPower();
  machine.Restart();
  EXPECT_EQ(ContentOf(*machine.store, kId), kContent);
}

TEST(Receive, DropsAFileWithTheWrongContent) {
  Machine machine;
  EXPECT_EQ(CodeOf(Deliver(*machine.store, Info(), std::string(kContent) + "!")), Code::kInvalid);
  for (const std::string& content : {std::string(kContent.size(), 'x'), std::string("short")}) {
    EXPECT_EQ(CodeOf(Deliver(*machine.store, Info(), content)), Code::kCorrupt);
    EXPECT_THAT(machine.store->List(kShard), IsEmpty());
    EXPECT_THAT(machine.drive().Files(), IsEmpty());
  }
}

TEST(Receive, NeverRetriesAFailedSync) {
  Machine machine;
  const auto incoming = Must(machine.store->Receive(kShard, Info()));
  Must(incoming->Append(kContent));
  machine.drive().faults().sync_fails_one_in = 1;
  EXPECT_EQ(CodeOf(incoming->Finish()), Code::kIo);
  machine.drive().faults() = {};
  EXPECT_EQ(CodeOf(incoming->Finish()), Code::kStale);
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
}

TEST(Receive, GoesOnWhenAFullDiskHasRoomAgain) {
  Machine machine;
  machine.drive().faults().capacity_bytes = 10;
  EXPECT_EQ(CodeOf(Deliver(*machine.store, Info(), kContent)), Code::kNoSpace);
  machine.drive().faults() = {};
  EXPECT_TRUE(Deliver(*machine.store, Info(), kContent));
}

TEST(Receive, ShutsOutAnEarlierOrDiscardedReceiver) {
  Machine machine;
  auto first = Must(machine.store->Receive(kShard, Info()));
  Must(first->Append(kContent.substr(0, 9)));
  auto second = Must(machine.store->Receive(kShard, Info()));
  EXPECT_EQ(CodeOf(first->Append("late")), Code::kStale);
  Must(second->Append(kContent.substr(9)));
  machine.store->Discard(kShard, kId);
  EXPECT_EQ(CodeOf(second->Finish()), Code::kStale);
  first.reset();
  second.reset();
  machine.Settle();
  EXPECT_THAT(machine.drive().Files(), IsEmpty());
  EXPECT_EQ(machine.store->total_bytes(), 0);
}

// Crashes at each disk call in turn, while a run is written and a file arrives.
TEST(FileStore, ListsOnlyWholeFilesAfterAnyCrash) {
  const Model model = Meters(0, 40);
  int interrupted = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Machine machine(seed);
    machine.host.CrashAtDiskCall(seed / 20 % 2 == 0 ? sim::Crash::kKill : sim::Crash::kCutPower, 1 + seed % 20);
    const auto info = TryWrite(*machine.store, model).map([](const RunPtr& run) { return run->info(); });
    const bool delivered = Deliver(*machine.store, Info(), kContent).has_value();
    interrupted += delivered ? 0 : 1;
    machine.Settle();
    machine.host.CrashAtDiskCall(sim::Crash::kKill, 0);
    machine.Restart();

    // What is listed once stays, even if the process died before it synced the name.
    const bool listed = machine.store->Find(kShard, kId) != nullptr;
    machine.host.CutPower();
    machine.Restart();
    EXPECT_TRUE(listed || !delivered);
    EXPECT_TRUE(!listed || ContentOf(*machine.store, kId) == kContent);
    EXPECT_TRUE(!info || Must(ReadAll({Must(Run::Open(*machine.store, kShard, *info))})) == model);

    // A torn tail costs one more attempt.
    EXPECT_TRUE(Deliver(*machine.store, Info(), kContent) || Deliver(*machine.store, Info(), kContent));
    machine.Settle();
    EXPECT_EQ(machine.drive().Files().size(), machine.store->List(kShard).size());
  }
  EXPECT_GT(interrupted, 200);
  EXPECT_LT(interrupted, 400);
}

}  // namespace
}  // namespace tercet::store_test::file_store_test
