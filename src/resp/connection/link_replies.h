#pragma once

#include <array>

#include "base/buffer.h"
#include "resp/link/messages.h"
#include "runtime/schedule.h"

namespace tercet::resp::link {

// The replies that a node has yet to give one link's stream. They leave in order.
//
// A flush commits in as many steps as its owner has standbys, and each step frees a few replies of every link. But a
// client gets its replies in order, so they are of little use to it while earlier ones are missing. Hence replies to
// requests that `kCanWait` are held while they leave a gap among those of their kind, for 2 ms at most. Any other reply
// leaves in its turn of the loop, with all that are held. See journal/gateway-rounds.md.
//
// A stream that keeps a far beat sends one packet in each round, and gets one back: when that round's writes are all
// answered, in however many flushes. Replies to reads ride along. None is held for longer than a beat.
class LinkReplies {
 public:
  // A request's place among those that can wait.
  struct Place {
    uint32_t number = 0;
    bool can_wait = false;
    bool writes = false;
    bool at_far_beat = false;
    uint8_t round = 0;
  };

  // What the stream has queued is counted in `output` and `total_bytes`.
  LinkReplies(Runtime& runtime, Stream& stream, Charge& output, size_t& total_bytes)
      : runtime_(runtime), stream_(stream), output_(output), total_bytes_(total_bytes), at_turn_end_(runtime, [this] {
          OnTurnEnd();
        }) {}

  // The requests that follow have come together. `beat` is the far one.
  void BeginRound(Duration beat) {
    beat_ = beat;
    round_ = (round_ + 1) % rounds_.size();
    rounds_[round_].has_writes = rounds_[round_].open_writes > 0;
  }
  // Each request that has begun must get one reply.
  Place OnRequest(const Header& request) {
    const bool writes = (request.flags & kWrites) != 0;
    if ((request.flags & kCanWait) == 0) return {};
    if (!writes || (request.flags & kUnhurried) == 0) return {++tallies_[writes].begun, true, writes, false, round_};
    ++far_writes_;
    rounds_[round_] = {rounds_[round_].open_writes + 1, true};
    return {0, true, true, true, round_};
  }

  // The body is `reply` if there is one.
  void Add(const Header& header, Reply* reply, std::string_view plain, Place place) {
    PutHeader(header, frames_.Room(sizeof(header)));
    frames_.Advance(sizeof(header));
    if (reply != nullptr) {
      AddBody(*reply, place);
    } else if (!plain.empty()) {
      frames_.Append(plain);
    }
    Count(place);
    if (frames_.size() >= kSmallBytes) Spill();
    at_turn_end_.Request();
  }

  void Flush();
  // Call it when the link has been quiet for a while. Thousands may be.
  void Shrink() {
    if (frames_.empty()) frames_ = {};
  }

 private:
  // The counts may wrap.
  struct Tally {
    void OnReply(uint32_t number) {
      ++answered;
      if (static_cast<int32_t>(number - highest) > 0) highest = number;
    }
    bool closes_gaps() const { return held && answered == highest; }

    uint32_t begun = 0;
    uint32_t answered = 0;
    uint32_t highest = 0;  // Of those.
    bool held = false;     // Some of their replies are.
  };

  // In a stall, later rounds are counted with those that are still open.
  struct Round {
    uint32_t open_writes = 0;  // Of those that keep the far beat.
    bool has_writes = false;
  };

  void Count(Place place) {
    if (place.at_far_beat) {
      --far_writes_;
      riding_ = true;
      due_ |= --rounds_[place.round].open_writes == 0;
    } else if (!place.can_wait) {
      due_ = true;
    } else {
      Tally& tally = tallies_[place.writes];
      tally.OnReply(place.number);
      const bool far = riding_ || far_writes_ > 0 || rounds_[place.round].has_writes;
      (!far ? tally.held : place.writes ? due_ : riding_) = true;
    }
  }
  void AddBody(Reply& reply, Place place);
  // A packet will leave in this turn, so the rest need not wait.
  void Spill();
  void OnTurnEnd();

  Runtime& runtime_;
  Stream& stream_;
  Charge& output_;
  size_t& total_bytes_;
  Buffer frames_;
  std::array<Tally, 2> tallies_;  // Of reads, and of writes.
  std::array<Round, 8> rounds_;
  uint8_t round_ = 0;  // The latest.
  Duration beat_ = kFarBeat;
  uint32_t far_writes_ = 0;  // Those under way that keep it.
  bool riding_ = false;      // Replies wait for the end of a round.
  bool due_ = false;
  bool holding_ = false;
  Deferred at_turn_end_;
  Lifetime hold_;
};

}  // namespace tercet::resp::link
