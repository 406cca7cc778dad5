// How long before a beat a loop looks at the descriptors that wait for it.

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "posix/event_loop.h"

namespace tercet::posix::round_test {
namespace {

class Rounds : public testing::Test, EventLoop::Watcher {
 protected:
  Rounds() { EXPECT_TRUE(loop_->Watch(ready_.get(), EPOLLIN, *this)); }

  // Runs a round that takes so much CPU, and returns how early it began. A busy machine can only make that less.
  Duration LeadOfRound(Duration cost) {
    cost_ = cost;
    std::this_thread::sleep_for(kBeat - WallClock() % kBeat);
    const Duration beat = (WallClock() / kBeat + 1) * kBeat;
    loop_->WatchAtBeats(ready_.get(), EPOLLIN, *this, 1ns, kBeat);
    loop_->Run();
    return beat - began_;
  }
  bool SomeRoundLeadsBy(Duration lead, Duration cost) {
    for (int round = 0; round < 1000; ++round) {
      if (LeadOfRound(cost) > lead) return true;
    }
    return false;
  }

 private:
  static constexpr Duration kBeat = 8ms;

  static Duration WallClock() { return std::chrono::system_clock::now().time_since_epoch(); }
  void OnEvents(uint32_t /*events*/) override {
    began_ = WallClock();
    for (const Duration until = ThreadCpuTime() + cost_; ThreadCpuTime() < until;) {
    }
    loop_->Stop();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  Fd ready_{eventfd(1, EFD_CLOEXEC)};
  Duration cost_{};
  Duration began_{};
};

TEST_F(Rounds, TheFirstBeginsAtMostAMillisecondBeforeItsBeat) { EXPECT_LE(LeadOfRound(0ms), 1ms); }

TEST_F(Rounds, CostlyOnesLeaveTheNodesTimeBeforeTheBeat) { EXPECT_TRUE(SomeRoundLeadsBy(2500us, 1ms)); }

TEST_F(Rounds, NoneBeginsMoreThanThreeMillisecondsBeforeItsBeat) {
  for (int round = 0; round < 20; ++round) EXPECT_LE(LeadOfRound(2ms), 3ms);
}

}  // namespace
}  // namespace tercet::posix::round_test
