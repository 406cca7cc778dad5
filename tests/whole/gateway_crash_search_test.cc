// What a gateway that starts concludes from the nodes' answers.

#include "gateway/quarantine/crash_search.h"
#include "resp/connection/known_gateways.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_crash_search_test {
namespace {

using gateway::CrashSearch;
using resp::link::KnownGateways;
using resp::link::Presence;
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

TEST_F(GatewayCrashSearch, OneNodesWordOfAStopIsEnough) {
  Answer(1, {{.gateway = 7, .stopped = true}, {.gateway = 8}});
  Answer(2, {{.gateway = 7}});
  EXPECT_EQ(InTheEnd(), kCrash);
  Answer(2, {{.gateway = 7}, {.gateway = 8, .stopped = true}});
  EXPECT_EQ(AtOnce(), kNoCrash);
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
  EXPECT_FALSE(pod.Overlaps(moved(pod, 1)) || pod.Overlaps(moved(open, 1)) || pod.Overlaps(moved(socket, 1)));
  EXPECT_TRUE(pod.Overlaps(socket) && !pod.HasPortOf(socket) && pod.HasPortOf(open));
  EXPECT_TRUE(open.Overlaps(moved(open, 2)));
  EXPECT_TRUE(socket.Overlaps(moved(socket, 1)));
  EXPECT_FALSE(socket.Overlaps(moved(socket, 2)));
}

class GatewayAtItsStart : public GatewayScript {
 protected:
  static constexpr uint64_t kFirstRun = 10;
  static constexpr uint64_t kFirstFolder = 1;

  GatewayAtItsStart() {
    gateway.shared().presence = {.gateway = kFirstRun, .reach = {.open = true}, .folder = kFirstFolder};
    EXPECT_EQ(app.Call({"SET", "k", "1"}), "OK");
  }

  // It starts on another host, and stops cleanly. Only if it `fences` has it served before that.
  CrashSearch::Verdict StartAnother(Duration wait, bool fences = false, Presence presence = {}) {
    GatewayHost next(cluster);
    presence.gateway = ++started_;
    presence.reach.open = true;
    if (presence.folder == 0) presence.folder = started_;
    next.shared().presence = presence;
    next.shared().crash_undecided = true;
    PlainClient client(cluster, next);
    client.Send({"INCR", "k"});
    world.RunFor(wait);
    EXPECT_EQ(PlainClient(cluster, next).Call({"GET", "k"}), "1");
    const CrashSearch::Verdict verdict = next.shared().crash_search.Judge(next.runtime().Now());
    if (fences) {
      next.shared().fences->refuse_writes_until = next.runtime().Now() + 10s;
      next.shared().crash_undecided = false;
      world.RunFor(20s);
    }
    next.shared().stopped_cleanly = true;
    world.RunFor(10s);
    return verdict;
  }

  uint64_t started_ = kFirstRun;
};

TEST_F(GatewayAtItsStart, WaitsOnlyAMomentForOneThatLives) { EXPECT_EQ(StartAnother(500ms), kNoCrash); }

TEST_F(GatewayAtItsStart, FindsACrashThatNobodyHasFencedHoweverOldItIs) {
  gateway.host().CutPower();
  EXPECT_EQ(StartAnother(4s), kCrash);
  world.RunFor(KnownGateways::kKeptFor + 1min);
  EXPECT_EQ(StartAnother(4s, /*fences=*/true), kCrash);
  EXPECT_EQ(StartAnother(500ms), kNoCrash);
}

TEST_F(GatewayAtItsStart, TakesAStrangersFenceForEnoughOnlyOnceTheCrashIsLongAgo) {
  gateway.host().CutPower();
  EXPECT_EQ(StartAnother(4s, /*fences=*/true), kCrash);
  world.RunFor(KnownGateways::kKeptFor - 1min);
  EXPECT_EQ(StartAnother(4s), kCrash);
  world.RunFor(1min);
  EXPECT_EQ(StartAnother(500ms), kNoCrash);
}

TEST(GatewaysOfANode, ACrashIsSettledThoughTheNodeHasYetToReadOfIt) {
  sim::World world(1);
  sim::Host& host = world.AddHost("node");
  ASSERT_TRUE(host.Boot().disk().MakeFolder("node"));
  const auto serve = [&](std::vector<Presence> runs) {
    host.Kill();
    KnownGateways known(host.Boot());
    for (const Presence& run : runs) known.Note(run, 0);
    world.RunFor(1s);
    return known.Ask(runs.back()).value().gateways.size();
  };
  const Reach open{.open = true};
  EXPECT_EQ(serve({{.gateway = 1, .reach = open, .folder = 1}, {.gateway = 2, .reach = open, .folder = 2}}), 1);
  EXPECT_EQ(serve({{.gateway = 3, .reach = open, .folder = 1, .cleared = true}}), 1);
}

TEST_F(GatewayAtItsStart, WithAUsedFolderFindsOnlyTheRunsThatThisHasForgotten) {
  gateway.host().CutPower();
  EXPECT_EQ(StartAnother(500ms, /*fences=*/false, {.folder = kFirstFolder, .follows = kFirstRun}), kNoCrash);
  EXPECT_EQ(StartAnother(500ms, /*fences=*/true, {.follows = kFirstRun - 1}), kNoCrash);
  EXPECT_EQ(StartAnother(4s, /*fences=*/true, {.folder = kFirstFolder, .follows = kFirstRun - 1}), kCrash);
  EXPECT_EQ(StartAnother(500ms), kNoCrash);
}

}  // namespace
}  // namespace tercet::whole::gateway_crash_search_test
