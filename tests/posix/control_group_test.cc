#include "posix/control_group.h"

#include <filesystem>
#include <fstream>

#include "posix/fixture.h"

namespace tercet::posix::control_group_test {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void Write(const std::string& path, const std::string& text) {
    std::filesystem::create_directories(std::filesystem::path(root / path).parent_path());
    std::ofstream(root / path) << text << "\n";
  }

  TempFolder root;
};

TEST_F(ControlGroups, TheLowestLimitAroundTheProcessCounts) {
  EXPECT_EQ(MemoryLimit(root / ""), std::nullopt);
  Write("proc/self/cgroup", "0::/data.slice/node:1.service");
  Write("sys/fs/cgroup/data.slice/node:1.service/memory.max", "max");
  EXPECT_EQ(MemoryLimit(root / ""), std::nullopt);
  Write("sys/fs/cgroup/data.slice/memory.max", "2000");
  Write("sys/fs/cgroup/memory.max", "3000");
  EXPECT_EQ(MemoryLimit(root / ""), 2000U);
  Write("sys/fs/cgroup/data.slice/node:1.service/memory.max", "1000");
  EXPECT_EQ(MemoryLimit(root / ""), 1000U);
}

TEST_F(ControlGroups, ALimitIsOnesOwnOnlyOnOnesOwnGroupWithNobodyElseInIt) {
  const std::string self = std::to_string(getpid());
  Write("proc/self/cgroup", "0::/data.slice/node.service");
  Write("sys/fs/cgroup/data.slice/node.service/cgroup.procs", self);
  Write("sys/fs/cgroup/data.slice/memory.max", "2000");
  EXPECT_FALSE(HasMemoryLimitAlone(root / ""));
  Write("sys/fs/cgroup/data.slice/node.service/memory.max", "2000");
  EXPECT_TRUE(HasMemoryLimitAlone(root / ""));
  Write("sys/fs/cgroup/data.slice/node.service/cgroup.procs", self + "\n0");
  EXPECT_FALSE(HasMemoryLimitAlone(root / ""));
}

TEST_F(ControlGroups, AContainerOfTheFirstVersionSeesItsGroupAtTheTop) {
  Write("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/");
  Write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000");
  EXPECT_EQ(MemoryLimit(root / ""), 1000U);
  EXPECT_TRUE(HasMemoryLimitAlone(root / ""));
}

}  // namespace
}  // namespace tercet::posix::control_group_test
