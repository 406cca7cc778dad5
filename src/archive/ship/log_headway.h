#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "runtime/object_store.h"
#include "runtime/runtime.h"

namespace tercet::archive {

// Tells how one backup's writes of log objects get on. It does no I/O.
//
// The time that a write takes says nothing: a backlog makes large objects, and a second writer would only share their
// link. A backup is in trouble if no byte moves, or if it ships less than the clients write while it has a backlog.
class LogHeadway {
 public:
  static constexpr Duration kStalledAfter = 2s;

  // Returns the counter for this try. Only bytes beyond those of the object's earlier tries count as a move.
  std::shared_ptr<SentBytes> BeginTry(Instant now) {
    if (!write_) write_ = {now, now};
    return write_->sent = std::make_shared<SentBytes>(0);
  }
  // To be called several times a second.
  void Look(Instant now) {
    if (write_ && *write_->sent > write_->most_sent) {
      const uint64_t before = std::exchange(write_->most_sent, *write_->sent);
      write_->moved_at = now;
      if (window_) window_->shipped += write_->most_sent - before;
      if (!window_) window_ = {now};
    }
    if (Stalled(now)) window_.reset();
    // A backlog's object can take minutes on a thin link, so its end is not awaited.
    if (write_ && now - write_->began > kBacklogAfter) JudgeWindow(now);
  }
  void OnOwed(uint64_t bytes) {
    if (window_) window_->owed += bytes;
  }
  // `crowded` says that more records wait than there is room for. Returns how long the object took, with all its tries.
  Duration OnWritten(uint64_t bytes, bool crowded, Instant now) {
    const Write write = std::exchange(write_, std::nullopt).value();
    const Duration took = now - write.began;
    if (window_ && (crowded || took > kBacklogAfter)) {
      window_->shipped += bytes - std::min(bytes, write.most_sent);
      JudgeWindow(now);
    } else {
      losing_ground_ = false;
      window_ = {now};
    }
    return took;
  }

  Duration Silence(Instant now) const { return write_ ? now - write_->moved_at : 0s; }
  bool Stalled(Instant now) const { return Silence(now) > kStalledAfter; }
  bool losing_ground() const { return losing_ground_ && write_; }

 private:
  static constexpr Duration kWindow = 10s;
  static constexpr Duration kBacklogAfter = kWindow / 2;  // Only the object of a backlog takes longer.

  struct Write {
    Instant began;
    Instant moved_at;
    uint64_t most_sent = 0;
    std::shared_ptr<SentBytes> sent;
  };
  // It holds no stall.
  struct Window {
    Instant began;
    uint64_t owed = 0;
    uint64_t shipped = 0;
  };

  void JudgeWindow(Instant now) {
    if (!window_ || now - window_->began < kWindow) return;
    losing_ground_ = window_->shipped < window_->owed;
    window_ = {now};
  }

  std::optional<Write> write_;
  std::optional<Window> window_;
  bool losing_ground_ = false;
};

}  // namespace tercet::archive
