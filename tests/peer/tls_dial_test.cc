#include "peer/fixture.h"
#include "posix/authority.h"
#include "runtime/dial_clock.h"

namespace tercet::peer::tls_dial_test {
namespace {

using Holdup = Stream::Holdup;
using posix::RunUntil;

// For how many seconds a dial with a patience of one is kept, up to a minute.
int SecondsKept(DialClock& clock, Holdup holdup) {
  int seconds = 1;
  while (seconds < 60 && clock.Tick(holdup, 1s, 1s) != DialClock::Verdict::kGiveUp) ++seconds;
  return seconds;
}

TEST(DialClock, TimeInOurOwnQueueCountsAgainstNobody) {
  DialClock clock;
  for (int i = 0; i < 100; ++i) EXPECT_EQ(clock.Tick(Holdup::kHere, 1s, 1s), DialClock::Verdict::kWait);
  EXPECT_EQ(SecondsKept(clock, Holdup::kThere), 10);
}

TEST(DialClock, ADialThatMayBeLostIsGivenUpSoon) {
  DialClock clock;
  EXPECT_EQ(clock.Tick(Holdup::kThere, 1s, 1s), DialClock::Verdict::kLate);
  EXPECT_EQ(SecondsKept(clock, Holdup::kUnknown), 1);
}

// A process stands still whenever its loop is not run.
class TlsDial : public testing::Test {
 protected:
  TlsDial() {
    caller_.SetDirectory([this](NodeId) { return std::optional(server_.address); });
  }

  posix::Authority authority_;
  const std::unique_ptr<PosixRuntime> near_ = posix::MakeRuntime({.tls = authority_.Trust()});
  const std::unique_ptr<PosixRuntime> far_ = posix::MakeRuntime({.tls = authority_.Issue()});
  posix::Server server_{*far_};
  const NodeId callee_id_ = NodeIdOf("callee");
  Peers caller_{*near_, {{NodeIdOf("caller")}, "secret"}};
  Peers callee_{*far_, {{callee_id_}, "secret"}};
};

TEST_F(TlsDial, ThatWaitsAtTheOtherEndFailsItsCallsButIsNotMadeAgain) {
  std::optional<Result<std::string>> answer;
  caller_.Call(callee_id_, Echo{"hello"}, 1min, [&answer](Result<std::string> reply) { answer = std::move(reply); });
  ASSERT_TRUE(RunUntil({near_.get()}, [&] { return answer.has_value(); }));
  EXPECT_FALSE(*answer);
  EXPECT_TRUE(caller_.Suspected(callee_id_));
  EXPECT_TRUE(caller_.ShakingHands(callee_id_) && caller_.AwaitsFirstLink(callee_id_));

  ASSERT_TRUE(RunUntil({near_.get(), far_.get()}, [this] {
    for (auto& stream : std::exchange(server_.streams, {})) callee_.Accept(std::move(stream));
    return !caller_.Suspected(callee_id_);
  }));
  EXPECT_FALSE(caller_.ShakingHands(callee_id_));
  EXPECT_THAT(near_->counters(), testing::Contains(testing::Pair("peer.dial", 1)));
}

}  // namespace
}  // namespace tercet::peer::tls_dial_test
