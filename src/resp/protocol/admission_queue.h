#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/ring.h"
#include "base/wait_limit.h"
#include "runtime/schedule.h"

namespace tercet::resp {

inline constexpr std::string_view kOverdue = "-OVERLOADED requests come faster than the cluster serves them\r\n";

// Where clients' input enters the loop of a node or a gateway. It lets only so much in during one turn, so that
// heartbeats and recovery keep their share. What has waited too long is refused here, before it has cost anything but
// its parsing. journal/overload.md has the reasons for each rule.
class AdmissionQueue {
 public:
  // Refusing a command costs about this many times less than serving it.
  static constexpr size_t kRefusalsPerCommand = 16;

  // A gateway's. Refusals begin only once a connection has been behind for `patience`.
  AdmissionQueue(Runtime& runtime, Duration timeout, Duration patience)
      : runtime_(runtime), timeout_(timeout), patience_(patience), end_turn_(runtime, [this] { EndTurn(); }) {}
  // A node's. It has little patience, and so spares a client that is the only one to wait.
  AdmissionQueue(Runtime& runtime, Duration timeout) : AdmissionQueue(runtime, timeout, timeout) {
    spares_loners_ = true;
  }

  // How much of one connection's input may be run in this turn.
  size_t Share(size_t most) const {
    return turn_bytes_ >= kTurnBytes ? kLeastShare : std::clamp(kTurnBytes / (queues_ + 1), kLeastShare, most);
  }
  bool refusing() const { return refusing(runtime_.Now()); }
  bool refusing(Instant now) const { return wait_limit_.refusing(now); }

  struct Client {
    bool awaits_replies = false;
    bool only_loads = false;  // It has done no more than a bulk load does, and is never refused.
  };

  // What the rest of a connection's input waits for.
  enum class Stop : uint8_t {
    kNone,        // Nothing, or its client.
    kOwnCommand,  // One that runs alone, such as a scan across shards. However long that takes, it is no overload.
    kLoad,
  };

  // One connection's input that waits at the door.
  //
  // A client that sends a file as fast as it is taken is always ahead, and only needs to be slowed. So refusals begin
  // only for a client that has shown a pace of its own, and only if it does not just wait behind its own commands.
  class Queue {
   public:
    explicit Queue(AdmissionQueue& door) : door_(door) {}
    Queue(const Queue&) = delete;
    Queue& operator=(const Queue&) = delete;
    ~Queue() { Clear(); }

    // Gets the size of all unconsumed input. Commands that begin in as many bytes as it returns are overdue.
    // `wait_inside` is how long its oldest command has waited for a node that is working.
    size_t Overdue(size_t bytes, Client client, Duration wait_inside = {});
    bool has_overdue() const { return overdue_end_ > consumed_; }
    // Of that input, `consumed` bytes are gone.
    void OnConsumed(size_t bytes, size_t consumed, Stop stop);
    // The time until then does not count as waiting, unless the door is refusing already.
    void Excuse(Instant until) { excused_until_ = std::max(excused_until_, until); }
    // Whether to go on reading while commands wait. In a socket, or behind it, nobody can tell how long they have.
    bool ReadsAhead() const;
    void Clear();
    // How far the client has shown a pace of its own, for one that goes on at another queue.
    uint32_t shown_pace() const { return small_inputs_; }
    void set_shown_pace(uint32_t shown) { small_inputs_ = shown; }

   private:
    struct Arrival {
      uint64_t end = 0;  // In the connection's input.
      Instant at;
    };

    bool paced() const;
    // Whether the age of its input counts.
    bool competes() const;

    AdmissionQueue& door_;
    Ring<Arrival> arrivals_;  // Empty unless it is stopped.
    uint64_t consumed_ = 0;
    uint64_t overdue_end_ = 0;
    Instant excused_until_;
    Instant behind_until_;
    Stop stop_ = Stop::kNone;
    bool in_command_ = false;      // The last input ended in the middle of one.
    bool shows_pace_ = false;      // The present input does, unless it ends so.
    uint32_t small_inputs_ = 0;    // Those of whole commands that found earlier ones under way, and none waiting.
    uint32_t small_arrivals_ = 0;  // Since it was stopped.
    Instant small_arrival_at_;
    uint64_t received_ = 0;
  };

 private:
  static constexpr size_t kTurnBytes = 1 * kMiB;
  static constexpr size_t kLeastShare = 1 * kKiB;

  // Returns the time. A long gap since the last call was a freeze or an outage, since overload lets some input through.
  Instant NoteMotion();
  void EndTurn();

  Runtime& runtime_;
  const Duration timeout_;
  const Duration patience_;
  bool spares_loners_ = false;
  WaitLimit wait_limit_{timeout_};
  Instant moved_at_;
  Instant stood_until_;
  size_t queues_ = 0;  // Those that are stopped.
  size_t turn_bytes_ = 0;
  Deferred end_turn_;
};

}  // namespace tercet::resp
