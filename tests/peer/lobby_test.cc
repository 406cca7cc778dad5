#include <deque>

#include "peer/fixture.h"
#include "support/probe.h"

namespace tercet::peer::lobby_test {
namespace {

using FullLobby = PeersTest;
INSTANTIATE_TEST_SUITE_P(Seeds, FullLobby, testing::Values(1));

TEST_P(FullLobby, LetsAMemberInAtTheCostOfTheOldestStranger) {
  Member& a = Start("a");
  Member& b = Start("b");
  std::deque<Probe> strangers;
  while (strangers.size() < 8192) strangers.emplace_back(a.runtime->network().Connect({"b", kPort}));
  world_.RunFor(10ms);
  EXPECT_EQ(Ask(a, b.id), "hello");
  EXPECT_GT(world_.counter("peer.lobby_full"), 0);
}

}  // namespace
}  // namespace tercet::peer::lobby_test
