// A node that is cut off sends libraries away.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/ordering.h"

namespace tercet::resp::cut_off_test {
namespace {

using testing::Each;
using testing::ElementsAre;

class CutOff : public testing::Test, public Harness {
 protected:
  CutOff() : Harness({.alone = [] { return true; }}) {
    library.Call("CLIENT SETINFO LIB-NAME ioredis");
    backend.read_error = Error{Code::kUnavailable, "no owner"};
  }
  void LoseControllers() {
    map.control = ControlState::kDown;
    world.RunFor(1100ms);
  }

  static constexpr const char* kDown = "-CLUSTERDOWN\tno owner";
  static constexpr const char* kAway = "-MOVED 7629 write-2:6380";
  TestClient& library = Connect();
};

TEST_F(CutOff, ALibraryIsSentToAnotherNodeForItsCommandsAndForTheMap) {
  LoseControllers();
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("[["));
  EXPECT_THAT(library.Pipeline({"GET k", "GET k"}), Each(kAway));
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("-CLUSTERDOWN"));
  world.RunFor(2s);
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("-CLUSTERDOWN"));
  TestClient& plain = Connect();
  EXPECT_EQ(plain.Call("GET k"), kDown);
  EXPECT_THAT(plain.Call("CLUSTER SLOTS"), testing::StartsWith("[["));
}

TEST_F(CutOff, NoCommandIsSentAwayThatCouldOvertakeOneThatWas) {
  LoseControllers();
  backend.Hold(SlotOf("k"));
  for (const char* line : {"SET k old", "SET k new", "GET k"}) library.Send(line);
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_THAT(library.Next(3), ElementsAre(kAway, kDown, kDown));
  EXPECT_EQ(library.Next().text, "closed");
}

TEST_F(CutOff, AWriteThatIsSentBackLearnsOfTheOutage) {
  LoseControllers();
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_EQ(library.Next().text, kAway);
  EXPECT_THAT(library.Call("SET k 1"), testing::StartsWith("-CLUSTERDOWN"));
}

TEST_F(CutOff, RedisPyIsNotClosedInsideAPipelineThatHasHadAWriteApplied) {
  library.Call("CLIENT SETINFO LIB-NAME redis-py");
  EXPECT_EQ(library.Call("INCR n"), ":1");
  LoseControllers();
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_EQ(library.Next().text, kAway);
  SendSlowPipeline(world, library, 100);
  const Strings replies = library.Next(101);
  EXPECT_THAT(replies[99], testing::StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(replies[100], "closed");
}

TEST_F(CutOff, AReaderThatHasMetTheOutageIsSentAwayToo) {
  EXPECT_EQ(library.Call("GET k"), kDown);
  LoseControllers();
  EXPECT_EQ(library.Call("GET k"), kAway);
}

TEST_F(CutOff, ASlotIsNotAlwaysSentToTheSameNode) {
  map.nodes[NodeIdOf("write-3")] = {{NodeIdOf("write-3")}, "write-3", "write-3", Role::kWrite, {"write-3", 6380}, true};
  LoseControllers();
  EXPECT_THAT(library.Pipeline(Strings(40, "GET k")), testing::IsSupersetOf({kAway, "-MOVED 7629 write-3:6380"}));
}

TEST_F(CutOff, AConnectionThatHasMetTheOutageIsClosedAndNotRedirected) {
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  backend.Hold(SlotOf("k"));
  EXPECT_EQ(library.Next().text, kDown);
  LoseControllers();
  EXPECT_EQ(library.Next().text, "closed");
}

}  // namespace
}  // namespace tercet::resp::cut_off_test
