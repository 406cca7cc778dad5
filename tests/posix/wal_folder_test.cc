#include "posix/wal_folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "posix/data_folder.h"
#include "posix/fd.h"
#include "posix/fixture.h"
#include "posix/whole_file.h"
#include "runtime/move_note.h"

namespace tercet::posix::wal_folder_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class WalFolder : public testing::Test {
 protected:
  WalFolder() {
    fs::create_directories(root / "data/log");
    EXPECT_TRUE(ReplaceFile(root / "data/log/1.log", "records"));
  }

  // Gives the refusal, if any.
  std::string Start(const std::string& data, const std::string& wal) {
    const auto disk = OpenDataFolder(root / data).value();
    const auto opened = OpenWalFolder(*disk, wal.empty() ? fs::path() : root / wal);
    return opened ? "" : opened.error().message;
  }
  void KillAMove() {
    ASSERT_EQ(Start("data", "wal"), "");
    fs::rename(root / "data/log", root / "data/log.moving");
    fs::create_directory(root / "data/log");
    fs::remove(root / "wal/used-by");
    fs::remove_all(root / "wal/node");
  }
  bool HoldsUpAPurge() { return HasMoveNote(*OpenSharedFolder(root / "data")).value(); }
  void ExpectTheCopiesToGo() {
    for (int i = 0; i < 1000 && HoldsUpAPurge(); ++i) std::this_thread::sleep_for(20ms);
    EXPECT_FALSE(HoldsUpAPurge());
    EXPECT_TRUE(fs::is_empty(root / "wal"));
  }
  std::string Content(const std::string& path) { return ReadWholeFile(root / path).value_or("none"); }

  const TempFolder folder;
  const fs::path root = folder / "";
};

TEST_F(WalFolder, TakesTheLogOverAndMayThenBeMoved) {
  ASSERT_EQ(Start("data", "wal"), "");
  EXPECT_FALSE(fs::exists(root / "data/log.moving"));
  fs::rename(root / "wal", root / "elsewhere");
  EXPECT_EQ(Start("data", "elsewhere/"), "");
  EXPECT_EQ(Content("elsewhere/log/1.log"), "records");
}

TEST_F(WalFolder, NeitherOfAPairIsUsedWithoutTheOther) {
  ASSERT_EQ(Start("data", "wal"), "");
  ASSERT_EQ(Start("data2", "wal2"), "");
  EXPECT_THAT(Start("data", ""), HasSubstr("keeps its log in " + (root / "wal").native()));
  EXPECT_THAT(Start("data", "unmounted"), HasSubstr("holds no log"));
  EXPECT_FALSE(fs::exists(root / "unmounted"));
  EXPECT_THAT(Start("data", "wal2"), HasSubstr("another data folder, " + (root / "data2").native()));
  EXPECT_THAT(Start("empty", "wal"), HasSubstr("another data folder"));
  EXPECT_THAT(Start("wal", "data"), HasSubstr("is no data folder"));
  EXPECT_THAT(Start("empty", "data"), HasSubstr("is not empty"));
  EXPECT_EQ(Start("data", "wal"), "");
  EXPECT_EQ(Content("wal/log/1.log"), "records");
}

TEST_F(WalFolder, ACopyAndItsOriginalNeverShareALog) {
  ASSERT_EQ(Start("data", "wal"), "");
  fs::copy(root / "data", root / "trial", fs::copy_options::recursive);
  EXPECT_THAT(Start("trial", "wal"), HasSubstr("is a copy of the data folder " + (root / "data").native()));
  fs::copy(root / "wal", root / "trial-wal", fs::copy_options::recursive);
  EXPECT_EQ(Start("trial", "trial-wal"), "");
  EXPECT_THAT(Start("trial", ""), HasSubstr("keeps its log in " + (root / "trial-wal").native()));
  EXPECT_THAT(Start("trial", "wal"), HasSubstr("still keeps its log in"));
  EXPECT_THAT(Start("data", "trial-wal"), HasSubstr("still keeps its log in"));
  EXPECT_EQ(Start("data", "wal"), "");
}

TEST_F(WalFolder, ACopyTakesTheLogOverOnceItsOriginalIsPutAway) {
  ASSERT_EQ(Start("data", "wal"), "");
  fs::copy(root / "data", root / "new-disk", fs::copy_options::recursive);
  fs::rename(root / "data", root / "old-disk");
  EXPECT_THAT(Start("new-disk", "wal"), HasSubstr("remove the file " + (root / "wal/used-by").native()));
  fs::remove(root / "wal/used-by");
  EXPECT_EQ(Start("new-disk", "wal"), "");
  EXPECT_THAT(Start("old-disk", "wal"), HasSubstr("still keeps its log in"));
}

TEST_F(WalFolder, ACopyIsRefusedAtItsOriginalsOwnPath) {
  ASSERT_EQ(Start("data", "wal"), "");
  fs::rename(root / "data", root / "out-of-sight");
  fs::copy(root / "out-of-sight", root / "data", fs::copy_options::recursive);
  EXPECT_THAT(Start("data", "wal"), HasSubstr("is a copy of the data folder that last used"));
  fs::remove_all(root / "data");
  fs::rename(root / "out-of-sight", root / "data");
  EXPECT_EQ(Start("data", "wal"), "");
}

TEST_F(WalFolder, ADiskImageIsRefusedOnceItIsPreparedAsACopy) {
  ASSERT_EQ(Start("data", "wal"), "");
  ASSERT_TRUE(MarkPairAsCopy(*OpenDataFolder(root / "data").value()));
  EXPECT_THAT(Start("data", "wal"), HasSubstr("is a copy of the data folder that last used"));
}

TEST_F(WalFolder, LiesApartFromTheDataFolder) {
  fs::create_directory_symlink(root / "data", root / "link");
  for (const char* wal : {"data", "data/", "data/log", "link/wal", "."})
    EXPECT_THAT(Start("data", wal), HasSubstr("separate folders")) << wal;
  EXPECT_EQ(Content("data/log/1.log"), "records");
}

TEST_F(WalFolder, AMoveThatWasCutShortBeginsAgainFromTheLogAsItIsNow) {
  ASSERT_EQ(Start("data", "wal"), "");
  fs::rename(root / "data/log", root / "data/log.moving");
  fs::create_directory(root / "data/log");
  ASSERT_TRUE(ReplaceFile(root / "data/log/2.log", "later"));
  EXPECT_EQ(Start("data", ""), "");
  EXPECT_EQ(Start("data", "wal"), "");
  EXPECT_EQ(Content("wal/log/1.log"), "none");
  EXPECT_EQ(Content("wal/log/2.log"), "later");
}

TEST_F(WalFolder, AMoveThatFailsOrIsAbandonedLeavesNoCopies) {
  fs::create_directory(root / "data/log/2.log");
  ASSERT_THAT(Start("data", "wal"), HasSubstr("can't copy"));
  EXPECT_TRUE(fs::is_empty(root / "wal"));
  EXPECT_FALSE(fs::exists(root / "data/log.moving"));

  // As if it had been killed instead.
  fs::remove(root / "data/log/2.log");
  KillAMove();
  fs::copy(root / "data", root / "trial", fs::copy_options::recursive);
  EXPECT_EQ(Start("trial", ""), "");
  EXPECT_EQ(Content("wal/log/1.log"), "records");
  EXPECT_EQ(Start("data", ""), "");
  EXPECT_TRUE(fs::is_empty(root / "wal"));
}

TEST_F(WalFolder, AMoveThatFailsBeforeItCopiesHoldsUpNoPurge) {
  fs::create_directories(root / "wal/pair.new");
  ASSERT_THAT(Start("data", "wal"), HasSubstr("can't write"));
  EXPECT_FALSE(HoldsUpAPurge());

  // As if it had been killed just after it wrote that file.
  fs::remove(root / "wal/pair.new");
  fs::copy(root / "data/log.pairing", root / "wal/pair");
  EXPECT_EQ(Start("data", "wal"), "");
  EXPECT_EQ(Content("wal/log/1.log"), "records");
  EXPECT_FALSE(HoldsUpAPurge());
}

TEST_F(WalFolder, CopiesOnAnUnmountedDeviceAreRememberedThroughAnotherMoveAndGoOnceItIsBack) {
  KillAMove();
  fs::rename(root / "wal", root / "unmounted");
  ASSERT_EQ(Start("data", "other"), "");
  EXPECT_TRUE(HoldsUpAPurge());
  fs::rename(root / "unmounted", root / "wal");
  ExpectTheCopiesToGo();
}

TEST_F(WalFolder, OneThatWasAbandonedAndHangsHoldsUpNoStart) {
  KillAMove();
  // Whoever opens a file waits while another has a lease on it, for 45 s at most.
  const auto handler = std::signal(SIGIO, SIG_IGN);
  {
    const Fd pair(open((root / "wal/pair").c_str(), O_RDWR));
    ASSERT_EQ(fcntl(pair.get(), F_SETLEASE, F_WRLCK), 0);
    EXPECT_EQ(Start("data", ""), "");
    EXPECT_TRUE(HoldsUpAPurge());
  }
  ExpectTheCopiesToGo();
  std::ignore = std::signal(SIGIO, handler);
}

TEST_F(WalFolder, AMoveThatRunsOutOfRoomInsideASegmentKeepsTheLog) {
  const std::string records(kMiB, 'r');
  ASSERT_TRUE(ReplaceFile(root / "data/log/1.log", records));
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{kMiB / 2, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const std::string refusal = Start("data", "wal");
  setrlimit(RLIMIT_FSIZE, &usual);
  std::ignore = std::signal(SIGXFSZ, handler);
  EXPECT_THAT(refusal, HasSubstr("can't copy"));
  EXPECT_TRUE(Content("data/log/1.log") == records);
}

TEST_F(WalFolder, OneThatWasGivenUpIsRefusedIfItReturns) {
  ASSERT_EQ(Start("data", "wal"), "");
  fs::remove(root / "data/log");
  EXPECT_EQ(Start("data", "new"), "");
  EXPECT_THAT(Start("data", "wal"), HasSubstr("another data folder"));
}

}  // namespace
}  // namespace tercet::posix::wal_folder_test
