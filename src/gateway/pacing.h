#pragma once

// A packet, with the wake-ups at both its ends, costs as much as dozens of writes. So while a stream of writes passes
// through a thread, clients that don't wait for each reply are served in rounds. A round reads their sockets and the
// quiet links, and sends all that has come of it. There is one before each beat of the nodes, so a write loses at most
// a beat each way. Clients that wait for their replies are served at once. See journal/gateway-rounds.md.

#include <cstdint>

#include "runtime/schedule.h"

namespace tercet::gateway {

// A thread carries a stream while it has this many writes under way.
inline constexpr size_t kWritesOfAStream = 256;
// So many clients that each wait for one reply are a crowd. They wait for each other longer than a loop's rest lasts.
inline constexpr size_t kClientsOfACrowd = 256;
// For how long either is taken to go on. It spans the lulls between an owner's commits.
inline constexpr Duration kStreamLingers = 32ms;

// Across machines, each round of a thread with many links makes a thin packet on each, and one more from each owner to
// each of its standbys. Where packets are dear, that delays a pipeline as much as a longer wait. So with this many
// links that are in use and far, a stream keeps kFarBeat: in the rounds, in its owners' flushes and in their replies.
// On a near link the wait would outweigh all else. See journal/far-links.md.
inline constexpr size_t kManyFarLinks = 8;
inline constexpr Duration kFarRoundTrip = 1ms;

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

  void Join(Stream& stream, Instant now, Duration beat) {
    if (until_ - now > kStreamLingers / 2) return;
    until_ = now + kStreamLingers;
    stream.ReadAtBeats(kStreamLingers, beat);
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
  struct Input {
    bool overlaps = false;  // The client has sent it without waiting for the replies to earlier calls.
    bool ample = false;     // So large that the socket might have filled by the next round.
    uint64_t reads = 0;
    uint64_t writes = 0;
  };

  void OnInput(const Input& input, Instant now) {
    if (input.overlaps && (input.writes == 0 || ++overlaps_ > kInputsToJudge)) overlaps_until_ = now + kMemory;
    if (input.overlaps || input.reads + input.writes > 1) pipelines_until_ = now + kMemory;
    if (input.writes > 0) writes_until_ = now + kMemory;
    if (!input.ample && (input.reads < kReadsOfABatch || input.reads <= input.writes)) return;
    // One batch may only be what piled up in a pause, such as behind a scan.
    eager_until_ = now + (now - std::exchange(batch_at_, now) < kEagerFor ? kEagerFor : kFlushBeat);
  }

  // Whether it can wait for rounds.
  bool patient(Instant now) const { return now < overlaps_until_ && !eager(now); }
  // Whether it sends batch upon batch.
  bool eager(Instant now) const { return now < eager_until_; }
  bool only_reads(Instant now) const { return now >= writes_until_; }
  bool pipelines(Instant now) const { return now < pipelines_until_; }

 private:
  static constexpr Duration kMemory = 1s;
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
  Instant pipelines_until_;
  Instant writes_until_;
  Instant batch_at_;
  Instant eager_until_;
};

}  // namespace tercet::gateway
