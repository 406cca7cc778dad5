#include "posix/host.h"

#include <fstream>

#include "posix/busy_time.h"
#include "posix/fixture.h"

namespace tercet::posix::host_test {
namespace {

namespace fs = std::filesystem;

TEST(MachineTimes, StolenTimeCountsAgainstWhatTheMachineAskedFor) {
  TempFolder proc;
  std::ofstream(proc / "busy") << "cpu  100 10 50 9000 70 5 35 200 40 0\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
  std::ofstream(proc / "idle") << "cpu  1 0 1 9000 0 0 0 2 0 0\n";
  EXPECT_EQ(StolenPercent({}, ReadMachineTimes(proc / "busy"), 1s), 50);
  EXPECT_EQ(StolenPercent({}, ReadMachineTimes(proc / "idle"), 1s), 1);
  EXPECT_EQ(StolenPercent(ReadMachineTimes(proc / "busy"), ReadMachineTimes(proc / "missing"), 1s), 0);
  EXPECT_GT(ReadMachineTimes().worked, 0s);
}

TEST(BusyTime, CountsTheWaitForACoreAndStolenTimeOnceEach) {
  TempFolder proc;
  std::ofstream(proc / "schedstat") << "600000000 300000000 17\n";
  EXPECT_EQ(ReadThreadQueueTime(proc / "schedstat"), 300ms);
  EXPECT_EQ(ReadThreadQueueTime(proc / "missing"), 0s);
  BusyTime busy;
  EXPECT_EQ(busy.Note(700ms, 900ms), 900ms);
  EXPECT_EQ(busy.Note(1500ms, 1400ms), 1700ms);
  EXPECT_EQ(busy.Note(1600ms, 700ms), 1800ms);
  EXPECT_EQ(busy.Note(1700ms, 1600ms), 2000ms);
}

// Folders that look like those of block devices in sysfs.
class BlockDevices : public testing::Test {
 protected:
  void Write(const std::string& path, const std::string& line) {
    fs::create_directories(fs::path(sys / path).parent_path());
    std::ofstream(sys / path) << line << "\n";
  }
  void Stack(const std::string& upper, const std::string& lower) {
    fs::create_directories(sys / (upper + "/slaves"));
    fs::create_directories(sys / lower);
    fs::create_directory_symlink(sys / lower, fs::path(sys / upper) / "slaves" / fs::path(lower).filename());
  }

  TempFolder sys;
};

TEST_F(BlockDevices, ALoopDeviceOverMemoryIsVolatile) {
  ASSERT_EQ(VolatileStorageOf("/dev/shm"), "tmpfs");
  Write("loop0/loop/backing_file", "/dev/shm/image (deleted)");
  Write("loop0/loop0p1/partition", "1");
  Write("loop1/loop/backing_file", "/a/path/of/the/host/image");
  EXPECT_EQ(VolatileStorageUnder(sys / "loop0"), "loop0, which is on tmpfs");
  EXPECT_EQ(VolatileStorageUnder(sys / "loop0/loop0p1"), "loop0, which is on tmpfs");
  EXPECT_EQ(VolatileStorageUnder(sys / "loop1"), std::nullopt);
}

TEST_F(BlockDevices, SoIsAVolumeWithAnyPartOnARamDisk) {
  Stack("dm-0", "md0");
  Stack("md0", "sda");
  EXPECT_EQ(VolatileStorageUnder(sys / "dm-0"), std::nullopt);
  Stack("md0", "zram0");
  EXPECT_EQ(VolatileStorageUnder(sys / "dm-0"), "dm-0, which is on md0, which is on the RAM disk zram0");
}

}  // namespace
}  // namespace tercet::posix::host_test
