// A folder's path comes to name another folder while it is in use, as when a disk is mounted late.

#include <filesystem>
#include <map>

#include "posix/fixture.h"
#include "posix/whole_file.h"

namespace tercet::posix::displaced_folder_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the folder that is displaced.
class DisplacedFolder : public testing::TestWithParam<std::string> {
 protected:
  void PutAnotherInPlace() {
    fs::rename(path_, temp_ / "hidden");
    fs::create_directories(path_ + "/some");
    for (const char* name : {"kept", "old"}) ASSERT_TRUE(ReplaceFile(path_ + "/some/" + name, "real"));
  }
  std::map<std::string, std::string> Contents() const {
    std::map<std::string, std::string> contents;
    for (const auto& entry : fs::recursive_directory_iterator(path_))
      contents[entry.path()] = ReadWholeFile(entry.path()).value_or("a folder");
    return contents;
  }
  // Why it has halted, if it has.
  std::string RunFor(Duration time) {
    runtime_->After(time, [this] { runtime_->Stop(); });
    const Result<> ran = runtime_->Run();
    return ran ? "" : ran.error().message;
  }

  TempFolder temp_;
  const std::string path_ = temp_ / GetParam();
  std::unique_ptr<PosixRuntime> runtime_ = MakeRuntime({.data_folder = temp_ / "data", .wal_folder = temp_ / "wal"});
  Disk& disk_ = GetParam() == "data" ? runtime_->disk() : runtime_->log_disk();
};

TEST_P(DisplacedFolder, EveryCallStaysInTheFolderThatWasLocked) {
  PutAnotherInPlace();
  const auto before = Contents();
  ASSERT_TRUE(disk_.MakeFolder("some/deeper"));
  EXPECT_THAT(disk_.Open("some/kept", OpenMode::kRead).error().message, HasSubstr(path_ + "/some/kept"));
  EXPECT_FALSE(disk_.Remove("some/old"));
  EXPECT_TRUE(disk_.Open("some/old", OpenMode::kWrite).value()->Write(0, "blank"));
  EXPECT_TRUE(disk_.Rename("some/old", "some/kept"));
  EXPECT_TRUE(disk_.SyncFolder("some/deeper"));
  EXPECT_THAT(disk_.List("some").value(), ElementsAre("deeper", "kept"));
  EXPECT_EQ(Contents(), before);
  EXPECT_EQ(ReadWholeFile(temp_ / "hidden/some/kept"), "blank");
}

TEST_P(DisplacedFolder, HaltsTheProcessWithTheCause) {
  EXPECT_EQ(RunFor(1500ms), "");
  PutAnotherInPlace();
  EXPECT_THAT(RunFor(60s), HasSubstr(path_ + " is no longer the folder that this process started on"));
}

TEST_P(DisplacedFolder, SoDoesOneThatIsMovedAway) {
  fs::rename(path_, temp_ / "moved");
  EXPECT_THAT(RunFor(60s), HasSubstr(path_ + " is no longer the folder"));
}

TEST_P(DisplacedFolder, ALinkToTheSameFolderChangesNothing) {
  fs::rename(path_, temp_ / "moved");
  fs::create_directory_symlink(temp_ / "moved", path_);
  EXPECT_EQ(RunFor(1500ms), "");
}

INSTANTIATE_TEST_SUITE_P(Each, DisplacedFolder, testing::Values("data", "wal"));

}  // namespace
}  // namespace tercet::posix::displaced_folder_test
