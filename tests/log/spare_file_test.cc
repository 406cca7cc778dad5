#include "runtime/spare_file.h"

#include <gtest/gtest.h>

#include "sim/drive.h"

namespace tercet::spare_file_test {
namespace {

constexpr FileWithSpare kFile{"node", "file", 1};

class SpareFile : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(drive.MakeFolder("node"));
    ASSERT_TRUE(kFile.Write(drive, "with room"));
    drive.faults().capacity_bytes = drive.used_bytes();
    for (const char* content : {"first", "second", "third"}) ASSERT_TRUE(kFile.Write(drive, content));
    drive.LosePower();
  }
  std::string Content() { return std::string(kFile.Read(drive).value().view()); }

  sim::Drive drive{1};
};

TEST_F(SpareFile, ATornWriteLeavesTheOneBeforeIt) {
  EXPECT_EQ(Content(), "third");
  ASSERT_TRUE(drive.Damage("node/file-spare", drive.Save().files.at("node/file-spare").find("third")));
  EXPECT_EQ(Content(), "second");
}

TEST_F(SpareFile, CountsNoLongerOnceTheFileIsWrittenAgain) {
  drive.faults() = {};
  ASSERT_TRUE(kFile.Write(drive, "with room again"));
  EXPECT_EQ(Content(), "with room again");
}

TEST_F(SpareFile, TakesNothingThatIsTooLongOrWouldChangeACopy) {
  EXPECT_FALSE(kFile.Write(drive, std::string(kDiskBlockBytes, 'x')));
  drive.Link("node/file-spare");
  EXPECT_FALSE(kFile.Write(drive, "fourth"));
  EXPECT_EQ(Content(), "third");
}

}  // namespace
}  // namespace tercet::spare_file_test
