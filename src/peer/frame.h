#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/ids.h"
#include "peer/peers.h"

namespace tercet::peer {

inline constexpr size_t kMaxBodyBytes = kMaxRequestBytes + 8 * kMiB;
// What may wait for one peer on one lane: room for a few of the largest frames.
inline constexpr size_t kMaxBacklogBytes = 4 * kMaxBodyBytes;

// The message of the error that takes the place of a reply past kMaxBodyBytes.
inline constexpr const char* kReplyTooLarge = "the reply is too large";

enum class Kind : uint8_t {
  kMessage,
  kRequest,
  kReply,
  kFailure,  // A reply whose body is an Error.
  // The rest stay inside the link.
  kPing,
  kPong,     // The one frame that asks for no sign of life in return.
  kDeaf,     // "I have not heard you lately."
  kHearing,  // "I hear you again."
  kRetire,   // "Start nothing new here, and think nothing of it when I close."
  kCluster,  // The body is the sender's new cluster id.
  kTwin,     // "I am closing this, as another process has your name."
  kMark,     // "Send this back." It queues behind all that was sent before it, and so does its echo.
  kEcho,
  kProof,  // The body is the handshake, signed anew: with the sender's present secret, or with its admin key.
};

// Zero is no call.
enum class CallId : uint64_t {};

struct [[gnu::packed]] FrameHeader {
  uint32_t body_bytes = 0;
  Kind kind = Kind::kMessage;
  MessageType type{};
  CallId call{};
};

inline size_t TotalBytes(std::span<const Bytes> parts) {
  size_t total = 0;
  for (const Bytes& part : parts) total += part.size();
  return total;
}

// Requires: the body is within kMaxBodyBytes.
inline FrameHeader HeaderFor(Kind kind, MessageType type, CallId call, std::span<const Bytes> body) {
  return {static_cast<uint32_t>(TotalBytes(body)), kind, type, call};
}

}  // namespace tercet::peer
