#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/units.h"
#include "gateway/options.h"

namespace tercet::gateway {

// What the threads of a gateway know of each other's load. Any thread may use it.
struct ThreadLoads {
  std::array<std::atomic<double>, Options::kMostThreads> of_thread{};
  std::atomic<Instant> pack_after{};
  std::atomic<Instant> packed_at{};    // Zero once a thread has spread since.
  std::atomic<Duration> spread_for{};  // How long the latest spread lasts.
};

// Decides where one thread's pipelining connections are served. Each thread has its own packets to every node, and its
// own receipts in each record, so the fewest threads that keep up are the cheapest. See journal/gateway-threads.md.
//
// Every connection has a home, and homes are spread over all threads. Packing is slow: one thread at a time gives its
// pipelines to an earlier one that has room for its whole load. Spreading is quick: a thread that is full sends all its
// guests home, so a gateway under pressure is as if it had never packed.
class ThreadPacker {
 public:
  static constexpr Duration kSampleEvery = 10ms;

  // Since the thread's start.
  struct Times {
    Duration busy{};     // It had work.
    Duration running{};  // It had a core too.
  };
  struct Sample {
    Instant now;
    Times times;
    uint64_t pipelined = 0;  // The requests of connections that could be packed, since the start.
    double memory_used = 0;  // As a share of the thread's.
    bool has_guests = false;
    bool wide = false;  // As in Context.
  };
  struct Verdict {
    enum class Kind : uint8_t { kStay, kPack, kSendGuestsHome };

    Kind kind = Kind::kStay;
    size_t to = 0;  // For kPack.
  };

  ThreadPacker(ThreadLoads& loads, size_t thread, const Sample& first)
      : loads_(loads),
        thread_(thread),
        last_(first),
        rested_at_(first.now),
        paused_at_(first.now),
        quiet_at_(first.now) {}

  bool wants_sample(Instant now) const { return now - last_.now >= kSampleEvery; }
  // Requires: it wants the sample.
  Verdict Observe(const Sample& sample);

 private:
  void NoteSpread(Instant now);

  ThreadLoads& loads_;
  const size_t thread_;
  Sample last_;
  Instant rested_at_;  // The end of the last sample in which it was not full,
  Instant paused_at_;  // or was kept from its core.
  double load_ = 0;    // These two are moving averages.
  double requests_per_second_ = 0;
  Instant quiet_at_;  // It last had too few requests to be worth packing.
};

}  // namespace tercet::gateway
