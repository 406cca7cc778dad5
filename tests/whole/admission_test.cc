#include "shard/write/admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace tercet::admission_test {
namespace {

// A write node whose shards are handed over in turn, each in one step, and whose log halves what is written.
class Model {
 public:
  explicit Model(uint64_t limit) : limit_(static_cast<double>(limit)), admission_(limit) {}

  // Returns the bytes that it admitted.
  double RunSecond(double offered, double drained) {
    constexpr int kSteps = 200;
    double admitted = 0;
    for (int step = 0; step < kSteps; ++step) {
      now_ += Duration(1s) / kSteps;
      admission_.Update(now_, static_cast<uint64_t>(debt()), static_cast<uint64_t>(debt() / 2));
      const double write = offered / kSteps / static_cast<double>(shards_.size());
      for (size_t i = 0; i < shards_.size() && admission_.open(); ++i) {
        admission_.Take(static_cast<uint64_t>(write));
        shards_[++turn_ % shards_.size()] += write;
        admitted += write;
      }
      credit_ = debt() - stuck_bytes > limit_ / 4 || credit_ < 0 ? credit_ + drained / kSteps : 0;
      if (credit_ > 0) credit_ -= std::exchange(*std::ranges::max_element(shards_), 0);
    }
    return admitted;
  }
  void Inherit(double bytes) {
    for (double& shard : shards_) shard += bytes / static_cast<double>(shards_.size());
  }
  double level() const { return debt() / limit_; }

  double stuck_bytes = 0;  // Debt that never drains.

 private:
  double debt() const { return std::reduce(shards_.begin(), shards_.end(), stuck_bytes); }

  double limit_;
  Admission admission_;
  Instant now_;
  std::vector<double> shards_ = std::vector<double>(32);
  size_t turn_ = 0;
  double credit_ = 0;
};

constexpr double kDrained = 10e6;

// Hand-offs come from several times a second to once in half a minute.
TEST(Admission, SlowsToTheDrainRateWithinSecondsAndStaysThereWhateverTheLimit) {
  for (const uint64_t limit : {64 * kMiB, 256 * kMiB, 2 * kGiB, 8 * kGiB}) {
    SCOPED_TRACE(limit);
    Model node(limit);
    const double offered = 2.5 * kDrained;
    while (node.RunSecond(offered, kDrained) > 0.99 * offered) ASSERT_LT(node.level(), 1);
    EXPECT_GT(node.level(), 0.6);
    for (int second = 0; second < 5; ++second) node.RunSecond(offered, kDrained);
    for (int second = 0; second < 600; ++second) {
      ASSERT_NEAR(node.RunSecond(offered, kDrained) / kDrained, 1, 0.2) << "second " << second;
      ASSERT_LT(node.level(), 0.9);
    }
    for (int second = 0; second < 600; ++second) node.RunSecond(offered, 3 * kDrained);
    EXPECT_NEAR(node.RunSecond(offered, 3 * kDrained) / offered, 1, 0.01);
    EXPECT_LT(node.level(), 0.4);
  }
}

TEST(Admission, WhenTheDrainStopsTheDebtStaysWithinItsLimit) {
  Model node(256 * kMiB);
  for (int second = 0; second < 100; ++second) node.RunSecond(2 * kDrained, kDrained);
  for (int second = 0; second < 600; ++second) node.RunSecond(2 * kDrained, 0);
  EXPECT_LT(node.level(), 1.001);
}

TEST(Admission, LogsThatArriveInAFailoverDoNotMakeTheDrainLookSlow) {
  Model node(256 * kMiB);
  for (int second = 0; second < 100; ++second) node.RunSecond(kDrained / 2, kDrained);
  node.Inherit(0.5 * 256 * kMiB);
  for (int second = 0; second < 60; ++second) ASSERT_GT(node.RunSecond(kDrained / 2, kDrained), 0.45 * kDrained);
}

TEST(Admission, AShardThatCannotDrainLeavesTheRestOfTheLimitToTheOthers) {
  Model node(256 * kMiB);
  node.stuck_bytes = 0.72 * 256 * kMiB;
  for (int second = 0; second < 60; ++second) EXPECT_GT(node.RunSecond(kDrained, kDrained), 0);
}

}  // namespace
}  // namespace tercet::admission_test
