// What a gateway with a new folder concludes from the nodes' answers.

#include "gateway/quarantine/crash_search.h"
#include "resp/connection/known_gateways.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_crash_search_test {
namespace {

using gateway::CrashSearch;
using resp::link::Reach;
using resp::link::Sighting;
using enum CrashSearch::Verdict;

class GatewayCrashSearch : public testing::Test {
 protected:
  GatewayCrashSearch() { search_.Expect({NodeId{1}, NodeId{2}}); }

  void Answer(uint64_t node, std::vector<Sighting> gateways) {
    const resp::link::Sightings sightings{std::move(gateways)};
    search_.OnAnswer(NodeId{node}, &sightings, now_);
  }
  CrashSearch::Verdict AtOnce() const { return search_.Judge(now_); }
  CrashSearch::Verdict InTheEnd() const { return search_.Judge(now_ + CrashSearch::kPatience); }

  const Instant now_{1h};
  CrashSearch search_;
};

TEST_F(GatewayCrashSearch, WaitsForOneNodeForEverAndForTheOthersAWhile) {
  EXPECT_EQ(InTheEnd(), kPending);
  Answer(1, {});
  EXPECT_EQ(AtOnce(), kPending);
  EXPECT_EQ(InTheEnd(), kNoCrash);
  Answer(2, {});
  EXPECT_EQ(AtOnce(), kNoCrash);
}

TEST_F(GatewayCrashSearch, AGatewayThatWasJustHeardMustStillAnswerTheRollCall) {
  Answer(1, {{.gateway = 7}});
  Answer(2, {});
  EXPECT_EQ(AtOnce(), kPending);
  EXPECT_EQ(InTheEnd(), kCrash);
  Answer(2, {{.gateway = 7, .lives = true}});
  EXPECT_EQ(AtOnce(), kNoCrash);
}

TEST_F(GatewayCrashSearch, TheLatestWordOfAGatewayCounts) {
  Answer(1, {{.gateway = 7, .age_ms = 5000, .stopped = true}});
  Answer(2, {{.gateway = 7, .age_ms = Sighting::kLongAgo}});
  EXPECT_EQ(AtOnce(), kNoCrash);
  Answer(2, {{.gateway = 7, .age_ms = 4000}});
  EXPECT_EQ(InTheEnd(), kCrash);
}

TEST_F(GatewayCrashSearch, OldNodesProveNothing) {
  search_.OnAnswer(NodeId{1}, nullptr, now_);
  search_.OnAnswer(NodeId{2}, nullptr, now_);
  EXPECT_EQ(AtOnce(), kUnknown);
}

TEST(GatewayReach, OverlapsOnlyWhereAClientCouldGoOn) {
  const Reach pod{.kernel = 1, .network = 1, .host = "127.0.0.1", .port = 6379};
  const Reach open{.kernel = 1, .network = 1, .host = "::", .port = 6379, .open = true};
  const Reach socket{.kernel = 1, .network = 1, .has_socket = true};
  const auto moved = [](Reach reach, uint64_t kernel) {
    reach.kernel = kernel;
    reach.network = 2;
    return reach;
  };
  EXPECT_TRUE(pod.Overlaps(pod) && pod.Overlaps(open) && open.Overlaps(pod));
  EXPECT_FALSE(pod.Overlaps(moved(pod, 1)) || pod.Overlaps(moved(open, 1)) || pod.Overlaps(socket));
  EXPECT_TRUE(open.Overlaps(moved(open, 2)));
  EXPECT_TRUE(socket.Overlaps(moved(socket, 1)));
  EXPECT_FALSE(socket.Overlaps(moved(socket, 2)));
}

class GatewayWithANewFolder : public GatewayScript {
 protected:
  GatewayWithANewFolder() {
    gateway.shared().presence = {.gateway = 1, .reach = {.open = true}};
    EXPECT_EQ(app.Call({"SET", "k", "1"}), "OK");
  }

  // It starts on another host, and stops cleanly.
  CrashSearch::Verdict StartAnother(Duration wait) {
    GatewayHost next(cluster);
    next.shared().presence = {.gateway = ++started_, .reach = {.open = true}};
    next.shared().crash_undecided = true;
    PlainClient client(cluster, next);
    client.Send({"INCR", "k"});
    world.RunFor(wait);
    EXPECT_EQ(PlainClient(cluster, next).Call({"GET", "k"}), "1");
    const CrashSearch::Verdict verdict = next.shared().crash_search.Judge(next.runtime().Now());
    next.shared().stopped_cleanly = true;
    world.RunFor(2s);
    return verdict;
  }

  uint64_t started_ = 1;
};

TEST_F(GatewayWithANewFolder, WaitsOnlyAMomentForOneThatLives) { EXPECT_EQ(StartAnother(500ms), kNoCrash); }

TEST_F(GatewayWithANewFolder, FindsOneThatDiedRightAfterItsFirstWriteUntilThatIsLongAgo) {
  gateway.host().CutPower();
  EXPECT_EQ(StartAnother(4s), kCrash);
  world.RunFor(resp::link::KnownGateways::kKeptFor - 1min);
  EXPECT_EQ(StartAnother(4s), kCrash);
  world.RunFor(1min);
  EXPECT_EQ(StartAnother(500ms), kNoCrash);
}

}  // namespace
}  // namespace tercet::whole::gateway_crash_search_test
