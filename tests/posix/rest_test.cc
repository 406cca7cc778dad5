// How long a loop rests between its turns in a stream.

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <vector>

#include "posix/event_loop.h"

namespace tercet::posix::rest_test {
namespace {

constexpr size_t kTurns = 200;

// Runs a stream in which so many descriptors are always ready.
class Stream final : EventLoop::Watcher {
 public:
  explicit Stream(size_t descriptors) {
    for (size_t i = 0; i < descriptors; ++i)
      EXPECT_TRUE(loop_->Watch(ready_.emplace_back(eventfd(1, EFD_CLOEXEC)).get(), EPOLLIN, *this));
    loop_->ExpectStream(1h);
    loop_->Run();
  }

  Duration mean_gap() const { return (turns_.back() - began_) / kTurns; }
  bool HasFiveTurnsWithin(Duration span) const {
    return !std::equal(turns_.begin() + 4, turns_.end(), turns_.begin(),
                       [span](Instant fifth, Instant first) { return fifth - first >= span; });
  }

 private:
  void OnEvents(uint32_t /*events*/) override {
    if (events_++ % ready_.size() == 0) turns_.push_back(BootClock());
    if (turns_.size() > kTurns) loop_->Stop();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  std::vector<Fd> ready_;
  size_t events_ = 0;
  Instant began_ = BootClock();
  std::vector<Instant> turns_;
};

TEST(Rests, AreWholeWhileManyDescriptorsAreReady) { EXPECT_GE(Stream(8).mean_gap(), 1ms); }

TEST(Rests, AreShortWhileFewAre) {
  const Stream stream(1);
  EXPECT_GE(stream.mean_gap(), 400us);
  // Whole rests would leave at most one of their four gaps short, after a late turn.
  EXPECT_TRUE(stream.HasFiveTurnsWithin(3ms));
}

}  // namespace
}  // namespace tercet::posix::rest_test
