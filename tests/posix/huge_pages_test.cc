#include "posix/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>

namespace tercet::posix::huge_pages_test {
namespace {

// Three blocks of small pages, none of them resident.
class PageJoining : public testing::Test {
 protected:
  PageJoining() {
    madvise(mapping_, kMappedBytes, MADV_NOHUGEPAGE);
    void* start = mapping_;
    size_t room = kMappedBytes;
    // Block 1 then has an odd number. One in 64 of the others is due to be joined again.
    blocks_ = {static_cast<char*>(std::align(2 * kHugePageBytes, 3 * kHugePageBytes, start, room)), 3 * kHugePageBytes};
  }
  ~PageJoining() override { munmap(mapping_, kMappedBytes); }

  std::span<char> Block(size_t number) { return blocks_.subspan(number * kHugePageBytes, kHugePageBytes); }

  static constexpr size_t kMappedBytes = 5 * kHugePageBytes;
  void* mapping_ = mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::span<char> blocks_;
  PageJoiner joiner_;
};

TEST_F(PageJoining, LeavesBlocksWithLargeHoles) {
  std::ranges::fill(Block(1).first(kHugePageBytes * 3 / 4), 'x');
  EXPECT_EQ(joiner_.Join(blocks_), 0);
}

TEST_F(PageJoining, JoinsAFullBlockOnceAndAgainAfterItWasFreed) {
  std::ranges::fill(Block(1), 'x');
  if (joiner_.Join(blocks_) == 0) GTEST_SKIP() << "this kernel has no huge page to give";
  EXPECT_EQ(std::ranges::count(Block(1), 'x'), kHugePageBytes);
  EXPECT_EQ(joiner_.Join(Block(1)), 0);

  madvise(Block(1).data(), kHugePageBytes / 2, MADV_DONTNEED);
  EXPECT_EQ(joiner_.Join(Block(1)), 0);
  std::ranges::fill(Block(1), 'y');
  EXPECT_EQ(joiner_.Join(Block(1)), 1);
}

}  // namespace
}  // namespace tercet::posix::huge_pages_test
