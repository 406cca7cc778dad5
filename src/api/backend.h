#pragma once

#include <span>
#include <string>
#include <vector>

#include "api/receipts.h"
#include "api/watches.h"
#include "base/time_of_day.h"
#include "base/units.h"
#include "store/batch.h"
#include "store/query.h"

namespace tercet {

// Names a request to whoever submitted it. The upper half names its connection, but for the top bit.
using Ticket = uint64_t;

// The write comes in a stream that keeps a far beat, and may wait for the rest of its round.
inline constexpr Ticket kAtFarBeat = Ticket{1} << 63;

inline uint32_t ConnectionOf(Ticket ticket) { return static_cast<uint32_t>((ticket & ~kAtFarBeat) >> 32); }

// The code of a write that WriteListener::Bars.
inline constexpr Code kBarred = Code::kStale;

// Whether a gateway waits such a refusal out, or fails the writes that follow it too.
inline bool BarsLaterWrites(Code code) {
  return code == Code::kMoved || code == Code::kUnavailable || code == Code::kOverloaded || code == Code::kNoSpace ||
         code == kBarred;
}

inline Error Barred() { return {kBarred, "a write before this one was turned back"}; }

class WriteListener {
 public:
  virtual ~WriteListener() = default;

  // The outcome of these writes: null if they are durable. Never runs inside a call on the backend.
  virtual void OnWritten(std::span<const Ticket> tickets, const Error* error) = 0;
  // A WriteIfNewer will change nothing, if it succeeds. Its outcome follows.
  virtual void OnTooOld(Ticket ticket) = 0;
  // Writes to the shard, up to this position of its log, are about to be reported as durable.
  virtual void OnAcknowledging(ShardId shard, LogIndex position) = 0;
  // The write is refused. Unlike its outcome, which follows, this comes at once.
  virtual void OnRefusing(Slot slot, Ticket ticket) = 0;
  // The same for one that ends as kUncertain.
  virtual void OnGivingUp(Ticket /*ticket*/) {}
  // For the record that holds these writes, as ReceiptWriter gives them.
  virtual std::string_view ReceiptsOf(std::span<const Ticket> /*tickets*/, size_t /*room*/) { return {}; }
  // Whether a write that has waited must be refused, because an earlier one of its connection and slot was.
  virtual bool Bars(Slot slot, Ticket ticket) = 0;
  // Backend::accepting() has turned true.
  virtual void OnAccepting() = 0;

  // The backend tells them of each write as it enters the log, and of the slots that it may have lost.
  Watches& watches() { return watches_; }
  Senders& senders() { return senders_; }

 private:
  Watches watches_;
  Senders senders_;
};

class ReadListener {
 public:
  virtual ~ReadListener() = default;

  // The answer has one row for each of these calls of Backend::Get. It may come inside any call on the backend.
  virtual void OnRead(std::span<const Ticket> tickets, const Result<Answer>& answer) = 0;
  // Offers a Get's value before the read is confirmed, so that the backend need not keep it. If this returns true,
  // OnConfirmed follows, or else OnRead with an error or a `withheld` row. No client may see the value before.
  virtual bool OnFoundEarly(Ticket ticket, std::optional<std::string_view> value, LogIndex position) = 0;
  virtual void OnConfirmed(Ticket ticket) = 0;
  // Whether a Get's large value is worth copying. If not, its row may be `withheld`.
  virtual bool HasRoomFor(Ticket ticket, size_t bytes) = 0;
};

// Gets the current rows of an update's keys, and returns the changes to make, which may be none. What they point at
// must lie in the rows, or live as long as this function object. It runs at most once, perhaps inside any call on the
// backend.
using Decide = Function<std::vector<Mutation>(std::span<const Row> rows)>;

// Reads `reads.keys` and changes keys of their slot, as one atomic step. `keys_only` spares reading the values.
// It may read the first `limit` keys of a `range` inside the slot instead, without their values.
struct Change {
  Query reads;
  Decide decide;
  bool only_deletes = false;     // So it is taken even when there is no room for other writes.
  bool lacks_time = false;       // It can't be decided, and fails with TimeUnknown() if this node owns the slot.
  bool counts_from_now = false;  // It may set a deadline by Backend::Time.
  bool blind = false;            // `decide` gets no rows.
  NamedDeadlines deadlines{};
};

struct ReadMode {
  bool from_backup = false;  // After READONLY.
  // After READONLY LOCAL: when that command arrived. The backup's copy must be confirmed later than this.
  std::optional<Instant> local_since;
  bool through_owner = false;  // Asks whichever node owns the shard, and so never fails with kMoved.
  LogIndex at_least = 0;       // With `local_since`: how far the backup's copy must have come.
  bool unhurried = false;      // Its client only reads, and does not wait for each reply. So it may wait for a beat.
};

// What the client protocol needs from a write node or a backup.
//
// A request for a shard that is changing hands waits. It fails with kMoved only once the cluster map names another
// node as the owner, and with kUnavailable if that takes too long. One connection's writes and updates for a slot enter
// the log in the order of the calls; if one fails with kMoved or kUnavailable, so do all that are waiting behind it.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual void SetListener(WriteListener* listener) = 0;
  // False while too many bytes of writes are waiting. Connections then stop reading at their next write.
  virtual bool accepting() const = 0;
  // Whether writes now wait for the beat, and are few enough to lose nothing by arriving just before it.
  virtual bool keeps_beat() const { return false; }
  // The far beat that this node would have its gateways keep. Zero if it takes no writes.
  virtual Duration far_beat() const { return {}; }
  // Whether this node owns the slot and its log is committing.
  virtual bool Serves(Slot slot) = 0;
  virtual TimeOfDay Time() = 0;
  // The time of day that the slot's shard has logged, which is ahead of Time() if the clocks have been set back. It is
  // exact inside a `decide` that `counts_from_now`.
  virtual UnixMs LoggedWall(Slot /*slot*/) { return 0; }
  // The time by which the slot's keys expire, if its shard is a standby's. Otherwise zero.
  virtual UnixMs HeldWall(Slot /*slot*/) { return 0; }

  // Changes keys of one slot, atomically and without looking at them. The mutations are copied.
  // Requires: a mutation with a deadline is the only one.
  virtual void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) = 0;
  // The same for one key, if the mutation's version is above the key's or the key has none.
  virtual void WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket) = 0;
  virtual void Update(Slot slot, Change change, Ticket ticket) = 0;
  // Of a write that was sent no earlier than `since`, and by no later epoch than `latest_epoch`. Requires: any earlier
  // call here with that write has had its outcome.
  virtual Fate FateOf(Slot /*slot*/, WriteId /*id*/, const Moment& /*since*/, uint64_t /*latest_epoch*/) { return {}; }

  // Sees every write that was acknowledged before the call, and may or may not see ones in flight. Two reads in flight
  // together may be answered at positions in either order. `done` may run before this returns.
  virtual void Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) = 0;
  // The same for one key and its value, with FirstRoom(1), and with no callback or query of its own. The key is copied.
  // Requires: every call has the same listener, and none is `through_owner`.
  virtual void Get(ShardId shard, std::string_view key, const ReadMode& mode, ReadListener& listener,
                   Ticket ticket) = 0;
  // A range across all shards.
  virtual void Gather(Query query, AnswerCallback done) = 0;
};

}  // namespace tercet
