#pragma once

#include "base/buffer.h"
#include "gateway/context.h"
#include "runtime/schedule.h"

namespace tercet::gateway {

// The frames that a link has yet to give its stream. They leave in order.
class LinkOutput {
 public:
  LinkOutput(Context& context, Stream& stream)
      : context_(context), stream_(stream), send_(context.runtime, [this] { OnTurnEnd(); }) {}

  // The frame's body is `body` and then `tail`. Follow it with Send.
  void Add(link::Header header, const Bytes& body, std::string_view tail = {}) {
    header.size = static_cast<uint32_t>(body.size() + tail.size());
    const std::string_view copied = body.size() < resp::kSmallBytes ? body.view() : "";
    char* const frame = frames_.Room(sizeof(header) + copied.size());
    // The header comes last, since to read it just after its fields were set stalls the processor.
    copied.copy(frame + sizeof(header), copied.size());
    RawBytes(header).copy(frame, sizeof(header));
    frames_.Advance(sizeof(header) + copied.size());
    if (copied.size() < body.size()) {
      Flush();
      stream_.WriteShared(body);
    }
    if (!tail.empty()) frames_.Append(tail);
    if (frames_.size() >= kFullBytes) Flush();
  }

  void Send(Urgency urgency) {
    if (urgency == Urgency::kNextRound) return SendAtNextRound();
    due_ |= urgency != Urgency::kByBeat;
    send_.Request();
  }
  // Call it when the link has been quiet for a while. Thousands may be.
  void Shrink() {
    if (frames_.empty()) frames_ = {};
  }

 private:
  // A larger packet costs no less for each byte.
  static constexpr size_t kFullBytes = 48 * kKiB;
  // From here on, a node gains more by starting on the requests than a packet costs.
  static constexpr size_t kAmpleBytes = 8 * kKiB;

  void SendAtNextRound() {
    if (std::exchange(awaits_round_, true)) return;
    AtNextRound(context_.runtime, life_.Bind([this] {
      awaits_round_ = false;
      Send(Urgency::kNow);
    }));
  }

  // Whether the next round is the last before the beat.
  bool BeatCanWait() const {
    const Duration left = kFlushBeat - kLeadOfBeat - SinceBeat(context_.runtime, kFlushBeat);
    return left > Duration() && left <= kRoundGap;
  }

  void OnTurnEnd() {
    std::exchange(due_, false) || frames_.size() >= kAmpleBytes || !BeatCanWait() ? Flush() : SendAtNextRound();
  }

  void Flush() {
    if (!frames_.empty()) stream_.Write(frames_.view());
    frames_.Clear();
  }

  Context& context_;
  Stream& stream_;
  Buffer frames_;
  bool due_ = false;  // They must leave in this turn.
  bool awaits_round_ = false;
  Deferred send_;
  Lifetime life_;
};

}  // namespace tercet::gateway
