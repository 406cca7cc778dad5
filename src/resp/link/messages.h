#pragma once

// The link between a gateway and a node. docs/formats.md describes it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/receipts.h"
#include "base/raw.h"
#include "peer/process.h"
#include "resp/commands/client.h"
#include "resp/link/presence.h"
#include "resp/protocol/bounds.h"
#include "resp/protocol/parser.h"

namespace tercet::resp::link {

// A link begins as a Redis connection whose first command is this, with an encoded Greeting. So an older node answers
// with an error that the gateway can read. All that follows is frames.
inline constexpr std::string_view kGreetingCommand = "tercet.link";

struct Greeting {
  // Random. It names one thread's clients of one login, and outlasts their links. Zero: no request will follow.
  uint64_t sender = 0;
  uint64_t generation = 0;         // A link ends the sender's earlier ones.
  std::vector<std::string> login;  // The arguments of AUTH, if any.
  std::optional<NodeId> relay_to;  // The link is meant for this node, which the gateway can't reach.
};

// It comes again whenever the user's rights change.
struct Welcome {
  NodeId node{};
  uint64_t cluster_id = 0;  // Zero if the node does not know yet.
  std::optional<auth::Rights> rights;
  std::string denial;           // The error for the client, if there are no rights. The node then closes the link.
  bool knows_gateways = false;  // It heeds a hail's presence. Release 0.5.0 does not.
};

// Sent about once a second, and more seldom on a link that rests. The answer is a kBeat, or tells of the slot table.
struct Hail {
  uint64_t replies_heard = 0;                // On this link.
  std::optional<uint64_t> slot_table_known;  // Asks for the slot table, unless it has this digest.
  std::optional<Presence> presence;
  uint64_t roll_call_heard = 0;  // On this link.
  bool wants_sightings = false;  // They come before the answer, if the node can tell yet.
  // Allows a kSlotTableStep, which nodes before version 5 never send. It is the gateway's DigestOfNodes.
  std::optional<uint64_t> nodes_known;
};

enum class Kind : uint8_t {
  // To the node.
  kHail = 1,
  kRequest = 2,  // The body is one command, or a whole transaction, in RESP. An empty one reads nothing from the slot.
  // The body is a Settled. It gets no answer. With `kClientLeft`, which older nodes ignore, nobody will read the
  // replies
  // to `client`'s requests so far.
  kSettled = 3,

  // To the gateway.
  kWelcome = 16,
  // The node is alive, and works on what it was asked. A `mark` is the far beat that it asks for, in milliseconds.
  kBeat = 17,
  kSlotTable = 18,  // The body is a SlotTable, and `mark` its digest.
  kReply = 19,      // The body is the reply, or is empty for OK.
  // The request was not run, and the client's later writes to the slot won't be, until one comes that `kLeads`. The
  // body is the error for the client, should the gateway give up. `code` says why. With kUncertain it may have been
  // run.
  kRefusal = 20,
  kNeedsRoom = 21,  // The same, because its reply would be `mark` bytes.
  // These two come only to a gateway that has told its presence.
  kSightings = 22,      // The body is a Sightings.
  kRollCall = 23,       // It asks for a hail. `mark` is its number.
  kSlotTableStep = 24,  // The body is a SlotTableStep, and `mark` the digest of the node's whole table.
};

enum Flag : uint8_t {
  kWrites = 1,
  kLeads = 2,  // None of the client's requests for the slot is under way.
  kResp3 = 4,
  kFromBackup = 8,
  kLocal = 16,  // A backup's own copy will do, if it has come as far as `mark`.
  // The write may have been applied already, and then only gets its reply. The body ends with a FirstSent.
  kAgain = 32,
  kNeverApplied = 64,  // Of the refusal of such a write: no earlier sending was applied, or can be.
  kOffBeat = 128,      // Of the reply to a write: its node does not now hold a thin stream of writes until the beat.
};
// Of a read, as in ReadMode. A write with it may wait for the rest of its round. Older nodes ignore it.
inline constexpr uint8_t kUnhurried = 128;
// Of a request: its reply may briefly wait for those before it. Older nodes ignore it.
inline constexpr uint8_t kCanWait = 64;

// The only flag of a kSettled.
inline constexpr uint8_t kClientLeft = 1;

// For a request that any node can serve.
inline constexpr Slot kNoSlot = kSlotCount;
inline constexpr uint8_t kAmpleRoom = 31;

// One client's replies come in the order of its requests. Those of different clients pass each other.
struct Header {
  Kind kind{};
  uint8_t flags = 0;
  uint8_t room = 0;  // A request's reply may take 2 to this power bytes.
  Code code{};       // Of a reply that is an error of the backend's.
  uint32_t size = 0;
  uint32_t client = 0;
  uint16_t sequence = 0;  // Of the client's request.
  Slot slot = 0;
  // Of a write: the number of the epoch in which the gateway takes this node for the owner. Of a reply: a position of
  // the shard's log that covers it, or zero.
  uint64_t mark = 0;
  // Of a write: as in its WriteId. Of any frame from the node: its time, as in Moment.
  uint64_t number = 0;
};
static_assert(sizeof(Header) == 32);

// Copies it field by field. A wider read of fields that were just set would wait for every earlier store.
[[gnu::always_inline]] inline void PutHeader(const Header& header, char* to) {
  const auto put = [&to](const auto... fields) {
    ((std::memcpy(to, &fields, sizeof(fields)), to += sizeof(fields)), ...);
  };
  const auto& [kind, flags, room, code, size, client, sequence, slot, mark, number] = header;
  static_assert(std::has_unique_object_representations_v<Header>);
  put(kind, flags, room, code, size, client, sequence, slot, mark, number);
}

// The epoch by which a write was routed, and that node's time before it was sent, when its reply first failed to come.
struct FirstSent {
  uint64_t epoch = 0;
  uint64_t time = 0;
};

// The framing of a reply, or of a transaction's commands, comes on top of the limit on its data.
inline constexpr size_t kMaxBodyBytes = 3 * kMaxRequestBytes;

struct Frame {
  Header header;
  std::string_view body;  // As much of it as is here.

  bool whole() const { return body.size() == header.size; }
  size_t size() const { return sizeof(Header) + header.size; }
};

// The frame at the start of `input`, once its header is there.
inline std::optional<Frame> PeekFrame(std::string_view input) {
  if (input.size() < sizeof(Header)) return std::nullopt;
  const auto header = LoadRaw<Header>(input.data());
  return Frame{header, input.substr(sizeof(Header), header.size)};
}

inline void WriteFrame(Stream& stream, Header header, std::string_view body = {}) {
  header.size = static_cast<uint32_t>(body.size());
  stream.Write(RawBytes(header));
  if (!body.empty()) stream.Write(body);
}

inline void WriteFrame(Stream& stream, Header header, const Bytes& body) {
  header.size = static_cast<uint32_t>(body.size());
  stream.Write(RawBytes(header));
  stream.WriteShared(body);
}

// Stops, and returns false, at what is no whole command, or when `visit` returns false.
template <class Visit>
bool ForEachCommand(std::string_view text, Words& words, Visit visit) {
  for (Parser parser; !text.empty();) {
    const Parsed parsed = parser.Next(text, true, words);
    if (parsed.kind != Parsed::Kind::kCommand || !visit(Args(words.args), text.substr(0, parsed.size))) return false;
    text.remove_prefix(parsed.size);
  }
  return true;
}

// A command, as a client would send it.
std::string CommandText(Args words);
std::string GreetingText(const Greeting& greeting);

}  // namespace tercet::resp::link
