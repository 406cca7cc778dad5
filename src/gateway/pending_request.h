#pragma once

#include <memory>
#include <optional>

#include "gateway/context.h"

namespace tercet::gateway {

// One command of a client, from its arrival until its reply has been given.
struct PendingRequest {
  enum class State : uint8_t { kHeld, kSent, kDone };
  // Replies of one sort are taken to be of much the same size.
  enum class Sort : uint8_t { kWrite, kRead, kScan, kTransaction };
  // What a nil would say: that a key is absent, or that a versioned write is stale.
  enum class Nil : uint8_t { kOther, kAbsent, kStale };

  // For one that the gateway has made itself.
  struct Question {
    std::optional<NodeId> node;
    std::optional<ShardId> shard;
    Callback<Bytes> done;
    // In place of `done`: it gets the reply as soon as that is known, and returns the one for the client.
    Function<Bytes(Bytes)> relay;
  };

  Bytes text;  // The request, and once it is done the reply, which is empty for OK.
  std::unique_ptr<Question> question;
  Link* link = nullptr;  // While it is under way.
  uint64_t mark = 0;     // As it was last sent.
  uint64_t number = 0;   // As in WriteId. Those of a client's orders never fall.
  Moment first_sent;     // As in link::FirstSent.
  Instant sent;
  uint32_t needed_bytes = 0;  // For its reply, if that has once lacked room.
  uint32_t waited_ms = 0;     // For an outage, before it was dispatched.
  Slot slot = link::kNoSlot;
  uint16_t lane = 0;  // Its number, once it has one and until the order is done.
  uint16_t next = 0;  // How far ahead the slot's next order is. Zero if there is none.
  State state = State::kHeld;
  Sort sort = Sort::kRead;
  Nil nil = Nil::kOther;
  uint8_t flags = 0;            // What the client wishes: link::kWrites, kResp3, kFromBackup and kLocal.
  uint8_t sent_flags = 0;       // What the node was told.
  uint8_t room = 0;             // As in link::Header.
  bool in_doubt = false;        // It is a write that may have been applied.
  bool awaited : 1 = false;     // As in Link::Send.
  bool lone : 1 = false;        // As in Context::lone_requests.
  bool lost : 1 = false;        // The link of its last sending ended before the reply came.
  bool withheld : 1 = false;    // It is not run any more. While it is in doubt, owners are only asked for its receipt.
  bool copied : 1 = false;      // Its reply lies in RequestTexts, and is charged for as long as its chunk is.
  uint8_t owners_outlived = 0;  // Before that sending.

  // Makes a free place, which has no question, that of a new request. The fields of a sending are set with that.
  void Reset(uint64_t new_number) {
    number = new_number;
    needed_bytes = waited_ms = 0;
    next = 0;
    state = State::kHeld;
    nil = Nil::kOther;
    room = owners_outlived = 0;
    in_doubt = awaited = lone = lost = withheld = copied = false;
  }
  // How many owners have lost the shard while they held it, if it is now routed by this epoch.
  int OwnersOutlived(uint64_t epoch) const {
    return owners_outlived + (lost && (sent_flags & link::kFromBackup) == 0 && epoch > mark ? 1 : 0);
  }
  bool writes() const { return (flags & link::kWrites) != 0; }
  bool names_node() const { return question && question->node; }
};

}  // namespace tercet::gateway
