#pragma once

// A packet, with the wake-ups at both its ends, costs as much as dozens of writes. So while a stream of writes passes
// through a thread, clients that don't wait for each reply are served in rounds. A round reads their sockets and the
// quiet links, and sends all that has come of it. There is one before each beat of the nodes, so a write loses at most
// a beat each way. Clients that wait for their replies are served at once. See journal/gateway-rounds.md.

#include <algorithm>
#include <cstdint>

#include "runtime/schedule.h"
#include "runtime/stream_gauge.h"

namespace tercet::gateway {

// A thread carries a stream while it has this many writes under way.
inline constexpr size_t kWritesOfAStream = 256;
// So many clients that each wait for one reply are a crowd. They wait for each other longer than a loop's rest lasts.
inline constexpr size_t kClientsOfACrowd = 256;
// For how long either is taken to go on. It spans the lulls between an owner's commits.
inline constexpr Duration kStreamLingers = 32ms;

// Across machines, each round of a thread with many links makes a thin packet on each, and one more from each owner to
// each of its standbys. Where packets are dear, that delays a pipeline as much as a longer wait. So with this many
// links that are in use and far, a stream keeps a far beat in its rounds, which its owners' flushes and replies follow.
// On a near link the wait would outweigh all else. See journal/far-links.md.
inline constexpr size_t kManyFarLinks = 8;
inline constexpr Duration kFarRoundTrip = 1ms;

// Owners at which packets are `dear` ask for the long beat. A pipeline waits for its slowest owner, so a third of them
// are enough. All gateways hear the same owners, and so choose alike. An owner of an older release never asks.
inline Duration FarBeatFor(size_t owners, size_t dear) {
  return dear > 0 && 3 * dear >= owners ? kLongFarBeat : kFarBeat;
}

// Such a thread also knows a stream by its rate: one write for each link to an owner and each beat. Otherwise quicker
// commits would leave it too few under way, and each would travel alone. The samples are long, so as to see that
// clients who wait lose a tenth, though rounds shift writes from one sample to the next. See
// journal/streams-by-rate.md.
inline StreamRule FarStreamRule(size_t links_to_owners, Duration beat) {
  return {.sample_writes = 2048,
          .sample_time = 32 * beat,
          .least_rate = static_cast<double>(std::max(links_to_owners, kManyFarLinks) * 1s / beat),
          .least_share_kept = 0.9};
}

inline constexpr Duration kRoundGap = kFlushBeat / 2;  // What is put off runs halfway between rounds too.
inline constexpr Duration kLeadOfBeat = 1ms;
inline void AtNextRound(Runtime& runtime, Task task) { AtNextBeat(runtime, kRoundGap, std::move(task), kLeadOfBeat); }

// When a request must leave for its node.
enum class Urgency : uint8_t {
  kNow,
  kNextRound,
  kByBeat,  // In this round if that fills a packet, or else in the last before the nodes' beat.
};

// Whether a stream is read only in rounds. That lapses by itself, so an idle thread has no rounds.
class RoundMembership {
 public:
  bool holds(Instant now) const { return now < until_; }

  void Join(Stream& stream, Instant now, Duration beat, Duration length = kStreamLingers) {
    if (std::chrono::abs(now + length - until_) < kStreamLingers / 2) return;
    until_ = now + length;
    stream.ReadAtBeats(length, beat);
  }
  void Leave(Stream& stream) {
    if (std::exchange(until_, {}) != Instant()) stream.ReadAtBeats({}, {});
  }

 private:
  Instant until_;
};

// What a client's recent input says of its patience.
class ClientPace {
 public:
  static constexpr Duration kMemory = 1s;

  struct Input {
    bool overlaps = false;   // The client has not sent it in answer to the replies to earlier calls.
    bool of_a_pool = false;  // Likewise, for a connection that has never overlapped but is one of a pool.
    bool ample = false;      // So large that the socket might have filled by the next round.
    uint64_t reads = 0;
    uint64_t writes = 0;
    Duration round{};  // The beat, if it was read in a round.
  };

  void OnInput(const Input& input, Instant now) {
    if (input.overlaps && (input.writes == 0 || ++overlaps_ > kInputsToJudge)) overlaps_until_ = now + kMemory;
    if (input.overlaps || input.reads + input.writes > 1) pipelines_until_ = now + kMemory;
    if (input.writes > 0) writes_until_ = now + kMemory;
    // A pool's callers do wait, and their writes must not.
    if (writes_until_ != Instant()) {
      pooled_until_ = {};
    } else if (input.of_a_pool && input.reads > 0) {
      pooled_until_ = now + kMemory;
    }
    const uint64_t batch = kReadsOfABatch * std::max<uint64_t>(input.round / kFarBeat, 1);
    if (!input.ample && (input.reads < batch || input.reads <= input.writes)) return;
    // One batch may only be what piled up in a pause, such as behind a scan.
    eager_until_ = now + (now - std::exchange(batch_at_, now) < kEagerFor ? kEagerFor : kFlushBeat);
  }

  // Whether it can wait for rounds.
  bool patient(Instant now) const { return now < std::max(overlaps_until_, pooled_until_) && !eager(now); }
  // Whether it sends batch upon batch.
  bool eager(Instant now) const { return now < eager_until_; }
  bool only_reads(Instant now) const { return now >= writes_until_; }
  bool pipelines(Instant now) const { return now < std::max(pipelines_until_, pooled_until_); }

 private:
  // After batch upon batch. It is short, since all of a thread's clients send batches while it catches up after a
  // stall.
  static constexpr Duration kEagerFor = 100ms;
  // Such a reader pays for its own packets, and rounds would cap its rate if it keeps a fixed number of reads in
  // flight.
  static constexpr uint64_t kReadsOfABatch = 16;
  // The admission queue knows a writer that has a pace of its own by its small inputs, which rounds would join.
  static constexpr uint64_t kInputsToJudge = 64;

  uint64_t overlaps_ = 0;
  Instant overlaps_until_;
  Instant pooled_until_;
  Instant pipelines_until_;
  Instant writes_until_;
  Instant batch_at_;
  Instant eager_until_;
};

}  // namespace tercet::gateway
