#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/ring.h"
#include "base/units.h"
#include "gateway/connection_state.h"

namespace tercet::gateway {

// The slots on which a client's writes are refused because an earlier command was. If the client sent that one again,
// it would land behind them. Each such refusal renews the bar.
//
// A bar ends once the client has heard its latest refusal: that has left, no input was on its way after that, and the
// client has read it. Replies are known by their count.
class BarredSlots {
 public:
  // For a refusal whose slot is not known.
  static constexpr Slot kEverySlot = kSlotCount + 1;
  // A library may still hold writes that its program made before the refusal. So a new bar also lasts for this long.
  static constexpr Duration kLinger = 250ms;

  // While there are some, the connection's input must be read even if it can't be run.
  bool empty() const { return bars_.empty(); }

  // The refusal is among the first `replies`.
  void Raise(Slot slot, std::string_view error, uint64_t replies, Duration linger = kLinger);
  // The error for the command that is being dispatched, or null.
  const Bytes* Find(Slot slot, Instant now);
  // The same for a write, whose refusal will be the last of `replies`.
  const Bytes* Refuse(Slot slot, uint64_t replies, Instant now);

  // That many replies have been written to the stream.
  void OnAnswered(uint64_t replies, Instant now);
  // They have left, and all that the client had sent by then has been dispatched.
  void OnDrained(uint64_t replies);
  // The client has read that many. Requires: no input that came before has yet to be dispatched.
  void OnRead(uint64_t replies);
  // Input waits, and nobody can tell since when.
  void OnBacklog() { first_drained_ = last_drained_ = 0; }
  bool AwaitsDrain(uint64_t replies) const {
    return !empty() && std::max(last_drained_, heard_) <= std::min(replies, latest_);
  }
  bool AwaitsRead() const { return !empty() && last_drained_ > heard_; }

  void Expire(Instant now);
  std::vector<ConnectionState::Barred> Export() const;

 private:
  struct Bar {
    Bytes error;
    uint64_t replies = 0;
    uint32_t lingerers = 0;  // Its entries in `unanswered_`.
    Instant until;
  };
  struct Refusal {
    Slot slot = 0;
    uint64_t replies = 0;
    Duration linger{};
  };

  bool Holds(const Bar& bar, Instant now) const {
    return heard_ <= bar.replies || bar.lingerers > 0 || now < bar.until;
  }
  Bar* Holding(Slot slot, Instant now);

  std::map<Slot, Bar> bars_;
  Ring<Refusal> unanswered_;
  Bytes latest_error_;
  uint64_t latest_ = 0;
  // Each is one more than a count of replies, or zero.
  uint64_t first_drained_ = 0;
  uint64_t last_drained_ = 0;
  uint64_t heard_ = 0;
};

}  // namespace tercet::gateway
