#include "top/scan_pace.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::scan_pace_test {
namespace {

class ScanSlices : public testing::Test {
 protected:
  void AddPages(int count, ScanPace::Line line, char name) {
    for (int i = 0; i < count; ++i) {
      pace.Wait(line, [this, name] {
        pace.Charge(100us);
        order += name;
      });
    }
  }

  sim::World world{1};
  Runtime& runtime = world.AddHost("node").Boot();
  ScanPace pace{runtime};
  std::string order;
};

TEST_F(ScanSlices, AreShortAndLeaveNoTimeUnused) {
  pace.OnWrites();
  size_t pages_before_write = 0;
  pace.Wait(ScanPace::Line::kNew, [&] { runtime.After({}, [&] { pages_before_write = order.size(); }); });
  AddPages(100, ScanPace::Line::kNew, 'n');
  world.RunFor(10ms);
  EXPECT_EQ(pages_before_write, 2U);
  EXPECT_EQ(order.size(), 100U);
  EXPECT_TRUE(pace.open());
}

TEST_F(ScanSlices, EndALongTurnThoughNothingIsWritten) {
  size_t pages_in_first_turn = 0;
  pace.Wait(ScanPace::Line::kNew, [&] { runtime.After({}, [&] { pages_in_first_turn = order.size(); }); });
  AddPages(1000, ScanPace::Line::kNew, 'n');
  world.RunFor(10ms);
  EXPECT_EQ(pages_in_first_turn, 48U);
  EXPECT_EQ(order.size(), 1000U);
}

TEST_F(ScanSlices, GoToBegunScansWhileManyNewOnesWait) {
  pace.OnWrites();
  AddPages(100, ScanPace::Line::kNew, 'n');
  AddPages(2, ScanPace::Line::kBegun, 'b');
  world.RunFor(10ms);
  EXPECT_EQ(order.substr(0, 5), "nbnbn");
}

TEST_F(ScanSlices, GoToTheListingWhileManyPiecesOfScansWait) {
  pace.OnWrites();
  AddPages(100, ScanPace::LineOfBegun({}), 'b');
  AddPages(2, ScanPace::LineOfBegun({.one_per_tag = true}), 'l');
  world.RunFor(10ms);
  EXPECT_EQ(order.substr(0, 5), "blblb");
}

}  // namespace
}  // namespace tercet::scan_pace_test
