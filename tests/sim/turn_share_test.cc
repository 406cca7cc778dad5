#include "runtime/turn_share.h"

#include <gmock/gmock.h>

#include "sim/world.h"

namespace tercet::sim::turn_share_test {
namespace {

TEST(TurnShares, DrawOnOneBudgetAndNoneStarves) {
  World world(1);
  Runtime& runtime = world.AddHost("node").Boot();
  std::array shares{TurnShare(runtime), TurnShare(runtime)};
  std::vector<int> pieces;
  const auto turn = [&] {
    for (TurnShare& share : shares) {
      for (pieces.push_back(0); !share.spent(); ++pieces.back()) runtime.Spend(100us);
    }
    EXPECT_TRUE(shares[0].spent());
  };
  runtime.After(1ms, turn);
  runtime.After(2ms, turn);
  world.RunFor(3ms);
  EXPECT_THAT(pieces, testing::ElementsAre(48, 8, 48, 8));
}

}  // namespace
}  // namespace tercet::sim::turn_share_test
