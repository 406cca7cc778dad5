#include "gateway/thread_packer.h"

#include <algorithm>
#include <utility>

namespace tercet::gateway {
namespace {

constexpr double kFull = 0.95;
constexpr Duration kFullFor = 20ms;
// A thread that is kept from its core is full too, but mostly only for a moment, which more threads would not shorten.
constexpr double kLeastRunning = 0.75;
constexpr Duration kStarvedFor = 150ms;
// Loads shrink when they are put together, so this leaves more slack than it seems to.
constexpr double kMostPackedLoad = 0.75;
// From a quarter of its memory on, a thread begins to give its clients shallower pipelines.
constexpr double kWeightOfMemory = 4;
constexpr double kLeastRequestsPerSecond = 500;
// Away from the stream, each would cost the nodes several packets.
constexpr double kLeastFarRequestsPerSecond = 20;
constexpr Duration kAveragedOver = 250ms;
// The averages need this long to show a load that has just begun, and the next to show one that was just packed.
constexpr Duration kSteadyFor = 1s;
constexpr Duration kBetweenPackings = 400ms;
// Each spread is a hiccup for clients. So its length doubles whenever the packing before it did not last.
constexpr Duration kShortestSpread = 2s;
constexpr Duration kLongestSpread = 64s;
constexpr Duration kPackingLasted = 30s;

}  // namespace

void ThreadPacker::NoteSpread(Instant now) {
  if (const Instant packed_at = loads_.packed_at.exchange({}); packed_at != Instant()) {
    const Duration doubled = now - packed_at < kPackingLasted ? 2 * loads_.spread_for.load() : Duration();
    loads_.spread_for = std::clamp(doubled, kShortestSpread, kLongestSpread);
  }
  loads_.pack_after = now + loads_.spread_for.load();
}

ThreadPacker::Verdict ThreadPacker::Observe(const Sample& sample) {
  using Seconds = std::chrono::duration<double>;
  const Sample last = std::exchange(last_, sample);
  const Instant now = sample.now;
  const Seconds span = now - last.now;
  const double load = std::max((sample.times.busy - last.times.busy) / span, kWeightOfMemory * sample.memory_used);
  const double weight = std::min(1.0, span / kAveragedOver);
  load_ += weight * (load - load_);
  requests_per_second_ +=
      weight * (static_cast<double>(sample.pipelined - last.pipelined) / span.count() - requests_per_second_);
  loads_.of_thread[thread_].store(load_, std::memory_order_relaxed);
  if (requests_per_second_ < (sample.wide ? kLeastFarRequestsPerSecond : kLeastRequestsPerSecond)) quiet_at_ = now;

  if (load < kFull) rested_at_ = now;
  if (load < kFull || (sample.times.running - last.times.running) / span < kLeastRunning) paused_at_ = now;
  if (sample.has_guests && (now - paused_at_ >= kFullFor || now - rested_at_ >= kStarvedFor)) {
    NoteSpread(now);
    return {Verdict::Kind::kSendGuestsHome};
  }
  Instant pack_after = loads_.pack_after;
  if (now < pack_after || now - quiet_at_ < kSteadyFor) return {};
  for (size_t other = 0; other < thread_; ++other) {
    if (loads_.of_thread[other].load(std::memory_order_relaxed) + std::max(load_, load) > kMostPackedLoad) continue;
    if (!loads_.pack_after.compare_exchange_strong(pack_after, now + kBetweenPackings)) break;
    loads_.packed_at = quiet_at_ = now;
    return {Verdict::Kind::kPack, other};
  }
  return {};
}

}  // namespace tercet::gateway
