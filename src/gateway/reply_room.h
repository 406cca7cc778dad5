#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "gateway/pending_request.h"

namespace tercet::gateway {

// One client's part of a gateway's memory for replies: those that it holds, and room for those that it awaits.
// A room is as in link::Header.
class ReplyRoom {
 public:
  static uint8_t For(size_t bytes) {
    return static_cast<uint8_t>(std::min<size_t>(std::bit_width(bytes), link::kAmpleRoom));
  }

  explicit ReplyRoom(Context& context) : context_(context) {}
  ReplyRoom(const ReplyRoom&) = delete;
  ReplyRoom& operator=(const ReplyRoom&) = delete;
  ~ReplyRoom() {
    context_.reply_bytes -= held_bytes_;
    context_.reserved_bytes -= reserved_bytes_;
  }

  // The room for the next reply of a sort, by the sizes that were observed.
  uint8_t Guess(PendingRequest::Sort sort) const { return gauges_[static_cast<size_t>(sort)].room; }
  void Observe(PendingRequest::Sort sort, size_t bytes) {
    Gauge& gauge = gauges_[static_cast<size_t>(sort)];
    if (bytes == 0 && gauge.room == gauge.least) return;
    const uint8_t needed = std::max(gauge.least, For(bytes));
    if (needed < gauge.room && ++gauge.small_in_a_row < kSmallRepliesPerStep) return;
    gauge.room = std::max(needed, static_cast<uint8_t>((gauge.room + needed) / 2));
    gauge.small_in_a_row = 0;
  }

  void Reserve(uint8_t room, size_t count = 1) {
    reserved_bytes_ += count * BytesOf(room);
    context_.reserved_bytes += count * BytesOf(room);
  }
  void Unreserve(uint8_t room) {
    reserved_bytes_ -= BytesOf(room);
    context_.reserved_bytes -= BytesOf(room);
  }
  void Hold(size_t bytes) {
    held_bytes_ += bytes;
    context_.reply_bytes += bytes;
  }
  void Release(size_t bytes) {
    held_bytes_ -= bytes;
    context_.reply_bytes -= bytes;
  }
  // That many wait in the client's stream. A few don't count.
  void NoteUnsent(size_t bytes) { unsent_bytes_ = bytes >= resp::kSmallBytes ? bytes : 0; }

  bool awaits_any() const { return reserved_bytes_ > 0; }
  bool has_unsent() const { return unsent_bytes_ > 0; }
  bool full() const { return held_bytes_ >= context_.most_client_reply_bytes; }
  // Whether one client may hold that much.
  bool IsShare(size_t bytes) const {
    return bytes <= context_.most_client_reply_bytes &&
           context_.reply_bytes + context_.reserved_bytes + kShares * bytes <= context_.PipelineRoom();
  }
  bool Fits(uint8_t room, size_t count = 1) const {
    return IsShare(held_bytes_ + reserved_bytes_ + unsent_bytes_ + count * BytesOf(room));
  }

 private:
  static constexpr uint8_t kSmallRepliesPerStep = 16;
  // A client may hold one part in this many of the memory that is free. So some always is, for the others.
  static constexpr size_t kShares = 8;

  struct Gauge {
    uint8_t least = 0;
    uint8_t room = least;
    uint8_t small_in_a_row = 0;
  };

  static size_t BytesOf(uint8_t room) { return size_t{1} << room; }

  Context& context_;
  std::array<Gauge, 4> gauges_{{{7}, {10}, {14}, {10}}};
  size_t held_bytes_ = 0;
  size_t reserved_bytes_ = 0;
  size_t unsent_bytes_ = 0;
};

}  // namespace tercet::gateway
