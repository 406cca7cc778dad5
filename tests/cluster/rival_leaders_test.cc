#include "cluster/rival_leaders.h"

#include <gtest/gtest.h>

namespace tercet::rival_leaders_test {
namespace {

using enum RivalLeaders::Verdict;

// A leader has called once, and another has answered the node long after that.
class OutlastedLeader : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(CallAt(1s), kMayLead);
    rivals_.NoteAnswer(3, Instant() + 8s);
  }
  RivalLeaders::Verdict CallAt(Duration time, uint64_t term = 1) {
    return rivals_.NoteCall(NodeId{7}, term, Instant() + time);
  }

  RivalLeaders rivals_{4s};
};

TEST_F(OutlastedLeader, ThatWakesFromAFreezeIsNoRivalAndMayLeadAgain) {
  EXPECT_EQ(CallAt(60s), kOutlasted);
  EXPECT_EQ(CallAt(61s), kOutlasted);
  EXPECT_EQ(CallAt(70s, 5), kMayLead);
}

TEST_F(OutlastedLeader, ThatGoesOnCallingIsARival) {
  EXPECT_EQ(CallAt(9s), kOutlasted);
  EXPECT_EQ(CallAt(14s), kRival);
}

}  // namespace
}  // namespace tercet::rival_leaders_test
