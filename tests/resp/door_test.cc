#include "resp/protocol/admission_queue.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::resp::door_test {
namespace {

// One client that has shown a pace, and one that loads a file.
class AtTheDoor : public testing::Test {
 protected:
  static constexpr size_t kWaiting = 256 * kKiB;

  AtTheDoor() {
    for (int i = 0; i < 100; ++i) {
      paced.Overdue(100, {true});
      paced.OnConsumed(100, 100, AdmissionQueue::Stop::kNone);
    }
  }
  size_t OverdueAfter(Duration wait, AdmissionQueue::Stop stop) {
    for (const Instant end = world.Now() + wait; world.Now() < end; world.RunFor(100ms))
      paced.OnConsumed(kWaiting, 0, stop);
    return paced.Overdue(kWaiting, {true});
  }
  void StopLoader() { loader.OnConsumed(kWaiting, 0, AdmissionQueue::Stop::kLoad); }

  sim::World world{1};
  sim::Host& host = world.AddHost("node");
  AdmissionQueue door{host.Boot(), 1s};
  AdmissionQueue::Queue paced{door};
  AdmissionQueue::Queue loader{door};
};

TEST_F(AtTheDoor, AClientThatWaitsAloneIsNotRefused) { EXPECT_EQ(OverdueAfter(1min, AdmissionQueue::Stop::kLoad), 0U); }

TEST_F(AtTheDoor, ALongScanIsNoOverload) {
  StopLoader();
  EXPECT_EQ(OverdueAfter(1min, AdmissionQueue::Stop::kOwnCommand), 0U);
  EXPECT_EQ(loader.Overdue(kWaiting, {true}), 0U);
}

TEST_F(AtTheDoor, AFreezeIsNoOverload) {
  StopLoader();
  paced.OnConsumed(kWaiting, 0, AdmissionQueue::Stop::kLoad);
  world.RunFor(100ms);
  host.Pause(true);
  world.RunFor(5s);
  host.Pause(false);
  EXPECT_EQ(paced.Overdue(kWaiting, {true}), 0U);
  EXPECT_EQ(OverdueAfter(900ms, AdmissionQueue::Stop::kLoad), 0U);
  EXPECT_EQ(OverdueAfter(200ms, AdmissionQueue::Stop::kLoad), kWaiting);
}

TEST_F(AtTheDoor, ALoaderIsRefusedWithTheOthersButDoesNotKeepTheRefusalsGoing) {
  StopLoader();
  EXPECT_EQ(OverdueAfter(2s, AdmissionQueue::Stop::kLoad), kWaiting);
  world.RunFor(900ms);
  EXPECT_EQ(loader.Overdue(kWaiting, {true}), kWaiting);
  world.RunFor(200ms);
  EXPECT_FALSE(door.refusing());
}

}  // namespace
}  // namespace tercet::resp::door_test
