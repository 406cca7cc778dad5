#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <deque>
#include <thread>

#include "posix/fd.h"
#include "posix/fixture.h"
#include "posix/host.h"
#include "runtime/small_file.h"

namespace tercet::posix::disk_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DataFolder : public testing::Test {
 protected:
  TempFolder temp_;
  std::string path_ = temp_ / "new/data/";
  std::unique_ptr<PosixRuntime> runtime_ = MakeRuntime({.data_folder = path_});
  Disk& disk_ = runtime_->disk();
};

TEST_F(DataFolder, IsLockedWhileInUse) {
  const auto second = PosixRuntime::Create({.data_folder = path_});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr("in use by another process; stop that process"));
  runtime_.reset();
  EXPECT_TRUE(PosixRuntime::Create({.data_folder = path_}));
}

TEST_F(DataFolder, ReadsTogetherAtAnyOffsetAndMostlyPastThePageCache) {
  std::string content(16 * kMiB + 123, '\0');
  for (size_t i = 0; i < content.size(); ++i) content[i] = static_cast<char>(i * 2654435761U >> 13);
  const auto file = disk_.Open("file", OpenMode::kWrite).value();
  ASSERT_TRUE(file->Write(0, content) && file->Sync() && disk_.Rename("file", "renamed"));
  file->DropCache();

  std::vector<std::pair<uint64_t, size_t>> ranges = {{content.size() - 5000, 5000}, {9 * kMiB + 1, 2 * kMiB}};
  for (size_t i = 0; i < 200; ++i) ranges.emplace(ranges.begin(), i * 40'001, 1 + i * 37);
  ranges.emplace_back(content.size() - 10, 11);
  std::deque<std::string> buffers;
  std::vector<FileRead> reads;
  reads.reserve(ranges.size());
  for (const auto& [offset, size] : ranges) reads.push_back({file.get(), offset, buffers.emplace_back(size, '\0')});
  disk_.ReadTogether(reads);

  EXPECT_FALSE(reads.back().done);
  size_t cached = 0;
  for (size_t i = 0; i + 1 < reads.size(); ++i) {
    EXPECT_TRUE(reads[i].done && buffers[i] == content.substr(ranges[i].first, ranges[i].second)) << i;
    cached += file->ReadCached(reads[i].offset, reads[i].into) ? 1 : 0;
  }
  EXPECT_GE(cached, reads.size() / 16);
  // On tmpfs, all is cached.
  if (!VolatileStorageOf(path_)) {
    EXPECT_LT(cached, reads.size() / 4);
  }
}

TEST_F(DataFolder, KeepsFilesAndFolders) {
  EXPECT_THAT(*disk_.List(""), testing::IsEmpty());
  ASSERT_TRUE(disk_.MakeFolder("a/b"));
  ASSERT_TRUE(disk_.MakeFolder("a/b"));
  for (const char* name : {"z", "m", "c"}) ASSERT_TRUE(WriteSmallFile(disk_, "a", name, 1, name));
  ASSERT_TRUE(disk_.Remove("a/m"));
  EXPECT_THAT(*disk_.List("a"), ElementsAre("b", "c", "z"));
  EXPECT_EQ(ReadSmallFile(disk_, "a", "z", 1)->view(), "z");
  EXPECT_GE(disk_.Space()->total_bytes, disk_.Space()->free_bytes);
}

// Opening a named pipe blocks until its other end is opened.
TEST_F(DataFolder, ItsWatchSeesACallForAsLongAsItBlocks) {
  ASSERT_EQ(mkfifo((path_ + "pipe").c_str(), 0600), 0);
  DiskWatch& watch = *runtime_->disk_watch();
  std::jthread reader([&] { EXPECT_TRUE(disk_.Open("pipe", OpenMode::kRead)); });
  EXPECT_TRUE(RunUntil({runtime_.get()}, [&] { return watch.Look(1s) > 3s; }));
  const auto other_end = disk_.Open("pipe", OpenMode::kWrite);
  reader.join();
  EXPECT_EQ(watch.Look(1s), 0s);
}

// The codec can't see a cut between two fields.
TEST_F(DataFolder, ASmallFileThatIsCutAnywhereIsCorrupt) {
  ASSERT_TRUE(disk_.MakeFolder("a"));
  ASSERT_TRUE(WriteSmallFile(disk_, "a", "small", 1, "some fields"));
  const auto file = disk_.Open("a/small", OpenMode::kWrite).value();
  for (uint64_t size = file->Size().value(); size > 0; --size) {
    ASSERT_TRUE(file->Truncate(size - 1));
    const Result<Bytes> read = ReadSmallFile(disk_, "a", "small", 1);
    EXPECT_TRUE(!read && read.error().code == Code::kCorrupt) << size;
  }
}

TEST_F(DataFolder, ErrorsHaveTheCodesThatCallersActOn) {
  EXPECT_EQ(disk_.Open("absent", OpenMode::kRead).error().code, Code::kNotFound);
  EXPECT_EQ(disk_.Remove("absent").error().code, Code::kNotFound);
  EXPECT_EQ(disk_.List("absent").error().code, Code::kNotFound);
  for (const int full : {ENOSPC, EDQUOT}) EXPECT_EQ(SystemError(full, "can't write").code, Code::kNoSpace);

  const auto file = *disk_.Open("short", OpenMode::kWrite);
  ASSERT_TRUE(file->Write(0, "abc"));
  std::array<char, 4> into{};
  EXPECT_EQ(file->Read(0, into).error().code, Code::kCorrupt);
  EXPECT_EQ(file->ReadCached(0, into).error().code, Code::kWouldBlock);
}

// On a thread of its own, for which the kernel fails every sync_file_range with `error`.
Result<> WriteBackFailingWith(File& file, uint32_t error) {
  Result<> result;
  std::jthread([&] {
    std::array<sock_filter, 4> steps = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sync_file_range, 0, 1),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    result = file.WriteBack(kDiskBlockBytes);
  }).join();
  return result;
}

TEST_F(DataFolder, AWriteBackFailsWithTheDiskButNotWithAKernelThatLacksIt) {
  const auto file = *disk_.Open("table", OpenMode::kWrite);
  ASSERT_TRUE(file->Write(0, Noise(2 * kDiskBlockBytes)));
  EXPECT_TRUE(file->WriteBack(kDiskBlockBytes));
  EXPECT_FALSE(WriteBackFailingWith(*file, EIO));
  EXPECT_TRUE(WriteBackFailingWith(*file, ENOSYS));
  ASSERT_TRUE(file->Truncate(7));
  EXPECT_EQ(file->Size(), 7);
}

TEST_F(DataFolder, DirectWritesAreSeenByOrdinaryReads) {
  alignas(kDiskBlockBytes) std::array<char, kDiskBlockBytes> block{};
  const std::string noise = Noise(block.size());
  noise.copy(block.data(), block.size());
  const auto direct = *disk_.Open("log", OpenMode::kDirect);
  ASSERT_TRUE(direct->Write(kDiskBlockBytes, {block.data(), block.size()}));
  ASSERT_TRUE(direct->Sync());

  const auto file = *disk_.Open("log", OpenMode::kWrite);
  EXPECT_EQ(file->Size(), 2 * kDiskBlockBytes);
  std::string read(100, '\0');
  ASSERT_TRUE(file->Read(kDiskBlockBytes + 7, read));
  EXPECT_EQ(read, noise.substr(7, 100));
}

TEST_F(DataFolder, UncachedReadsTakeAnyOffsetAndSize) {
  EXPECT_EQ(disk_.Open("file", OpenMode::kUncached).error().code, Code::kNotFound);
  const std::string noise = Noise(600'001);
  ASSERT_TRUE((*disk_.Open("file", OpenMode::kWrite))->Write(0, noise));
  const auto file = *disk_.Open("file", OpenMode::kUncached);
  for (const size_t offset : {0, 7, 4096, 599'999}) {
    std::string read(noise.size() - offset, '\0');
    ASSERT_TRUE(file->Read(offset, read));
    EXPECT_TRUE(read == noise.substr(offset));
    EXPECT_EQ(file->Read(offset + 1, read).error().code, Code::kCorrupt);
  }
}

// As the log does: a reused file is overwritten directly, while a reader pulls its old content into the page cache.
TEST_F(DataFolder, ARacingReaderLeavesNoOldBytesInTheCache) {
  constexpr uint64_t kBytes = 200 * kDiskBlockBytes;
  const auto file = *disk_.Open("log", OpenMode::kWrite);
  ASSERT_TRUE(file->Write(0, std::string(kBytes, 'o')));
  ASSERT_TRUE(file->Sync());
  std::string read(kBytes, '\0');
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_TRUE(file->Read(0, read));
    });
    alignas(kDiskBlockBytes) std::array<char, kDiskBlockBytes> block{};
    block.fill('n');
    const auto direct = *disk_.Open("log", OpenMode::kDirect);
    for (uint64_t offset = 0; offset < kBytes; offset += block.size()) {
      ASSERT_TRUE(direct->Write(offset, {block.data(), block.size()}));
    }
    ASSERT_TRUE(direct->Sync());
  }
  ASSERT_TRUE(file->Read(0, read));
  EXPECT_EQ(read.find('o'), std::string::npos);
}

}  // namespace
}  // namespace tercet::posix::disk_test
