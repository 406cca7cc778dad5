#include "deep/copy/link_window.h"

#include <algorithm>
#include <utility>

#include "cluster/trial.h"

namespace tercet::deep {
namespace {

constexpr Duration kPingGap = 2ms;
constexpr Duration kPingTimeout = 1s;
constexpr size_t kPingsPerRound = 3;
constexpr uint64_t kRoundsPerCycle = 128;
constexpr uint64_t kLearningRounds = 4;
constexpr Duration kLeastTolerance = 2ms;  // Half the beat at which a stream of writes commits.
// Other nodes' copies make a queue that passes for calm, and each would add its own on top until packets are dropped.
// But a busy node answers promptly now and then, and a standing queue lets no ping through.
constexpr Duration kLateAfter = 5ms;
constexpr uint64_t kLatePingsOfAQueue = 12;
// A delay that outlasts this many, with the window at its least, belongs to the path.
constexpr uint64_t kLatePingsOfALongerPath = 1000;

}  // namespace

bool LinkWindow::learning() const { return rounds_ % kRoundsPerCycle < kLearningRounds; }

bool LinkWindow::FullFor(NodeId source) const {
  const auto found = sources_.find(source);
  return in_flight_ >= bytes() || (found != sources_.end() && found->second.in_flight * source_count_ >= bytes());
}

bool LinkWindow::AnyFull() const {
  return std::ranges::any_of(sources_, [this](const auto& each) { return FullFor(each.first); });
}

void LinkWindow::Take(NodeId source, uint64_t size) {
  in_flight_ += size;
  if (!sources_.contains(source)) LearnDistance(source);
  sources_[source].in_flight += size;
  filled_ |= FullFor(source);
  if (!pinging_) Ping();
}

// This ping goes ahead of the first chunk. Any later one waits behind chunks, and that wait would pass for distance.
void LinkWindow::LearnDistance(NodeId source) {
  peers_.Call(source, Echo{}, kPingTimeout,
              life_.Bind([this, source, sent = runtime_.Now()](const Result<Bytes>& back) {
                Duration& distance = sources_[source].distance;
                if (back) distance = std::min(distance, runtime_.Now() - sent);
              }));
}

void LinkWindow::Release(NodeId source, uint64_t size) {
  sources_.at(source).in_flight -= size;
  in_flight_ -= size;
  on_room_();
}

void LinkWindow::Ping() {
  pinging_ = in_flight_ > 0;
  if (!pinging_) return;
  // The window's bytes gather where the queue is.
  const NodeId source =
      std::ranges::max_element(sources_, {}, [](const auto& each) { return each.second.in_flight; })->first;
  peers_.Call(source, Echo{}, kPingTimeout,
              life_.Bind([this, source, sent = runtime_.Now()](const Result<Bytes>& back) {
                OnPong(source, back ? runtime_.Now() - sent : kPingTimeout);
                runtime_.After(kPingGap, life_.Bind([this] { Ping(); }));
              }));
}

void LinkWindow::OnPong(NodeId from, Duration round_trip) {
  Source& source = sources_[from];
  if (source.late_pings == kLatePingsOfALongerPath) source.distance = round_trip;
  source.distance = std::min(source.distance, round_trip);
  waits_.push_back(round_trip - source.distance);
  source.late_pings = waits_.back() > std::max(kLateAfter, source.distance / 4) ? source.late_pings + 1 : 0;
  if (waits_.size() < kPingsPerRound) return;
  std::ranges::sort(waits_);
  Adjust(waits_[kPingsPerRound / 2], source);
  waits_.clear();
  ++rounds_;
  filled_ = AnyFull();
  on_room_();
}

void LinkWindow::Adjust(Duration wait, const Source& source) {
  // In a cycle's first round the queue is still draining.
  if (bytes() <= kSmallBytes && rounds_ % kRoundsPerCycle != 0) {
    calm_ += (wait - calm_) / 4;
    jitter_ += (std::chrono::abs(wait - calm_) - jitter_) / 8;
  }
  if (learning()) return;
  const Duration tolerance = std::max({kLeastTolerance, (source.distance + calm_) / 4, 2 * jitter_});
  if (source.late_pings >= kLatePingsOfAQueue) {
    bytes_ = std::max(kLeastBytes, bytes_ - bytes_ / 5);
  } else if (wait > calm_ + tolerance) {
    bytes_ = std::max(std::min(bytes_, kSmallBytes), bytes_ - bytes_ / 5);
  } else if (filled_ && wait < calm_ + tolerance / 2) {
    bytes_ = std::min(kMostBytes, bytes_ + bytes_ / 4);
  }
}

}  // namespace tercet::deep
