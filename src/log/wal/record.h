#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/bytes.h"
#include "base/result.h"
#include "base/v1/records.h"
#include "cluster/cluster_map.h"

namespace tercet {

enum class RecordKind : uint16_t {
  kWrites,   // A batch of mutations, which may be empty.
  kOpen,     // An Opening. The first record of its epoch.
  kActive,   // The second record of its epoch, written once etcd has made the epoch active.
  kInstall,  // A Checkpoint.
  kMemory,   // A ShardMemory. It is one node's own, and no part of the shard's log.
  kPacked,   // Only in headers: kWrites as its size, in four bytes, and an LZ4 block.
  kSecond,   // See log/wal/second.h.
};

struct RecordHeader {
  uint32_t checksum = 0;  // Of all that follows it.
  uint32_t body_bytes = 0;
  ShardId shard = 0;
  RecordKind kind = RecordKind::kWrites;
  // If it is 1, the body begins with the size of its receipts, as a varint, and those.
  uint16_t has_receipts = 0;
  Epoch epoch;
  LogIndex index = 0;
};

// One entry of a shard's log, in the form that it has on disk and on the wire.
//
// An owner writes each index once, and a record keeps the epoch that made it wherever it is copied. So (shard, epoch,
// index) names one content for all time, and any node that has a record may give it to any other.
class Record {
 public:
  // A buffer with room for the header, to which the caller appends the body.
  static std::string Draft(std::string_view body = {});
  static Record Finish(std::string draft, ShardId shard, RecordKind kind, Epoch epoch, LogIndex index);
  // The record that starts at `offset`, verified. Requires: that is within `bytes`.
  static Result<Record> Parse(const Bytes& bytes, size_t offset = 0);

  ShardId shard() const { return header_.shard; }
  RecordKind kind() const { return header_.kind == RecordKind::kPacked ? RecordKind::kWrites : header_.kind; }
  Epoch epoch() const { return header_.epoch; }
  LogIndex index() const { return header_.index; }
  bool packed() const { return header_.kind == RecordKind::kPacked; }
  const Bytes& bytes() const { return bytes_; }
  Bytes body() const { return bytes_.Slice(sizeof(RecordHeader)); }
  // The mutations; none for other kinds. The first call expands them, so a standby never does.
  std::string_view batch() const;
  // About the size of that, without expanding it.
  size_t batch_bytes() const {
    return !expanded_.empty() ? expanded_.size() : (packed() ? 2 : 1) * size_t{header_.body_bytes};
  }
  // Of gateways' writes among them. The log does not look inside.
  std::string_view receipts() const { return header_.has_receipts != 0 ? Split().first : std::string_view(); }
  // Saves batch() its allocation. The record must then not be used once `scratch` has changed.
  void ExpandInto(Buffer& scratch);

  // Whether its bytes go on from `end`, in a buffer that has bytes before that too.
  bool Follows(const char* end) const { return inside_block_ && bytes_.data() == end; }
  // A copy that does not keep a larger buffer alive.
  Record Detached() const { return {header_, Bytes::Copy(bytes_.view())}; }
  // A copy that keeps `buffer` alive. Requires: the record lies in it.
  Record Keeping(const Bytes& buffer) const { return {header_, buffer.Share(bytes_.view())}; }

 private:
  friend class RecordMaker;

  Record(const RecordHeader& header, Bytes bytes) : header_(header), bytes_(std::move(bytes)) {}
  // `whole` is room for the header, and then the body.
  static RecordHeader WriteHeader(std::span<char> whole, RecordHeader header);
  // The receipts, and the rest of the body.
  std::pair<std::string_view, std::string_view> Split() const;
  // Both require a packed record.
  size_t ExpandedSize() const;
  void Expand(std::span<char> into) const;

  RecordHeader header_;
  Bytes bytes_;
  mutable Bytes expanded_;
  bool inside_block_ = false;
};

// Where the log ended that a salvage went on from, which was meant to lose nothing.
struct SalvageCut {
  Epoch by;
  CommitPoint kept;
};

inline constexpr size_t kMostCuts = 8;

// The state of the deep levels, which the log carries without looking inside.
struct Checkpoint {
  using V1 = v1::Checkpoint;
  LogIndex covered = 0;          // Records up to here are no longer needed, once this has committed.
  Bytes manifest;                // Empty for a new shard.
  Epoch salvaged;                // The last that a salvage opened, if any.
  std::vector<SalvageCut> cuts;  // The last few, oldest first. A node that was away looks for the first that it missed.
  Bytes receipts;                // Of the covered records, as far as gateways may still ask for them.
};

}  // namespace tercet
