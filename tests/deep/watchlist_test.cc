#include "deep/read/watchlist.h"

#include <gmock/gmock.h>

#include "deep/rig.h"

namespace tercet::deep::watchlist_test {
namespace {

TEST(Watchlist, TellsOfJustThoseReadsThatOutlastTheWaitAndOnTime) {
  Rig rig;
  Runtime& runtime = *rig.node("w1").runtime;
  std::vector<int> overdue;
  Watchlist<int> list(runtime, 20ms, [&](const std::shared_ptr<int>& read, Instant added) {
    overdue.push_back(*read);
    EXPECT_THAT(runtime.Now() - added, testing::AllOf(testing::Ge(20ms), testing::Lt(21ms)));
  });
  std::vector<std::shared_ptr<int>> slow;
  for (int i = 0; i < 100; ++i, rig.world.RunFor(1ms)) {
    const auto read = std::make_shared<int>(i);
    list.Add(read);
    if (i == 5 || i == 6 || i == 70) slow.push_back(read);
  }
  EXPECT_THAT(overdue, testing::ElementsAre(5, 6, 70));
}

}  // namespace
}  // namespace tercet::deep::watchlist_test
