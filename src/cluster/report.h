#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "auth/keyring_state.h"
#include "base/units.h"
#include "cluster/archive_order.h"
#include "cluster/cluster_map.h"
#include "cluster/gateway_note.h"
#include "cluster/write_limit.h"

namespace tercet {

enum class ShardPhase : uint8_t {
  kSealing,  // Carrying out the proposal `epoch`. See `waiting_for`.
  kOutbid,   // The proposal `epoch` can't succeed: propose again, numbered above `highest_epoch`.
  kOpened,   // Two members have synced the proposal's open record: make it active.
  kServing,
  kSealed,  // Was serving `epoch`, and needs a new one, numbered above `highest_epoch`.
};

// Under load some keeper is always a moment behind. A holder that is behind for this long no longer has a copy.
inline constexpr Duration kLongestTrail = 5s;

// The members that do not have all of a shard's committed log, or the holders that do not have all of its files.
struct Gaps {
  std::vector<NodeId> lacking;   // Not heard from, still copying, damaged, or behind for seconds.
  std::vector<NodeId> trailing;  // They lack only the newest, which two others have.
};

struct CopyGaps {
  Gaps log;
  Gaps files;
};

// Why a shard that works takes no writes. See docs/archive.md.
enum class Closure : uint8_t { kNone, kLoading, kStandby, kFollowing, kDemoted };

// From a shard's owner, or the owner of a proposal for it.
struct ShardReport {
  ShardId shard = 0;
  Epoch epoch;
  ShardPhase phase = ShardPhase::kSealing;
  uint64_t highest_epoch = 0;
  std::string waiting_for;       // In plain words, when the shard is stuck on missing seals, log or files.
  Waiver needs = Waiver::kLoss;  // To go on without that.
  bool replaying = false;        // The owner's top is still being rebuilt: don't move the shard for balance.
  bool log_copied = false;       // Every member holds all the log that is still needed.
  bool files_copied = false;     // Every holder has held a whole tree in this epoch, and none has lost it.
  std::vector<NodeId> whole_holders;
  std::vector<NodeId> readers;  // Backups that can answer reads.
  std::vector<NodeId> lagging;  // Members that have trailed the commit position for seconds.
  uint64_t debt_bytes = 0;
  uint64_t deep_bytes = 0;  // The size of one copy of the deep files.
  // Totals since this process began to own the shard.
  uint64_t writes = 0;
  uint64_t write_bytes = 0;
  uint64_t reads = 0;
  bool copying_tail =
      false;  // The proposal waits for records that are on their way, so it needs time and no successor.
  std::optional<CopyGaps> gaps;        // Release 0.2.0 leaves it out.
  std::vector<NodeId> former_holders;  // Their files are still needed, until the holders' are copied and verified.
  LogIndex commit = 0;                 // While it serves.
  bool needs_no_record = false;  // It has opened, and any later epoch would find it even if etcd never heard of it.
  bool stalled = false;          // It serves, and its oldest write is overdue.
  // It `needs` only silence waived, and peers confirm the logs of the members that answer. See Waiver::kUnaided.
  bool needs_no_operator = false;
  uint64_t confirmed_ms = 0;  // For how long that has been so.
  Closure closure = Closure::kNone;
  uint64_t behind_ms = 0;            // With kFollowing: the age of the source's second that it has reached.
  bool fenced = false;               // As in Restoration.
  std::optional<uint64_t> keeps_ms;  // Of the committed manifest. Release 0.4.0 leaves it out.
  SourceLease source_lease;          // These two are as in Restoration.
  uint64_t round = 0;
  bool source_lease_lapsed = false;  // So it refuses writes.
};

struct HotTag {
  std::string tag;
  uint64_t writes_per_second = 0;
  uint64_t reads_per_second = 0;
};

// The two longest times for which the node's loop has stood still in the last 10 s. One freeze makes only the first.
struct LoopStalls {
  uint64_t longest_us = 0;
  uint64_t second_us = 0;
};

// What probes of a fixed size meet. Each delay has lasted for about 2 s.
struct Vitals {
  uint64_t loop_delay_us = 0;  // How late a timer runs, on average.
  uint64_t link_delay_us = 0;  // A round trip to the median peer.
  uint64_t disk_delay_us = 0;  // A small write and its sync.
  uint64_t disk_wait_us = 0;   // The age of the one that is under way.
  std::string disk_error;      // Why the last few have all failed.
  LoopStalls stalls;
  bool log_syncs = false;  // The probe beside its log works, whatever else fails or hangs.
  // Release 0.5.0 leaves these out.
  std::optional<uint64_t> stall_wait_us;  // See StallMeter.
  uint64_t loop_busy_percent = 0;         // See Runtime::LoopBusyTime.
  uint64_t stolen_percent = 0;            // Of its whole machine. See StolenPercent.
};

inline constexpr uint64_t kHungAfterUs = 2'000'000;

inline HealthFault DiskHealthFault(const Vitals& vitals) {
  if (vitals.disk_wait_us > kHungAfterUs) return HealthFault::kHungDisk;
  return vitals.disk_error.empty() ? HealthFault::kNone : HealthFault::kFailingDisk;
}

// Totals are since the process started.
struct NodeLoad {
  uint64_t writes = 0;
  uint64_t write_bytes = 0;
  uint64_t reads = 0;
  uint64_t refused_writes = 0;
  uint64_t commit_p99_us = 0;  // Over about the last second.
  bool throttling = false;     // Writers are being slowed to the drain rate.
  uint64_t debt_bytes = 0;     // Write nodes: not yet handed over.
  uint64_t debt_limit_bytes = 0;
  uint64_t log_bytes = 0;
  uint64_t top_bytes = 0;
  uint64_t disk_total_bytes = 0;
  uint64_t disk_free_bytes = 0;
  bool disk_full = false;  // Only its reserve is left, which is for draining and deleting.
  uint64_t backup_lag_ms = 0;
  std::vector<HotTag> hot_tags;
  Vitals vitals;
  uint64_t set_aside_files = 0;   // They may be the only copy of what a salvage gave up.
  uint64_t backup_backlog = 0;    // Committed records that it has yet to apply.
  uint64_t client_bytes = 0;      // Of the requests and replies of clients.
  uint64_t owner_unheard_ms = 0;  // For how long a backup has been out of touch with the owner of one of its shards.
  uint64_t loss_notes = 0;        // Shards that it has found to have gone on without a commit. See log/wal/loss_note.h.
  WriteLimit write_limit = WriteLimit::kNone;  // What writes have met in the last second.
  std::vector<HotTag> hot_read_tags;
};

// How far behind a backup may be. One that does not hear an owner knows of no record that it lacks.
inline uint64_t StalenessMs(const NodeLoad& load) { return std::max(load.backup_lag_ms, load.owner_unheard_ms); }

// Merge and backup nodes.
struct DeepLoad {
  uint64_t deep_bytes = 0;
  uint64_t room_bytes = 0;     // The most deep files that its disk should hold. Zero if that is not known.
  uint64_t missing_bytes = 0;  // In manifests, and not yet here.
  uint64_t copied_bytes = 0;   // Total of old files pulled.
  uint64_t merge_debt_bytes = 0;
  bool refusing_hand_offs = false;  // Its levels are out of shape, so it holds hand-offs back.
  double merge_busy = 0;            // The share of its merge capacity used over the last few seconds.
  uint64_t hand_offs_installed = 0;
  uint64_t hand_off_bytes = 0;
  uint64_t merges_installed = 0;
  uint64_t merged_bytes = 0;
  uint64_t installs_refused = 0;
  uint64_t files_repaired = 0;
};

struct KnownEpoch {
  ShardId shard = 0;
  Placement placement;
};

struct NodeReport {
  std::vector<ShardReport> shards;
  NodeLoad load;
  DeepLoad deep;
  // Shards of which the node keeps log or files, in a placement or not. It can be switched off when this is zero.
  uint32_t shards_kept = 0;
  std::vector<NodeId> suspects;  // Peers that it needs and can't hear.
  bool leaving = false;          // Asked to stop, and expected back: move its ownership, and none of its files.
  // From a holder whose disk is full: the shards whose files it has, though their placements leave it out. Sorted.
  std::vector<ShardId> files_left;
  bool scan_held_up = false;  // A scan across shards has long found no moment in which none changes hands.
  std::vector<GatewayNote> gateways;
  int64_t doubted_leap_ms = 0;  // ClusterClock::Doubt.
  ArchiveReport archive;
  bool lacks_time = false;  // ClusterClock::lacks_votes.
  auth::KeyringState keyring;
};

}  // namespace tercet
