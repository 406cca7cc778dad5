#include "whole/harness/archive_fixture.h"

namespace tercet::whole::archive_removal_test {
namespace {

TEST_F(Archive, ItsLastBackupIsRemovedOnlyOnceItHasStopped) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(cluster.Remove("backup-1")));
  EXPECT_THAT(ErrorOf(cluster.Remove("backup-2")), testing::HasSubstr("backups write the archive"));
  Put("k", "v");
  EXPECT_TRUE(Succeeded(archive.AwaitPresent()));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-2")));
}

}  // namespace
}  // namespace tercet::whole::archive_removal_test
