#pragma once

#include <map>

#include "log/protocol/messages.h"
#include "log/replication/detours.h"
#include "log/wal/beats.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet {

// Gathers the log traffic of all shards into one frame for each peer.
//
// What a commit or a read waits for leaves in this turn of the loop. The rest may wait for company, since a frame costs
// its receiver a wake-up, and a member a sync too. Any urgent message takes it along, so order is kept. A record
// that is larger than a frame takes a detour.
class Outbox {
 public:
  enum class Priority : uint8_t {
    kNow,
    kUnhurried,  // It leaves by the slow beat.
    kLate,       // Nobody waits for it. In a wide cluster it leaves by the slow tick.
  };

  // What waits for one peer. It lasts as long as the outbox.
  class Queue {
    friend class Outbox;

    NodeId to_{};
    LogFrame frame_;
    std::string run_;         // Copies of records that would be small pieces. They follow those of the frame.
    std::string_view piece_;  // Records that lie back to back in `block_`. They follow those.
    Bytes block_;
    size_t record_bytes_ = 0;
    std::optional<Priority> priority_;  // Of its most urgent message.
    SyncPace pace_ = SyncPace::kLate;   // Of its most urgent record.
    Instant sent_at_;
    Instant streamed_at_;    // When records of a stream last left.
    bool answered_ = false;  // A backup's question, since the last slow beat.
  };

  Outbox(Runtime& runtime, Peers& peers);

  Queue& To(NodeId node);
  // Dropped if the peer is far behind, so that a frozen follower costs its owner a bounded amount of memory.
  void Send(Queue& queue, const Record& record, const Progress& progress, Priority priority);
  void Send(Queue& queue, Append append, Priority priority);
  void Send(NodeId to, const Ack& ack);
  void Send(Queue& queue, const Held& held, Priority priority);
  void Send(NodeId to, const LogEcho& echo, Priority priority);
  // If it `can_wait` and follows a stream's records, the echo comes with their acknowledgement, or else by the slow
  // beat. Returns whether that is so.
  bool AskForEcho(NodeId of, uint64_t question, bool can_wait);

  // For the records that are sent with kNow.
  void SetPace(SyncPace pace) { pace_ = pace; }
  void SetWide(bool wide) { wide_ = wide; }
  // The least round trip to any peer that has been sent a stream's records `since` then. Zero if there is none.
  Duration LeastRoundTripOfStreams(Instant since) const;
  // An epoch is ending, so all that waits leaves in this turn of the loop.
  void Hurry();
  const Detours& detours() const { return detours_; }

 private:
  void EndPiece(Queue& queue);
  static void EndRun(Queue& queue);
  void Note(Queue& queue, Priority priority);
  void AwaitBeat(Priority priority);
  void FlushUpTo(Priority priority);
  void Flush(Queue& queue);

  Runtime& runtime_;
  Peers& peers_;
  Detours detours_;
  std::map<NodeId, Queue> queues_;
  std::vector<Queue*> waiting_;
  SyncPace pace_ = SyncPace::kNow;
  bool wide_ = false;
  bool beat_set_ = false;
  bool tick_set_ = false;
  Deferred flush_;
  Lifetime life_;
};

}  // namespace tercet
