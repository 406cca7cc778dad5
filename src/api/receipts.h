#pragma once

// A gateway names each of its writes, and the record that holds the write has a receipt with that name and the reply.
// So a gateway that has missed the reply can ask any later owner. docs/gateway.md has the rules.

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/units.h"

namespace tercet {

struct WriteId {
  uint64_t sender = 0;  // It belongs to one login.
  uint64_t number = 0;
};

// A place in a shard's history that a gateway can name before it has had any reply from the shard. An epoch has one
// owner, so only readings of one clock are ever compared, and its rate does not matter.
struct Moment {
  static uint32_t TimeOf(Instant now) { return static_cast<uint32_t>(now.time_since_epoch() / 100ms); }
  static Moment Before(uint64_t epoch) { return epoch == 0 ? Moment() : Moment{epoch - 1, UINT32_MAX}; }

  uint64_t epoch = 0;
  uint32_t time = 0;

  auto operator<=>(const Moment&) const = default;
};

// What has become of a write that was sent before.
struct Fate {
  enum class Kind : uint8_t { kNotKnownYet, kNotApplied, kApplied, kForgotten };

  Kind kind = Kind::kNotKnownYet;
  std::string_view reply;  // If it was applied. It lasts until the next call on the backend.
  LogIndex position = 0;   // Of the shard's log. It covers the write.
};

// The writes about which a sender will never ask again.
struct Settled {
  uint64_t all_below = 0;
  uint64_t most_below = 0;  // But for those of the lagging shards.
  std::string lagging;      // A bit for each shard.

  void NoteUnsettled(ShardId shard, uint64_t number);
  uint64_t BelowIn(ShardId shard) const;

  bool operator==(const Settled&) const = default;
};

// What one node knows to be settled.
class Senders {
 public:
  void Note(uint64_t sender, Settled settled);
  void NoteAllBelow(uint64_t sender, uint64_t number);
  const Settled& Of(uint64_t sender) const;
  // Call it about once a second.
  void Tick();

 private:
  struct Known {
    Settled settled;
    uint32_t silent_ticks = 0;
  };

  boost::unordered_flat_map<uint64_t, Known> known_;
  const Settled nothing_{};
};

// Consecutive receipts of one sender. These are dropped together, so that the usual receipt is never read.
struct ReceiptRun {
  struct Receipt {
    uint64_t number = 0;
    std::string_view reply;
  };

  // Both consume the first. They give nothing at the end, and at bytes that are malformed.
  static std::optional<ReceiptRun> Take(std::string_view& runs);
  std::optional<Receipt> TakeReceipt();

  uint64_t sender = 0;
  uint64_t highest = 0;        // Of its numbers.
  uint64_t settled_below = 0;  // So a replay can drop receipts without hearing from their sender.
  std::string_view receipts;
  std::string_view whole;
};

// The receipts of one record.
struct RecordReceipts {
  static RecordReceipts Parse(std::string_view bytes);

  uint32_t time = 0;  // As in Moment.
  std::string_view runs;
};

// The reply of a write that was applied, if the true one is not kept.
inline constexpr std::string_view kReplyNotKept =
    "-UNCERTAIN the write was applied, but its reply was lost, and the log had no room for a copy\r\n";

// Encodes those.
class ReceiptWriter {
 public:
  // Long replies are kept while the whole stays within `room`.
  void Begin(const Senders& senders, uint32_t time, size_t room);
  // An empty reply is OK.
  void Add(WriteId id, std::string_view reply) {
    if (id.sender != sender_) BeginRun(id.sender);
    highest_ = std::max(highest_, id.number);
    run_.push_back({id.number, reply.size()});
    if (!reply.empty()) replies_.Append(reply);
  }
  // Empty if none was added. It lasts until the next Begin.
  std::string_view Finish();

 private:
  struct Item {
    uint64_t number = 0;
    size_t reply_bytes = 0;
  };

  void BeginRun(uint64_t sender);

  const Senders* senders_ = nullptr;
  uint32_t time_ = 0;
  size_t room_ = 0;
  uint64_t sender_ = 0;
  uint64_t highest_ = 0;
  std::vector<Item> run_;
  Buffer replies_;
  Buffer bytes_;
};

// A write's number must be below this, to leave room for the form of its reply.
inline constexpr uint64_t kWriteNumberLimit = uint64_t{1} << 62;

}  // namespace tercet
