#pragma once

#include <string_view>
#include <vector>

#include "cluster/cluster_map.h"
#include "log/wal/log_store.h"
#include "log/wal/sync_watermark.h"

namespace tercet {

// Whether a holder in the epoch has been seen with all the files that stand in for the covered records.
enum class DeepFiles : uint8_t { kUntold, kSought, kFound };

// From an owner to a follower. Nothing is ever sent again: a follower that sees a gap fetches what it lacks.
struct Append {
  ShardId shard = 0;
  Epoch epoch;
  LogIndex last = 0;
  LogIndex commit = 0;  // Zero until the epoch's active record has committed.
  LogIndex covered = 0;
  uint64_t round = 0;     // To be echoed by a member that is not sealed, which confirms the owner's reads.
  uint64_t answered = 0;  // `commit` was confirmed after the follower's question with this number arrived.
  bool wants_ack = false;
  Bytes record;  // Empty, or the open record, which makes the follower join the epoch. See LogFrame for the others.
  DeepFiles files = DeepFiles::kUntold;
};

struct Ack {
  ShardId shard = 0;
  Epoch epoch;
  LogIndex held = 0;  // Synced, with no gap. Zero from a follower with no vote.
  LogIndex commit = 0;
  uint64_t round = 0;
  uint64_t asked = 0;      // The number of its latest question for a confirmed commit position.
  uint64_t sealed_by = 0;  // The number of the proposal that sealed it. If set, nothing else counts.
  bool complete = false;   // It holds the log of earlier epochs too.
  bool readable = false;   // A backup that can answer reads.
  bool fetching = false;   // Records that it needs for its next acknowledgement are on their way.
  bool spent = false;      // Its disk has next to nothing left but the reserve.
  // Unless it is zero: a backup that is short of room wants a hand-off now, if the shard's debt is above this.
  uint64_t most_debt_bytes = 0;
  // The sender is not sealed for as long as its echoes have this stamp. Zero from a release that sends none.
  uint64_t stamp = 0;
  bool awaits_files = false;  // It keeps covered records until it hears that the files are found.
  bool cramped = false;       // It has no room for many more of those.
};

// Answers a frame's `question` for all shards at once. See Echoes.
struct LogEcho {
  Incarnation asker{};
  uint64_t question = 0;
  uint64_t stamp = 0;
};

// An Append's fields of these names, which go with each record.
struct Progress {
  LogIndex commit = 0;
  LogIndex covered = 0;
};

// The usual acknowledgement, from a member that holds all the log: it has synced one more record.
struct [[gnu::packed]] Held {
  ShardId shard = 0;
  uint64_t epoch_number = 0;
  uint64_t epoch_nonce = 0;
  LogIndex index = 0;
};

// All that one node has for another. With many shards most records hold one write, so they and their acknowledgements
// are plain bytes. They are taken before the rest.
struct LogFrame {
  static constexpr std::string_view kName = "log.frame";
  std::vector<Append> appends;
  std::vector<Ack> acks;
  std::vector<Bytes> records;  // Each is one or more, back to back.
  std::string positions;       // For each record, its Progress, as varints.
  std::string helds;
  bool early = false;     // Nobody waits for the records, so their sync may wait for a beat.
  uint64_t question = 0;  // Unless it is zero, it asks for an echo.
  std::optional<LogEcho> echo;
  bool stream = false;
  bool echo_can_wait = false;  // For the acknowledgement of the records that have just been sent.

  SyncPace pace() const { return early ? SyncPace::kLate : stream ? SyncPace::kStream : SyncPace::kNow; }
};

struct SealReply {
  Epoch promised;  // If it is later than the proposal, the seal was refused.
  ShardMemory memory;
  bool same_disk = false;     // Its disk has been the named member's all along, as far as it can tell.
  bool same_process = false;  // It is still the very process that the placement names.
  // It is the epoch's owner, and has never taken it for opened. So nobody has made the epoch active.
  bool never_opened = false;
  LogIndex commit = 0;
  EpochHolding holding;
  std::vector<Extent> extents;  // Only for a salvage.
  bool clean_shutdown = false;  // The named process stopped in order, and its log is as it left it.
  // Where that process's log ends on this disk, if the node has restarted since and lists it. Otherwise zero.
  LogPosition ended = 0;
  std::vector<SyncWatermark> marks;  // Those that it has of the seal's `parties`.
  UnixMs second = 0;                 // Its Track's.
};

// Ends every epoch before `proposal` at the receiver, and asks what it holds of `epoch`.
struct Seal {
  static constexpr std::string_view kName = "log.seal";
  using Reply = SealReply;
  ShardId shard = 0;
  Epoch epoch;
  Incarnation member{};  // The receiver's, in the placement of `epoch`.
  Placement proposal;
  bool salvage = false;
  std::vector<Epoch> abandoned;      // Proposals that are proven never to become active, which the receiver may forget.
  std::vector<Incarnation> parties;  // To `epoch`.
};

// To a holder of the shard's files. See Bystanders.
struct AskReached {
  static constexpr std::string_view kName = "log.reached";
  struct Reply {
    Epoch epoch;  // These two are a CommitPoint, and are all that release 0.3.0 sends.
    LogIndex index = 0;
    std::vector<SyncWatermark> marks;  // Those that it has of `parties`.
  };

  ShardId shard = 0;
  std::vector<Incarnation> parties;
};

struct FetchRecords {
  static constexpr std::string_view kName = "log.fetch";
  using Reply = std::vector<Bytes>;  // From the start of `wanted`; none if the first is not there.
  ShardId shard = 0;
  Extent wanted;
};

// What an owner that serves says of its epoch.
struct EpochStatus {
  Placement placement;
  Lineage lineage;
  bool copied = false;  // Its members hold all the log that is needed, so other nodes may drop theirs.
  Epoch salvaged;       // For these two, see Checkpoint.
  std::vector<SalvageCut> cuts;
};

struct AskStanding {
  static constexpr std::string_view kName = "log.standing";
  using Reply = EpochStatus;
  ShardId shard = 0;
  Epoch promised;  // If the asker has records: it can drop them only for an epoch that is at least this late.
  std::optional<NodeId> asker;  // The sender may be a controller that relays it.
};

}  // namespace tercet
