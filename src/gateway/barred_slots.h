#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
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
// A bar ends once the client has *heard* its latest refusal: it was seen to have read that, and all that it had sent by
// then has been dispatched. So all that comes later was sent later. If it pauses, that place in its input is known. If
// not, it lies at most kMostUnsentBytes beyond what has arrived. Replies are known by their count.
//
// A client that writes as soon as it has read, or always has a refusal on its way, never hears the latest, and would be
// refused for ever. In the end its writes are *left out*, with an error that does not invite a repeat, and so renews
// nothing.
class BarredSlots {
 public:
  // For a refusal whose slot is not known.
  static constexpr Slot kEverySlot = kSlotCount + 1;
  // A library may still hold writes that its program made before the refusal. So a new bar also lasts for this long.
  static constexpr Duration kLinger = 250ms;
  // Linux lets a socket's send buffer grow to this.
  static constexpr size_t kMostUnsentBytes = 4 * kMiB;

  // While there are some, the connection's input must be read even if it can't be run.
  bool empty() const { return bars_.empty(); }
  std::string_view latest_error() const { return latest_error_.view(); }

  // The refusal is among the first `replies`.
  void Raise(Slot slot, std::string_view error, uint64_t replies, Duration linger = kLinger);
  // The error for the read that is being dispatched, or null. It needs no proof.
  const Bytes* Find(Slot slot, Instant now);
  // The same for a write, whose refusal will be the last of `replies`.
  const Bytes* Refuse(Slot slot, uint64_t replies, Instant now);

  // That many replies have been written to the stream, in so many bytes.
  void OnAnswered(uint64_t replies, uint64_t bytes, Instant now);
  // Whether the next three could tell anything, now that so many have.
  bool AwaitsProof(uint64_t replies) const { return !empty() && heard_ <= std::min(replies, latest_); }
  // The client has read that many.
  void OnRead(uint64_t replies) { read_ = std::max(read_, replies + 1); }
  // The same, by the bytes of OnAnswered.
  void OnBytesRead(uint64_t bytes);
  // That many have left, and all that the client has sent has been dispatched.
  void OnQuiet(uint64_t replies);
  // The same, but for the start of one command. That may still be an earlier write, so it is refused.
  void OnQuietInACommand() { heard_after_write_ = read_; }
  // The client has sent no more than `position` bytes, some of which wait. What it has read by now, it has heard for
  // all that follows those.
  void OnSentAtMost(uint64_t position, Instant now);
  // The next command begins there.
  void OnDispatched(uint64_t position) {
    for (; !sent_.empty() && sent_.front().position <= position; sent_.pop_front())
      heard_ = std::max(heard_, sent_.front().read);
  }
  // Call it before the input is dispatched.
  void OnInput();
  // The door refuses, so there is no hurry to end a bar.
  void OnOverload(Instant now) { overloaded_at_ = now; }
  // Input waits, and nobody can tell since when.
  void OnBacklog() { quiet_ = 0; }

  void Expire(Instant now);
  std::vector<ConnectionState::Barred> Export() const;

 private:
  // From when a bar's cause is heard until its writes are left out.
  static constexpr Duration kLongestRenewal = 500ms;

  struct Bar {
    Bytes error;
    uint64_t replies = 0;
    uint32_t lingerers = 0;  // Its entries in `unanswered_`.
    Instant until;
    uint64_t cause = 0;  // As `replies`, for the refusal that raised it.
    std::optional<Instant> cause_heard_at;
  };
  struct Refusal {
    Slot slot = 0;
    uint64_t replies = 0;
    Duration linger{};
  };

  struct Written {
    uint64_t replies = 0;
    uint64_t bytes = 0;
  };
  struct Sent {
    uint64_t position = 0;
    uint64_t read = 0;  // As `read_`.
  };

  static bool Lingers(const Bar& bar, Instant now) { return bar.lingerers > 0 || now < bar.until; }
  bool Holds(const Bar& bar, Instant now) const { return heard_ <= bar.replies || Lingers(bar, now); }
  Bar* Holding(Slot slot, Instant now);
  const Bytes* Renew(Slot slot, uint64_t replies, Instant now);

  boost::unordered_flat_map<Slot, Bar> bars_;  // An outage leaves one on every slot.
  Ring<Refusal> unanswered_;
  Ring<Written> unread_;
  Ring<Sent> sent_;  // Both fields rise, so there are no more than the commands that were read ahead.
  Bytes latest_error_;
  uint64_t latest_ = 0;
  // Each is one more than a count of replies, or zero.
  uint64_t read_ = 0;
  uint64_t quiet_ = 0;
  uint64_t heard_ = 0;
  uint64_t heard_after_write_ = 0;
  uint64_t answered_ = 0;  // The client has read so many, and may have done that before its latest input.
  Instant overloaded_at_;
};

}  // namespace tercet::gateway
