#include "scan/turns.h"

#include <algorithm>

#include "scan/limits.h"

namespace tercet::scan {
namespace {

// A running scan holds its reply so far.
constexpr size_t kMostRunning = 16;
constexpr Duration kFirstPause = 4ms;
constexpr uint32_t kMostTurnDoublings = 6;
// While shards move one after another, the gaps between the moves are short.
constexpr Duration kShortPause = 16ms;
// So attempts that keep failing hold writes for about a fifth of the time.
constexpr uint32_t kMostPausesPerCut = 5;

}  // namespace

Turns::Turn Turns::Await(Task begin) {
  const std::shared_ptr<Place> place(new Place{std::move(begin)}, [this](Place* ended) {
    if (!ended->begin) --running_;
    delete ended;
    grant_.Request();
  });
  waiting_.push_back(place);
  grant_.Request();
  return place;
}

void Turns::Grant() {
  const size_t most = std::max<size_t>(runtime_.Fitted(kMostRunning), 1);
  while (!waiting_.empty() && running_ < std::min(width_, most) && runtime_.Now() >= paused_until_) {
    const std::shared_ptr<Place> place = waiting_.front().lock();
    waiting_.pop_front();
    if (!place) continue;
    ++running_;
    std::exchange(place->begin, nullptr)();
  }
}

void Turns::OnSuccess() {
  early_failures_ = failed_cuts_ = 0;
  paused_until_ = {};
  width_ = 2 * std::min(width_, kMostRunning);
}

void Turns::OnFailure(Instant began, Duration round, Duration cut_for) {
  // One that ran beside the last to fail is no news.
  if (began < failed_at_) return;
  failed_at_ = runtime_.Now();
  width_ = 1;
  Duration longest = kFirstPause;
  if (cut_for > Duration::zero()) {
    early_failures_ = 0;
    longest += std::min(cut_for, kLongestHold) * std::min(failed_cuts_++, kMostPausesPerCut);
  } else {
    if (early_failures_ == 0) failing_since_ = failed_at_;
    longest = std::min(kFirstPause * (1 << std::min(early_failures_++, kMostTurnDoublings)),
                       std::max({kShortPause, round, (failed_at_ - failing_since_) / 8}));
  }
  const Duration pause = longest / 2 + Duration(runtime_.Random() % (longest.count() / 2));
  paused_until_ = failed_at_ + pause;
  runtime_.After(pause, life_.Bind([this] { Grant(); }));
}

}  // namespace tercet::scan
