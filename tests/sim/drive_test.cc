#include "sim/drive.h"

#include <gmock/gmock.h>

#include <set>

namespace tercet::sim::drive_test {
namespace {

using testing::ElementsAre;

std::unique_ptr<File> Put(Drive& drive, const std::string& path, const std::string& bytes) {
  auto file = *drive.Open(path, OpenMode::kWrite);
  EXPECT_TRUE(file->Write(0, bytes) && file->Sync());
  return file;
}

// What the file "f" can hold after `act` and a power cut, when it durably held "old".
template <class Act>
std::set<std::string> Outcomes(Act act) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Drive drive(seed);
    const auto file = Put(drive, "f", "old");
    EXPECT_TRUE(drive.SyncFolder("."));
    act(drive, *file);
    drive.LosePower();
    const DiskImage image = drive.Save();
    outcomes.insert(image.files.contains("f") ? image.files.at("f") : "missing");
  }
  return outcomes;
}

TEST(SimDrive, OnlySyncedWritesAreSureToSurvive) {
  EXPECT_THAT(Outcomes([](Drive&, File& file) { ASSERT_TRUE(file.Write(0, "new")); }), ElementsAre("new", "old"));
  EXPECT_THAT(Outcomes([](Drive&, File& file) { ASSERT_TRUE(file.Write(0, "new") && file.Sync()); }),
              ElementsAre("new"));
}

TEST(SimDrive, ATruncationNeedsASyncToo) {
  EXPECT_THAT(Outcomes([](Drive&, File& file) { ASSERT_TRUE(file.Truncate(1)); }), ElementsAre("o", "old"));
  EXPECT_THAT(Outcomes([](Drive&, File& file) { ASSERT_TRUE(file.Truncate(1) && file.Sync()); }), ElementsAre("o"));
}

TEST(SimDrive, WritesTearAtSectors) {
  const auto outcomes = Outcomes([](Drive&, File& file) { ASSERT_TRUE(file.Write(0, std::string(1024, 'x'))); });
  EXPECT_TRUE(outcomes.contains(std::string(512, 'x')));
  EXPECT_TRUE(outcomes.contains("old" + std::string(509, '\0') + std::string(512, 'x')));
}

TEST(SimDrive, SecondSyncDoesNotSaveWhatAFailedOneDropped) {
  const auto outcomes = Outcomes([](Drive& drive, File& file) {
    drive.faults().sync_fails_one_in = 1;
    ASSERT_TRUE(file.Write(0, "new") && !file.Sync());
    drive.faults() = {};
    ASSERT_TRUE(file.Write(3, "!") && file.Sync());
  });
  EXPECT_THAT(outcomes, ElementsAre("new!", "old!"));
}

TEST(SimDrive, RenamesAndRemovalsNeedTheirFolderSynced) {
  const auto replace = [](Drive& drive, File&) {
    Put(drive, "next", "new");
    ASSERT_TRUE(drive.Rename("next", "./f"));
  };
  EXPECT_THAT(Outcomes(replace), ElementsAre("new", "old"));
  EXPECT_THAT(Outcomes([&replace](Drive& drive, File& file) {
                replace(drive, file);
                ASSERT_TRUE(drive.SyncFolder(""));
              }),
              ElementsAre("new"));
  EXPECT_THAT(Outcomes([](Drive& drive, File&) { ASSERT_TRUE(drive.Remove("f")); }), ElementsAre("missing", "old"));
}

TEST(SimDrive, FullDiskRefusesUntilThereIsRoom) {
  Drive drive(1);
  drive.faults().capacity_bytes = 10;
  Put(drive, "a", "12345678");
  const auto file = *drive.Open("b", OpenMode::kWrite);
  EXPECT_EQ(file->Write(0, "123").error().code, Code::kNoSpace);
  EXPECT_EQ(drive.Open("c", OpenMode::kWrite).error().code, Code::kNoSpace);
  EXPECT_EQ(drive.Rename("b", "c").error().code, Code::kNoSpace);
  ASSERT_TRUE(drive.Remove("a"));
  EXPECT_TRUE(file->Write(0, "123"));
  EXPECT_EQ(drive.Space()->free_bytes, 7);
}

TEST(SimDrive, ARemovedFileTakesRoomUntilItIsClosed) {
  Drive drive(1);
  drive.faults().capacity_bytes = 8;
  auto file = Put(drive, "a", "12345678");
  ASSERT_TRUE(drive.Remove("a"));
  EXPECT_EQ(drive.MakeFolder("b").error().code, Code::kNoSpace);
  file.reset();
  EXPECT_EQ(drive.Space()->free_bytes, 8);
  EXPECT_TRUE(drive.MakeFolder("b"));
}

TEST(SimDrive, ImagesUndoDamageAndWiping) {
  Drive drive(1);
  ASSERT_TRUE(drive.MakeFolder("a/b"));
  Put(drive, "a/f", "bytes");
  const DiskImage image = drive.Save();
  ASSERT_TRUE(drive.Damage("a/f"));
  EXPECT_NE(drive.Save().files, image.files);
  drive.Wipe();
  EXPECT_EQ(drive.List("a").error().code, Code::kNotFound);
  drive.Restore(image);
  EXPECT_THAT(*drive.List("a"), ElementsAre("b", "f"));
  EXPECT_EQ(drive.Save().files, image.files);
}

TEST(SimDrive, MisuseFailsAsOnARealDisk) {
  Drive drive(1);
  std::string into(4, ' ');
  EXPECT_EQ(Put(drive, "f", "abc")->Read(0, into).error().code, Code::kCorrupt);
  EXPECT_FALSE((*drive.Open("f", OpenMode::kRead))->Write(0, "x"));
  EXPECT_FALSE((*drive.Open("f", OpenMode::kDirect))->Write(0, "x"));
  EXPECT_EQ(drive.Open("no/f", OpenMode::kWrite).error().code, Code::kNotFound);
}

}  // namespace
}  // namespace tercet::sim::drive_test
