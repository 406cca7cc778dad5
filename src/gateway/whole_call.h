#pragma once

#include <string_view>

#include "base/units.h"

namespace tercet::gateway {

// go-redis 5 judges its connection by a pipeline's first nil or error. If it timed out after one, it would keep the
// connection, and give the late replies to other commands. So that reply waits for the rest of its pipeline, and this
// says where a pipeline ends.
//
// The library writes a pipeline with one call, and nothing more until it has all replies. A client that is seen to do
// otherwise `streams`, and its replies never wait for input that has yet to be dispatched.
class WholeCall {
 public:
  // How things stand with the connection.
  struct Flow {
    bool answered = false;  // All commands that were dispatched are.
    bool consumed = false;  // All input that was read is.
    bool paused = false;
  };

  // Returns whether that begins another pipeline. `owed` says that the client lacks some replies.
  bool OnInput(std::string_view piece, bool consumed, bool owed, Instant now) {
    const bool begins = consumed && !(owed && !streams_ && piece_ == Piece::kLarge && now - input_at_ < kLongestGap);
    overlaps_ = owed ? overlaps_ + (begins ? 1 : 0) : 0;
    streams_ |= overlaps_ > kMostOverlaps;
    streams_ |= owed && (piece_ == Piece::kLast || (!begins && now - began_at_ > 2 * kTimeout));
    piece_ = piece.size() >= kLargePiece   ? Piece::kLarge
             : piece.size() >= kLeastPiece ? Piece::kMiddling
             : piece.ends_with('\n')       ? Piece::kLast
                                           : Piece::kTorn;
    input_at_ = now;
    if (!begins) return false;
    began_at_ = now;
    exposed_ = false;
    return true;
  }

  // Whether a nil must still wait. `has_input` tells whether some waits in the socket.
  template <class HasInput>
  bool GoesOn(const Flow& flow, Duration deadline, Instant now, HasInput has_input) {
    if (streams_ || now - began_at_ >= deadline) return !flow.answered && !flow.paused;
    if (!flow.answered || (flow.paused && !flow.consumed)) return true;
    if (piece_ < Piece::kMiddling || now - input_at_ >= kLongestGap) return false;
    if (!flow.consumed) return true;
    if (!has_input()) return false;
    piece_ = Piece::kLarge;
    return true;
  }
  bool streams() const { return streams_; }

  // Other libraries time each read, so a pipeline that meets no outage must not fall silent for long.
  bool IsOnlySlow(Instant outage_at, Instant now) const {
    return now - outage_at > kLongestGap && now - began_at_ > 2 * kLongestGap;
  }

  // A nil has had to leave early, for that or for want of memory.
  void Expose() { exposed_ = true; }
  // If the pipeline has then stalled, only a close before the library's timeout keeps it from taking late replies.
  bool MustClose(Instant outage_at, Instant now) const {
    return exposed_ && !streams_ && now - outage_at <= kLongestGap && now - input_at_ >= kTimeout - kLongestGap &&
           now - input_at_ < kTimeout;
  }

 private:
  // What the size of the latest input says. After a large one more may come, wherever it has ended.
  enum class Piece : uint8_t { kLast, kTorn, kMiddling, kLarge };

  static constexpr size_t kLeastPiece = kKiB;  // Less than a full packet.
  static constexpr size_t kLargePiece = 16 * kKiB;
  static constexpr Duration kLongestGap = 400ms;
  static constexpr Duration kTimeout = 3s;  // The library's default, for writing a pipeline and again for its replies.

  // Pieces of one call seldom end between two commands.
  static constexpr uint64_t kMostOverlaps = 2;

  uint64_t overlaps_ = 0;  // How many pipelines have begun since the client last had all replies.
  Instant began_at_;
  Instant input_at_;
  Piece piece_ = Piece::kLast;
  bool streams_ = false;
  bool exposed_ = false;
};

}  // namespace tercet::gateway
