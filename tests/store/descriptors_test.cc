#include "store/descriptors.h"

#include <gtest/gtest.h>

#include "sim/drive.h"

namespace tercet::descriptors_test {
namespace {

TEST(Descriptors, KeepsWhatItBorrowsAndGivesBackTheLeastRecentlyUsed) {
  sim::Drive drive(0);
  Descriptors descriptors(2);
  descriptors.Borrow(3);
  for (uint64_t key = 0; key < 6; ++key) descriptors.Insert(key, drive.Open("file", OpenMode::kWrite).value());
  EXPECT_EQ(descriptors.Find(0), nullptr);
  EXPECT_NE(descriptors.Find(1), nullptr);
  descriptors.Borrow(0);
  for (uint64_t key = 0; key < 6; ++key) EXPECT_EQ(descriptors.Find(key) != nullptr, key == 1 || key == 5) << key;
}

}  // namespace
}  // namespace tercet::descriptors_test
