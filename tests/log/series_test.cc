#include "log/wal/series.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::series_test {
namespace {

TEST(Series, AgreesWithAMapHoweverFarApartItsRecordsAre) {
  sim::Random random(1);
  Series series;
  std::map<LogIndex, Location> model;
  const auto any_index = [&] { return (random.Next() % 3 << 40) + random.Next() % 3000; };
  for (SegmentId step = 1; step < 20'000; ++step) {
    LogIndex index = any_index();
    const Location* found = series.Find(index);
    ASSERT_EQ(found != nullptr ? *found : Location{}, model[index]);
    ASSERT_EQ(series.Put(index, {step}), std::exchange(model[index], Location{step}));
    if (random.OneIn(5)) {
      for (Location& place : series.RoomAfter(index)) ASSERT_TRUE(model.emplace(++index, place = {step, 1}).second);
    }
    if (!random.OneIn(20)) continue;
    const LogIndex first = any_index();
    const LogIndex last = any_index();
    size_t released = 0;
    series.KeepOnly(first, last, [&](Location location) { released += location.segment != 0 ? 1 : 0; });
    ASSERT_EQ(released,
              std::erase_if(model, [&](const auto& each) { return each.first < first || each.first > last; }));
    std::map<LogIndex, Location> left;
    series.ForEach([&](LogIndex at, Location location) { left[at] = location; });
    ASSERT_EQ(left, model);
    ASSERT_EQ(series.empty(), model.empty());
  }
}

}  // namespace
}  // namespace tercet::series_test
