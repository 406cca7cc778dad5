// Reads on a backup that stand behind a write.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/ordering.h"

namespace tercet::resp::backup_ordering_test {
namespace {

using testing::ElementsAre;

TEST(BackupOrdering, AReadThatWaitsBehindARefusedWriteFollowsItToTheOwner) {
  Harness harness({.role = Role::kBackup});
  TestClient& client = harness.Connect();
  harness.backend.Hold(SlotOf("k"));
  for (const char* line : {"READONLY", "SET k 1", "GET k"}) client.Send(line);
  harness.world.RunFor(100ms);
  harness.backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_THAT(client.Next(3), ElementsAre("+OK", "-MOVED 7629 write-1:6380", "-MOVED 7629 write-1:6380"));
  EXPECT_EQ(client.Call("GET k"), "nil");
}

}  // namespace
}  // namespace tercet::resp::backup_ordering_test
