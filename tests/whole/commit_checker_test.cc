// The checker of commits, shown the breaches that it is there to find.

#include "whole/harness/script.h"

namespace tercet::whole::commit_checker_test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class CheckedCommits : public Script {
 protected:
  CheckedCommits() {
    cluster.commits().on_breach = [this](const std::string& breach) { breaches.push_back(breach); };
  }

  std::vector<std::string> breaches;
};

TEST_F(CheckedCommits, AFailoverIsNoBreach) {
  Put("k", "old");
  cluster.host(cluster.OwnerOf("k")).CutPower();
  Put("k", "new");
  EXPECT_THAT(breaches, IsEmpty());
}

TEST_F(CheckedCommits, ARecordThatOnlyOneDiskHasSyncedIsABreach) {
  for (const std::string& name : cluster.Nodes()) {
    if (name != cluster.OwnerOf("k")) cluster.host(name).drive().WatchSyncs({});
  }
  Put("k", "v");
  EXPECT_THAT(breaches, Contains(HasSubstr("before two machines had synced it")));
}

TEST_F(CheckedCommits, AnEpochThatLacksAnEarlierCommitIsABreach) {
  std::vector<std::string> names = cluster.Nodes();
  names.emplace_back("control-1");
  std::map<std::string, sim::DiskImage> images;
  for (const std::string& name : names) images[name] = cluster.host(name).drive().Save();
  const sim::FakeEtcd::Image etcd = cluster.etcd().Snapshot();
  for (int i = 0; i < 10; ++i) Put("k", "lost");

  for (const std::string& name : names) cluster.host(name).CutPower();
  cluster.etcd().RollBack(etcd);
  for (const std::string& name : names) {
    cluster.host(name).drive().Restore(images[name]);
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_THAT(breaches, Contains(HasSubstr("serves without it")));
}

}  // namespace
}  // namespace tercet::whole::commit_checker_test
