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

// Gives a backup's replies to a pipeline from this version of ioredis, and then to a read that follows them.
Strings MixedPipelineOnABackup(const std::string& version) {
  Harness harness({.role = Role::kBackup});
  TestClient& client = harness.Connect();
  client.Pipeline({"CLIENT SETINFO LIB-VER " + version, "CLIENT SETINFO LIB-NAME ioredis", "READONLY"});
  harness.backend.Hold(SlotOf("k"));
  client.SendRaw("GET k\r\nMSET {k}1 1 k new\r\nGET {k}2\r\nMGET {k}2 k\r\n");
  harness.world.RunFor(100ms);
  harness.backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  Strings replies = client.Next(4);
  replies.push_back(client.Call("GET k"));
  for (std::string& reply : replies) reply = reply.substr(0, reply.find(' '));
  return replies;
}

TEST(BackupOrdering, AReadThatIoredisWouldRepeatAheadOfItsKeysWriteGetsAnError) {
  for (const char* version : {"6.1.0", "6.10.2", "10.0.0"}) {
    EXPECT_THAT(MixedPipelineOnABackup(version), ElementsAre("nil", "-MOVED", "-MOVED", "-ERR", "nil")) << version;
  }
}

TEST(BackupOrdering, AnIoredisThatRepeatsTheWholePipelineIsOnlyRedirected) {
  for (const char* version : {"5.11.1", "6.0.0", "unknown"}) {
    EXPECT_THAT(MixedPipelineOnABackup(version), ElementsAre("nil", "-MOVED", "-MOVED", "-MOVED", "nil")) << version;
  }
}

}  // namespace
}  // namespace tercet::resp::backup_ordering_test
