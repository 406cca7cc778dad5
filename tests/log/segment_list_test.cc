#include "log/wal/segment_list.h"

#include <gmock/gmock.h>

#include "runtime/reserve.h"
#include "sim/world.h"

namespace tercet::segment_list_test {
namespace {

// Long enough for several sectors.
SegmentList ListFrom(SegmentId first) {
  SegmentList list;
  for (SegmentId id = first; id < first + 400; ++id) list.ends[id] = 60 * kMiB + id;
  return list;
}

TEST(SegmentList, APowerCutWithAFullDiskLeavesTheOldListOrTheNew) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    sim::World world(seed);
    sim::Host& host = world.AddHost("node");
    sim::Drive& drive = host.drive();
    ASSERT_TRUE(drive.MakeFolder("node") && SaveSegmentList(drive, ListFrom(1000)) && FillReserve(drive, kMiB));
    drive.faults().capacity_bytes = drive.used_bytes();

    Runtime& runtime = host.Boot();
    host.CrashAtDiskCall(sim::Crash::kCutPower, 1 + seed % 20);
    bool saved = false;
    runtime.Post([&] { saved = SaveSegmentList(runtime.disk(), ListFrom(2000)).has_value(); });
    world.RunFor(1s);
    EXPECT_TRUE(saved || !host.running());
    host.CutPower();

    const Result<SegmentList> found = LoadSegmentList(drive);
    ASSERT_TRUE(found) << seed << ": " << found.error().message;
    EXPECT_TRUE(found->ends == ListFrom(2000).ends || (!saved && found->ends == ListFrom(1000).ends)) << seed;
  }
}

}  // namespace
}  // namespace tercet::segment_list_test
